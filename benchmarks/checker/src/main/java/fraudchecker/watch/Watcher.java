package fraudchecker.watch;

import fraudchecker.kafka.TopicAdmin;
import fraudchecker.kafka.Topics;
import fraudchecker.produce.Manifest;
import fraudchecker.produce.Phase;
import fraudchecker.util.Clocks;
import fraudchecker.util.Tasks;
import fraudchecker.watch.Observation.Range;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.HdrHistogram.Histogram;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;

/** Measures one phase: reads {@code scores} until each valid event has a score or the idle timeout expires. */
public final class Watcher {
    private static final int MAX_CONSUMER_COUNT = 4;
    private static final long CPU_SAMPLE_INTERVAL_MS = 200;

    public record Result(WatchReport report, Observation observation, List<String> timelineCsv) {}

    private final Topics topics;
    private final WatchSettings settings;
    private final CpuSampler cpuSampler;
    private volatile boolean finished;

    public Watcher(Topics topics, WatchSettings settings) {
        this.topics = topics;
        this.settings = settings;
        this.cpuSampler = new CpuSampler(settings.processAssignments());
    }

    public Result watchPhase(Phase phase) throws Exception {
        Manifest manifest;
        List<TopicPartition> partitions;
        boolean startedLate;
        Map<String, TimerConsumer> timerConsumers = new LinkedHashMap<>();
        try (TopicAdmin admin = new TopicAdmin(topics)) {
            manifest = ManifestReader.waitForManifest(admin, topics, phase, settings.idleTimeout());
            partitions = admin.getPartitions(topics.getScores());
            if (settings.measuresTimers() && manifest.rate() > 0) {
                timerConsumers.put(
                        "expired_holds",
                        new TimerConsumer(topics, manifest, admin.getPartitions(topics.getExpiredHolds())));
                timerConsumers.put(
                        "merchant_windows",
                        new TimerConsumer(topics, manifest, admin.getPartitions(topics.getMerchantWindows())));
            }
            List<Long> endOffsets = admin.getEndOffsets(topics.getScores(), IsolationLevel.READ_COMMITTED);
            startedLate = manifest.rate() > 0
                    ? Clocks.getEpochMicros() > manifest.startEpochMicros()
                    : !endOffsets.equals(manifest.scoreStartOffsets());
        }
        long startEpochMicros = manifest.rate() > 0 ? manifest.startEpochMicros() : Clocks.getEpochMicros();
        Measurements measurements = new Measurements(manifest, startEpochMicros, settings);
        Range[] ranges =
                manifest.scoreStartOffsets().stream().map(Range::createEmpty).toArray(Range[]::new);
        ScoreConsumer consumer = new ScoreConsumer(topics, manifest, measurements, ranges);

        List<Callable<Void>> tasks = new ArrayList<>();
        tasks.add(() -> sampleUntilFinished(measurements));
        for (var assignment : Tasks.splitRoundRobin(partitions, MAX_CONSUMER_COUNT)) {
            tasks.add(() -> consumer.consumePartitions(assignment, () -> finished));
        }
        for (TimerConsumer timerConsumer : timerConsumers.values()) {
            tasks.add(() -> timerConsumer.consumeTimers(() -> finished));
        }
        finished = false;
        cpuSampler.takeSample();
        Tasks.runInParallel(tasks.size(), tasks);
        cpuSampler.takeSample();

        return new Result(
                createReport(manifest, measurements, startEpochMicros, startedLate, timerConsumers),
                new Observation(topics.getScores(), List.of(ranges)),
                measurements.timeline.formatCsv());
    }

    private Void sampleUntilFinished(Measurements measurements) throws InterruptedException {
        try {
            while (!measurements.isComplete()
                    && getIdleMicros(measurements) < settings.idleTimeout().toMillis() * 1000) {
                Thread.sleep(CPU_SAMPLE_INTERVAL_MS);
                cpuSampler.takeSample();
            }
            return null;
        } finally {
            finished = true;
        }
    }

    private WatchReport createReport(
            Manifest manifest,
            Measurements measurements,
            long startEpochMicros,
            boolean startedLate,
            Map<String, TimerConsumer> timerConsumers) {
        boolean complete = measurements.isComplete();
        if (measurements.arrivals.isEmpty()) {
            return new WatchReport(
                    complete,
                    startedLate,
                    manifest.validEventCount(),
                    0,
                    manifest.rate(),
                    null,
                    null,
                    null,
                    null,
                    null,
                    null,
                    Map.of(),
                    null);
        }
        if (!complete) {
            measurements.partitionGaps.closeOpenGaps(Clocks.getEpochMicros());
        }
        List<Long> partitionGapsMs = measurements.partitionGaps.getLongestGapsMs();
        boolean hasSchedule = manifest.rate() > 0;
        ProgressCurve curve = new ProgressCurve(measurements.arrivals);
        ProgressCurve.Interval total = curve.getTotalInterval();
        ProgressCurve.Interval steady = curve.getSteadyInterval();
        return new WatchReport(
                complete,
                startedLate,
                manifest.validEventCount(),
                measurements.getEventCount(),
                manifest.rate(),
                Clocks.convertToSeconds(total.startEpochMicros() - startEpochMicros),
                Clocks.convertToSeconds(total.endEpochMicros() - startEpochMicros),
                Math.max(curve.getLongestGapMicros(), complete ? 0 : getIdleMicros(measurements)) / 1000,
                Collections.max(partitionGapsMs),
                partitionGapsMs,
                hasSchedule ? measurements.latencies.summarizeLatencies() : null,
                measurements.summarizeWindows(),
                steady == null
                        ? null
                        : new WatchReport.SteadyState(
                                steady.getEventsPerSecond(),
                                steady.eventCount(),
                                steady.getSeconds(),
                                hasSchedule ? measurements.steadyLatencies.summarizeLatencies() : null,
                                measurements.steadyGroups.summarizeGroups(),
                                summarizeTimers(manifest, timerConsumers),
                                cpuSampler.computeUsage(steady)));
    }

    private static Map<String, WatchReport.Percentiles> summarizeTimers(
            Manifest manifest, Map<String, TimerConsumer> consumers) {
        if (consumers.isEmpty()) {
            return Map.of();
        }
        WatermarkCurve curve = new WatermarkCurve(manifest.workload(), manifest.startIndex(), manifest.endIndex());
        Map<String, Histogram> latencies = new LinkedHashMap<>();
        consumers.forEach((name, consumer) -> latencies.put(name, consumer.computeLatencies(curve)));
        return LatencyHistograms.summarizeHistograms(latencies);
    }

    private static long getIdleMicros(Measurements measurements) {
        return Clocks.getEpochMicros() - measurements.getLastProgressEpochMicros();
    }
}
