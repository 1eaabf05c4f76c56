package io.keylane.engine.timer;

import java.util.function.BooleanSupplier;

/**
 * Decides whether the next due timer may start: by the {@link TimerQuota}, the {@link TimerLookahead}, the length of a round
 * and the task's budgets.
 *
 * <p>Thread ownership: the task's loop.
 */
public final class TimerAdmission implements TimerService.DueTimerHandler {
    private static final int MAX_TIMERS_PER_ROUND = 1024;

    /** Passes a due timer to the executor. */
    public interface Dispatcher {
        /** Returns false if the timer belongs to another fragment. */
        boolean dispatchTimer(int shard, byte[] timerKey);
    }

    private final TimerExecutor executor;
    private final Dispatcher dispatcher;
    private final TimerQuota quota;
    private final BooleanSupplier hasBudget;
    private final TimerLookahead lookahead;
    private long chargedDueTimerCount;
    private boolean wasHeldInEpoch;
    private int roundCount;
    private boolean hasRefusedTimer;

    public TimerAdmission(TimerExecutor executor, Dispatcher dispatcher, TimerQuota quota, BooleanSupplier hasBudget) {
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

    public boolean hasRefusedTimer() {
        return hasRefusedTimer;
    }

    @Override
    public long getHorizonMillis() {
        return lookahead.getHorizonMillis();
    }

    @Override
    public void handleHorizon() {
        lookahead.recordHold();
        wasHeldInEpoch = true;
        hasRefusedTimer = true;
    }

    @Override
    public boolean canAcceptTimer() {
        quota.consumeTokens(executor.getDueTimersSet() - chargedDueTimerCount);
        chargedDueTimerCount = executor.getDueTimersSet();
        boolean canAccept = roundCount < MAX_TIMERS_PER_ROUND && hasBudget.getAsBoolean() && quota.requestToken();
        hasRefusedTimer |= !canAccept;
        return canAccept;
    }

    @Override
    public void acceptTimer(int shard, byte[] timerKey) {
        roundCount++;
        quota.consumeTokens(dispatcher.dispatchTimer(shard, timerKey) ? 1 : 0);
    }
}
