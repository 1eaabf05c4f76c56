package io.keylane.api.connector;

import java.util.function.LongSupplier;

/** Reads some partitions of a source, with a bounded buffer. One task thread calls it, and no method blocks. */
public interface SourceReader<T> extends AutoCloseable {
    /** Passes at most {@code maxRecordCount} records to {@code output} in offset order, and returns their number. */
    int pollRecords(SourceOutput<T> output, int maxRecordCount);

    /**
     * Returns the offset after the records of {@code partition}, also those that are not readable yet, or -1 if unknown. A partition is not idle before
     * it has been read up to that offset. Any thread may call it.
     */
    default long getEndOffset(int partition) {
        return -1;
    }

    /**
     * Asks for an end offset of the idle {@code partition} that covers all records written before this call. The result supplies {@link
     * Long#MAX_VALUE} until that is known, and for as long as the source has a partition that the job does not know. The watermark passes an
     * idle partition only as far as the other partitions had come at such a request. By default, the second response from now answers it.
     */
    default LongSupplier requestEndOffset(int partition) {
        long formerCount = getResponseCount(partition);
        return () -> formerCount < 0 || getResponseCount(partition) - formerCount >= 2
                ? getEndOffset(partition)
                : Long.MAX_VALUE;
    }

    /** Like {@link #requestEndOffset}, and also covers each record that has its append time, but may yet become part of the log. */
    default LongSupplier requestEndOffsetAfterAppends(int partition) {
        return requestEndOffset(partition);
    }

    /**
     * Returns how many answers about {@code partition} have arrived from a remote system, empty ones included, or -1 if the
     * source is always reachable. A partition becomes idle only while this number rises.
     */
    default long getResponseCount(int partition) {
        return -1;
    }

    /** Returns whether {@code partition} has input that no poll has returned yet. Such a partition is never idle. */
    default boolean hasUnreadInput(int partition) {
        return false;
    }

    /**
     * Returns a number that the checkpoint stores with the partition's next offset, so that a later reader can detect that the
     * records before that offset were replaced; 0 if unknown.
     */
    default int getGeneration(int partition) {
        return 0;
    }

    @Override
    void close();
}
