package io.keylane.stateclient;

import io.keylane.protocol.CheckpointId;

/**
 * Reads the shards of one task. It retries and hedges until each request succeeds, so no error reaches the
 * caller.
 *
 * <p>Thread ownership: the task's loop. Each callback runs exactly once, on that loop, and never within the call that
 * made the request. No callback runs after {@link #close}.
 */
public interface StateClient {

    /** Receives one page in the format of {@code Entries}. It is non-empty unless {@code isLast}. */
    interface PageCallback {
        void handlePage(byte[] entries, boolean isLast);
    }

    /** Queues reads until {@link #flushReads} at the latest. Reads above the in-flight limit wait in FIFO order. */
    void readEntries(ReadBatch batch);

    void flushReads();

    default int getMaxReadsInFlight() {
        return Integer.MAX_VALUE;
    }

    /** Returns the longest {@code NodeLoad.queueDelayMillis} that a storage node has recently reported to this thread. */
    default long getQueueDelayNanos() {
        return 0;
    }

    /** Returns the age at which a read is repeated on another replica. It follows the latency of storage. */
    default long getHedgeDelayNanos() {
        return Integer.MAX_VALUE;
    }

    /** Adds 1 while a checkpoint or refused input waits for the reads of a task or fragment, and -1 afterwards. */
    default void addWaitingTasks(int count) {}

    /** Raises the lowest checkpoint that reads accept. It starts at the attempt's parent. */
    void setReadFloor(CheckpointId floor);

    /** Scans {@code [fromKey, toKey)} at {@code floor} or a later committed checkpoint. */
    default void scanEntries(
            int shard, CheckpointId floor, byte[] fromKey, byte[] toKey, int maxEntryCount, PageCallback callback) {
        scanEntries(shard, floor, fromKey, toKey, maxEntryCount, 0, false, callback);
    }

    /** Has the parameters of {@code StorageMessage.ScanRequest}. */
    void scanEntries(
            int shard,
            CheckpointId floor,
            byte[] fromKey,
            byte[] toKey,
            int maxEntryCount,
            int maxBytes,
            boolean isTail,
            PageCallback callback);

    void close();
}
