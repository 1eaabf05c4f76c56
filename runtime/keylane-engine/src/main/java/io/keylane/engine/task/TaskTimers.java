package io.keylane.engine.task;

import io.keylane.api.function.TimeDomain;
import io.keylane.engine.flow.AdmissionTokenRing;
import io.keylane.engine.flow.InputFlow;
import io.keylane.engine.keyed.KeyTimers;
import io.keylane.engine.keyed.TimerDispatcher;
import io.keylane.engine.source.WatermarkEncoding;
import io.keylane.engine.timer.ProcessingTimers;
import io.keylane.engine.timer.TimerAdmission;
import io.keylane.engine.timer.TimerQuota;
import io.keylane.engine.timer.WatermarkLatency;
import io.keylane.protocol.runtime.EventLoop;

/**
 * Applies a task's watermarks, and admits the due timers of both time domains as far as its budgets allow.
 *
 * <p>Thread ownership: the task's loop.
 */
final class TaskTimers {
    private final EventLoop loop;
    private final TaskState state;
    private final TaskBudgets budgets;
    private final InputFlow flow;
    private final OutputEdge outputEdge;
    private final long loadBudgetBytes;
    private final AdmissionTokenRing.Participant participant;
    private final TimerAdmission admission;
    private final ProcessingTimers processingTimers;
    private final WatermarkLatency watermarkLatency;
    private boolean startsWithProcessingTimers;

    /** All other {@code parts} must exist. */
    TaskTimers(TaskContext context, TaskComponents parts, TimerDispatcher dispatcher, Runnable onProgress) {
        loop = context.loop();
        state = parts.state;
        budgets = parts.budgets;
        flow = parts.flows.getTimerFlow();
        outputEdge = parts.outputEdge;
        loadBudgetBytes = context.limits().stateCacheBytes() / 8;
        KeyTimers keyTimers = parts.executor.getTimers();
        var load = new TimerQuota.Load(
                () -> state.timers.countDueTimers()
                        + keyTimers.getDeferredTimerCount(TimeDomain.EVENT_TIME)
                        + keyTimers.getDeferredTimerCount(TimeDomain.PROCESSING_TIME),
                () -> keyTimers.getTimersSetByRecords() + parts.services.getOtherTimerCount(),
                parts.input::getSourceRecordCount,
                parts.input::computeSourceLag,
                parts.flows::isNearLimit);
        participant = context.environment().largeRecords().getTokenRing().createParticipant(() -> context.loop()
                .execute(onProgress));
        admission = new TimerAdmission(
                loop,
                keyTimers,
                dispatcher::dispatchTimer,
                new TimerQuota(loop, context.limits().timersPerSecond(), load, onProgress),
                this::hasBudgetForTimer,
                onProgress);
        processingTimers = new ProcessingTimers(
                loop,
                context.listShards(),
                state.collections,
                parts.clock,
                state.timers,
                keyTimers,
                admission,
                onProgress);
        watermarkLatency = new WatermarkLatency(keyTimers, parts.meters::recordWatermarkLatency);
    }

    void startLoading() {
        state.timers.startLoading();
        processingTimers.startLoading(loadBudgetBytes);
    }

    /** Starts a round. Both time domains share one budget, and the one that has used it first is second in the next round. */
    void admitTimers() {
        admission.beginRound();
        boolean isProcessingTimeFirst = startsWithProcessingTimers;
        admitDomain(isProcessingTimeFirst);
        if (admission.getRoundCount() > 0) {
            startsWithProcessingTimers = !isProcessingTimeFirst;
        }
        admitDomain(!isProcessingTimeFirst);
    }

    void applyWatermark(long encodedWatermark, long arrivalNanos) {
        long watermark = WatermarkEncoding.decodeWatermark(encodedWatermark);
        state.watermarks.raiseExpiryLimit(WatermarkEncoding.decodeExpiryLimit(encodedWatermark));
        processingTimers.raiseInputWatermark(watermark);
        state.timers.advanceCursor(admission);
        watermarkLatency.addWatermark(watermark, arrivalNanos);
        recordProgress(loop.getNanos());
    }

    void recordProgress(long nowNanos) {
        watermarkLatency.recordProgress(state.timers.getCursor().watermark(), nowNanos);
    }

    void beginEpoch() {
        admission.beginEpoch();
    }

    /** Returns whether processing-time timers need another round. */
    boolean finishRound() {
        return processingTimers.hasChanged() || processingTimers.finishInput();
    }

    boolean hasAdmittedTimer() {
        return admission.getRoundCount() > 0;
    }

    boolean hasRefusedTimer() {
        return admission.hasRefusedTimer();
    }

    boolean shouldPauseSources() {
        return admission.shouldPauseSources();
    }

    private void admitDomain(boolean isProcessingTime) {
        admission.admitDeferredTimers(isProcessingTime ? TimeDomain.PROCESSING_TIME : TimeDomain.EVENT_TIME);
        if (isProcessingTime) {
            processingTimers.admitDueTimers();
        } else {
            state.timers.advanceCursor(admission);
        }
    }

    private boolean hasBudgetForTimer() {
        return budgets.canAdmitNewWork(flow)
                && outputEdge.hasCreditForTimer()
                && participant.tryAdmitTimer(state.epochs.getOpenEpoch().getNumber(), flow.getUnfinishedCount());
    }
}
