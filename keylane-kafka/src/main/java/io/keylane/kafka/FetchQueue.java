package io.keylane.kafka;

import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/**
 * Hands fetched records from one fetcher thread to one task thread, with one wake-up per fetch. It holds about {@link
 * #CAPACITY_BYTES} of heap; an empty queue admits a fetch of any size.
 */
final class FetchQueue {
    private static final int CAPACITY_BYTES = 8 << 20;
    private static final int RECORD_OVERHEAD_BYTES = 192;
    private static final int HEADER_OVERHEAD_BYTES = 64;

    /** Consecutive records of one partition. {@code nextOffset} also covers trailing markers and aborted records; 0 if unknown. */
    record Batch(int partition, List<ConsumerRecord<byte[], byte[]>> records, long nextOffset) {}

    private record Entry(Batch batch, int permitCount) {}

    private final Queue<Entry> entries = new ConcurrentLinkedQueue<>();
    private final Semaphore freeBytes = new Semaphore(CAPACITY_BYTES);
    private final Runnable wakeUp;
    private volatile @Nullable RuntimeException failure;

    FetchQueue(Runnable wakeUp) {
        this.wakeUp = wakeUp;
    }

    /** Blocks while the queue is full. */
    void addBatches(List<Batch> batches) throws InterruptedException {
        for (Batch batch : batches) {
            int permitCount = (int) Math.min(CAPACITY_BYTES, estimateHeapBytes(batch));
            if (!freeBytes.tryAcquire(permitCount)) {
                wakeUp.run();
                freeBytes.acquire(permitCount);
            }
            entries.add(new Entry(batch, permitCount));
        }
        if (!batches.isEmpty()) {
            wakeUp.run();
        }
    }

    void reportFailure(RuntimeException exception) {
        failure = exception;
        wakeUp.run();
    }

    /** Returns the next batch or null, or throws the fetcher's failure once the queue is empty. */
    @Nullable
    Batch pollBatch() {
        RuntimeException knownFailure = failure;
        Entry entry = entries.poll();
        if (entry != null) {
            freeBytes.release(entry.permitCount());
            return entry.batch();
        }
        if (knownFailure != null) {
            throw knownFailure;
        }
        return null;
    }

    private static long estimateHeapBytes(Batch batch) {
        long byteCount = RECORD_OVERHEAD_BYTES;
        for (ConsumerRecord<byte[], byte[]> record : batch.records()) {
            byteCount += RECORD_OVERHEAD_BYTES + record.serializedKeySize() + record.serializedValueSize();
            for (Header header : record.headers().toArray()) {
                byte[] value = header.value();
                byteCount += HEADER_OVERHEAD_BYTES + (value == null ? 0 : value.length);
            }
        }
        return byteCount;
    }
}
