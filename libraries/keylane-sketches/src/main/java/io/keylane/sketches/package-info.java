/** Approximate features of bounded size, for rolling state. */
@NullMarked
package io.keylane.sketches;

import org.jspecify.annotations.NullMarked;
