/** Triggers checkpoints, collects their acknowledgments, and serves the requests that wait for one. */
@NullMarked
package io.keylane.coordinator.leader.checkpoint;

import org.jspecify.annotations.NullMarked;
