package io.keylane.api.window;

import io.keylane.api.function.Output;

/** Turns the contents of a window into output. {@code C} is the list of its records, or their aggregate. */
@FunctionalInterface
public interface WindowFunction<K, C, O> {
    void processWindow(K key, Window window, C contents, Output<O> output);
}
