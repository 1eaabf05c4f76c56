package io.keylane.kafka;

import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.connector.ReaderAlignment;
import io.keylane.kafka.client.EndOffsetRequest;
import io.keylane.kafka.client.FetchTarget;
import io.keylane.kafka.client.FetchedRecords;
import io.keylane.kafka.client.RecordSpool;
import io.keylane.kafka.client.ReleaseState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Hands fetched records from a fetcher thread to one task thread, with one wake-up per response. Beyond {@link
 * #CAPACITY_BYTES}, or its part of the heap, only partitions without queued records are fetched, with a share of that size each: the others may be
 * waiting for them. A merging reader empties the queue at each poll and sets the size of each fetch, so nothing is fetched for it beyond the capacity.
 *
 * <p>Records that may be newer than a partition which the attempt does not read are never released. Before a boundary, the reader
 * stops at its offsets instead. A reader that can hold its checkpoint may take the newest records before their release.
 */
final class FetchQueue implements FetchTarget {
    private static final int CAPACITY_BYTES = 8 << 20;
    private static final int MIN_SHARE_BYTES = 64 << 10;
    private static final int ENTRY_OVERHEAD_BYTES = 1024;

    /** Shared by all open queues. The responses that readers have opened and those in flight need about twice as much again. */
    private static final long PROCESS_CAPACITY_BYTES = Runtime.getRuntime().maxMemory() / 12;

    private static final AtomicInteger OPEN_COUNT = new AtomicInteger();

    private final Map<Integer, PartitionQueue> queuesByPartition = new HashMap<>();
    private final ReaderAlignment alignment;
    private final @Nullable RecordSpool spool;
    private final int readPartitionCount;
    private final boolean isMerged;
    private final AtomicLong queuedBytes = new AtomicLong();
    private final Runnable wakeReader;
    private boolean hasUnflushedRecords;
    private boolean isClosed;
    private boolean hasPassedCheck;
    private volatile boolean permitsEarlyReads;
    private volatile int partitionCount;
    private volatile @Nullable RuntimeException failure;

    FetchQueue(List<PartitionOffset> partitions, ReaderAlignment alignment, Runnable wakeReader) {
        this(partitions, alignment, null, wakeReader);
    }

    FetchQueue(
            List<PartitionOffset> partitions,
            ReaderAlignment alignment,
            @Nullable RecordSpool spool,
            Runnable wakeReader) {
        this.spool = spool;
        partitions.forEach(start -> queuesByPartition.put(start.partition(), new PartitionQueue(start)));
        this.alignment = alignment;
        List<Integer> counts = alignment.getPartitionCounts();
        readPartitionCount = counts.get(counts.size() - 1);
        isMerged = counts.size() > 1;
        this.wakeReader = wakeReader;
        OPEN_COUNT.incrementAndGet();
    }

    @Override
    public void observePartitionCount(int observedCount) {
        if (observedCount > partitionCount) {
            partitionCount = observedCount;
            if (observedCount > readPartitionCount) {
                alignment.reportAddedPartitions();
            }
            wakeReader.run();
        }
    }

    @Override
    public int getFreeBytes(int partition) {
        int capacityBytes = getCapacityBytes();
        boolean hasRoom = queuedBytes.get() < capacityBytes;
        if (isMerged) {
            return hasRoom ? getQueue(partition).getFetchLimitBytes() : 0;
        }
        if (getQueue(partition).isAtOffsetLimit) {
            return 0;
        }
        if (hasRoom && capacityBytes == CAPACITY_BYTES) {
            return Integer.MAX_VALUE;
        }
        return hasRoom || getQueue(partition).entries.isEmpty()
                ? Math.max(MIN_SHARE_BYTES, capacityBytes / queuesByPartition.size())
                : 0;
    }

    @Override
    public long getRequiredEndOffset(int partition) {
        return getQueue(partition).requiredEndOffset;
    }

    @Override
    public @Nullable RecordSpool findSpool() {
        return spool;
    }

    @Override
    public void addRecords(FetchedRecords records) {
        // A failed hold costs a rollback. So a backlog, which gains nothing, waits, and so does the start after a
        // rollback.
        if (permitsEarlyReads && hasPassedCheck && records.isAtEnd() && !hasUnreadPartitions()) {
            records.getReleaseState().deferCheck();
            hasUnflushedRecords = true;
        }
        queuedBytes.addAndGet(estimateBytes(records));
        getQueue(records.getPartition().partition()).entries.add(records);
    }

    @Override
    public void releaseRecords(FetchedRecords records, int checkedCount) {
        observePartitionCount(checkedCount);
        if (checkedCount <= readPartitionCount
                || alignment.getOffsetLimit(records.getPartition().partition()) < Long.MAX_VALUE) {
            records.getReleaseState().markReleased();
            hasPassedCheck = true;
            hasUnflushedRecords = true;
        }
    }

    @Override
    public void setEndOffset(int partition, long endOffset) {
        getQueue(partition).setEndOffset(endOffset);
    }

    @Override
    public void confirmCaughtUp(int partition) {
        getQueue(partition).confirmCaughtUp();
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

    /** Returns the offset of the next boundary or of the partition's end, whichever is lower. */
    long getOffsetLimit(int partition) {
        return Math.min(alignment.getOffsetLimit(partition), getRequiredEndOffset(partition));
    }

    boolean isEmpty() {
        return queuedBytes.get() == 0;
    }

    /** Returns the number of partitions that the attempt reads. */
    int getReadPartitionCount() {
        return readPartitionCount;
    }

    /** Returns whether the topic has partitions that the attempt does not read, so that none of its partitions may be idle. */
    boolean hasUnreadPartitions() {
        return partitionCount > readPartitionCount;
    }

    /** See {@link io.keylane.api.connector.SourceReader#requestEndOffset}. */
    LongSupplier requestEndOffset(Fetcher fetcher, int partition) {
        return submitRequest(fetcher, new EndOffsetRequest(this, partition, false));
    }

    LongSupplier submitRequest(Fetcher fetcher, EndOffsetRequest request) {
        fetcher.requestEndOffset(request);
        return () -> request.getEndOffset(readPartitionCount);
    }

    @Nullable
    RuntimeException findFailure() {
        return failure;
    }

    /** The reader must then call {@link #pollRecords(PartitionQueue, Runnable, Predicate)}. */
    void permitEarlyReads() {
        permitsEarlyReads = true;
    }

    /** Returns whether the next records of {@code queue} are released, or may be read before that. */
    boolean canPollRecords(PartitionQueue queue) {
        FetchedRecords records = queue.entries.peek();
        return records != null
                && (records.getReleaseState().isReleased()
                        || (records.getReleaseState().isCheckDeferred() && !hasUnreadPartitions()));
    }

    /** Returns the next released records of {@code queue}, or null. {@code wakeFetcher} runs if the capacity was exhausted. */
    @Nullable
    FetchedRecords pollRecords(PartitionQueue queue, Runnable wakeFetcher) {
        return pollRecords(queue, wakeFetcher, state -> false);
    }

    /** Also returns records whose check is deferred, if {@code tryHoldCheckpoint} accepts them. */
    @Nullable
    FetchedRecords pollRecords(PartitionQueue queue, Runnable wakeFetcher, Predicate<ReleaseState> tryHoldCheckpoint) {
        if (!canPollRecords(queue)) {
            return null;
        }
        FetchedRecords records = queue.entries.element();
        ReleaseState state = records.getReleaseState();
        if (!state.isReleased() && !tryHoldCheckpoint.test(state)) {
            permitsEarlyReads = false;
            state.requireCheck();
            wakeFetcher.run();
            return null;
        }
        queue.entries.remove();
        if (queuedBytes.getAndAdd(-estimateBytes(records)) >= getCapacityBytes()) {
            wakeFetcher.run();
        }
        return records;
    }

    void close() {
        if (!isClosed) {
            isClosed = true;
            OPEN_COUNT.decrementAndGet();
        }
    }

    private static int getCapacityBytes() {
        return (int) Math.min(CAPACITY_BYTES, PROCESS_CAPACITY_BYTES / Math.max(1, OPEN_COUNT.get()));
    }

    private static long estimateBytes(FetchedRecords records) {
        return (long) records.getByteCount() + ENTRY_OVERHEAD_BYTES;
    }
}
