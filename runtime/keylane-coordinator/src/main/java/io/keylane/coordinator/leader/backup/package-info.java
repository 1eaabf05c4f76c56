/** Backups of the replicated log on storage nodes, and the recovery from them. */
@NullMarked
package io.keylane.coordinator.leader.backup;

import org.jspecify.annotations.NullMarked;
