package io.keylane.api.connector;

/**
 * The offsets of one partition that a version of a job declares as its input.
 *
 * @param firstOffset where an existing job that adds the source starts; {@link PartitionOffset#UNKNOWN_OFFSET} if that is where a new job starts
 * @param endOffset the offset before which the partition ends, {@link #NO_END} or {@link #UNDECLARED_END}. A partition that has ended at a lower one is read again, so 0 leaves the end to the reader.
 */
public record OffsetRange(long firstOffset, long endOffset) {
    public static final long NO_END = Long.MAX_VALUE;

    /**
     * The end of a partition that a bounded source does not name. It ends at once if it was added while that version of the job ran.
     * Otherwise the version has forgotten it, and is refused.
     */
    public static final long UNDECLARED_END = -1;
}
