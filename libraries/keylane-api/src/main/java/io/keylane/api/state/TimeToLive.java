package io.keylane.api.state;

import java.time.Duration;
import java.util.function.ToLongFunction;

/** When the values of a state expire. {@code millis} is {@link State#NO_EXPIRY} if they never do. */
record TimeToLive<V>(long millis, ToLongFunction<? super V> expiryFunction, boolean isDeferred) {
    static <V> TimeToLive<V> createUnlimited() {
        return new TimeToLive<>(State.NO_EXPIRY, value -> State.NO_EXPIRY, false);
    }

    TimeToLive<V> deferExpiry() {
        return new TimeToLive<>(millis, expiryFunction, true);
    }

    static <V> TimeToLive<V> fromDuration(Duration ttl, ToLongFunction<? super V> eventTimeMillis) {
        long lastValidOffsetMillis = ttl.toMillis() - 1;
        if (lastValidOffsetMillis < 0) {
            throw new IllegalArgumentException("ttl=%s must be at least 1 ms".formatted(ttl));
        }
        return new TimeToLive<>(
                ttl.toMillis(),
                value -> {
                    long eventTime = eventTimeMillis.applyAsLong(value);
                    return eventTime > State.NO_EXPIRY - lastValidOffsetMillis
                            ? State.NO_EXPIRY
                            : eventTime + lastValidOffsetMillis;
                },
                false);
    }
}
