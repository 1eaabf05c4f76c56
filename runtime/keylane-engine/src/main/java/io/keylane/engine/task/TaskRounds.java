package io.keylane.engine.task;

import io.keylane.engine.flow.FlowController;

/**
 * The rounds of one task. A round admits timers and input as far as the budgets allow, runs the keys that are ready,
 * and stages the epochs that have drained. Each part is bounded, so that the thread's other work gets its turn.
 *
 * <p>Thread ownership: the task's loop.
 */
final class TaskRounds {
    private static final int MAX_ADMISSIONS_PER_ROUND = 1024;

    private static final int MAX_RELEASES_PER_ROUND = 2048;

    /** More than the releases, so that the queue of a hot key shrinks. */
    private static final int MAX_CALLBACKS_PER_ROUND = 4096;

    private final TaskComponents parts;
    private final Runnable scheduleRound;
    private boolean isStallCheckScheduled;

    TaskRounds(TaskComponents parts, Runnable scheduleRound) {
        this.parts = parts;
        this.scheduleRound = scheduleRound;
    }

    /** Runs the round that was requested at {@code requestNanos}, and returns whether another one is needed. */
    boolean runRound(long requestNanos) {
        long oldFinishedBytes = parts.executor.getFinishedBytes();
        long oldEffectBytes = parts.epochs.getIncompleteBytes();
        long oldFinishedCount = getFinishedCount();
        parts.budgets.evictEntries();
        long oldSourceCount = parts.sources.getRecordCount();
        parts.timerAdmission.beginRound();
        parts.timers.advanceCursor(parts.timerAdmission);
        parts.processingTimers.admitDueTimers();
        int admissionCount = parts.inputs.admitInput(MAX_ADMISSIONS_PER_ROUND);
        long pollStartNanos = parts.loop.getNanos();
        admissionCount += parts.inputs.isEmpty() ? parts.polling.pollRecords(MAX_ADMISSIONS_PER_ROUND) : 0;
        // A barrier does not wait for the reading of sources, whose records may also finish on other tasks.
        long pollNanos = parts.loop.getNanos() - pollStartNanos;
        parts.idlePartitions.setBackpressured(
                parts.polling.mayHaveRecords() && parts.sources.getRecordCount() == oldSourceCount);
        parts.polling.emitOutput(false);
        parts.executor.startReads();
        parts.client.flushReads();

        long oldPendingCount = parts.executor.getPendingCount();
        int releasedCount = parts.window.releaseInput(MAX_RELEASES_PER_ROUND);
        boolean hasReadyKeys = parts.executor.runReadyKeys(MAX_CALLBACKS_PER_ROUND);
        parts.client.flushReads();
        parts.epochs.stageDrainedEpochs();
        parts.budgets.evictEntries();
        boolean hasHigherLimit = updateInputLimit(new FlowController.Round(
                parts.loop.getNanos() - requestNanos - pollNanos,
                getFinishedCount() - oldFinishedCount,
                parts.executor.getFinishedBytes() - oldFinishedBytes,
                parts.epochs.getIncompleteBytes() - oldEffectBytes));
        if (parts.budgets.shouldRequestCheckpoint(parts.sources.getEpoch().getNumber())) {
            parts.listener.requestCheckpoint();
        }

        // Finished work frees budget, which input that was refused in this round can use.
        boolean hasProgress = admissionCount + releasedCount + parts.timerAdmission.getRoundCount() > 0
                || parts.executor.getPendingCount() != oldPendingCount
                || hasHigherLimit;
        boolean hasWaitingWork =
                !parts.inputs.isEmpty() || parts.polling.mayHaveRecords() || parts.timerAdmission.hasRefusedTimer();
        boolean hasTimerWork = parts.processingTimers.hasChanged() || parts.processingTimers.finishInput();
        return hasReadyKeys
                || hasTimerWork
                || releasedCount >= MAX_RELEASES_PER_ROUND
                || (hasProgress && hasWaitingWork);
    }

    /** Returns whether the input limit has risen. */
    private boolean updateInputLimit(FlowController.Round round) {
        long nowNanos = parts.loop.getNanos();
        long oldLimitBytes = parts.flow.getLimitBytes();
        parts.flow.recordRound(round, nowNanos);
        parts.flow.limitGrowth(parts.effects.updateRecordLimit(round.finishedCount()));
        long callLimit =
                parts.services.getCalls().updateRecordLimit(round.finishedCount(), parts.limits.drainTimeNanos());
        parts.flow.updateLimit(
                parts.executor.getUnfinishedBytes() + round.finishedBytes(),
                Math.min(parts.keyMonitor.computeRecordLimit(), callLimit));
        parts.inputCredits.reportChanges(parts.flow.getLimitBytes(), parts.budgets.canReturnCredit());
        parts.keyMonitor.updateReports(parts.executor);
        parts.watermarkLatency.recordProgress(parts.timers.getCursor().watermark(), nowNanos);
        if (!parts.hasMadeCalls.get() && parts.services.getCalls().getRunningCount() > 0) {
            parts.hasMadeCalls.set(true);
        }
        // Each unmeasured record could be one more call in the queue of a single key.
        if (!isStallCheckScheduled
                && !parts.hasMadeCalls.get()
                && parts.flow.canGrowUnmeasured(parts.executor.getUnfinishedBytes())) {
            scheduleStallCheck();
        }
        return parts.flow.getLimitBytes() > oldLimitBytes;
    }

    private void scheduleStallCheck() {
        isStallCheckScheduled = true;
        long oldFinishedBytes = parts.executor.getFinishedBytes();
        parts.loop.schedule(parts.limits.drainTimeNanos() / 2, () -> {
            isStallCheckScheduled = false;
            if (parts.executor.getFinishedBytes() - oldFinishedBytes < parts.executor.getUnfinishedBytes()) {
                parts.flow.handleStall();
            }
            scheduleRound.run();
        });
    }

    private long getFinishedCount() {
        return parts.executor.getFinishedRecordCount() + parts.executor.getFiredTimerCount();
    }
}
