package io.keylane.api.state;

import io.keylane.api.serialization.Serializer;
import java.time.Duration;
import java.util.function.ToLongFunction;

/** One value per key. */
public final class ValueState<V> extends State<V> {
    private ValueState(String name, Serializer<V> serializer, TimeToLive<V> timeToLive) {
        super(name, serializer, timeToLive);
    }

    public static <V> ValueState<V> declare(String name, Serializer<V> serializer) {
        return new ValueState<>(name, serializer, TimeToLive.createUnlimited());
    }

    /** Returns a declaration whose value expires once the watermark reaches its event time plus {@code ttl} - 1 ms. */
    public ValueState<V> withTtl(Duration ttl, ToLongFunction<? super V> eventTimeMillis) {
        return new ValueState<>(getName(), getValueSerializer(), TimeToLive.fromDuration(ttl, eventTimeMillis));
    }

    /** For joins and patterns; see {@link #hasDeferredExpiry}. */
    public ValueState<V> withDeferredExpiry() {
        return new ValueState<>(getName(), getValueSerializer(), timeToLive.deferExpiry());
    }
}
