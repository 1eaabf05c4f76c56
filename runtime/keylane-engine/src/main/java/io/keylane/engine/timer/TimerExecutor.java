package io.keylane.engine.timer;

/** What this package needs to know of the in-flight tracker, which runs the timers. */
public interface TimerExecutor {
    /** Returns the lowest watermark at which unfinished work was queued, or {@link Long#MAX_VALUE}. */
    long findOldestWatermark();

    /** Returns whether every submitted record has finished or waits for a barrier. */
    boolean isDrained();

    /** Returns the number of timers that other timers have set below the cursor. */
    long getDueTimersSet();
}
