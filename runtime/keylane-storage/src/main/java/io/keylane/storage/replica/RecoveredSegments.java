package io.keylane.storage.replica;

import io.keylane.protocol.CheckpointId;
import io.keylane.storage.log.LogEntry;
import io.keylane.store.ShardPosition;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The committed segments that a replay has found and the applier has not reached. A log can have millions, so each takes
 * only 8 bytes here. All are added before the first is removed.
 */
final class RecoveredSegments {
    /** The segments of one log record. */
    private static final class Batch {
        final List<LogEntry> earlierParts;
        final LogEntry logEntry;
        final CheckpointId parent;
        final ShardPosition position;

        /** For each segment, its shard's index and the size of its entries. */
        final int[] values;

        int valueCount;

        Batch(StagedSegment segment) {
            earlierParts = segment.earlierParts();
            logEntry = segment.logEntry();
            parent = segment.parent();
            position = segment.position();
            values = new int[2 * logEntry.getShards().length];
        }
    }

    private static final byte[] NO_ENTRIES = new byte[0];

    private final List<ShardReplica> shards;

    /** By the sequence number of the record. */
    private @Nullable Batch[] batches = new Batch[0];

    private int nextIndex;

    RecoveredSegments(List<ShardReplica> shards) {
        this.shards = shards;
    }

    /** {@code segment} must not hold entries in memory. */
    void addSegment(StagedSegment segment) {
        int index = Math.toIntExact(segment.logEntry().getSequenceNumber());
        if (index >= batches.length) {
            batches = Arrays.copyOf(batches, index + index / 2 + 1);
        }
        Batch batch = batches[index];
        if (batch == null) {
            batch = new Batch(segment);
            batches[index] = batch;
        }
        batch.values[batch.valueCount++] = segment.shard().getIndex();
        batch.values[batch.valueCount++] = segment.entryBytes();
    }

    /** Passes on the segments of the oldest record, unless it is after {@code maxSequenceNumber}. */
    void removeOldestRecord(long maxSequenceNumber, Consumer<StagedSegment> segmentHandler) {
        while (nextIndex < batches.length && batches[nextIndex] == null) {
            nextIndex++;
        }
        if (nextIndex < batches.length && nextIndex <= maxSequenceNumber) {
            Batch batch = Objects.requireNonNull(batches[nextIndex]);
            batches[nextIndex] = null;
            for (int index = 0; index < batch.valueCount; index += 2) {
                int entryBytes = batch.values[index + 1];
                segmentHandler.accept(new StagedSegment(
                        shards.get(batch.values[index]),
                        batch.parent,
                        batch.position,
                        batch.earlierParts,
                        batch.logEntry,
                        entryBytes,
                        entryBytes == 0 ? NO_ENTRIES : null));
            }
        }
    }
}
