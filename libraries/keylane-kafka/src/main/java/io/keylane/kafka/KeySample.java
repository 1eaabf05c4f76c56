package io.keylane.kafka;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.BufferSupplier;

/** The keys of consecutive records of one partition, as results of {@link KeyPlacement#computeHashes}. */
final class KeySample {
    /** A sample is complete at the first of these limits. Records count as keys while none has a key. */
    record Limits(int keyCount, int recordCount, long byteCount) {}

    final int partition;
    final long startOffset;
    private final Limits limits;
    private final Map<Long, Long> firstTimestampsByKey = new HashMap<>();
    private long firstOffset = -1;
    private long firstTimestamp;
    private int recordCount;
    private long byteCount;

    KeySample(int partition, long startOffset, Limits limits) {
        this.startOffset = startOffset;
        this.partition = partition;
        this.limits = limits;
    }

    /** Returns whether the sample needs more records. */
    boolean addBatch(RecordBatch batch) {
        try (var records = batch.streamingIterator(BufferSupplier.NO_CACHING)) {
            while (!batch.isControlBatch() && !isComplete() && records.hasNext()) {
                Record record = records.next();
                if (record.offset() < startOffset) {
                    continue;
                }
                if (recordCount++ == 0) {
                    firstOffset = record.offset();
                    firstTimestamp = record.timestamp();
                }
                byteCount += record.sizeInBytes();
                if (record.hasKey()) {
                    firstTimestampsByKey.putIfAbsent(
                            KeyPlacement.computeHashes(Utils.toArray(record.key())), record.timestamp());
                }
            }
        }
        return !isComplete();
    }

    /** An incomplete sample has all records of its range. */
    boolean isComplete() {
        return recordCount >= limits.recordCount || byteCount >= limits.byteCount || countKeys() >= limits.keyCount;
    }

    /** Counts the records if none has a key. */
    int countKeys() {
        return firstTimestampsByKey.isEmpty() ? recordCount : firstTimestampsByKey.size();
    }

    long countKeysBefore(long timestamp) {
        return firstTimestampsByKey.values().stream()
                .filter(first -> first < timestamp)
                .count();
    }

    Set<Long> getKeys() {
        return firstTimestampsByKey.keySet();
    }

    /** Returns -1 without a record. */
    long getFirstOffset() {
        return firstOffset;
    }

    long getFirstTimestamp() {
        return firstTimestamp;
    }
}
