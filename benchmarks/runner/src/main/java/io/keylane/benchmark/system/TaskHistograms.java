package io.keylane.benchmark.system;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.OptionalDouble;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The increases of one Prometheus histogram of each task. */
final class TaskHistograms {
    private static final Pattern LABELS = Pattern.compile("(.*)le=\"([^\"]+)\"(.*)");

    private final CounterIncreases buckets = new CounterIncreases();
    private final Map<String, NavigableSet<Double>> boundsByTask = new HashMap<>();

    /** {@code seriesId} identifies the task, and has the label {@code le}. */
    void addBucketSample(String seriesId, double count) {
        Matcher labels = LABELS.matcher(seriesId);
        if (labels.matches()) {
            String task = labels.group(1) + labels.group(3);
            double bound = Double.parseDouble(labels.group(2).replace("+Inf", "Infinity"));
            boundsByTask.computeIfAbsent(task, unused -> new TreeSet<>()).add(bound);
            buckets.addSample(task + bound, "", count);
        }
    }

    void clearIncreases() {
        buckets.clearIncreases();
    }

    /** Returns the upper bound of the bucket that holds {@code quantile}, in the task where it is highest. */
    OptionalDouble findWorstQuantile(double quantile) {
        return boundsByTask.entrySet().stream()
                .flatMapToDouble(task -> {
                    double totalCount = buckets.getIncrease(task.getKey() + Double.POSITIVE_INFINITY);
                    return task.getValue().stream()
                            .filter(bound -> totalCount > 0
                                    && buckets.getIncrease(task.getKey() + bound) >= quantile * totalCount)
                            .limit(1)
                            .mapToDouble(bound -> bound);
                })
                .max();
    }
}
