package io.keylane.api.function;

/** Turns one record into any number of records. */
@FunctionalInterface
public interface FlatMapFunction<T, R> extends FunctionLifecycle {
    void processRecord(T record, Output<R> output);
}
