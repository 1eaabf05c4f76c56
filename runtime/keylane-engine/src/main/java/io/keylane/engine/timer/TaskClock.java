package io.keylane.engine.timer;

import io.keylane.api.function.Timer;
import java.util.function.LongSupplier;

/**
 * The processing time of a task or fragment, and how far the end of bounded input has progressed.
 *
 * <p>Thread ownership: the task's loop.
 */
public final class TaskClock {
    /** The watermark while the processing-time timers fire after the end of bounded input. */
    public static final long FINAL_WATERMARK = Timer.END_OF_INPUT_MILLIS - 1;

    private final LongSupplier wallClockMillis;
    private final TimerService timers;
    private long processingTimeMillis = Long.MIN_VALUE;
    private boolean isInputEnded;

    public TaskClock(LongSupplier wallClockMillis, TimerService timers) {
        this.wallClockMillis = wallClockMillis;
        this.timers = timers;
    }

    /** Returns the wall-clock time, but never less than before. */
    public long getProcessingTime() {
        processingTimeMillis = Math.max(processingTimeMillis, wallClockMillis.getAsLong());
        return processingTimeMillis;
    }

    void endInput() {
        isInputEnded = true;
    }

    public boolean isInputEnded() {
        return isInputEnded;
    }

    /** A restored task may have the final watermark before its sources report their end again. */
    boolean hasFinalWatermark() {
        return timers.getCursor().watermark() >= FINAL_WATERMARK;
    }
}
