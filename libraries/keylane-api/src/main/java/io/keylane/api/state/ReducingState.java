package io.keylane.api.state;

import io.keylane.api.serialization.Serializer;
import java.time.Duration;
import java.util.function.BinaryOperator;
import java.util.function.ToLongFunction;

/** One value per key, which each added value is combined with. */
public final class ReducingState<V> extends AggregatingState<V, V, V> {
    private ReducingState(String name, Fold<V, V, V> fold, Serializer<V> serializer, TimeToLive<V> timeToLive) {
        super(name, fold, serializer, timeToLive);
    }

    /** {@code reducer} receives the stored value, then the added one. */
    public static <V> ReducingState<V> declare(String name, BinaryOperator<V> reducer, Serializer<V> serializer) {
        return new ReducingState<>(
                name, Fold.fromReducer(reducer, serializer), serializer, TimeToLive.createUnlimited());
    }

    @Override
    public ReducingState<V> withTtl(Duration ttl, ToLongFunction<? super V> eventTimeMillis) {
        return new ReducingState<>(
                getName(), getFold(), getValueSerializer(), TimeToLive.fromDuration(ttl, eventTimeMillis));
    }
}
