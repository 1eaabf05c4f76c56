package io.keylane.engine.keyed;

import io.keylane.api.graph.Operation;
import io.keylane.api.serialization.Serializer;
import java.util.ArrayDeque;

/**
 * Warms the cache for a key whose callbacks wait for dependent reads. Each blocked record of the key gets a shadow: a
 * second invocation that runs at once against the current state, and whose effects are discarded. The record itself
 * then usually finds its entries cached.
 *
 * <p>Thread ownership: the task's loop.
 *
 * <p>Invariant: a shadow counts as pending in its record's epoch until its reads have returned, as any reader does.
 */
final class RunAhead {
    /** A shadow sees state that its record may never see, so its chain of callbacks need not end. */
    private static final int MAX_CALLBACK_COUNT = 16;

    private final StateLoader loader;
    private final FunctionRunner runner;
    private final ArrayDeque<Invocation> readyShadows = new ArrayDeque<>();
    private long pendingCount;

    RunAhead(StateLoader loader, FunctionRunner runner) {
        this.loader = loader;
        this.runner = runner;
    }

    void startShadow(Invocation record) {
        if (record.isProcessingTimer) {
            return;
        }
        Operation.Process<Object, Object, Object> operation = record.key.operator.operation;
        Serializer<Object> serializer = operation.recordSerializer();
        Object input = serializer.isImmutable() ? record.input : serializer.fromBytes(serializer.toBytes(record.input));
        Invocation shadow = new Invocation(
                record.key, record.epoch, input, record.partition, record.offset, Invocation.NO_SENDER, 0);
        shadow.isShadow = true;
        shadow.flowIndex = record.flowIndex;
        shadow.setWatermark(record.watermark, record.expiryWatermark);
        shadow.epoch.addPendingWork();
        pendingCount++;
        runner.runBody(shadow, operation.keySerializer().fromBytes(record.key.bytes));
        awaitReads(shadow);
    }

    void handleReadsComplete(Invocation shadow) {
        readyShadows.addLast(shadow);
    }

    /** Runs at most {@code maxCallbackCount} callbacks, and returns whether shadows are still ready. */
    boolean runReadyShadows(int maxCallbackCount) {
        for (int callbackCount = 0; callbackCount < maxCallbackCount && !readyShadows.isEmpty(); callbackCount++) {
            Invocation shadow = readyShadows.removeFirst();
            if (shadow.callback != null && shadow.callbackCount < MAX_CALLBACK_COUNT) {
                if (shadow.writeSet == null) {
                    shadow.writeSet = new WriteSet();
                }
                runner.runCallback(shadow, shadow.writeSet);
                awaitReads(shadow);
            } else {
                loader.releaseReads(shadow);
                shadow.epoch.finishPendingWork();
                pendingCount--;
            }
        }
        return !readyShadows.isEmpty();
    }

    long getPendingCount() {
        return pendingCount;
    }

    private void awaitReads(Invocation shadow) {
        loader.lookUpRequests();
        if (shadow.outstandingReadCount == 0) {
            // Depth first, so that a shadow's objects are still in the processor's cache.
            readyShadows.addFirst(shadow);
        }
    }
}
