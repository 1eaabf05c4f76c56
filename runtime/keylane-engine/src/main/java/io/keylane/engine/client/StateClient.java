package io.keylane.engine.client;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.message.StorageMessage;
import java.util.List;
import java.util.function.IntConsumer;

/**
 * Reads and stages the shards of one task. It retries and hedges until each request succeeds, so no error reaches the
 * caller.
 *
 * <p>Thread ownership: the task's loop. Each callback runs exactly once, on that loop, and never within the call that
 * made the request. No callback runs after {@link #close}.
 */
public interface StateClient {
    /** One read. */
    interface Read {
        int getShard();

        byte[] getKey();

        /** Receives the cell in the format of {@code Entries}. The array is never modified and may be kept. */
        void handleCell(byte[] array, int offset, int length);
    }

    /** Receives one page in the format of {@code Entries}. It is non-empty unless {@code isLast}. */
    interface PageCallback {
        void handlePage(byte[] entries, boolean isLast);
    }

    /** Queues a read until {@link #flushReads}. Reads above the in-flight limit wait in FIFO order. */
    void readEntry(Read read);

    void flushReads();

    /** Raises the lowest checkpoint that reads accept. It starts at the attempt's parent. */
    void setReadFloor(CheckpointId floor);

    /** Scans {@code [fromKey, toKey)} at {@code floor} or a later committed checkpoint. */
    void scanEntries(
            int shard, CheckpointId floor, byte[] fromKey, byte[] toKey, int maxEntryCount, PageCallback callback);

    /**
     * Stages the next epoch, with one segment for each shard of the task. {@code onDurable} receives the placement
     * version under which each segment has a quorum. Epochs become durable in order.
     */
    void stageEpoch(long epoch, long watermark, List<StorageMessage.Segment> segments, IntConsumer onDurable);

    /** Releases the segments up to the completed {@code epoch}, even those that a third replica lacks. */
    void completeCheckpoint(long epoch);

    void close();
}
