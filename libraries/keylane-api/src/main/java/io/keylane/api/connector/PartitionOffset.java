package io.keylane.api.connector;

import org.jspecify.annotations.Nullable;

/**
 * The next offset to read in one partition.
 *
 * @param identity changes if the input is replaced by another with the same name; for Kafka, the topic id
 * @param generation what {@link SourceReader#getGeneration} returned at {@code offset}; 0 if unknown
 * @param range as a {@link Source} declares it, or a wrapper limits it; null if each job starts at {@code offset}, and the partition's end is final
 */
public record PartitionOffset(
        int partition,
        String identity,
        long offset,
        int generation,
        @Nullable OffsetRange range) {
    /** See {@link Source#discoverPartitions}. It exceeds each known offset. */
    public static final long UNKNOWN_OFFSET = Long.MAX_VALUE;

    /**
     * The unknown start offset of a partition with {@link OffsetRange#UNDECLARED_END}. It implies that end, because a wrapper can copy
     * the offset without the range.
     */
    public static final long UNDECLARED_END_OFFSET = UNKNOWN_OFFSET - 1;

    public PartitionOffset {
        if (range == null && offset == UNDECLARED_END_OFFSET) {
            range = new OffsetRange(0, OffsetRange.UNDECLARED_END);
        }
    }

    public PartitionOffset(int partition, String identity, long offset) {
        this(partition, identity, offset, 0);
    }

    public PartitionOffset(int partition, String identity, long offset, int generation) {
        this(partition, identity, offset, generation, null);
    }

    public long getEndOffset() {
        return range == null ? OffsetRange.NO_END : range.endOffset();
    }

    /** Returns this start for a reader that needs no record from {@code endOffset} on. */
    public PartitionOffset limitEndOffset(long endOffset) {
        return new PartitionOffset(
                partition, identity, offset, generation, new OffsetRange(offset, Math.min(getEndOffset(), endOffset)));
    }
}
