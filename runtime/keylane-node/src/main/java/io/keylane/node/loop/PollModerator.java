package io.keylane.node.loop;

/**
 * Decides whether a socket loop polls at a fixed interval or waits for each event. It polls from one event per interval
 * on, until half of its polls find no work. Thread ownership: the loop.
 */
final class PollModerator {
    /** The number of intervals after which the decision is renewed. */
    static final int WINDOW_INTERVAL_COUNT = 64;

    private final long intervalNanos;
    private long windowStartNanos;
    private int wakeUpCount;
    private long lastWakeUpNanos;
    private boolean isPolling;

    /** {@code intervalNanos} is positive. */
    PollModerator(long intervalNanos, long nowNanos) {
        this.intervalNanos = intervalNanos;
        windowStartNanos = nowNanos;
    }

    boolean isPolling() {
        return isPolling;
    }

    /** Returns the time until the next poll, which is not positive if that is due. */
    long getPollDelayNanos(long nowNanos) {
        return lastWakeUpNanos + intervalNanos - nowNanos;
    }

    /** Records the end of a wait or a sleep. */
    void recordWakeUp(long nowNanos, boolean hasWork) {
        lastWakeUpNanos = nowNanos;
        wakeUpCount += hasWork ? 1 : 0;
        long intervalCount = (nowNanos - windowStartNanos) / intervalNanos;
        if (intervalCount >= WINDOW_INTERVAL_COUNT) {
            isPolling = wakeUpCount >= (isPolling ? intervalCount / 2 : intervalCount);
            windowStartNanos = nowNanos;
            wakeUpCount = 0;
        }
    }
}
