package io.keylane.benchmarks.engine;

import io.keylane.protocol.CheckpointId;
import io.keylane.stateclient.ReadBatch;
import io.keylane.stateclient.StateClient;
import java.util.ArrayList;
import java.util.List;

/** Storage that has no entries and discards segments. It answers the queued reads when they are flushed. */
final class EmptyStateClient implements StateClient {
    private static final byte[] ABSENT_CELL = {0};

    private final List<ReadBatch> batches = new ArrayList<>();

    @Override
    public void readEntries(ReadBatch batch) {
        batches.add(batch);
    }

    @Override
    public void flushReads() {
        for (ReadBatch batch : batches) {
            for (int readIndex = 0; readIndex < batch.getReadCount(); readIndex++) {
                batch.handleCell(readIndex, ABSENT_CELL, 0, ABSENT_CELL.length);
            }
        }
        batches.clear();
    }

    @Override
    public void scanEntries(
            int shard,
            CheckpointId floor,
            byte[] fromKey,
            byte[] toKey,
            int maxEntryCount,
            int maxBytes,
            boolean isTail,
            PageCallback callback) {
        throw new UnsupportedOperationException("The benchmark has no timers");
    }

    @Override
    public void setReadFloor(CheckpointId floor) {}

    @Override
    public void close() {}
}
