/** Random faults, within the limits that the system promises to tolerate. */
@NullMarked
package io.keylane.simulation.fault;

import org.jspecify.annotations.NullMarked;
