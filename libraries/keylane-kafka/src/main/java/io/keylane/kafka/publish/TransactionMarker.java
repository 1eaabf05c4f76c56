package io.keylane.kafka.publish;

import io.keylane.kafka.client.LogScanner;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.RecordBatch;

/** The control record that has ended a transaction in one partition. */
record TransactionMarker(int producerEpoch, int coordinatorEpoch, Type type) {
    private static final int UNKNOWN_EPOCH = -1;

    enum Type {
        COMMIT,
        ABORT,

        /** Compaction empties a control batch after it has removed all records of the transaction. */
        EMPTY
    }

    static TransactionMarker parseBatch(RecordBatch controlBatch) {
        if (LogScanner.isMarker(controlBatch, ControlRecordType.COMMIT)) {
            var marker =
                    EndTransactionMarker.deserialize(controlBatch.iterator().next());
            return new TransactionMarker(controlBatch.producerEpoch(), marker.coordinatorEpoch(), Type.COMMIT);
        }
        boolean isAbort = LogScanner.isMarker(controlBatch, ControlRecordType.ABORT);
        return new TransactionMarker(controlBatch.producerEpoch(), UNKNOWN_EPOCH, isAbort ? Type.ABORT : Type.EMPTY);
    }

    boolean isCommit() {
        return type == Type.COMMIT;
    }
}
