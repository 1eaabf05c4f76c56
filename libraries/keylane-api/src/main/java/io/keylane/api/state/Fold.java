package io.keylane.api.state;

import io.keylane.api.serialization.ObjectCopier;
import io.keylane.api.serialization.Serializer;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The common form of a reducer and an {@link AggregateFunction}, in which a null accumulator is empty. */
public final class Fold<I, A, R> {
    private final Function<I, A> initializer;
    private final BiFunction<A, I, A> adder;
    private final BinaryOperator<A> merger;
    private final Function<A, R> finisher;

    private Fold(
            Function<I, A> initializer, BiFunction<A, I, A> adder, BinaryOperator<A> merger, Function<A, R> finisher) {
        this.initializer = initializer;
        this.adder = adder;
        this.merger = merger;
        this.finisher = finisher;
    }

    /** {@code function} receives copies, because one value may be added to several windows or states. */
    public static <I, A, R> Fold<I, A, R> fromAggregate(AggregateFunction<I, A, R> function) {
        return new Fold<>(
                value -> function.add(ObjectCopier.copyIfMutable(value), function.createAccumulator()),
                (accumulator, value) -> function.add(ObjectCopier.copyIfMutable(value), accumulator),
                function::merge,
                function::getResult);
    }

    /** {@code serializer} copies each value, because {@code reducer} may change its arguments. */
    public static <V> Fold<V, V, V> fromReducer(BinaryOperator<V> reducer, Serializer<V> serializer) {
        UnaryOperator<V> copier =
                value -> serializer.isImmutable() ? value : serializer.fromBytes(serializer.toBytes(value));
        return new Fold<>(
                copier,
                (accumulator, value) -> reducer.apply(accumulator, copier.apply(value)),
                reducer,
                value -> value);
    }

    public A addValue(@Nullable A accumulator, I value) {
        return Objects.requireNonNull(
                accumulator == null ? initializer.apply(value) : adder.apply(accumulator, value),
                "A reducer or AggregateFunction returned null");
    }

    public A mergeAccumulators(A first, A second) {
        return merger.apply(first, second);
    }

    public R getResult(A accumulator) {
        return finisher.apply(accumulator);
    }
}
