package io.keylane.kafka;

import io.keylane.api.connector.PartitionOffset;
import io.keylane.kafka.client.BrokerClient;
import io.keylane.kafka.client.FetchedRecords;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/** One partition's part of a {@link FetchQueue}. Each field has one writing thread. */
final class PartitionQueue {
    /** After this time without a confirmation by its leader, a partition may have records that no fetch has shown. */
    private static final long CONFIRMATION_VALIDITY_MILLIS = 2000;

    final int partition;
    /** The reader needs no record from this offset on. */
    final long requiredEndOffset;

    final Queue<FetchedRecords> entries = new ConcurrentLinkedQueue<>();
    final AtomicLong responseCount = new AtomicLong();

    /** Whether the reader has reached the next boundary or its end, so that it needs no further record. */
    volatile boolean isAtOffsetLimit;

    /** The size of the next fetch, which only a merging reader sets. */
    private volatile int fetchLimitBytes;

    private volatile long endOffset = -1;
    private volatile long confirmationMillis = BrokerClient.getMonotonicMillis();

    PartitionQueue(PartitionOffset start) {
        partition = start.partition();
        requiredEndOffset = start.getEndOffset();
    }

    int getFetchLimitBytes() {
        return fetchLimitBytes;
    }

    void setFetchLimitBytes(int limitBytes) {
        fetchLimitBytes = limitBytes;
    }

    long getEndOffset() {
        return endOffset;
    }

    void setEndOffset(long offset) {
        endOffset = offset;
    }

    void confirmCaughtUp() {
        confirmationMillis = BrokerClient.getMonotonicMillis();
        responseCount.incrementAndGet();
    }

    /** Returns whether Kafka may have records beyond the end offset, on a leader that does not answer. */
    boolean mayHaveHiddenInput() {
        return BrokerClient.getMonotonicMillis() - confirmationMillis > CONFIRMATION_VALIDITY_MILLIS;
    }
}
