/** A simulated cluster of the full size, whose machines, messages and brokers take time. */
@NullMarked
package io.keylane.simulation.fullsize;

import org.jspecify.annotations.NullMarked;
