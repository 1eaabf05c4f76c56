package fraudchecker.watch;

import fraudchecker.kafka.TopicAdmin;
import fraudchecker.kafka.Topics;
import fraudchecker.produce.Manifest;
import fraudchecker.produce.Phase;
import fraudchecker.util.Clocks;
import fraudchecker.util.Tasks;
import fraudchecker.watch.Observation.Range;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;

/** Measures one phase: reads {@code scores} until each valid event has a score or the idle timeout expires. */
public final class Watcher {
    private static final int MAX_CONSUMER_COUNT = 4;
    private static final long CPU_SAMPLE_INTERVAL_MS = 200;

    public record Result(WatchReport report, Observation observation, List<String> timelineCsv) {}

    private final Topics topics;
    private final Duration idleTimeout;
    private final CpuSampler cpuSampler;
    private volatile boolean finished;

    /** {@code processAssignments} has entries of the form NAME=PID. */
    public Watcher(Topics topics, Duration idleTimeout, List<String> processAssignments) {
        this.topics = topics;
        this.idleTimeout = idleTimeout;
        this.cpuSampler = new CpuSampler(processAssignments);
    }

    public Result watchPhase(Phase phase) throws Exception {
        Manifest manifest;
        List<TopicPartition> partitions;
        boolean startedLate;
        try (TopicAdmin admin = new TopicAdmin(topics)) {
            manifest = ManifestReader.waitForManifest(admin, topics, phase, idleTimeout);
            partitions = admin.getPartitions(topics.getScores());
            List<Long> endOffsets = admin.getEndOffsets(topics.getScores(), IsolationLevel.READ_COMMITTED);
            startedLate = manifest.rate() > 0
                    ? Clocks.getEpochMicros() > manifest.startEpochMicros()
                    : !endOffsets.equals(manifest.scoreStartOffsets());
        }
        long startEpochMicros = manifest.rate() > 0 ? manifest.startEpochMicros() : Clocks.getEpochMicros();
        Measurements measurements = new Measurements(manifest, startEpochMicros);
        Range[] ranges =
                manifest.scoreStartOffsets().stream().map(Range::createEmpty).toArray(Range[]::new);
        ScoreConsumer consumer = new ScoreConsumer(topics, manifest, measurements, ranges);

        List<Callable<Void>> tasks = new ArrayList<>();
        tasks.add(() -> sampleUntilFinished(measurements));
        for (var assignment : Tasks.splitRoundRobin(partitions, MAX_CONSUMER_COUNT)) {
            tasks.add(() -> consumer.consumePartitions(assignment, () -> finished));
        }
        finished = false;
        cpuSampler.takeSample();
        Tasks.runInParallel(tasks.size(), tasks);
        cpuSampler.takeSample();

        return new Result(
                createReport(manifest, measurements, startEpochMicros, startedLate),
                new Observation(topics.getScores(), List.of(ranges)),
                measurements.timeline.formatCsv());
    }

    private Void sampleUntilFinished(Measurements measurements) throws InterruptedException {
        try {
            while (!measurements.isComplete() && getIdleMicros(measurements) < idleTimeout.toMillis() * 1000) {
                Thread.sleep(CPU_SAMPLE_INTERVAL_MS);
                cpuSampler.takeSample();
            }
            return null;
        } finally {
            finished = true;
        }
    }

    private WatchReport createReport(
            Manifest manifest, Measurements measurements, long startEpochMicros, boolean startedLate) {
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
                steady == null
                        ? null
                        : new WatchReport.SteadyState(
                                steady.getEventsPerSecond(),
                                steady.eventCount(),
                                steady.getSeconds(),
                                hasSchedule ? measurements.steadyLatencies.summarizeLatencies() : null,
                                cpuSampler.computeUsage(steady)));
    }

    private static long getIdleMicros(Measurements measurements) {
        return Clocks.getEpochMicros() - measurements.getLastProgressEpochMicros();
    }
}
