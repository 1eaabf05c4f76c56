/** Jobs in which a keyed operator consumes the output of another, in source order. */
@NullMarked
package io.keylane.engine.chain;

import org.jspecify.annotations.NullMarked;
