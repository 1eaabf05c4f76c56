/** Publishes the output of completed checkpoints exactly once. */
@NullMarked
package io.keylane.engine.output;

import org.jspecify.annotations.NullMarked;
