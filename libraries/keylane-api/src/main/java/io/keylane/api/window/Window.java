package io.keylane.api.window;

import io.keylane.api.function.Timer;

/** The event times from {@code startMillis} up to, but without, {@code endMillis}. */
public record Window(long startMillis, long endMillis) {
    /** Returns the latest time in the window. The window fires when the watermark reaches it. */
    public long getMaxTimeMillis() {
        return endMillis - 1;
    }

    /** Adds a non-negative duration. The result stays a time at which a timer fires when bounded input ends. */
    static long addSaturating(long timeMillis, long durationMillis) {
        long limitMillis = Timer.END_OF_INPUT_MILLIS;
        return timeMillis > limitMillis - durationMillis ? limitMillis : timeMillis + durationMillis;
    }
}
