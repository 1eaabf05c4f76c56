package io.keylane.engine.timer;

import io.keylane.api.function.TimeDomain;

/** What this package needs to know of the in-flight tracker, which runs the timers. */
public interface TimerExecutor {
    /** Returns the lowest watermark at which unfinished work was queued, or {@link Long#MAX_VALUE}. */
    long findOldestWatermark();

    /** Returns whether every submitted record has finished or waits for a barrier. */
    boolean isDrained();

    /** Returns the number of timers that other timers have set below the cursor. */
    long getDueTimersSet();

    /** Returns the number of timers that have extended a long chain in which each timer waits before it sets the next. */
    long getSlowChainTimerCount();

    /** Returns false while one key has as many due timers of {@code domain} as a checkpoint should wait for. */
    boolean canQueueTimer(TimeDomain domain);
}
