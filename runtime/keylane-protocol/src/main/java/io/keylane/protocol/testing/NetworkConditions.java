package io.keylane.protocol.testing;

/**
 * The faults that apply to each message. Messages of one connection stay in order, except for reordered ones and
 * duplicates.
 *
 * @param maxReorderDelayNanos the upper bound of the additional delay of a reordered message or a duplicate
 */
public record NetworkConditions(
        long minDelayNanos,
        long maxDelayNanos,
        double lossProbability,
        double duplicateProbability,
        double reorderProbability,
        long maxReorderDelayNanos) {
    public static final NetworkConditions RELIABLE = new NetworkConditions(50_000, 500_000, 0, 0, 0, 0);
    public static final NetworkConditions UNRELIABLE =
            new NetworkConditions(50_000, 2_000_000, 0.05, 0.05, 0.1, 50_000_000);
}
