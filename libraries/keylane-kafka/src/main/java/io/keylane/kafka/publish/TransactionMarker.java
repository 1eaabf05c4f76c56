package io.keylane.kafka.publish;

import io.keylane.kafka.client.LogScanner;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.RecordBatch;

/** The control record that has ended a transaction in one partition. */
record TransactionMarker(int producerEpoch, int coordinatorEpoch, boolean isCommit) {
    private static final int UNKNOWN_EPOCH = -1;

    /** Compaction empties {@code controlBatch} only after it has removed all records of the transaction. */
    static TransactionMarker parseBatch(RecordBatch controlBatch) {
        boolean isCommit = LogScanner.isMarker(controlBatch, ControlRecordType.COMMIT);
        int coordinatorEpoch = isCommit
                ? EndTransactionMarker.deserialize(controlBatch.iterator().next())
                        .coordinatorEpoch()
                : UNKNOWN_EPOCH;
        return new TransactionMarker(controlBatch.producerEpoch(), coordinatorEpoch, isCommit);
    }
}
