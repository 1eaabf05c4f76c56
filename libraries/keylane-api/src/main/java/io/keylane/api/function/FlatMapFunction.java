package io.keylane.api.function;

/** Turns one record into any number of records. */
@FunctionalInterface
public interface FlatMapFunction<T, R> {
    void processRecord(T record, Output<R> output);
}
