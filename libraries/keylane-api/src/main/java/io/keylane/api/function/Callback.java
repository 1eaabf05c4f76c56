package io.keylane.api.function;

/** Runs while its record or timer owns its key, after all reads that were requested before it have completed. */
@FunctionalInterface
public interface Callback<O> {
    void run(KeyContext<O> context);
}
