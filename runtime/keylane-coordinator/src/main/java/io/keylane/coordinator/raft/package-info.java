/** The replicated log on Apache Ratis, over the node transport, with the restart rule. */
@NullMarked
package io.keylane.coordinator.raft;

import org.jspecify.annotations.NullMarked;
