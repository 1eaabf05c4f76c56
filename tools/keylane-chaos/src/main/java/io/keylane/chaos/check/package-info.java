/** Records what clients see, and compares it with each promise. */
@NullMarked
package io.keylane.chaos.check;

import org.jspecify.annotations.NullMarked;
