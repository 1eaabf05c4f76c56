package io.keylane.engine.keyed;

import io.keylane.api.function.Timer;
import io.keylane.engine.call.CallScheduler;
import io.keylane.engine.collection.CollectionCache;
import java.util.function.LongSupplier;

/**
 * What keyed functions use besides reads by key and event-time timers.
 *
 * <p>Thread ownership: the task's loop.
 */
public final class FunctionServices {
    /** The watermark while the processing-time timers fire after the end of bounded input. */
    public static final long FINAL_WATERMARK = Timer.END_OF_INPUT_MILLIS - 1;

    final CollectionCache collections;
    final CallScheduler calls;
    private final LongSupplier wallClockMillis;
    private long processingTimeMillis = Long.MIN_VALUE;
    private boolean isInputEnded;
    private long otherTimerCount;

    public FunctionServices(CollectionCache collections, CallScheduler calls, LongSupplier wallClockMillis) {
        this.collections = collections;
        this.calls = calls;
        this.wallClockMillis = wallClockMillis;
    }

    public CollectionCache getCollections() {
        return collections;
    }

    public CallScheduler getCalls() {
        return calls;
    }

    /** Returns the wall-clock time, but never less than before. */
    public long getProcessingTime() {
        processingTimeMillis = Math.max(processingTimeMillis, wallClockMillis.getAsLong());
        return processingTimeMillis;
    }

    public void endInput() {
        isInputEnded = true;
    }

    public boolean isInputEnded() {
        return isInputEnded;
    }

    /** Returns how often a processing-time timer was set, or a timer has set an event-time timer. */
    public long getOtherTimerCount() {
        return otherTimerCount;
    }

    void countOtherTimer() {
        otherTimerCount++;
    }
}
