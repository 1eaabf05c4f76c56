package io.keylane.engine.task;

import io.keylane.engine.call.CallScheduler;
import io.keylane.engine.flow.FlowController;
import io.keylane.engine.flow.InputFlow;

/**
 * Updates the limit of each flow after a round, from the task's queues, and reports limits and finished input to the worker.
 *
 * <p>Thread ownership: the task's loop.
 */
final class InputLimits {
    private static final int MAX_UNMEASURED_BLOCKED_COUNT = 4;

    private final TaskComponents parts;
    private final Runnable scheduleRound;
    private final InputFlow.CreditConsumer creditConsumer;
    private final long[] reportedLimitBytes;
    private final boolean[] isStallCheckScheduled;

    InputLimits(TaskComponents parts, Runnable scheduleRound) {
        this.parts = parts;
        this.scheduleRound = scheduleRound;
        creditConsumer = parts.listener::returnInputCredit;
        reportedLimitBytes = new long[parts.flows.getSourceFlowCount()];
        isStallCheckScheduled = new boolean[parts.flows.getFlowCount()];
    }

    /** Returns whether any limit has risen. */
    boolean finishRound(long durationNanos, long addedEpochBytes, long nowNanos) {
        long callLimit = updateCallLimit();
        long finishedBytes = 0;
        for (int flowIndex = 0; flowIndex < parts.flows.getFlowCount(); flowIndex++) {
            finishedBytes += parts.flows.getFlow(flowIndex).getRoundFinishedBytes();
        }
        boolean hasHigherLimit = false;
        for (int flowIndex = 0; flowIndex < parts.flows.getFlowCount(); flowIndex++) {
            InputFlow flow = parts.flows.getFlow(flowIndex);
            FlowController controller = flow.getController();
            long oldLimitBytes = controller.getLimitBytes();
            // Timers precede the sources, and so may claim the whole thread.
            flow.finishRound(
                    durationNanos,
                    finishedBytes / (flow == parts.flows.getTimerFlow() ? 1 : parts.flows.getSourceFlowCount()),
                    addedEpochBytes,
                    parts.replayMarks.computeRecordLimit(flowIndex),
                    Math.min(
                            parts.keyMonitor.computeRecordLimit(flowIndex),
                            flow.hasMadeCalls() ? callLimit : Long.MAX_VALUE),
                    nowNanos);
            if (flowIndex < parts.flows.getSourceFlowCount()) {
                reportChanges(flow);
            }
            // Each unmeasured record could be one more call in the queue of a single key.
            if (controller.canGrowUnmeasured(flow.getUnfinishedBytes())
                    && !isStallCheckScheduled[flowIndex]
                    && !parts.hasMadeCalls.get()) {
                scheduleStallCheck(flow);
            }
            hasHigherLimit |= controller.getLimitBytes() > oldLimitBytes;
        }
        return hasHigherLimit;
    }

    private long updateCallLimit() {
        long finishedCount = 0;
        for (int flowIndex = 0; flowIndex < parts.flows.getFlowCount(); flowIndex++) {
            InputFlow flow = parts.flows.getFlow(flowIndex);
            finishedCount += flow.hasMadeCalls() ? flow.getRoundFinishedCount() : 0;
        }
        CallScheduler calls = parts.services.getCalls();
        if (calls.getRunningCount() > 0 && !parts.hasMadeCalls.get()) {
            parts.hasMadeCalls.set(true);
        }
        return calls.updateRecordLimit(finishedCount, parts.limits.drainTimeNanos());
    }

    /** Reports nothing that lets senders continue while the task is paused, and no change of less than an eighth. */
    private void reportChanges(InputFlow flow) {
        boolean acceptsInput = parts.budgets.canReturnCredit();
        long limitBytes = flow.getWindowBytes();
        long oldBytes = reportedLimitBytes[flow.getIndex()];
        if (Math.abs(limitBytes - oldBytes) > oldBytes / 8 && (acceptsInput || limitBytes < oldBytes)) {
            reportedLimitBytes[flow.getIndex()] = limitBytes;
            parts.listener.setInputLimit(flow.getIndex(), limitBytes);
        }
        if (acceptsInput) {
            flow.returnCredit(creditConsumer);
        }
    }

    private void scheduleStallCheck(InputFlow flow) {
        isStallCheckScheduled[flow.getIndex()] = true;
        long oldFinishedBytes = flow.getFinishedBytes();
        parts.loop.schedule(parts.limits.drainTimeNanos() / 2, () -> {
            isStallCheckScheduled[flow.getIndex()] = false;
            // Blocked records may belong to a slow key, whose bound is not yet known.
            if (flow.getFinishedBytes() - oldFinishedBytes < flow.getUnfinishedBytes()
                    && parts.executor.getBlockedCount() < MAX_UNMEASURED_BLOCKED_COUNT) {
                flow.getController().handleStall();
            }
            scheduleRound.run();
        });
    }
}
