/** The interface between the coordinator and the consensus protocol. */
@NullMarked
package io.keylane.coordinator.log;

import org.jspecify.annotations.NullMarked;
