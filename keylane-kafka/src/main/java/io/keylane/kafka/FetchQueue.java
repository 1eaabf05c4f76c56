package io.keylane.kafka;

import io.keylane.kafka.client.FetchedRecords;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Hands fetched records from one fetcher thread to one task thread, with one wake-up per fetch. It holds about {@link
 * #CAPACITY_BYTES} of heap; an empty queue admits a fetch of any size.
 */
final class FetchQueue {
    private static final int CAPACITY_BYTES = 8 << 20;
    private static final int ENTRY_OVERHEAD_BYTES = 1024;

    private final Queue<FetchedRecords> entries = new ConcurrentLinkedQueue<>();
    private final Semaphore freeBytes = new Semaphore(CAPACITY_BYTES);
    private final Runnable wakeUp;
    private volatile int partitionCount;
    private volatile @Nullable RuntimeException failure;

    FetchQueue(Runnable wakeUp) {
        this.wakeUp = wakeUp;
    }

    /** Blocks while the queue is full. */
    void addRecords(List<FetchedRecords> results, int newPartitionCount) throws InterruptedException {
        partitionCount = newPartitionCount;
        for (FetchedRecords records : results) {
            if (!freeBytes.tryAcquire(countPermits(records))) {
                wakeUp.run();
                freeBytes.acquire(countPermits(records));
            }
            entries.add(records);
        }
        if (!results.isEmpty()) {
            wakeUp.run();
        }
    }

    /** Returns the topic's partition count, which is at least as new as the records that were polled; 0 if unknown. */
    int getPartitionCount() {
        return partitionCount;
    }

    void reportFailure(RuntimeException exception) {
        failure = exception;
        wakeUp.run();
    }

    /** Returns the next records or null, or throws the fetcher's failure once the queue is empty. */
    @Nullable
    FetchedRecords pollRecords() {
        RuntimeException knownFailure = failure;
        FetchedRecords records = entries.poll();
        if (records != null) {
            freeBytes.release(countPermits(records));
        } else if (knownFailure != null) {
            throw knownFailure;
        }
        return records;
    }

    private static int countPermits(FetchedRecords records) {
        return Math.min(CAPACITY_BYTES - ENTRY_OVERHEAD_BYTES, records.getByteCount()) + ENTRY_OVERHEAD_BYTES;
    }
}
