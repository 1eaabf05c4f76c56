package io.keylane.benchmark.report;

import fraudchecker.watch.WatchReport;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Derives metrics from the checker's reports. */
public final class Figures {
    private final Map<Metric, Double> values = new EnumMap<>(Metric.class);

    private Figures() {}

    public static Map<Metric, Double> summarizeCheckpoints(List<Double> durationsMs) {
        if (durationsMs.isEmpty()) {
            return Map.of();
        }
        List<Double> sorted = durationsMs.stream().sorted().toList();
        return Map.of(
                Metric.CHECKPOINT_P50_MS,
                selectPercentile(sorted, 50),
                Metric.CHECKPOINT_P99_MS,
                selectPercentile(sorted, 99),
                Metric.CHECKPOINT_MAX_MS,
                selectPercentile(sorted, 100));
    }

    public static Map<Metric, Double> summarizeWatch(WatchReport report) {
        Figures figures = new Figures();
        figures.addValue(Metric.LONGEST_PARTITION_GAP_MS, report.longestPartitionGapMs());
        // The report omits an empty map.
        Objects.requireNonNullElse(report.windowLatencyMs(), Map.<String, WatchReport.Percentiles>of())
                .values()
                .forEach(window -> figures.addP99(Metric.WINDOW_P99_MS, window));
        WatchReport.SteadyState steadyState = report.steadyState();
        if (steadyState != null) {
            figures.addValue(Metric.EVENTS_PER_SECOND, steadyState.eventsPerSecond());
            Objects.requireNonNullElse(steadyState.cpu(), Map.<String, WatchReport.CpuUsage>of())
                    .forEach(figures::addCpuUsage);
            figures.addLatencies(steadyState);
        }
        return figures.values;
    }

    private void addCpuUsage(String group, WatchReport.CpuUsage usage) {
        switch (group) {
            case "total" -> {
                addValue(Metric.EVENTS_PER_CPU_SECOND, usage.eventsPerCpuSecond());
                addValue(Metric.CORES, usage.cores());
            }
            case "worker" -> addValue(Metric.WORKER_EVENTS_PER_CPU_SECOND, usage.eventsPerCpuSecond());
            case "storage" -> addValue(Metric.STORAGE_EVENTS_PER_CPU_SECOND, usage.eventsPerCpuSecond());
            case "coordinator" -> addValue(Metric.COORDINATOR_EVENTS_PER_CPU_SECOND, usage.eventsPerCpuSecond());
            case "kafka" -> addValue(Metric.KAFKA_EVENTS_PER_CPU_SECOND, usage.eventsPerCpuSecond());
            default -> {}
        }
    }

    private void addLatencies(WatchReport.SteadyState steadyState) {
        WatchReport.Latencies latencies = steadyState.latencyMs();
        if (latencies == null) {
            return;
        }
        for (WatchReport.Percentiles cards : Stream.of(latencies.hotCard(), latencies.otherCards())
                .filter(Objects::nonNull)
                .toList()) {
            values.merge(Metric.P50_MS, cards.p50(), Math::max);
            values.merge(Metric.P99_MS, cards.p99(), Math::max);
            values.merge(Metric.P99_9_MS, cards.p999(), Math::max);
        }
        addP99(Metric.HOT_CARD_P99_MS, latencies.hotCard());
        addP99(Metric.OTHER_CARDS_P99_MS, latencies.otherCards());
        Map<String, WatchReport.Percentiles> groups =
                Objects.requireNonNullElse(steadyState.groupLatencyMs(), Map.of());
        addPartitionLatencies(groups);
        addP99(Metric.HOT_CARD_PARTITION_P99_MS, groups.get("hot_card_partition"));
        addP99(Metric.HOT_CARD_TASK_P99_MS, groups.get("hot_card_task"));
        addP99(Metric.HOT_MERCHANT_TASK_P99_MS, groups.get("hot_merchant_task"));
        Map<String, WatchReport.Percentiles> timers =
                Objects.requireNonNullElse(steadyState.timerLatencyMs(), Map.of());
        addTimers(Metric.EXPIRED_HOLDS_P99_MS, Metric.EXPIRED_HOLDS_MAX_MS, timers.get("expired_holds"));
        addTimers(Metric.MERCHANT_WINDOWS_P99_MS, Metric.MERCHANT_WINDOWS_MAX_MS, timers.get("merchant_windows"));
    }

    private void addPartitionLatencies(Map<String, WatchReport.Percentiles> groups) {
        List<WatchReport.Percentiles> partitions = groups.entrySet().stream()
                .filter(group -> group.getKey().startsWith("output_partition_"))
                .map(Map.Entry::getValue)
                .toList();
        if (!partitions.isEmpty()) {
            addValue(
                    Metric.MEDIAN_PARTITION_P99_MS,
                    WatchReport.selectQuantile(partitions, WatchReport.Percentiles::p99, 0.5));
            addValue(
                    Metric.MEDIAN_PARTITION_MAX_MS,
                    WatchReport.selectQuantile(partitions, WatchReport.Percentiles::max, 0.5));
            addValue(
                    Metric.WORST_PARTITION_P99_MS,
                    WatchReport.selectQuantile(partitions, WatchReport.Percentiles::p99, 1));
        }
    }

    private void addTimers(Metric p99Metric, Metric maxMetric, WatchReport.@Nullable Percentiles percentiles) {
        addP99(p99Metric, percentiles);
        addValue(maxMetric, percentiles == null ? null : percentiles.max());
    }

    private void addP99(Metric metric, WatchReport.@Nullable Percentiles percentiles) {
        addValue(metric, percentiles == null ? null : percentiles.p99());
    }

    private void addValue(Metric metric, @Nullable Number value) {
        if (value != null) {
            values.put(metric, value.doubleValue());
        }
    }

    private static double selectPercentile(List<Double> sorted, int percent) {
        return sorted.get((sorted.size() * percent + 99) / 100 - 1);
    }
}
