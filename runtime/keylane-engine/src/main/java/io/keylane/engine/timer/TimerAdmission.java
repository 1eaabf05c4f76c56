package io.keylane.engine.timer;

import io.keylane.api.function.TimeDomain;
import io.keylane.protocol.runtime.EventLoop;
import java.util.function.BooleanSupplier;

/**
 * Decides whether the next due timer may start: by the {@link TimerQuota}, the {@link TimerLookahead}, the length of a round
 * and the task's budgets.
 *
 * <p>Thread ownership: the task's loop.
 */
public final class TimerAdmission implements TimerService.DueTimerHandler {
    private static final int MAX_TIMERS_PER_ROUND = 4096;

    /** Passes a due timer to the executor. */
    public interface Dispatcher {
        /** Returns false if the timer is deferred, or belongs to another fragment. */
        boolean dispatchTimer(int shard, byte[] timerKey);
    }

    private final TimerExecutor executor;
    private final Dispatcher dispatcher;
    private final TimerQuota quota;
    private final BooleanSupplier hasBudget;
    private final TimerLookahead lookahead;
    private final SourcePause sourcePause;
    private long chargedDueTimerCount;
    private boolean wasHeldInEpoch;
    private int roundCount;
    private boolean hasRefusedTimer;
    private boolean isWaitingForCapacity;

    /** {@code onProgress} runs when paused sources may be read again. */
    public TimerAdmission(
            EventLoop loop,
            TimerExecutor executor,
            Dispatcher dispatcher,
            TimerQuota quota,
            BooleanSupplier hasBudget,
            Runnable onProgress) {
        sourcePause = new SourcePause(loop, onProgress);
        this.executor = executor;
        this.dispatcher = dispatcher;
        this.quota = quota;
        this.hasBudget = hasBudget;
        lookahead = new TimerLookahead(executor);
    }

    public void beginRound() {
        lookahead.adaptLookahead();
        quota.refillTokens();
        roundCount = 0;
        hasRefusedTimer = false;
        isWaitingForCapacity = false;
    }

    public void beginEpoch() {
        if (!wasHeldInEpoch) {
            lookahead.shrinkLookahead();
        }
        wasHeldInEpoch = false;
    }

    TimerQuota getQuota() {
        return quota;
    }

    public int getRoundCount() {
        return roundCount;
    }

    /**
     * Returns whether due event-time timers need the capacity of sources that have a backlog, and so no latency to lose.
     * Processing-time timers never pause the sources: they keep becoming due without input.
     */
    public boolean shouldPauseSources() {
        return sourcePause.updatePause((isWaitingForCapacity || hasDeferredTimers()) && quota.hasBacklog());
    }

    public boolean hasRefusedTimer() {
        return hasRefusedTimer || hasDeferredTimers() || executor.getDeferredTimerCount(TimeDomain.PROCESSING_TIME) > 0;
    }

    @Override
    public long getHorizonMillis() {
        long horizonMillis = lookahead.getHorizonMillis();
        return hasDeferredTimers() ? Math.min(horizonMillis, executor.getDeferredTimerMillis()) : horizonMillis;
    }

    @Override
    public boolean hasDeferredTimers() {
        return executor.getDeferredTimerCount(TimeDomain.EVENT_TIME) > 0;
    }

    /** Starts the deferred timers that their keys can take. They precede the timers that become due in this round. */
    public void admitDeferredTimers(TimeDomain domain) {
        while (executor.hasReadyDeferredTimer(domain) && canStartTimer(domain)) {
            executor.startDeferredTimer(domain);
            roundCount++;
            quota.consumeTokens(1);
        }
    }

    @Override
    public void handleHorizon() {
        lookahead.recordHold();
        wasHeldInEpoch = true;
        hasRefusedTimer = true;
    }

    @Override
    public boolean canAcceptTimer() {
        return canAcceptTimer(TimeDomain.EVENT_TIME);
    }

    boolean canAcceptTimer(TimeDomain domain) {
        return executor.canQueueTimer(domain) && canStartTimer(domain);
    }

    private boolean canStartTimer(TimeDomain domain) {
        quota.consumeTokens(executor.getDueTimersSet() - chargedDueTimerCount);
        chargedDueTimerCount = executor.getDueTimersSet();
        boolean hasToken = quota.requestToken();
        boolean hasCapacity = roundCount < MAX_TIMERS_PER_ROUND && hasBudget.getAsBoolean();
        isWaitingForCapacity |= domain == TimeDomain.EVENT_TIME && hasToken && !hasCapacity;
        hasRefusedTimer |= !hasToken || !hasCapacity;
        return hasToken && hasCapacity;
    }

    @Override
    public void acceptTimer(int shard, byte[] timerKey) {
        roundCount++;
        quota.consumeTokens(dispatcher.dispatchTimer(shard, timerKey) ? 1 : 0);
    }
}
