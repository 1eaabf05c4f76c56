package io.keylane.engine.task;

import io.keylane.engine.flow.ChainedKeyLimit;
import io.keylane.engine.flow.FlowController;
import io.keylane.engine.flow.InputFlow;
import io.keylane.engine.flow.ReadQueueLimit;
import io.keylane.engine.flow.ReadSlots;

/**
 * Updates the limit of each flow after a round, from the task's queues, and reports limits and finished input to the worker.
 *
 * <p>Thread ownership: the task's loop.
 */
final class InputLimits {

    private final TaskComponents parts;

    private final InputFlow.CreditConsumer creditConsumer;
    private final long[] reportedLimitBytes;
    private final long[] reportedBufferBytes;
    private final ReadSlots readSlots;
    private final ReadQueueLimit readQueueLimit;
    private final ChainedKeyLimit chainedKeyLimit = new ChainedKeyLimit();

    InputLimits(TaskComponents parts) {
        this.parts = parts;
        readSlots = new ReadSlots(parts.client.getMaxReadsInFlight());
        readQueueLimit = new ReadQueueLimit(parts.loop.getNanos());

        creditConsumer = parts.listener::returnInputCredit;
        reportedLimitBytes = new long[parts.flows.getSourceFlowCount()];
        reportedBufferBytes = new long[reportedLimitBytes.length];
    }

    /** Returns whether any limit has risen. */
    boolean finishRound(long durationNanos, long addedEpochBytes, long nowNanos) {
        parts.outputEdge.finishRound();
        long callLimit = updateCallLimit();
        parts.services
                .getCalls()
                .reportOverloads(
                        parts.executor.getBlockedCount(),
                        parts.limits.drainTimeNanos(),
                        parts.overloads::handleOverloadedCalls);
        long finishedBytes = 0;
        long finishedCount = 0;
        for (int flowIndex = 0; flowIndex < parts.flows.getFlowCount(); flowIndex++) {
            finishedBytes += parts.flows.getFlow(flowIndex).getRoundFinishedBytes();
            finishedCount += parts.flows.getFlow(flowIndex).getRoundFinishedCount();
        }
        long readLimit = readSlots.updateRecordLimit(finishedCount, parts.executor.getFinishedReadCount());
        long queueLimit = readQueueLimit.updateRecordLimit(
                parts.client.getQueueDelayNanos(), parts.executor.getPendingCount() + finishedCount, nowNanos);
        boolean hasHigherLimit = false;
        for (int flowIndex = 0; flowIndex < parts.flows.getFlowCount(); flowIndex++) {
            InputFlow flow = parts.flows.getFlow(flowIndex);
            FlowController controller = flow.getController();
            long oldLimitBytes = controller.getLimitBytes();
            flow.getLargeWrites().finishRound(parts.state.epochs.getOpenEpoch().getNumber(), addedEpochBytes);
            controller.setMayHaveSlowKey(
                    flow != parts.flows.getTimerFlow() && flow.hasMadeCalls() && parts.executor.getBlockedCount() > 0);
            controller.setProvisionalLimit(parts.keyMonitor.computeProvisionalRecordLimit(flowIndex));
            long replayLimit = parts.overloads.computeRecordLimit(flowIndex);
            long keyLimit = parts.keyMonitor.computeRecordLimit(flowIndex);
            if (isChainedInput(flow)) {
                keyLimit = chainedKeyLimit.updateRecordLimit(keyLimit, flow, nowNanos);
            }
            long slowRecordLimit =
                    Math.min(keyLimit, Math.min(queueLimit, flow.hasMadeCalls() ? callLimit : Long.MAX_VALUE));
            // Timers precede the sources, and so may claim the whole thread.
            flow.finishRound(
                    durationNanos,
                    finishedBytes / (flow == parts.flows.getTimerFlow() ? 1 : parts.flows.getSourceFlowCount()),
                    addedEpochBytes,
                    replayLimit,
                    Math.min(slowRecordLimit, readLimit),
                    nowNanos);
            if (flowIndex < parts.flows.getSourceFlowCount()) {
                reportChanges(flow);
                reportBufferLimit(flowIndex, controller.computeBufferLimit(Math.min(replayLimit, slowRecordLimit)));
            }

            hasHigherLimit |= controller.getLimitBytes() > oldLimitBytes;
        }
        return hasHigherLimit;
    }

    /** A keyed fragment gets all its records in its first flow. */
    private boolean isChainedInput(InputFlow flow) {
        return parts.isChained && !parts.isSourceFragment && flow.getIndex() == 0;
    }

    private long updateCallLimit() {
        long finishedCount = 0;
        for (int flowIndex = 0; flowIndex < parts.flows.getFlowCount(); flowIndex++) {
            InputFlow flow = parts.flows.getFlow(flowIndex);
            finishedCount += flow.hasMadeCalls() ? flow.getRoundFinishedCount() : 0;
        }
        return parts.services.getCalls().updateRecordLimit(finishedCount, parts.limits.drainTimeNanos());
    }

    /** Rounds down to a power of 2, so that few rounds report a change. */
    private void reportBufferLimit(int flowIndex, long byteCount) {
        long roundedBytes = Long.highestOneBit(byteCount);
        if (roundedBytes != reportedBufferBytes[flowIndex]) {
            reportedBufferBytes[flowIndex] = roundedBytes;
            parts.listener.setBufferLimit(flowIndex, roundedBytes);
        }
    }

    /** Reports nothing that lets senders continue while the task is paused, and no change of less than an eighth. */
    private void reportChanges(InputFlow flow) {
        boolean acceptsInput = parts.budgets.canReturnCredit(flow);
        long limitBytes = isChainedInput(flow)
                ? chainedKeyLimit.computeWindowBytes(flow)
                : flow.getController().getLimitBytes();
        long oldBytes = reportedLimitBytes[flow.getIndex()];
        if (Math.abs(limitBytes - oldBytes) > oldBytes / 8 && (acceptsInput || limitBytes < oldBytes)) {
            reportedLimitBytes[flow.getIndex()] = limitBytes;
            parts.listener.setInputLimit(flow.getIndex(), limitBytes);
        }
        if (acceptsInput) {
            flow.returnCredit(creditConsumer);
        }
    }
}
