package io.keylane.api.connector;

import java.util.List;

/**
 * A planned addition of partitions. All records below {@code offsets} were written before it, and all others with {@code newPartitionCount}
 * or a later count. A completed checkpoint covers the former before any reader emits one of the latter.
 *
 * @param offsets one for each partition that the source had before the addition
 */
public record PartitionBoundary(List<Long> offsets, int newPartitionCount) {
    /** The offset of a partition that is read to its end before the boundary. */
    public static final long END_OF_PARTITION = Long.MAX_VALUE;

    public int getFormerPartitionCount() {
        return offsets.size();
    }
}
