package io.keylane.api.state;

import io.keylane.api.serialization.Serializer;
import java.time.Duration;
import java.util.function.ToLongFunction;

/** Declares one state of a keyed operator. Instances are immutable and hold no data. */
public abstract sealed class State<V> permits ValueState, CollectionState, AggregatingState {
    /** The expiry time of a value without a time to live. */
    public static final long NO_EXPIRY = Long.MAX_VALUE;

    private final String name;
    private final Serializer<V> valueSerializer;
    private final ToLongFunction<? super V> expiryFunction;

    State(String name, Serializer<V> valueSerializer, ToLongFunction<? super V> expiryFunction) {
        if (name.isEmpty()) {
            throw new IllegalArgumentException("A state name must not be empty");
        }
        this.name = name;
        this.valueSerializer = valueSerializer;
        this.expiryFunction = expiryFunction;
    }

    public final String getName() {
        return name;
    }

    public final Serializer<V> getValueSerializer() {
        return valueSerializer;
    }

    /** Returns the lowest watermark at which {@code value} is expired, or {@link #NO_EXPIRY}. */
    public final long computeExpiry(V value) {
        return expiryFunction.applyAsLong(value);
    }

    static <V> ToLongFunction<V> createExpiryFunction(Duration ttl, ToLongFunction<? super V> eventTimeMillis) {
        long lastValidOffsetMillis = ttl.toMillis() - 1;
        if (lastValidOffsetMillis < 0) {
            throw new IllegalArgumentException("ttl=%s must be at least 1 ms".formatted(ttl));
        }
        return value -> {
            long eventTime = eventTimeMillis.applyAsLong(value);
            return eventTime > NO_EXPIRY - lastValidOffsetMillis ? NO_EXPIRY : eventTime + lastValidOffsetMillis;
        };
    }
}
