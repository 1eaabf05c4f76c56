/** Observes a cluster from outside its state machines, and checks the promises P1 to P5. */
@NullMarked
package io.keylane.simulation.check;

import org.jspecify.annotations.NullMarked;
