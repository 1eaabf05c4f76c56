package io.keylane.storage.replica;

import io.keylane.protocol.CheckpointId;
import io.keylane.storage.log.LogEntry;
import io.keylane.store.ShardPosition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A logged segment that is not applied yet.
 *
 * @param earlierParts the records of the parts before that in {@code logEntry}
 * @param entryBytes the size of the last part
 * @param entries null if they have several parts or exceeded the memory budget, so that they must be read from the log
 */
record StagedSegment(
        ShardReplica shard,
        CheckpointId parent,
        ShardPosition position,
        List<LogEntry> earlierParts,
        LogEntry logEntry,
        int entryBytes,
        byte @Nullable [] entries) {
    int getMemoryBytes() {
        return entries == null ? 0 : entryBytes;
    }
}
