package io.keylane.storage.replica;

import io.keylane.protocol.CheckpointId;
import io.keylane.storage.log.LogEntry;
import io.keylane.store.ShardPosition;
import org.jspecify.annotations.Nullable;

/**
 * A logged segment that is not applied yet.
 *
 * @param entries null if they exceeded the memory budget, so that they must be read from the log
 */
record StagedSegment(
        ShardReplica shard,
        CheckpointId parent,
        ShardPosition position,
        LogEntry logEntry,
        int entryBytes,
        byte @Nullable [] entries) {
    int getMemoryBytes() {
        return entries == null ? 0 : entryBytes;
    }
}
