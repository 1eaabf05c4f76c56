package io.keylane.engine.source;

import io.keylane.api.function.Timer;

/**
 * Encodes the watermark of a partition together with its condition, because a task and the exchange {@link #combineWatermarks combine}
 * all partitions into one number. The ranges are, from the lowest: active, idle, without event time, ended. Within the idle and
 * the ended range, a later watermark is lower. The result is the earliest active watermark or, if there is none, the
 * latest of the others, and it is in the last range only once all partitions have ended.
 *
 * <p>Watermarks saturate 18 million years from 1970.
 */
public final class WatermarkEncoding {
    /** The {@link IdleLimit} of an input without a partition that can be idle. */
    public static final long NO_IDLE_LIMIT = Long.MAX_VALUE;

    static final long MAX_MAGNITUDE = 1L << 59;

    // The encodings of a watermark of 0.
    private static final long IDLE_ORIGIN = 3 * MAX_MAGNITUDE;
    private static final long ENDED_ORIGIN = 7 * MAX_MAGNITUDE;

    /** A partition without event time that has not ended. It holds back no watermark, but the end of the input. */
    static final long WITHOUT_EVENT_TIME = 5 * MAX_MAGNITUDE;

    private WatermarkEncoding() {}

    /** Encodes an active watermark that is {@code delayMillis} behind {@code watermark}. */
    public static long encodeDelayed(long watermark, long delayMillis) {
        return Math.min(MAX_MAGNITUDE, Math.max(watermark, Long.MIN_VALUE + delayMillis) - delayMillis);
    }

    static long encodeIdle(long watermark) {
        return IDLE_ORIGIN - Math.max(-MAX_MAGNITUDE, watermark);
    }

    /** {@code watermark} is the last one before the end. */
    static long encodeEnded(long watermark) {
        return ENDED_ORIGIN - Math.max(-MAX_MAGNITUDE, watermark);
    }

    /** It is associative and commutative, and {@link Long#MAX_VALUE} is its identity. */
    public static long combineWatermarks(long first, long second) {
        long minimum = Math.min(first, second);
        long maximum = Math.max(first, second);
        if (minimum <= MAX_MAGNITUDE || minimum > WITHOUT_EVENT_TIME || maximum <= WITHOUT_EVENT_TIME) {
            return minimum;
        }
        long endedWatermark = decodeExpiryLimit(maximum);
        return endedWatermark == Long.MIN_VALUE ? minimum : Math.min(minimum, encodeIdle(endedWatermark));
    }

    /** Returns the combined {@code minimum}, or the active watermark {@code idleLimit} if that is earlier. */
    public static long applyIdleLimit(long minimum, long idleLimit) {
        return decodeExpiryLimit(minimum) > idleLimit ? idleLimit : minimum;
    }

    /** Returns the job's watermark, given the combined {@code minimum} of the encodings of all partitions. */
    public static long decodeWatermark(long minimum) {
        return minimum > WITHOUT_EVENT_TIME ? Timer.END_OF_INPUT_MILLIS : decodeExpiryLimit(minimum);
    }

    /** Like {@link #decodeWatermark}, but returns the latest watermark before the end if all partitions have ended. */
    public static long decodeExpiryLimit(long minimum) {
        if (minimum <= MAX_MAGNITUDE) {
            return minimum;
        }
        long watermark = (minimum > WITHOUT_EVENT_TIME ? ENDED_ORIGIN : IDLE_ORIGIN) - minimum;
        return watermark <= -MAX_MAGNITUDE ? Long.MIN_VALUE : watermark;
    }
}
