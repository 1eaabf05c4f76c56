package io.keylane.benchmark.system;

import io.keylane.admin.ClusterClient;
import io.keylane.benchmark.report.Figures;
import io.keylane.benchmark.report.Metric;
import io.keylane.coordinator.admin.CheckpointSummary;
import io.keylane.launcher.local.LocalCluster;
import io.keylane.launcher.local.LocalNode;
import io.keylane.launcher.process.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Samples the nodes' metrics, the storage nodes' disk I/O and the checkpoint history. */
final class ClusterMonitor implements MeasuredSystem.Monitor {
    private static final Pattern SAMPLE = Pattern.compile("(\\w+)(\\{.*})? (\\S+)");
    private static final Pattern DISK_COUNTER = Pattern.compile("(read_bytes|write_bytes): (\\d+)");
    private static final Pattern PHASE_LABEL = Pattern.compile(".*phase=\"(\\w+)\".*");
    private static final String PHASE_SUM = "keylane_job_checkpoint_phase_seconds_sum";
    private static final String PHASE_COUNT = "keylane_job_checkpoint_phase_seconds_count";
    private static final Map<String, Metric> PHASE_METRICS = Map.of(
            "barrier",
            Metric.MEAN_BARRIER_MS,
            "drain",
            Metric.MEAN_DRAIN_MS,
            "staging",
            Metric.MEAN_STAGING_MS,
            "commit",
            Metric.MEAN_COMMIT_MS,
            "publication",
            Metric.MEAN_PUBLICATION_MS);
    private static final int CHECKPOINT_PAGE_SIZE = 1000;
    private static final double MEBIBYTE = 1 << 20;

    /** The gauge of the most reads in flight covers the last minute, in steps. */
    private static final Duration PEAK_GAUGE_WINDOW = Duration.ofSeconds(70);

    private final LocalCluster cluster;
    private final ClusterClient client;
    private final long startNanos = System.nanoTime();
    private final CounterIncreases counters = new CounterIncreases();
    private final Map<Metric, Double> peaks = new EnumMap<>(Metric.class);
    private final Map<String, Double> initialPeakGauges = new HashMap<>();
    private final Map<String, Double> storedBytes = new HashMap<>();
    private final List<CheckpointSummary> checkpoints = new ArrayList<>();
    private final List<Double> inFlightCounts = new ArrayList<>();
    private final TaskHistograms watermarkLatencies = new TaskHistograms();
    private final int initialAttempt;
    private @Nullable String lastCheckpointId;

    ClusterMonitor(LocalCluster cluster, ClusterClient client) throws IOException {
        this.cluster = cluster;
        this.client = client;
        var status = client.getStatus();
        CheckpointSummary lastCheckpoint = status.lastCheckpoint();
        initialAttempt = status.attempt();
        lastCheckpointId = lastCheckpoint == null ? null : lastCheckpoint.identifier();
        sampleNodes();
        counters.clearIncreases();
        peaks.clear();
        inFlightCounts.clear();
        watermarkLatencies.clearIncreases();
    }

    @Override
    public void takeSample() throws IOException {
        sampleNodes();
        for (CheckpointSummary checkpoint :
                client.getCheckpoints(CHECKPOINT_PAGE_SIZE, lastCheckpointId).checkpoints()) {
            checkpoints.add(checkpoint);
            lastCheckpointId = checkpoint.identifier();
        }
    }

