package io.keylane.api.temporal;

import java.time.Duration;
import java.util.function.ToLongFunction;

/** Accepts the pairs whose second time minus their first time is from {@code minOffset} to {@code maxOffset}, both included. */
public record JoinInterval<A, B>(
        ToLongFunction<A> firstTimeMillis,
        ToLongFunction<B> secondTimeMillis,
        Duration minOffset,
        Duration maxOffset,
        Duration allowedLateness) {
    public JoinInterval {
        if (minOffset.compareTo(maxOffset) > 0) {
            throw new IllegalArgumentException(
                    "minOffset=%s must not exceed maxOffset=%s".formatted(minOffset, maxOffset));
        } else if (allowedLateness.isNegative()) {
            throw new IllegalArgumentException("allowedLateness=%s must not be negative".formatted(allowedLateness));
        }
    }

    public static <A, B> JoinInterval<A, B> create(
            ToLongFunction<A> firstTimeMillis,
            ToLongFunction<B> secondTimeMillis,
            Duration minOffset,
            Duration maxOffset) {
        return new JoinInterval<>(firstTimeMillis, secondTimeMillis, minOffset, maxOffset, Duration.ZERO);
    }

    /** A record that is further behind the watermark counts as late, and joins only the records that are still stored. */
    public JoinInterval<A, B> withAllowedLateness(Duration lateness) {
        return new JoinInterval<>(firstTimeMillis, secondTimeMillis, minOffset, maxOffset, lateness);
    }
}
