package io.keylane.api.connector;

import java.util.List;

/**
 * Connects the readers of one source and attempt to the job, so that a key keeps its order when added partitions move it.
 * Thread-safe. No method blocks.
 */
public interface ReaderAlignment {
    /**
     * Returns the source's partition counts since the last finished alignment, ascending. The attempt reads the last. If there are
     * several, one reader has all partitions, and each operator processes a key's records in the order in which it emits them.
     */
    List<Integer> getPartitionCounts();

    /** Requests an attempt that reads the added partitions. Until then, no reader may emit a record that is newer than they are. */
    void reportAddedPartitions();

    /** Declares that the reader has emitted all records that were written with a former count. A later attempt has several readers. */
    void finishAlignment();
}
