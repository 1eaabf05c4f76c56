package io.keylane.benchmark.system;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** Sums the increases of cumulative counters. A counter that decreases or is new has restarted from zero. */
final class CounterIncreases {
    private final Map<String, Double> lastValues = new HashMap<>();
    private final Map<String, Double> increases = new HashMap<>();

    /** {@code seriesId} identifies one counter among all with {@code name}. */
    void addSample(String name, String seriesId, double value) {
        double previous = Objects.requireNonNullElse(lastValues.put(name + " " + seriesId, value), 0.0);
        increases.merge(name, value >= previous ? value - previous : value, Double::sum);
    }

    /** Makes the latest samples the baseline. */
    void clearIncreases() {
        increases.clear();
    }

    double getIncrease(String name) {
        return increases.getOrDefault(name, 0.0);
    }
}
