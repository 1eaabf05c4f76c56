package io.keylane.kafka;

import io.keylane.api.connector.PartitionOffset;
import io.keylane.kafka.client.BrokerClient;
import io.keylane.kafka.client.FetchTarget;
import io.keylane.kafka.client.FetchedRecords;
import io.keylane.kafka.client.TopicGrowth;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Hands fetched records from a fetcher thread to one task thread, with one wake-up per response. Beyond {@link
 * #CAPACITY_BYTES}, only partitions without queued records are fetched, with a share of that size each: the others may be
 * waiting for them.
 */
final class FetchQueue implements FetchTarget {
    private static final int CAPACITY_BYTES = 8 << 20;
    private static final int ENTRY_OVERHEAD_BYTES = 1024;

    private final Map<Integer, PartitionQueue> queuesByPartition = new HashMap<>();
    private final List<Integer> partitionCounts;
    private final AtomicLong queuedBytes = new AtomicLong();
    private final Runnable wakeReader;
    private boolean hasUnflushedRecords;
    private volatile @Nullable RuntimeException failure;

    FetchQueue(List<PartitionOffset> partitions, List<Integer> partitionCounts, Runnable wakeReader) {
        partitions.forEach(start -> queuesByPartition.put(start.partition(), new PartitionQueue(start)));
        this.partitionCounts = partitionCounts;
        this.wakeReader = wakeReader;
    }

    @Override
    public List<Integer> getPartitionCounts() {
        return partitionCounts;
    }

    @Override
    public int getFreeBytes(int partition) {
        if (queuedBytes.get() < CAPACITY_BYTES) {
            return Integer.MAX_VALUE;
        }
        return getQueue(partition).entries.isEmpty() ? CAPACITY_BYTES / queuesByPartition.size() : 0;
    }

    @Override
    public void addRecords(FetchedRecords records) {
        queuedBytes.addAndGet(estimateBytes(records));
        getQueue(records.getPartition().partition()).entries.add(records);
    }

    @Override
    public void releaseRecords(FetchedRecords records, TopicGrowth growth) {
        records.setGrowth(growth);
        hasUnflushedRecords = true;
    }

    @Override
    public void setEndOffset(int partition, long endOffset) {
        getQueue(partition).setEndOffset(endOffset);
    }

    @Override
    public void confirmCaughtUp(int partition) {
        getQueue(partition).responseCount.incrementAndGet();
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

    PartitionQueue getQueue(int partition) {
        return Objects.requireNonNull(queuesByPartition.get(partition));
    }

    boolean isEmpty() {
        return queuedBytes.get() == 0;
    }

    /** See {@link ReaderAlignment#addReader}. Any thread may call it. */
    long getUnreadTimestamp() {
        long nowMillis = BrokerClient.getMonotonicMillis();
        long timestamp = Long.MAX_VALUE;
        for (PartitionQueue queue : queuesByPartition.values()) {
            timestamp = Math.min(timestamp, queue.getUnreadTimestamp(nowMillis));
        }
        return timestamp;
    }

    @Nullable
    RuntimeException findFailure() {
        return failure;
    }

    /** Returns the next released records of {@code queue}, or null. {@code wakeFetcher} runs if the capacity was exhausted. */
    @Nullable
    FetchedRecords pollRecords(PartitionQueue queue, Runnable wakeFetcher) {
        FetchedRecords records = queue.entries.peek();
        if (records == null || !records.isReleased()) {
            return null;
        }
        queue.entries.remove();
        if (queuedBytes.getAndAdd(-estimateBytes(records)) >= CAPACITY_BYTES) {
            wakeFetcher.run();
        }
        return records;
    }

    private static long estimateBytes(FetchedRecords records) {
        return (long) records.getByteCount() + ENTRY_OVERHEAD_BYTES;
    }
}
