package io.keylane.api.connector;

/**
 * The offsets of one partition that a version of a job declares as its input.
 *
 * @param firstOffset where an existing job that adds the source starts; {@link PartitionOffset#UNKNOWN_OFFSET} if that is where a new job starts
 * @param endOffset the offset before which the partition ends, or {@link #NO_END}. A partition that has ended at a lower one is read again, so 0 leaves the end to the reader.
 */
public record OffsetRange(long firstOffset, long endOffset) {
    public static final long NO_END = Long.MAX_VALUE;
}
