package io.keylane.benchmark.report;

import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** The runs of one case on one distribution. */
record CaseSummary(List<RunResult> runs) {
    record Spread(double median, double min, double max) {
        String formatRange() {
            return formatNumber(median)
                    + (min == max ? "" : " (%s-%s)".formatted(formatNumber(min), formatNumber(max)));
        }
    }

    static List<CaseSummary> groupRuns(List<RunResult> runs) {
        return runs.stream()
                .collect(Collectors.groupingBy(RunResult::formatLabel, LinkedHashMap::new, Collectors.toList()))
                .values()
                .stream()
                .map(CaseSummary::new)
                .toList();
    }

    static String formatNumber(double value) {
        return value >= 100 || value == Math.rint(value) ? Long.toString(Math.round(value)) : "%.3g".formatted(value);
    }

    RunResult getFirstRun() {
        return runs.get(0);
    }

    List<RunResult> findPassedRuns() {
        return runs.stream()
                .filter(run -> run.outcome() == RunResult.Outcome.PASSED)
                .toList();
    }

    /** Returns the metrics that a verified run has. */
    Map<Metric, Spread> computeSpreads() {
        Map<Metric, Spread> spreads = new EnumMap<>(Metric.class);
        for (Metric metric : Metric.values()) {
            double[] values = findPassedRuns().stream()
                    .map(run -> run.figures().get(metric))
                    .filter(Objects::nonNull)
                    .mapToDouble(Double::doubleValue)
                    .sorted()
                    .toArray();
            if (values.length > 0) {
                double median = (values[(values.length - 1) / 2] + values[values.length / 2]) / 2;
                spreads.put(metric, new Spread(median, values[0], values[values.length - 1]));
            }
        }
        return spreads;
    }
}
