package io.keylane.kafka;

import io.keylane.api.connector.PartitionOffset;
import io.keylane.kafka.client.BrokerClient;
import io.keylane.kafka.client.FetchedRecords;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/** One partition's part of a {@link FetchQueue}. Each field has one writing thread. */
final class PartitionQueue {
    /** An older end offset does not show that the partition has no unread record. */
    private static final long END_OFFSET_VALIDITY_MILLIS = 1000;

    final int partition;
    final Queue<FetchedRecords> entries = new ConcurrentLinkedQueue<>();
    final AtomicLong responseCount = new AtomicLong();

    private volatile long endOffset = -1;
    private volatile long endOffsetMillis;
    private volatile long nextOffset;
    private volatile long timestamp = Long.MIN_VALUE;

    PartitionQueue(PartitionOffset start) {
        partition = start.partition();
        nextOffset = start.offset();
    }

    long getEndOffset() {
        return endOffset;
    }

    void setEndOffset(long offset) {
        endOffset = offset;
        endOffsetMillis = BrokerClient.getMonotonicMillis();
    }

    /** All records before {@code offset} are emitted. */
    void setNextOffset(long offset) {
        nextOffset = offset;
    }

    /** {@code orderTimestamp} is that of the next record, or of the last one. */
    void setTimestamp(long orderTimestamp) {
        timestamp = orderTimestamp;
    }

    /** See {@link ReaderAlignment#addReader}. */
    long getUnreadTimestamp(long nowMillis) {
        boolean isCaughtUp =
                nowMillis - endOffsetMillis < END_OFFSET_VALIDITY_MILLIS && endOffset >= 0 && nextOffset >= endOffset;
        return isCaughtUp ? Long.MAX_VALUE : timestamp;
    }
}
