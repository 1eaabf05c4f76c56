package io.keylane.examples.nexmark.query;

import io.keylane.api.state.AggregateFunction;

/** Counts the records of a window. */
final class RecordCount<T> implements AggregateFunction<T, Long, Long> {
    @Override
    public Long createAccumulator() {
        return 0L;
    }

    @Override
    public Long add(T record, Long count) {
        return count + 1;
    }

    @Override
    public Long getResult(Long count) {
        return count;
    }

    @Override
    public Long merge(Long first, Long second) {
        return first + second;
    }
}
