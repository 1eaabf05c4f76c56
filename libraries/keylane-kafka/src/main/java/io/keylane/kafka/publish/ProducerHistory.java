package io.keylane.kafka.publish;

import io.keylane.api.connector.ConnectorException;
import io.keylane.api.connector.StreamWriter;
import io.keylane.kafka.client.LogScanner;
import io.keylane.kafka.client.RetryLoop;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * Reads from a partition's log what its producer state does not tell.
 *
 * @param endOffset that of a lookup
 */
record ProducerHistory(RetryLoop retries, TopicPartition partition, long producerId, long endOffset) {
    /**
     * Returns the producer's last sequence from {@code startOffset} on, or {@link RecordBatch#NO_SEQUENCE}.
     *
     * @throws ConnectorException if a later batch may have been deleted
     */
    int findLastSequence(long startOffset) {
        var scan = new Object() {
            long nextOffset = startOffset;
            int lastSequence = RecordBatch.NO_SEQUENCE;
            boolean hasGap;
        };
        LogScanner.scanBatches(retries, partition, startOffset, endOffset, batch -> {
            scan.hasGap |= batch.baseOffset() > scan.nextOffset;
            scan.nextOffset = batch.nextOffset();
            if (batch.producerId() == producerId) {
                scan.lastSequence = batch.lastSequence();
                scan.hasGap = false;
            }
            return true;
        });
        if (scan.hasGap || scan.nextOffset < endOffset) {
            throw createDeletionException(startOffset);
        }
        return scan.lastSequence;
    }

    /** Returns whether other producers have written every offset from {@code startOffset} on. A deleted offset makes it false. */
    boolean hasOnlyOtherProducers(long startOffset) {
        long[] nextOffset = {startOffset};
        LogScanner.scanBatches(retries, partition, startOffset, endOffset, batch -> {
            if (batch.baseOffset() > nextOffset[0] || batch.producerId() == producerId) {
                return false;
            }
            nextOffset[0] = batch.nextOffset();
            return true;
        });
        return nextOffset[0] >= endOffset;
    }

    /** Returns the producer's markers from {@code startOffset} on, from {@code firstEpoch} through {@code lastEpoch}. */
    List<TransactionMarker> listMarkers(long startOffset, int firstEpoch, int lastEpoch) {
        List<TransactionMarker> markers = new ArrayList<>();
        LogScanner.scanBatches(retries, partition, startOffset, endOffset, batch -> {
            if (batch.producerId() != producerId || !batch.isControlBatch() || batch.producerEpoch() < firstEpoch) {
                return true;
            }
            markers.add(TransactionMarker.parseBatch(batch));
            return batch.producerEpoch() < lastEpoch;
        });
        return markers;
    }

    ConnectorException createDeletionException(long startOffset) {
        return new ConnectorException(
                ("Cannot tell which output partition %s has received: retention or compaction has removed"
                                + " records after offset=%d. %s")
                        .formatted(partition, startOffset, StreamWriter.LOST_OUTPUT_REMEDY));
    }
}
