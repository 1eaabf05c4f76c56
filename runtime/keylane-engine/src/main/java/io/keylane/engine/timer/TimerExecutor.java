package io.keylane.engine.timer;

import io.keylane.api.function.TimeDomain;

/** What this package needs to know of the in-flight tracker, which runs the timers. */
public interface TimerExecutor {
    /** Returns the lowest watermark at which unfinished work was queued, or {@link Long#MAX_VALUE}. */
    long findOldestWatermark();

    /** Returns whether every submitted record and timer has finished or waits for a barrier. */
    boolean isDrained();

    /** Returns the number of timers that other timers have set below the cursor. */
    long getDueTimersSet();

    /** Returns the number of timers that have extended a long chain in which each timer waits before it sets the next. */
    long getSlowChainTimerCount();

    /** Returns false while the deferred timers of {@code domain} exceed their memory budget. */
    boolean canQueueTimer(TimeDomain domain);

    /** Returns the number of due timers that wait because their key has as many as a checkpoint should wait for. */
    long getDeferredTimerCount(TimeDomain domain);

    /** Returns the time of all deferred event-time timers, if there are any. */
    long getDeferredTimerMillis();

    /** Returns whether the key of a deferred timer can take that timer. */
    boolean hasReadyDeferredTimer(TimeDomain domain);

    /** Queues one deferred timer in the open epoch. {@link #hasReadyDeferredTimer} must be true. */
    void startDeferredTimer(TimeDomain domain);
}
