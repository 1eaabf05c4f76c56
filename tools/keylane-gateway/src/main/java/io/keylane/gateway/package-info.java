/** The HTTP service for online lookups of committed state. */
@NullMarked
package io.keylane.gateway;

import org.jspecify.annotations.NullMarked;
