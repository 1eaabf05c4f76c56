package io.keylane.kafka;

import io.keylane.kafka.client.LogScanner;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * The offsets of one partition at which a mirror may have resumed with a record that it had already written. Each starts a batch outside a
 * transaction, whose producer is not idempotent or is not that of the preceding batch.
 */
final class ProducerResumptions {
    private static final int FETCH_BYTES = 1 << 20;

    private final LogScanner scanner = new LogScanner(FETCH_BYTES);
    private final TopicPartition partition;
    private final long endOffset;
    private final Predicate<LogScanner> advanceScan;

    /** Those among the batches that were fetched last, which end at {@code nextOffset}. */
    private final Set<Long> offsets = new HashSet<>();

    private long nextOffset;
    private long producerId = RecordBatch.NO_PRODUCER_ID;
    private short producerEpoch;

    /** {@code advanceScan} calls {@link LogScanner#advanceRanges}. */
    ProducerResumptions(TopicPartition partition, long endOffset, Predicate<LogScanner> advanceScan) {
        this.partition = partition;
        this.endOffset = endOffset;
        this.advanceScan = advanceScan;
    }

    /** It blocks. The offsets of successive calls are positive and ascend. */
    boolean containsOffset(long offset) {
        if (offset >= nextOffset) {
            offsets.clear();
            scanner.addRange(partition, offset - 1, endOffset, this::addBatch);
            for (boolean isUnfinished = true; isUnfinished && offset >= nextOffset; ) {
                isUnfinished = advanceScan.test(scanner);
            }
        }
        return offsets.contains(offset);
    }

    private boolean addBatch(RecordBatch batch) {
        boolean keepsProducer =
                batch.hasProducerId() && batch.producerId() == producerId && batch.producerEpoch() == producerEpoch;
        if (!batch.isTransactional() && !keepsProducer) {
            offsets.add(batch.baseOffset());
        }
        producerId = batch.producerId();
        producerEpoch = batch.producerEpoch();
        nextOffset = batch.nextOffset();
        return true;
    }
}
