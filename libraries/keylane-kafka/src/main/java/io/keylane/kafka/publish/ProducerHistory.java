package io.keylane.kafka.publish;

import io.keylane.api.connector.ConnectorException;
import io.keylane.api.connector.StreamWriter;
import io.keylane.kafka.client.LogScanner;
import io.keylane.kafka.client.RetryLoop;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.DescribeProducersResponseData;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * Reads from a partition's log what its producer state does not tell.
 *
 * @param endOffset that of a lookup
 */
record ProducerHistory(RetryLoop retries, TopicPartition partition, long producerId, long endOffset) {
    /** What a partition's log shows about the records of one transaction. */
    enum Outcome {
        COMMITTED,
        UNCOMMITTED,
        UNKNOWN
    }

    /** Returns the outcome of the transaction with {@code producerEpoch}, whose batches follow {@code startOffset}. */
    Outcome findOutcome(long startOffset, int producerEpoch) {
        var scan = new Object() {
            long nextOffset = startOffset;

            /** Whether the transaction's marker may have been at a missing offset. No marker is removed before its batches. */
            boolean hasGap;

            boolean hasBatch;

            @Nullable
            TransactionMarker marker;
        };
        LogScanner.scanBatches(retries, partition, startOffset, endOffset, batch -> {
            scan.hasGap |= batch.baseOffset() > scan.nextOffset;
            scan.nextOffset = batch.nextOffset();
            if (batch.producerId() == producerId && !batch.isControlBatch()) {
                scan.hasBatch |= batch.producerEpoch() == producerEpoch;
            } else if (batch.producerId() == producerId && batch.producerEpoch() > producerEpoch) {
                scan.marker = TransactionMarker.parseBatch(batch);
            }
            return scan.marker == null;
        });
        TransactionMarker marker = scan.marker;
        boolean isComplete = scan.hasBatch || (!scan.hasGap && (marker != null || scan.nextOffset >= endOffset));
        if (marker == null) {
            return isComplete ? Outcome.UNCOMMITTED : Outcome.UNKNOWN;
        } else if (marker.type() == TransactionMarker.Type.EMPTY
                || (!isComplete && marker.producerEpoch() > producerEpoch + 1)) {
            return Outcome.UNKNOWN;
        }
        return marker.isCommit() ? Outcome.COMMITTED : Outcome.UNCOMMITTED;
    }

    /**
     * Returns whether compaction explains that {@code state} is older than the record at or shortly after {@code confirmedOffset}.
     * A new replica builds its state from the batches that compaction has left.
     */
    boolean wasCompacted(DescribeProducersResponseData.ProducerState state, long confirmedOffset) {
        if (confirmedOffset < 0 || state.currentTxnStartOffset() >= 0) {
            return false;
        }
        long[] nextOffset = {confirmedOffset};
        LogScanner.scanBatches(retries, partition, confirmedOffset, endOffset, batch -> {
            boolean isRemoved = batch.baseOffset() > nextOffset[0]
                    || (batch.producerId() == producerId && !batch.iterator().hasNext());
            if (!isRemoved) {
                nextOffset[0] = batch.producerId() == producerId ? endOffset : batch.nextOffset();
            }
            return !isRemoved && nextOffset[0] < endOffset;
        });
        return nextOffset[0] < endOffset;
    }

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

    /** Returns the number of offsets in the batches of the transaction with {@code producerEpoch}. It reads from the start to that transaction's end. */
    long countRecords(int producerEpoch) {
        long[] recordCount = {0};
        LogScanner.scanBatches(retries, partition, 0, endOffset, batch -> {
            boolean isOwn = batch.producerId() == producerId;
            if (isOwn && !batch.isControlBatch() && batch.producerEpoch() == producerEpoch) {
                recordCount[0] += batch.nextOffset() - batch.baseOffset();
            }
            return !isOwn || batch.producerEpoch() <= producerEpoch;
        });
        return recordCount[0];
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
