package io.keylane.engine.timer;

import io.keylane.protocol.format.StorageKeys;
import java.util.Arrays;

/**
 * A position in the order of timers. All timers below {@code bound} are due.
 *
 * @param watermark the latest time whose timers are all below {@code bound}
 */
public record TimerCursor(byte[] bound, long watermark) {
    static final byte[] END_BOUND = StorageKeys.getTimerUpperBound(Long.MAX_VALUE);

    static TimerCursor createAt(byte[] bound) {
        return new TimerCursor(
                bound, Arrays.equals(bound, END_BOUND) ? Long.MAX_VALUE : StorageKeys.getTimerTime(bound) - 1);
    }

    /** Returns the later of this position and the one after all timers of {@code minWatermark}. */
    public TimerCursor raiseTo(long minWatermark) {
        return watermark >= minWatermark ? this : createAt(StorageKeys.getTimerUpperBound(minWatermark));
    }

    public boolean isDue(byte[] timerKey) {
        return Arrays.compareUnsigned(timerKey, bound) < 0;
    }

    /** Returns the latest time of which any timer may be due: {@code watermark}, or 1 ms more within a burst. */
    long getLatestDueTime() {
        return Arrays.equals(bound, StorageKeys.getTimerUpperBound(watermark)) ? watermark : watermark + 1;
    }
}
