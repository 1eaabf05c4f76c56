/** The interfaces that sources and sinks implement. */
@NullMarked
package io.keylane.api.connector;

import org.jspecify.annotations.NullMarked;
