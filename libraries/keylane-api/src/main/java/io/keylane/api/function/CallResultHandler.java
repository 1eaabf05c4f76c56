package io.keylane.api.function;

/** Turns the result of {@link KeyContext#emitAsync} into any number of records. It has no access to state. */
@FunctionalInterface
public interface CallResultHandler<R, O> {
    void handleResult(CallFuture<R> result, Output<O> output);
}
