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

    private final LongSupplier wallClockMillis;

    private long processingTimeMillis = Long.MIN_VALUE;

    public TaskClock(LongSupplier wallClockMillis) {
        this.wallClockMillis = wallClockMillis;
    }

    /** Returns the wall-clock time, but never less than before. */
    public long getProcessingTime() {
        processingTimeMillis = Math.max(processingTimeMillis, wallClockMillis.getAsLong());
        return processingTimeMillis;
    }
}
