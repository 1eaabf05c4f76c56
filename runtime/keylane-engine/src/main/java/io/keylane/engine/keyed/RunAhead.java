package io.keylane.engine.keyed;

import io.keylane.api.function.Timer;
import io.keylane.api.serialization.Serializer;
import io.keylane.api.temporal.OrderingFunction;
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
        Serializer<Object> serializer = record.key.operator.operation.recordSerializer();
        runShadow(
                record,
                serializer.isImmutable() ? record.input : serializer.fromBytes(serializer.toBytes(record.input)));
    }

    /** Only the timers of an ordering get a shadow. They stand for records, and run the function's body in a callback. */
    void startTimerShadow(Invocation timer) {
        if (OrderingFunction.isOrderingTimer((Timer) timer.input)) {
            runShadow(timer, timer.input);
        }
    }

    private void runShadow(Invocation original, Object input) {
        Invocation shadow = new Invocation(
                original.key, original.epoch, input, original.partition, original.offset, Invocation.NO_SENDER, 0);
        shadow.isShadow = true;
        shadow.timerKey = original.timerKey;
        shadow.flowIndex = original.flowIndex;
        shadow.setWatermark(original.watermark, original.expiryWatermark);
        shadow.epoch.addPendingWork();
        pendingCount++;
        runner.runBody(shadow, original.key.operator.operation.keySerializer().fromBytes(original.key.bytes));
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
