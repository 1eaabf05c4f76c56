package io.keylane.engine.timer;

/**
 * Limits how far the timer cursor may lead unfinished work. A timer that is set below the cursor runs in the current
 * epoch, whatever the quota. After a jump of the watermark, a timer that keeps setting its successor would otherwise run
 * its whole chain before the next checkpoint.
 *
 * <p>The lookahead doubles while few such timers appear, so a jump costs a logarithmic number of round trips.
 */
final class TimerLookahead {
    private static final long MIN_LOOKAHEAD_MILLIS = 1000;
    private static final int MAX_DUE_TIMERS_PER_STEP = 1024;
    private static final long NOT_HELD = Long.MIN_VALUE;

    private final TimerExecutor executor;
    private long lookaheadMillis = MIN_LOOKAHEAD_MILLIS;

    /** The horizon that ended the current step. The next step begins once all work below it has finished. */
    private long heldMillis = NOT_HELD;

    private long dueTimerCountAtStepStart;
    private long slowChainCountAtStepStart;

    TimerLookahead(TimerExecutor executor) {
        this.executor = executor;
    }

    /** Returns the latest time that the cursor may pass. Work from before the first watermark has no time to lead. */
    long getHorizonMillis() {
        long oldestMillis = executor.findOldestWatermark();
        return oldestMillis == Long.MIN_VALUE || oldestMillis > Long.MAX_VALUE - lookaheadMillis
                ? Long.MAX_VALUE
                : oldestMillis + lookaheadMillis;
    }

    /** Records that the cursor has stopped at the horizon. */
    void recordHold() {
        if (heldMillis == NOT_HELD) {
            heldMillis = getHorizonMillis();
        }
    }

    void adaptLookahead() {
        if (heldMillis != NOT_HELD && executor.findOldestWatermark() >= heldMillis) {
            boolean hasLongChains = executor.getDueTimersSet() - dueTimerCountAtStepStart > MAX_DUE_TIMERS_PER_STEP
                    || executor.getSlowChainTimerCount() > slowChainCountAtStepStart;
            startStep(hasLongChains ? lookaheadMillis / 2 : Math.min(lookaheadMillis, Long.MAX_VALUE / 2) * 2);
        }
    }

    /** Must be called once per epoch in which the cursor was not held. */
    void shrinkLookahead() {
        startStep(lookaheadMillis / 2);
    }

    private void startStep(long newLookaheadMillis) {
        lookaheadMillis = Math.max(MIN_LOOKAHEAD_MILLIS, newLookaheadMillis);
        heldMillis = NOT_HELD;
        dueTimerCountAtStepStart = executor.getDueTimersSet();
        slowChainCountAtStepStart = executor.getSlowChainTimerCount();
    }
}
