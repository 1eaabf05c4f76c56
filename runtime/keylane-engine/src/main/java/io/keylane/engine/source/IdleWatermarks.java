package io.keylane.engine.source;

import io.keylane.api.function.Timer;

/**
 * Encodes the watermark of an idle partition. A task and the exchange take the minimum over partitions. An idle
 * watermark is above each active one, and a later idle watermark is below an earlier one. So the minimum is the
 * earliest active watermark or, if there is none, the latest idle one, whichever partition became idle last.
 *
 * <p>Only a job with an idle timeout uses this. Its watermarks saturate 36 million years from 1970.
 */
public final class IdleWatermarks {
    private static final long MAX_MAGNITUDE = 1L << 60;

    /** The encoding of an idle watermark of 0. */
    private static final long IDLE_ORIGIN = 1L << 62;

    private IdleWatermarks() {}

    static long encodeWatermark(long watermark, boolean isIdle) {
        if (watermark >= Timer.END_OF_INPUT_MILLIS) {
            return watermark;
        }
        long limited = Math.min(watermark, MAX_MAGNITUDE);
        return isIdle ? IDLE_ORIGIN - Math.max(-MAX_MAGNITUDE, limited) : limited;
    }

    public static long decodeWatermark(long encoded) {
        if (encoded <= MAX_MAGNITUDE || encoded > IDLE_ORIGIN + MAX_MAGNITUDE) {
            return encoded;
        }
        long watermark = IDLE_ORIGIN - encoded;
        return watermark == -MAX_MAGNITUDE ? Long.MIN_VALUE : watermark;
    }
}
