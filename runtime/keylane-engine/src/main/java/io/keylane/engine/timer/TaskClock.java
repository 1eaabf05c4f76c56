package io.keylane.engine.timer;

import io.keylane.api.function.Timer;
import java.util.function.LongSupplier;

/**
 * The processing time of a task or fragment.
 *
 * <p>Thread ownership: the task's loop.
 */
public final class TaskClock {
    /** The watermark while the processing-time timers fire after the end of bounded input. */
    public static final long FINAL_WATERMARK = Timer.END_OF_INPUT_MILLIS - 1;

    /** A larger step back corrects a wrong clock, whose time must not outlast it. */
    private static final long MAX_HIDDEN_STEP_MILLIS = 1000;

    private final LongSupplier wallClockMillis;

    private long processingTimeMillis = Long.MIN_VALUE;

    public TaskClock(LongSupplier wallClockMillis) {
        this.wallClockMillis = wallClockMillis;
    }

    /** Returns the wall-clock time. It stands still instead of stepping back by up to a second. */
    public long getProcessingTime() {
        long nowMillis = wallClockMillis.getAsLong();
        if (nowMillis > processingTimeMillis || nowMillis < processingTimeMillis - MAX_HIDDEN_STEP_MILLIS) {
            processingTimeMillis = nowMillis;
        }
        return processingTimeMillis;
    }
}
