package io.keylane.protocol;

import org.jspecify.annotations.Nullable;

/**
 * Treats the first watermark of a new job or an added operator as a jump from the earliest event time in its state. No
 * earlier watermark shows the size of that jump.
 *
 * @param firstWatermark {@link Long#MIN_VALUE} until it has arrived
 * @param earliestTime the lowest event time of an entry with a TTL that was written, or {@link Long#MAX_VALUE}
 */
public record ReclaimOrigin(long firstWatermark, long earliestTime) {
    public static final ReclaimOrigin INITIAL = new ReclaimOrigin(Long.MIN_VALUE, Long.MAX_VALUE);

    /** Returns whether the confirmed watermark {@code limit} has advanced by the size of the jump again, up to a day. */
    boolean isConfirmedBy(long limit) {
        // The differences may exceed Long.MAX_VALUE.
        double jumpMillis = (double) firstWatermark - (double) earliestTime;
        return firstWatermark != Long.MIN_VALUE
                && (double) limit - (double) firstWatermark
                        >= Math.min(jumpMillis, (double) ReclaimProgress.MAX_DELAY.toMillis());
    }

    /** Returns an origin whose jump includes those of both arguments. */
    public static @Nullable ReclaimOrigin mergeOrigins(@Nullable ReclaimOrigin left, @Nullable ReclaimOrigin right) {
        if (left == null || right == null) {
            return left == null ? right : left;
        }
        return new ReclaimOrigin(
                Math.max(left.firstWatermark, right.firstWatermark), Math.min(left.earliestTime, right.earliestTime));
    }
}
