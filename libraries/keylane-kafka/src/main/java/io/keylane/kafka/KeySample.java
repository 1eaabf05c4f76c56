package io.keylane.kafka;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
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
    private final Map<Long, Long> lastOffsetsByKey = new HashMap<>();
    private int recordCount;
    private long byteCount;

    KeySample(int partition, long startOffset, Limits limits) {
        this.startOffset = startOffset;
        this.partition = partition;
        this.limits = limits;
    }

    /** Returns whether the sample needs more records. */
    boolean addBatch(RecordBatch batch, long endOffset) {
        try (var records = batch.streamingIterator(BufferSupplier.NO_CACHING)) {
            while (!batch.isControlBatch() && !isComplete() && records.hasNext()) {
                Record record = records.next();
                if (record.offset() < startOffset || record.offset() >= endOffset) {
                    continue;
                }
                recordCount++;
                byteCount += record.sizeInBytes();
                if (record.hasKey()) {
                    lastOffsetsByKey.put(KeyPlacement.computeHashes(Utils.toArray(record.key())), record.offset());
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
        return lastOffsetsByKey.isEmpty() ? recordCount : lastOffsetsByKey.size();
    }

    Set<Long> getKeys() {
        return lastOffsetsByKey.keySet();
    }

    /** Returns whether {@code placement} selects this partition for each key. */
    boolean matchesPlacement(KeyPlacement placement, int partitionCount) {
        return getKeys().stream().allMatch(key -> placement.selectPartition(key, partitionCount) == partition);
    }

    /** Returns the offset after the last record whose key is {@code isSelected}, or 0. */
    long findEndOffset(LongPredicate isSelected) {
        return lastOffsetsByKey.entrySet().stream()
                .filter(entry -> isSelected.test(entry.getKey()))
                .mapToLong(entry -> entry.getValue() + 1)
                .reduce(0, Math::max);
    }
}
