package fraudchecker.distributed.report;

import static fraudchecker.distributed.report.Quantiles.formatNumber;

import fraudchecker.distributed.log.WatchEntry;
import fraudchecker.distributed.report.EpochAnalysis.WorkerTimes;
import fraudchecker.watch.LatencyHistograms;
import fraudchecker.watch.WatchReport.Percentiles;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Where the time of one interval went, as a Markdown table. benchmarks/README.md describes the rows. */
public final class TimeTable {
    private static final int SLOW_WORKER_COUNT = 6;
    private static final int RESTART_EFFECT_SECONDS = 10;
    private static final double SLOW_MACHINE_STOLEN_CORES = 0.3;
    private static final double HIGH_LOAD_RATIO = 1.5;

    private final RunLogs logs;
    private final String intervalText;
    private final RunLogs.Interval interval;
    private final EpochAnalysis epochs;
    private final List<HostFigures> hosts;

    public TimeTable(RunLogs logs, String intervalText) {
        this.logs = logs;
        this.intervalText = intervalText;
        interval = logs.parseInterval(intervalText);
        epochs = new EpochAnalysis(logs.listEpochs(), interval.startSecond() * 1000, interval.endSecond() * 1000);
        hosts = HostFigures.groupByHost(logs.listSamples(interval), logs.listMetrics(interval));
    }

    /** {@code rows} are by label. Leading spaces indent a label. */
    public static String formatMarkdown(String title, Map<String, String> rows) {
        return rows.entrySet().stream()
                .map(row -> "| %-46s | %s |".formatted(row.getKey(), row.getValue()))
                .collect(Collectors.joining("\n", "| Where the time goes | " + title + " |\n|---|---|\n", ""));
    }

    public String formatText() {
        IntervalSummary summary = logs.summarizeInterval(intervalText);
        Map<String, String> rows = new LinkedHashMap<>();
        rows.put(
                "Events/s; scheduled",
                formatNumber((double) summary.eventsPerSecond()) + "; "
                        + formatNumber((double) interval.stage().rate()));
        addLatencies(rows);
        if (summary.eventsPerCpuSecond() > 0) {
            rows.put("CPU time per event, us", formatNumber(1e6 / summary.eventsPerCpuSecond()));
        }
        rows.putAll(epochs.formatRows());
        Percentiles scores = summary.allLatencyMs();
        if (scores != null && Double.isFinite(epochs.computeTotals().getValue(0.5))) {
            rows.put(
                    "  before and after that, between the p50s",
                    formatNumber(scores.p50() - epochs.computeTotals().getValue(0.5)));
        }
        addSlowWorkers(rows);
        rows.putAll(new ResourceRows(hosts, (double) summary.eventsPerSecond()).formatRows());
        return formatMarkdown(intervalText, rows);
    }

    private void addLatencies(Map<String, String> rows) {
        List<WatchEntry> entries = logs.listScores(interval);
        LatencyHistograms latencies = IntervalSummary.mergeLatencies(entries);
        rows.put("All scores, p50 / p99 / p99.9 / max ms", formatPercentiles(latencies.summarizeAllCards()));
        rows.put(
                "  the hot card",
                formatPercentiles(latencies.summarizeLatencies().hotCard()));
        rows.put(
                "  the other cards",
                formatPercentiles(latencies.summarizeLatencies().otherCards()));
        NavigableMap<Long, Integer> starts = epochs.countStarts();
        if (!starts.isEmpty()) {
            List<WatchEntry> calmEntries = entries.stream()
                    .filter(entry -> starts.subMap(
                                    (entry.epochSecond() - RESTART_EFFECT_SECONDS) * 1000,
                                    (entry.epochSecond() + 1) * 1000)
                            .isEmpty())
                    .toList();
            rows.put(
                    "  except %d s after each start of a lane".formatted(RESTART_EFFECT_SECONDS),
                    formatPercentiles(
                            IntervalSummary.mergeLatencies(calmEntries).summarizeAllCards()));
        }
        Quantiles secondP99s =
                new Quantiles(entries.stream().collect(Collectors.groupingBy(WatchEntry::epochSecond)).values().stream()
                        .map(second -> IntervalSummary.mergeLatencies(second).summarizeAllCards())
                        .mapToDouble(percentiles -> percentiles == null ? Double.NaN : percentiles.p99()));
        rows.put("  the p99 of the median / 90% / worst second", secondP99s.formatValues(0.5, 0.9, 1));
    }

