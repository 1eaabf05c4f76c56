package io.keylane.api.function;

/** A metric that only increases. Thread-safe. */
@FunctionalInterface
public interface Counter {
    /** @throws IllegalArgumentException if {@code amount} is negative */
    void add(long amount);

    default void increment() {
        add(1);
    }
}
