package io.keylane.engine.task;

import io.keylane.api.function.TimeDomain;

/**
 * The rounds of one task. A round admits timers and input as far as the budgets allow, runs the keys that are ready,
 * and stages the epochs that have drained. Each part is bounded, so that the thread's other work gets its turn.
 *
 * <p>Thread ownership: the task's loop.
 */
final class TaskRounds {
    private static final int MAX_ADMISSIONS_PER_ROUND = 1024;

    /** The task's own partitions keep this share of a round while input from other tasks waits. */
    private static final int MIN_POLLS_PER_ROUND = 256;

    private static final int MAX_RELEASES_PER_ROUND = 2048;

    /** More than the releases, so that the queue of a hot key shrinks. */
    private static final int MAX_CALLBACKS_PER_ROUND = 4096;

    private final TaskComponents parts;
    private final InputLimits inputLimits;

    private boolean isWaitingForReads;
    private boolean isWaitingForBudget;
    private boolean startsWithProcessingTimers;

    TaskRounds(TaskComponents parts) {
        this.parts = parts;
        inputLimits = new InputLimits(parts);
    }

    /** Returns whether the last round has left input, timers or credit that a completed checkpoint may release. */
    boolean isWaitingForBudget() {
        return isWaitingForBudget;
    }

    /** Runs the round that was requested at {@code requestNanos}, and returns whether another one is needed. */
    boolean runRound(long requestNanos) {

        long oldEffectBytes = parts.epochs.getIncompleteBytes();

        parts.budgets.evictEntries();
        parts.services.getCollections().getScanBudget().admitWaiters();
        admitTimers();
        int admissionCount = parts.inputs.admitInput(MAX_ADMISSIONS_PER_ROUND);
        long pollStartNanos = parts.loop.getNanos();
        int maxPollCount = parts.inputs.isEmpty() ? MAX_ADMISSIONS_PER_ROUND : MIN_POLLS_PER_ROUND;
        admissionCount += parts.polling.pollRecords(parts.timerAdmission.shouldPauseSources() ? 0 : maxPollCount);
        // A barrier does not wait for the reading of sources, whose records may also finish on other tasks.
        long pollNanos = parts.loop.getNanos() - pollStartNanos;
        parts.idlePartitions.setBackpressured(parts.polling.isBackpressured());
        parts.polling.emitOutput(false);
        parts.executor.startReads();
        parts.client.flushReads();

        long oldPendingCount = parts.executor.getPendingCount();
        int releasedCount = parts.window.releaseInput(MAX_RELEASES_PER_ROUND);
        boolean hasReadyKeys = parts.executor.runReadyKeys(MAX_CALLBACKS_PER_ROUND);
        parts.client.flushReads();
        parts.epochs.stageDrainedEpochs();
        parts.budgets.evictEntries();
        long nowNanos = parts.loop.getNanos();
        boolean hasHigherLimit = inputLimits.finishRound(
                nowNanos - requestNanos - pollNanos, parts.epochs.getIncompleteBytes() - oldEffectBytes, nowNanos);
        parts.keyMonitor.updateReports(parts.executor);
        parts.watermarkLatency.recordProgress(parts.timers.getCursor().watermark(), nowNanos);
        if (parts.budgets.shouldRequestCheckpoint(
                parts.sources.getEpoch().getNumber(), parts.areTimersWaitingForBarrier())) {
            parts.listener.requestCheckpoint();
        }

        // Finished work frees budget, which input that was refused in this round can use.
        boolean hasProgress = admissionCount + releasedCount + parts.timerAdmission.getRoundCount() > 0
                || parts.executor.getPendingCount() != oldPendingCount
                || hasHigherLimit;
        boolean hasWaitingWork =
                !parts.inputs.isEmpty() || parts.polling.mayHaveRecords() || parts.timerAdmission.hasRefusedTimer();
        if (isWaitingForReads != (hasWaitingWork || parts.epochs.getOldestEpoch() != parts.sources.getEpoch())) {
            isWaitingForReads = !isWaitingForReads;
            parts.client.addWaitingTasks(isWaitingForReads ? 1 : -1);
        }
        isWaitingForBudget = hasWaitingWork || parts.budgets.isAnyFlowPaused();
        boolean hasTimerWork = parts.processingTimers.hasChanged() || parts.processingTimers.finishInput();
        return hasReadyKeys
                || hasTimerWork
                || releasedCount >= MAX_RELEASES_PER_ROUND
                || (hasProgress && hasWaitingWork);
    }

    /** Both time domains share one budget. The one that has used it first is second in the next round. */
    private void admitTimers() {
        parts.timerAdmission.beginRound();
        boolean isProcessingTimeFirst = startsWithProcessingTimers;
        admitTimers(isProcessingTimeFirst);
        if (parts.timerAdmission.getRoundCount() > 0) {
            startsWithProcessingTimers = !isProcessingTimeFirst;
        }
        admitTimers(!isProcessingTimeFirst);
    }

    private void admitTimers(boolean isProcessingTime) {
        parts.timerAdmission.admitDeferredTimers(isProcessingTime ? TimeDomain.PROCESSING_TIME : TimeDomain.EVENT_TIME);
        if (isProcessingTime) {
            parts.processingTimers.admitDueTimers();
        } else {
            parts.timers.advanceCursor(parts.timerAdmission);
        }
    }
}
