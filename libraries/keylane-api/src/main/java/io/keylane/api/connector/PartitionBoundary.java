package io.keylane.api.connector;

import java.util.List;

/**
 * A planned addition of partitions. All records below {@code offsets} were written before it, and all others with {@code newPartitionCount}
 * or a later count. A completed checkpoint covers the former before any reader emits one of the latter.
 *
 * @param offsets one for each partition that the source had before the addition
 * @param staleOffsets empty unless a producer was found to keep the former count. Then it has, for each of those partitions, the offset before
 *     which such records were found, or {@link #END_OF_PARTITION} while they are being written. The job merges if it has not read them.
 */
public record PartitionBoundary(List<Long> offsets, int newPartitionCount, List<Long> staleOffsets) {
    /** The offset of a partition that is read to its end before the boundary. */
    public static final long END_OF_PARTITION = Long.MAX_VALUE;

    public PartitionBoundary(List<Long> offsets, int newPartitionCount) {
        this(offsets, newPartitionCount, List.of());
    }

    /** Returns whether it follows the history of a {@link HybridSource}, instead of an addition. */
    public boolean endsHistory() {
        return !offsets.isEmpty() && offsets.get(offsets.size() - 1) == END_OF_PARTITION;
    }

    public int getFormerPartitionCount() {
        return offsets.size();
    }
}
