package io.keylane.protocol;

import java.util.Comparator;

/**
 * A key that has a large share of its task's records, or whose queue limits the task's input.
 *
 * @param key the serialized key, which is card data: it must stay out of logs and metric labels
 * @param recordsPerSecond the rate at which the key's records run
 * @param queueLength the key's unfinished records
 * @param drainMillis the estimated time to finish them; 0 unless the key is slow
 * @param isSlow whether its records wait for one round trip after another, and input is throttled because of it
 */
public record KeyReport(
        String operator, byte[] key, long recordsPerSecond, int queueLength, long drainMillis, boolean isSlow) {
    /** Slow keys first, and then the busiest. */
    public static final Comparator<KeyReport> BY_SEVERITY = Comparator.comparing(KeyReport::isSlow)
            .thenComparingLong(KeyReport::drainMillis)
            .thenComparingLong(KeyReport::recordsPerSecond)
            .reversed();
}
