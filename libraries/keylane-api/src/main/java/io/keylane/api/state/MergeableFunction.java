package io.keylane.api.state;

/**
 * An aggregate whose records may be grouped in any way: merging the accumulators of consecutive groups, the earlier one first,
 * gives the result of adding all their records. Rolling state and sliding windows merge in the order of event time.
 */
public interface MergeableFunction<I, A, R> extends AggregateFunction<I, A, R> {
    @Override
    A merge(A first, A second);
}
