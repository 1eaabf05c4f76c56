package io.keylane.transfer.savepoint;

import io.keylane.protocol.CheckpointId;
import java.io.IOException;
import java.util.Set;

/** What the storage nodes have at the checkpoint that a savepoint's command has pinned. */
interface PinnedRuns {
    CheckpointId getCheckpoint();

    /** Returns the runs that any replica has. It fails unless a replica of each shard answers. */
    Set<Long> listRunIds() throws IOException;

    /** Returns whether any command has {@code checkpoint} pinned. */
    boolean isPinned(CheckpointId checkpoint);
}
