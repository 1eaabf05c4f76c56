package io.keylane.engine.keyed;

import io.keylane.engine.flow.InputFlow;
import io.keylane.engine.flow.InputFlows;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Counts the unfinished invocations of a task, in their epochs and for flow control.
 *
 * <p>Thread ownership: the task's loop.
 */
final class PendingWork {
    private record LargeRead(Invocation invocation, long byteCount) {}

    private final InputFlows flows;
    private final KeyedExecutor.Listener listener;
    /** Reported in the next round, because the storage client's callbacks must not throw. */
    private final List<LargeRead> largeReads = new ArrayList<>();

    private long invocationCount;
    private long blockedCount;
    private long inputBytes;

    PendingWork(InputFlows flows, KeyedExecutor.Listener listener) {
        this.flows = flows;
        this.listener = listener;
    }

    void addInvocation(Invocation invocation) {
        boolean isTimer = invocation.timerKey != null || invocation.isProcessingTimer;
        InputFlow flow = isTimer ? flows.getTimerFlow() : flows.findSourceFlow(invocation.partition);
        invocation.flowIndex = flow.getIndex();
        flow.startRecord(invocation.senderIndex, invocation.byteCount);
        listener.handleStartedRecord(invocation);
        invocation.epoch.addPendingWork();
        invocationCount++;
        inputBytes += invocation.byteCount;
    }

    void markBlocked(Invocation record) {
        record.isBlocked = true;
        blockedCount++;
    }

    /** Follows the release of the key by a record that remains pending. */
    void unmarkBlocked(Invocation record) {
        blockedCount -= record.isBlocked ? 1 : 0;
        record.isBlocked = false;
    }

    void recordCall(Invocation invocation) {
        getFlow(invocation).recordCall();
    }

    void addLargeRead(Invocation invocation, long byteCount) {
        largeReads.add(new LargeRead(invocation, byteCount));
        listener.handleProgress();
    }

    /** {@code fetchedBytes} are the cells and pages that all unfinished invocations hold. */
    void reportLargeReads(long fetchedBytes) {
        for (LargeRead read : largeReads) {
            getFlow(read.invocation()).addFetchedBytes(read.byteCount());
            listener.handleLargeValue(read.invocation(), read.byteCount(), fetchedBytes);
        }
        largeReads.clear();
    }

    void finishInvocation(Invocation invocation, long effectBytes) {
        invocation.epoch.finishPendingWork();
        Objects.requireNonNull(invocation.watermarkEpoch).unfinishedCount--;
        invocationCount--;
        blockedCount -= invocation.isBlocked ? 1 : 0;
        inputBytes -= invocation.byteCount;
        // A higher limit for timers lengthens no key's queue, because that has its own bound.
        boolean isBlockedRecord = invocation.isBlocked && !invocation.isProcessingTimer;
        getFlow(invocation).finishRecord(invocation.senderIndex, invocation.byteCount, effectBytes, isBlockedRecord);
    }

    long getInvocationCount() {
        return invocationCount;
    }

    long getBlockedCount() {
        return blockedCount;
    }

    long getInputBytes() {
        return inputBytes;
    }

    private InputFlow getFlow(Invocation invocation) {
        return flows.getFlow(invocation.flowIndex);
    }
}
