package io.keylane.api.connector;

import java.util.List;

/**
 * Connects the readers of one source and attempt to the job, so that a key keeps its order when added partitions move it.
 * Thread-safe. No method blocks.
 */
public interface ReaderAlignment {
    /** For readers whose order does not matter, as in a warm-up. They ignore added partitions. */
    ReaderAlignment UNORDERED = new ReaderAlignment() {
        @Override
        public List<Integer> getPartitionCounts() {
            return List.of(Integer.MAX_VALUE);
        }

        @Override
        public void reportAddedPartitions() {}

        @Override
        public void finishAlignment() {}
    };

    /**
     * Returns the source's partition counts since the last finished alignment, ascending. The attempt reads the last. If there are
     * several, one reader merges all partitions, and each operator processes a key's records in the order in which it emits them.
     */
    List<Integer> getPartitionCounts();

    /** Returns the offset of the next {@link PartitionBoundary}. The reader must advance {@code partition} to it, and emit no record from it on. */
    default long getOffsetLimit(int partition) {
        return Long.MAX_VALUE;
    }

    /**
     * Returns whether a bounded source may end {@code partition} unread because it has no end offset for it. That is false if the
     * partition existed at the worker's start, and a wrapper hid its {@link OffsetRange#UNDECLARED_END} from the coordinators.
     */
    default boolean permitsUndeclaredEnd(int partition) {
        return true;
    }

    /** Returns whether one reader must read both the history and the live partitions of a {@link HybridSource}, as no boundary separates them. */
    default boolean readsPastHistory() {
        return false;
    }

    /** Declares that the records of the first {@code partitionCount} partitions arrive in their order, and before all others. */
    default void reportOrderedHistory(int partitionCount) {}

    /** Requests an attempt that reads the added partitions. Until then, no reader may emit a record that is newer than they are. */
    void reportAddedPartitions();

    /** Returns a progress that an earlier attempt has reported for this merge. */
    default MergeProgress getMergeProgress() {
        return MergeProgress.INITIAL;
    }

    /** While {@code hasBacklog} is true, a new attempt would repeat much work, so joining workers wait. */
    default void reportMergeProgress(MergeProgress progress, boolean hasBacklog) {}

    /** Declares that the reader has emitted all records that were written with a former count. A later attempt has several readers. */
    void finishAlignment();
}
