package io.keylane.api.function;

/** A metric that counts values in buckets, and adds them up. Thread-safe. */
@FunctionalInterface
public interface Histogram {
    /** A negative {@code value} counts as 0. NaN is ignored. */
    void recordValue(double value);
}