    @Override
    public Map<Metric, Double> computeFigures(long eventCount) {
        Map<Metric, Double> figures = new EnumMap<>(peaks);
        Map.of(
                        Metric.REMOTE_READS_PER_EVENT,
                        "keylane_task_remote_reads_total",
                        Metric.REMOTE_WRITES_PER_EVENT,
                        "keylane_task_remote_writes_total",
                        Metric.HEDGES_PER_EVENT,
                        "keylane_task_read_hedges_total",
                        Metric.BLOCK_READS_PER_EVENT,
                        "keylane_store_disk_reads_total",
                        Metric.DEVICE_READS_PER_EVENT,
                        "keylane_store_device_reads_total",
                        Metric.DISK_READ_BYTES_PER_EVENT,
                        "read_bytes",
                        Metric.DISK_WRITE_BYTES_PER_EVENT,
                        "write_bytes")
                .forEach((metric, name) -> figures.put(metric, counters.getIncrease(name) / eventCount));
        figures.put(Metric.WRITE_STALL_SECONDS, counters.getIncrease("keylane_store_write_stall_seconds_total"));
        figures.put(
                Metric.STORED_MIB,
                storedBytes.values().stream()
                        .mapToDouble(bytes -> bytes / MEBIBYTE)
                        .sum());
        inFlightCounts.stream()
                .sorted()
                .skip(inFlightCounts.size() / 2)
                .findFirst()
                .ifPresent(median -> figures.put(Metric.MEDIAN_READS_IN_FLIGHT, median));
        watermarkLatencies
                .findWorstQuantile(0.99)
                .ifPresent(seconds -> figures.put(Metric.WATERMARK_P99_MS, seconds * 1000));
        List<Double> durations = checkpoints.stream()
                .filter(checkpoint -> checkpoint.outcome() == CheckpointSummary.Outcome.COMPLETED)
                .map(checkpoint -> (double) checkpoint.durationMillis())
                .toList();
        figures.putAll(Figures.summarizeCheckpoints(durations));
        PHASE_METRICS.forEach((phase, metric) -> {
            double count = counters.getIncrease(PHASE_COUNT + phase);
            if (count > 0) {
                figures.put(metric, 1000 * counters.getIncrease(PHASE_SUM + phase) / count);
            }
        });
        figures.put(Metric.COMPLETED_CHECKPOINTS, (double) durations.size());
        figures.put(Metric.DECLINED_CHECKPOINTS, (double) checkpoints.size() - durations.size());
        int lastAttempt = checkpoints.stream()
                .mapToInt(checkpoint -> Integer.parseInt(checkpoint.identifier().split("-", 2)[0]))
                .max()
                .orElse(initialAttempt);
        figures.put(Metric.ATTEMPT_CHANGES, (double) lastAttempt - initialAttempt);
        return figures;
    }

    private void sampleNodes() throws IOException {
        for (LocalNode node : cluster.readManifest().findLiveNodes()) {
            sampleMetrics(node);
            if (node.role() == Role.STORAGE) {
                sampleDisk(node);
            }
        }
    }

    private void sampleMetrics(LocalNode node) {
        for (String line : client.callNode("GET", node.toAdminTarget(), "/metrics", Map.of())
                .lines()
                .toList()) {
            Matcher sample = SAMPLE.matcher(line);
            if (sample.matches() && sample.group(3).matches("[0-9.E+-]+")) {
                addSample(
                        sample.group(1),
                        node.role().toString() + node.pid() + String.valueOf(sample.group(2)),
                        Double.parseDouble(sample.group(3)));
            }
        }
    }

    private void addSample(String name, String seriesId, double value) {
        switch (name) {
            case "keylane_task_reads_in_flight" -> {
                peaks.merge(Metric.PEAK_READS_IN_FLIGHT, value, Math::max);
                inFlightCounts.add(value);
            }
            case "keylane_task_watermark_latency_seconds_bucket" -> watermarkLatencies.addBucketSample(seriesId, value);
            case "keylane_task_reads_in_flight_max" -> {
                // The gauge counts only once its value cannot stem from the preload.
                double initialValue = initialPeakGauges.computeIfAbsent(seriesId, id -> value);
                if (value > initialValue || System.nanoTime() - startNanos > PEAK_GAUGE_WINDOW.toNanos()) {
                    peaks.merge(Metric.PEAK_READS_IN_FLIGHT, value, Math::max);
                }
            }
            case "keylane_task_cache_bytes" -> peaks.merge(Metric.PEAK_TASK_CACHE_MIB, value / MEBIBYTE, Math::max);
            case "keylane_store_disk_used_bytes" -> storedBytes.put(seriesId, value);
            case "jvm_memory_used_bytes" -> {
                if (seriesId.matches(".*(Old|Tenured) Gen.*") && seriesId.startsWith(Role.WORKER.toString())) {
                    peaks.merge(Metric.PEAK_WORKER_OLD_HEAP_MIB, value / MEBIBYTE, Math::max);
                }
            }
            case PHASE_SUM, PHASE_COUNT -> {
                String phase = PHASE_LABEL.matcher(seriesId).replaceFirst("$1").toLowerCase(Locale.ROOT);
                counters.addSample(name + phase, seriesId, value);
            }
            default -> counters.addSample(name, seriesId, value);
        }
    }

    private void sampleDisk(LocalNode storageNode) throws IOException {
        Path file = Path.of("/proc", Long.toString(storageNode.pid()), "io");
        for (String line : Files.exists(file) ? Files.readAllLines(file) : List.<String>of()) {
            Matcher counter = DISK_COUNTER.matcher(line);
            if (counter.matches()) {
                counters.addSample(counter.group(1), storageNode.name(), Double.parseDouble(counter.group(2)));
            }
        }
    }
}
