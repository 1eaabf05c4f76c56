package io.keylane.api.state;

/** Adds values to an accumulator, for an {@link AggregatingState} or a window. No method may return null. */
public interface AggregateFunction<I, A, R> {
    A createAccumulator();

    /** Returns the new accumulator, which may be {@code accumulator} after a change. */
    A add(I value, A accumulator);

    R getResult(A accumulator);

    /** Combines the accumulators of two sessions, the earlier one first. See also {@link MergeableFunction}. */
    default A merge(A first, A second) {
        throw new UnsupportedOperationException(
                getClass().getName() + " must override merge to aggregate session windows");
    }
}
