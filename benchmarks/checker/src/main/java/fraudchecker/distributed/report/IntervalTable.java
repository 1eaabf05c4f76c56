package fraudchecker.distributed.report;

import fraudchecker.distributed.log.EpochEntry;
import fraudchecker.distributed.log.MetricsEntry;
import fraudchecker.distributed.log.Stage;
import fraudchecker.watch.WatchReport.Percentiles;
import fraudchecker.workload.EventGenerator;
import fraudchecker.workload.Workload;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToDoubleFunction;

/** The figures of a run as text, with one column per interval. benchmarks/README.md describes the rows. */
public final class IntervalTable {
    private static final String PHASE_TIMER = "keylane_worker_epoch_phase_seconds";

    private final RunLogs logs;
    private final Workload workload;
    private final EventGenerator generator;
    private final List<String> columns = new ArrayList<>();
    private final Map<String, Map<Integer, Double>> rows = new LinkedHashMap<>();

    public IntervalTable(RunLogs logs, Workload workload) {
        this.logs = logs;
        this.workload = workload;
        this.generator = new EventGenerator(workload);
    }

    public void addColumn(String intervalText) {
        columns.add(intervalText);
        RunLogs.Interval interval = logs.parseInterval(intervalText);
        IntervalSummary summary = logs.summarizeInterval(intervalText);
        addCell("events/s", (double) summary.eventsPerSecond());
        addCell("p50 ms", getLatency(summary, Percentiles::p50));
        addCell("p99 ms", getLatency(summary, Percentiles::p99));
        addCell("p99.9 ms", getLatency(summary, Percentiles::p999));
        Percentiles hotCard = summary.latencyMs().hotCard();
        addCell("hot card's p99 ms", hotCard == null ? Double.NaN : hotCard.p99());
        addCell("median partition's p99 ms", summary.selectPartitionP99(0.5));
        addCell("worst partition's p99 ms", summary.selectPartitionP99(1));
        addCell("longest gap ms", (double) summary.longestPartitionGapMs());
        addWindowLatencies(interval);
        List<MetricsEntry> metrics = logs.listMetrics(interval);
        CounterRates workerRates = new CounterRates(metrics, "worker");
        for (String phase : EpochEntry.PHASES) {
            addCell("mean " + phase + " ms", workerRates.computeMeanMillis(PHASE_TIMER, "{phase=" + phase));
        }
        addCell("events/CPU-second", (double) summary.eventsPerCpuSecond());
        summary.processCores().forEach((process, cores) -> addCell("cores: " + process, cores));
        addCell(
                "worker bytes/event to nodes",
                workerRates.sumRates("keylane_transport_sent_bytes_total") / summary.eventsPerSecond());
        addStorageCells(summary, metrics);
        summary.hosts().forEach((role, usage) -> {
            addCell(role + " hosts: cores", usage.sum().getOrDefault("busy_cpu_ms", 0L) / 1e3);
            addCell(role + " hosts: max stolen cores", usage.max().getOrDefault("stolen_cpu_ms", 0L) / 1e3);
            addCell(
                    role + " hosts: sent bytes/event",
                    (double) usage.sum().getOrDefault("sent_bytes", 0L) / summary.eventsPerSecond());
        });
    }

    public String formatText() {
        StringBuilder text = new StringBuilder("%-36s".formatted(""));
        columns.forEach(column -> text.append(" %15s".formatted(column)));
        rows.forEach((name, cells) -> {
            text.append("\n%-36s".formatted(name));
            for (int index = 0; index < columns.size(); index++) {
                Double value = cells.get(index);
                text.append(
                        value == null
                                ? " %15s".formatted("-")
                                : String.format(Locale.ROOT, value < 20 ? " %15.2f" : " %15.0f", value));
            }
        });
        return text.toString();
    }

    private void addStorageCells(IntervalSummary summary, List<MetricsEntry> metrics) {
        IntervalSummary.HostUsage usage = summary.hosts().get("storage");
        if (usage == null) {
            return;
        }
        double eventRate = summary.eventsPerSecond();
        CounterRates rates = new CounterRates(metrics, "storage");
        addCell("store block reads/event", rates.sumRates("keylane_store_disk_reads_total") / eventRate);
        addCell("storage device reads/event", usage.sum().getOrDefault("disk_reads", 0L) / eventRate);
        addCell("store write stall ms/s", 1000 * rates.sumRates("keylane_store_write_stall_seconds_total"));
        Map<String, Double> fileBytesByHost = new HashMap<>();
        metrics.forEach(entry ->
                fileBytesByHost.put(entry.host(), entry.values().getOrDefault("keylane_store_disk_file_bytes", 0.0)));
        addCell("store files GB", fileBytesByHost.values().stream().reduce(0.0, Double::sum) / 1e9);
    }

    private void addWindowLatencies(RunLogs.Interval interval) {
        var closing = new DoubleSummaryStatistics();
        var others = new DoubleSummaryStatistics();
        for (long second = interval.startSecond(); second < interval.endSecond(); second++) {
            double p99 = getLatency(logs.summarizeSeconds(second, second + 1), Percentiles::p99);
            if (!Double.isNaN(p99)) {
                boolean closesWindow =
                        getOpenWindow(interval.stage(), second + 1) > getOpenWindow(interval.stage(), second);
                (closesWindow ? closing : others).accept(p99);
            }
        }
        addCell("mean p99 ms, windows closing", closing.getSum() / closing.getCount());
        addCell("mean p99 ms, other seconds", others.getSum() / others.getCount());
    }

    /** Returns the index of the oldest window that the events scheduled before {@code epochSecond} leave open. */
    private long getOpenWindow(Stage stage, long epochSecond) {
        long eventIndex =
                stage.startIndex() + (epochSecond * 1_000_000 - stage.startEpochMicros()) * stage.rate() / 1_000_000;
        return Math.floorDiv(
                generator.getNominalTime(eventIndex) - workload.job().maxOutOfOrdernessMs() - 1,
                workload.job().windowMs());
    }

    /** Returns the latency of all scores, or NaN if there was no score. */
    private static double getLatency(IntervalSummary summary, ToDoubleFunction<Percentiles> percentile) {
        return summary.allLatencyMs() == null ? Double.NaN : percentile.applyAsDouble(summary.allLatencyMs());
    }

    private void addCell(String rowName, double value) {
        if (Double.isFinite(value)) {
            rows.computeIfAbsent(rowName, name -> new LinkedHashMap<>()).put(columns.size() - 1, value);
        }
    }
}
