package io.keylane.engine.keyed;

import io.keylane.protocol.KeyReport;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.ToIntFunction;

/**
 * Estimates the keys with the most records from a sample.
 *
 * <p>Thread ownership: the task's loop.
 */
final class HotKeys {
    /** The sampling interval follows the input rate, so that a period has about this many samples. */
    private static final int TARGET_SAMPLE_COUNT = 1000;

    private static final int MIN_SAMPLE_COUNT = 8;
    private static final int BUCKET_BITS = 8;
    private static final double MIN_SHARE = 0.02;

    private record Sample(OperatorKey key, int bucket, int weight) {}

    /** Random gaps sample a periodic input evenly. The constant seed keeps simulations reproducible. */
    private final SplittableRandom random = new SplittableRandom(0);

    /** Counted only for a report: a table that is updated this rarely is never in the processor's cache. */
    private final List<Sample> samples = new ArrayList<>();

    private long estimatedTotalCount;
    private int sampleInterval = 1;
    private int recordsUntilSample = 1;

    void countRecord(OperatorKey key) {
        if (--recordsUntilSample == 0) {
            addSample(key);
        }
    }

    /** Returns the hot keys of the last {@code elapsedNanos}, the hottest first, and starts a new sample. */
    List<KeyReport> reportKeys(long elapsedNanos, ToIntFunction<OperatorKey> queueLengths) {
        double minCount = Math.max((double) MIN_SAMPLE_COUNT * sampleInterval, MIN_SHARE * estimatedTotalCount);
        double ratePerRecord = (double) TimeUnit.SECONDS.toNanos(1) / Math.max(1, elapsedNanos);
        List<KeyReport> reports = countFrequentKeys(minCount).entrySet().stream()
                .filter(entry -> entry.getValue() >= minCount)
                .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
                .map(entry -> entry.getKey()
                        .createReport(
                                Math.round(entry.getValue() * ratePerRecord),
                                queueLengths.applyAsInt(entry.getKey()),
                                0,
                                false))
                .toList();
        sampleInterval = (int) (1 + estimatedTotalCount / TARGET_SAMPLE_COUNT);
        recordsUntilSample = Math.min(recordsUntilSample, sampleInterval);
        samples.clear();
        estimatedTotalCount = 0;

        return reports;
    }

    /** Returns the estimated counts of a superset of the keys that reach {@code minCount}. */
    private Map<OperatorKey, Long> countFrequentKeys(double minCount) {
        long[] bucketCounts = new long[1 << BUCKET_BITS];
        samples.forEach(sample -> bucketCounts[sample.bucket()] += sample.weight());
        Map<OperatorKey, Long> counts = new LinkedHashMap<>();
        for (Sample sample : samples) {
            if (bucketCounts[sample.bucket()] >= minCount) {
                counts.merge(sample.key(), (long) sample.weight(), Long::sum);
            }
        }
        return counts;
    }

    private void addSample(OperatorKey key) {
        samples.add(new Sample(key, key.hashCode() >>> (Integer.SIZE - BUCKET_BITS), sampleInterval));
        estimatedTotalCount += sampleInterval;
        // Bounds the samples, and so the keys, of a period in which the input rate rises.
        if (samples.size() % (2 * TARGET_SAMPLE_COUNT) == 0) {
            sampleInterval *= 8;
        }
        recordsUntilSample = random.nextInt(1, 2 * sampleInterval);
    }
}
