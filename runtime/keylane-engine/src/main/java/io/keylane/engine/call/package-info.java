/** Calls to external services. */
@NullMarked
package io.keylane.engine.call;

import org.jspecify.annotations.NullMarked;
