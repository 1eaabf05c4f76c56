package io.keylane.api.connector;

import java.util.List;
import java.util.function.LongSupplier;

/**
 * Lets all readers of one source and attempt advance together by record timestamp, so that a key keeps its order when
 * added partitions move it. Thread-safe. No method blocks.
 */
public interface ReaderAlignment {
    /** Returns the source's partition counts since the last finished alignment, ascending. The attempt reads the last. */
    List<Integer> getPartitionCounts();

    /**
     * Registers a reader of {@code partitionCount} partitions.
     *
     * @param getUnreadTimestamp returns the lowest timestamp of its partitions' next records: {@link Long#MAX_VALUE} if there
     *     is none, and {@link Long#MIN_VALUE} if unknown
     * @param onProgress runs when {@link #getSlowestTimestamp} has changed
     */
    void addReader(int partitionCount, LongSupplier getUnreadTimestamp, Runnable onProgress);

    /**
     * Returns the lowest unread timestamp of all readers at a recent checkpoint. Each operator processes what they had
     * emitted by then before any record that is emitted now.
     */
    long getSlowestTimestamp();

    /** Declares that all readers are beyond the records that {@link #getPartitionCounts} affects. */
    void finishAlignment();
}
