package io.keylane.api.state;

import io.keylane.api.serialization.Serializer;
import java.time.Duration;
import java.util.function.ToLongFunction;

/**
 * One accumulator per key, stored like a {@link ValueState}.
 *
 * @param <I> the added values
 * @param <A> the accumulator
 * @param <R> the result of a read
 */
public sealed class AggregatingState<I, A, R> extends State<A> permits ReducingState {
    private final Fold<I, A, R> fold;

    AggregatingState(String name, Fold<I, A, R> fold, Serializer<A> serializer, TimeToLive<A> timeToLive) {
        super(name, serializer, timeToLive);
        this.fold = fold;
    }

    public static <I, A, R> AggregatingState<I, A, R> declare(
            String name, AggregateFunction<I, A, R> function, Serializer<A> accumulatorSerializer) {
        return new AggregatingState<>(
                name, Fold.fromAggregate(function), accumulatorSerializer, TimeToLive.createUnlimited());
    }

    /** Returns a declaration whose accumulator expires once the watermark reaches its event time plus {@code ttl} - 1 ms. */
    public AggregatingState<I, A, R> withTtl(Duration ttl, ToLongFunction<? super A> eventTimeMillis) {
        return new AggregatingState<>(
                getName(), fold, getValueSerializer(), TimeToLive.fromDuration(ttl, eventTimeMillis));
    }

    public final Fold<I, A, R> getFold() {
        return fold;
    }
}
