/** A second input of the fraud job, whose records cause large values, slow calls and failures. */
@NullMarked
package io.keylane.chaos.probe;

import org.jspecify.annotations.NullMarked;
