package io.keylane.api.function;

import java.util.function.Function;

/** A record of the first or of the second input of a {@link TwoInputFunction}. */
public sealed interface Either<A, B> {
    /** Applies the function for this record's input. */
    <R> R map(Function<? super A, ? extends R> firstMapper, Function<? super B, ? extends R> secondMapper);

    record First<A, B>(A value) implements Either<A, B> {
        @Override
        public <R> R map(Function<? super A, ? extends R> firstMapper, Function<? super B, ? extends R> secondMapper) {
            return firstMapper.apply(value);
        }
    }

    record Second<A, B>(B value) implements Either<A, B> {
        @Override
        public <R> R map(Function<? super A, ? extends R> firstMapper, Function<? super B, ? extends R> secondMapper) {
            return secondMapper.apply(value);
        }
    }
}