    private void addSlowWorkers(Map<String, String> rows) {
        List<WorkerTimes> workers = epochs.listWorkers();
        if (workers.isEmpty()) {
            return;
        }
        List<Double> medianMs = IntStream.range(0, EpochAnalysis.STEPS.size())
                .mapToObj(step -> new Quantiles(workers.stream()
                                .mapToDouble(worker -> worker.meanMsByStep().get(step)))
                        .getValue(0.5))
                .toList();
        rows.put("Why the last were last", "mean ms in " + String.join(", ", EpochAnalysis.STEPS));
        rows.put("  the median worker", formatMeans(medianMs));
        for (WorkerTimes worker : workers.subList(0, Math.min(SLOW_WORKER_COUNT, workers.size()))) {
            rows.put(
                    "  %s, last at %.0f%% of the instants".formatted(worker.host(), 100 * worker.lastShare()),
                    formatMeans(worker.meanMsByStep()) + ": " + explainDelay(worker, medianMs));
        }
    }

    private String explainDelay(WorkerTimes worker, List<Double> medianMs) {
        int step = IntStream.range(0, medianMs.size())
                .boxed()
                .max(Comparator.comparingDouble(index -> worker.meanMsByStep().get(index) - medianMs.get(index)))
                .orElseThrow();
        List<String> causes = new ArrayList<>(List.of(String.format(
                Locale.ROOT,
                "%+.0f ms in %s",
                worker.meanMsByStep().get(step) - medianMs.get(step),
                EpochAnalysis.STEPS.get(step))));
        for (HostFigures host : hosts) {
            if (host.host().equals(worker.host())) {
                double stolenCores = host.computeShare("stolen_cpu_ms");
                double inputRatio = computeLoadRatio(host, "keylane_task_source_records_total");
                double keyedRatio = computeLoadRatio(host, "keylane_task_keyed_records_total");
                if (stolenCores >= SLOW_MACHINE_STOLEN_CORES) {
                    causes.add("a slower machine");
                }
                if (inputRatio >= HIGH_LOAD_RATIO || keyedRatio >= HIGH_LOAD_RATIO) {
                    causes.add("more work");
                }
                causes.add("%s busy and %s stolen cores, %s times the median's input and %s times its keyed records"
                        .formatted(
                                formatNumber(host.computeShare("busy_cpu_ms")),
                                formatNumber(stolenCores),
                                formatNumber(inputRatio),
                                formatNumber(keyedRatio)));
            }
        }
        return String.join("; ", causes);
    }

    private double computeLoadRatio(HostFigures host, String counterName) {
        ToDoubleFunction<HostFigures> getRate = other -> other.rates().sumRates(counterName);
        return getRate.applyAsDouble(host)
                / new Quantiles(hosts.stream()
                                .filter(other -> other.role().equals(host.role()))
                                .mapToDouble(getRate))
                        .getValue(0.5);
    }

    private static String formatMeans(List<Double> meansMs) {
        return meansMs.stream().map(mean -> Long.toString(Math.round(mean))).collect(Collectors.joining(", "));
    }

    private static String formatPercentiles(@Nullable Percentiles percentiles) {
        return percentiles == null
                ? "-"
                : String.join(
                        " / ",
                        formatNumber(percentiles.p50()),
                        formatNumber(percentiles.p99()),
                        formatNumber(percentiles.p999()),
                        formatNumber(percentiles.max()));
    }
}
