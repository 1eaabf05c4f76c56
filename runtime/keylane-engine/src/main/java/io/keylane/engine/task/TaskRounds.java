package io.keylane.engine.task;

/**
 * The rounds of one task. A round admits timers and input as far as the budgets allow, runs the keys that are ready,
 * and stages the epochs that have drained. Each part is bounded, so that the thread's other work gets its turn.
 *
 * <p>Thread ownership: the task's loop.
 */
final class TaskRounds {
    private static final int MAX_RELEASES_PER_ROUND = 2048;

    /** More than the releases, so that the queue of a hot key shrinks. */
    private static final int MAX_CALLBACKS_PER_ROUND = 4096;

    private final TaskComponents parts;
    private final InputLimits inputLimits;

    private boolean isWaitingForReads;
    private boolean isWaitingForBudget;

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

        long oldEffectBytes = parts.state.epochs.getIncompleteBytes();

        parts.budgets.evictEntries();
        parts.state.collections.getScanBudget().admitWaiters();
        parts.timers.admitTimers();
        int admissionCount = parts.input.admitExchangeInput();
        long pollStartNanos = parts.loop.getNanos();
        admissionCount += parts.input.pollSources(parts.timers.shouldPauseSources());
        // A barrier does not wait for the reading of sources, whose records may also finish on other tasks.
        long pollNanos = parts.loop.getNanos() - pollStartNanos;
        parts.input.emitOutput();
        parts.executor.startReads();
        parts.client.flushReads();

        long oldPendingCount = parts.executor.getPendingCount();
        int releasedCount = parts.input.releaseInput(MAX_RELEASES_PER_ROUND);
        boolean hasReadyKeys = parts.executor.runReadyKeys(MAX_CALLBACKS_PER_ROUND);
        parts.client.flushReads();
        parts.state.epochs.stageDrainedEpochs();
        parts.budgets.evictEntries();
        long nowNanos = parts.loop.getNanos();
        boolean hasHigherLimit = inputLimits.finishRound(
                nowNanos - requestNanos - pollNanos,
                parts.state.epochs.getIncompleteBytes() - oldEffectBytes,
                nowNanos);
        parts.keyMonitor.updateReports(parts.executor);
        parts.timers.recordProgress(nowNanos);
        long sourceEpoch = parts.input.getSourceEpoch();
        if (parts.budgets.shouldRequestCheckpoint(
                sourceEpoch, parts.timers.hasRefusedTimer() && parts.outputEdge.needsBarrierForTimer(sourceEpoch))) {
            parts.listener.requestCheckpoint();
        }

        // Finished work frees budget, which input that was refused in this round can use.
        boolean hasProgress = admissionCount + releasedCount > 0
                || parts.timers.hasAdmittedTimer()
                || parts.executor.getPendingCount() != oldPendingCount
                || hasHigherLimit;
        boolean hasWaitingWork = parts.input.hasWaitingInput() || parts.timers.hasRefusedTimer();
        if (isWaitingForReads
                != (hasWaitingWork || parts.state.epochs.getOldestEpoch().getNumber() != sourceEpoch)) {
            isWaitingForReads = !isWaitingForReads;
            parts.client.addWaitingTasks(isWaitingForReads ? 1 : -1);
        }
        isWaitingForBudget = hasWaitingWork || parts.budgets.isAnyFlowPaused();
        boolean hasTimerWork = parts.timers.finishRound();
        return hasReadyKeys
                || hasTimerWork
                || releasedCount >= MAX_RELEASES_PER_ROUND
                || (hasProgress && hasWaitingWork);
    }
}
