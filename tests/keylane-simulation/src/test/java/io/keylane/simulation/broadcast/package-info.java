/** Broadcast state on a simulated cluster, checked against a replay of its log. */
@NullMarked
package io.keylane.simulation.broadcast;

import org.jspecify.annotations.NullMarked;
