/** The production state machines on simulated machines, with a simulated source and destination. */
@NullMarked
package io.keylane.simulation.cluster;

import org.jspecify.annotations.NullMarked;
