package io.keylane.kafka;

import io.keylane.kafka.client.FetchTarget;
import io.keylane.kafka.client.FetchedRecords;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Hands fetched records from a fetcher thread to one task thread, with one wake-up per response. It exceeds {@link
 * #CAPACITY_BYTES} by at most one response per broker.
 */
final class FetchQueue implements FetchTarget {
    private static final int CAPACITY_BYTES = 8 << 20;
    private static final int ENTRY_OVERHEAD_BYTES = 1024;

    private final Queue<FetchedRecords> entries = new ConcurrentLinkedQueue<>();
    private final AtomicLong queuedBytes = new AtomicLong();
    private final Map<Integer, Long> endOffsets = new ConcurrentHashMap<>();
    private final Map<Integer, Long> responseCounts = new ConcurrentHashMap<>();
    private final Runnable wakeReader;
    private boolean hasUnflushedRecords;
    private volatile int partitionCount;
    private volatile @Nullable RuntimeException failure;

    FetchQueue(Runnable wakeReader) {
        this.wakeReader = wakeReader;
    }

    @Override
    public boolean isFull() {
        return queuedBytes.get() >= CAPACITY_BYTES;
    }

    @Override
    public void addRecords(FetchedRecords records, int newPartitionCount) {
        partitionCount = newPartitionCount;
        queuedBytes.addAndGet(estimateBytes(records));
        entries.add(records);
        hasUnflushedRecords = true;
    }

    @Override
    public void setEndOffset(int partition, long endOffset) {
        endOffsets.put(partition, endOffset);
    }

    @Override
    public void confirmCaughtUp(int partition) {
        responseCounts.merge(partition, 1L, Long::sum);
    }

    @Override
    public void flushRecords() {
        if (hasUnflushedRecords) {
            hasUnflushedRecords = false;
            wakeReader.run();
        }
    }

    @Override
    public void reportFailure(RuntimeException exception) {
        if (failure == null) {
            failure = exception;
            wakeReader.run();
        }
    }

    long getResponseCount(int partition) {
        return responseCounts.getOrDefault(partition, 0L);
    }

    long getEndOffset(int partition) {
        return endOffsets.getOrDefault(partition, -1L);
    }

    /** Returns the topic's partition count, which is at least as new as the records that were polled; 0 if unknown. */
    int getPartitionCount() {
        return partitionCount;
    }

    /**
     * Returns the next records or null, or throws the fetcher's failure once the queue is empty. {@code wakeFetcher} runs
     * if the queue ceases to be full.
     */
    @Nullable
    FetchedRecords pollRecords(Runnable wakeFetcher) {
        RuntimeException knownFailure = failure;
        FetchedRecords records = entries.poll();
        if (records != null) {
            long oldBytes = queuedBytes.getAndAdd(-estimateBytes(records));
            if (oldBytes >= CAPACITY_BYTES && oldBytes - estimateBytes(records) < CAPACITY_BYTES) {
                wakeFetcher.run();
            }
        } else if (knownFailure != null) {
            throw knownFailure;
        }
        return records;
    }

    private static long estimateBytes(FetchedRecords records) {
        return (long) records.getByteCount() + ENTRY_OVERHEAD_BYTES;
    }
}
