package io.keylane.engine.chain;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.runtime.EventLoop;
import io.keylane.stateclient.ReadBatch;
import io.keylane.stateclient.StateClient;

/**
 * One fragment's view of its task's storage client. The {@link ChainedTask} closes the
 * client. The source fragment has no state, so its scans for timers are answered here.
 */
record FragmentClient(boolean hasState, EventLoop loop, StateClient client) implements StateClient {

    @Override
    public void readEntries(ReadBatch batch) {
        client.readEntries(batch);
    }

    @Override
    public void flushReads() {
        client.flushReads();
    }

    @Override
    public void addWaitingTasks(int count) {
        client.addWaitingTasks(count);
    }

    @Override
    public long getHedgeDelayNanos() {
        return client.getHedgeDelayNanos();
    }

    @Override
    public int getMaxReadsInFlight() {
        return client.getMaxReadsInFlight();
    }

    @Override
    public long getQueueDelayNanos() {
        return client.getQueueDelayNanos();
    }

    @Override
    public void setReadFloor(CheckpointId floor) {
        client.setReadFloor(floor);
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
        if (hasState) {
            client.scanEntries(shard, floor, fromKey, toKey, maxEntryCount, maxBytes, isTail, callback);
        } else {
            loop.execute(() -> callback.handlePage(new byte[0], true));
        }
    }

    @Override
    public void close() {}
}
