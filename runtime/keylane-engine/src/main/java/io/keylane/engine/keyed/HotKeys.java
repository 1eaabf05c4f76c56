package io.keylane.engine.keyed;

import io.keylane.protocol.KeyReport;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.ToIntFunction;

/**
 * Estimates the keys with the most records from a sample.
 *
 * <p>Thread ownership: the task's loop.
 */
final class HotKeys {
    /** A prime, so that a periodic input is sampled evenly. */
    private static final int SAMPLE_INTERVAL = 127;

    private static final int MAX_KEY_COUNT = 4096;
    private static final int MIN_SAMPLE_COUNT = 4;
    private static final double MIN_SHARE = 0.02;

    private Map<OperatorKey, Integer> sampleCounts = new LinkedHashMap<>();
    private int recordsUntilSample = SAMPLE_INTERVAL;
    private long totalSampleCount;

    void countRecord(OperatorKey key) {
        if (--recordsUntilSample == 0) {
            recordsUntilSample = SAMPLE_INTERVAL;
            totalSampleCount++;
            if (sampleCounts.size() < MAX_KEY_COUNT || sampleCounts.containsKey(key)) {
                sampleCounts.merge(key, 1, Integer::sum);
            }
        }
    }

    /** Returns the hot keys of the last {@code elapsedNanos}, the hottest first, and starts a new sample. */
    List<KeyReport> reportKeys(long elapsedNanos, ToIntFunction<OperatorKey> queueLengths) {
        double minCount = Math.max(MIN_SAMPLE_COUNT, MIN_SHARE * totalSampleCount);
        double ratePerSample = (double) SAMPLE_INTERVAL * TimeUnit.SECONDS.toNanos(1) / Math.max(1, elapsedNanos);
        List<KeyReport> reports = sampleCounts.entrySet().stream()
                .filter(entry -> entry.getValue() >= minCount)
                .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
                .map(entry -> entry.getKey()
                        .createReport(
                                Math.round(entry.getValue() * ratePerSample),
                                queueLengths.applyAsInt(entry.getKey()),
                                0,
                                false))
                .toList();
        sampleCounts = new LinkedHashMap<>();
        totalSampleCount = 0;
        return reports;
    }
}
