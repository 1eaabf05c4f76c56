package io.keylane.coordinator.monitoring;

import io.keylane.api.function.Timer;
import io.keylane.coordinator.admin.JobSample;
import io.keylane.coordinator.admin.KeyStatus;
import io.keylane.coordinator.admin.StatusResponse;
import io.keylane.coordinator.state.Change.CompleteCheckpoint;
import io.keylane.coordinator.state.JobRecord;
import io.keylane.protocol.GraphVertex;
import io.keylane.protocol.KeyReport;
import io.keylane.protocol.Measurements;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.message.ControlMessage.WorkerStatistics;
import io.keylane.protocol.runtime.Environment;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** Collects the statistics of one job for one leadership. It affects no decision. Thread ownership: the main loop. */
public final class JobMonitor {
    private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long STATISTICS_LIFETIME_NANOS = 3 * SAMPLE_INTERVAL_NANOS;
    private static final int MAX_SAMPLE_COUNT = 300;
    private static final int MAX_KEY_COUNT = 10;
    private static final int MAX_UNPUBLISHED_COUNT = 1024;

    private record Received(WorkerStatistics statistics, long nanos) {}

    private record Commit(long epoch, long nanos) {}

    private final Environment environment;
    private final Map<String, Received> statisticsByWorker = new TreeMap<>();
    private final ArrayDeque<JobSample> samples = new ArrayDeque<>();
    private final ArrayDeque<Commit> unpublishedCommits = new ArrayDeque<>();
    private List<GraphVertex> graph = List.of();
    private long maxEventTimeLeadMillis = Long.MAX_VALUE;
    private long sampleNanos;
    private long watermark = Long.MIN_VALUE;
    private long watermarkDelayNanos;
    private long drainMillis;
    private long commitMillis;
    private long publishMillis;

    public JobMonitor(Environment environment) {
        this.environment = environment;
        this.sampleNanos = getNanos();
    }

    public void handleStatistics(String workerName, WorkerStatistics statistics) {
        statisticsByWorker.put(workerName, new Received(statistics, getNanos()));
        graph = statistics.graph();
        maxEventTimeLeadMillis = statistics.maxEventTimeLeadMillis();
    }

    public void handleCompletion(CompleteCheckpoint completion) {
        drainMillis = Math.max(drainMillis, completion.durationMillis());
        commitMillis = Math.max(commitMillis, environment.getEpochMillis() - completion.completionEpochMillis());
        if (unpublishedCommits.size() < MAX_UNPUBLISHED_COUNT) {
            unpublishedCommits.addLast(new Commit(completion.checkpoint().epoch(), getNanos()));
        }
    }

    /** Called at each tick and report. {@code visibleEpoch} is the epoch through which all output is published. */
    public void updateProgress(JobRecord job, long visibleEpoch) {
        while (!unpublishedCommits.isEmpty() && unpublishedCommits.getFirst().epoch() <= visibleEpoch) {
            publishMillis = Math.max(
                    publishMillis,
                    TimeUnit.NANOSECONDS.toMillis(
                            getNanos() - unpublishedCommits.removeFirst().nanos()));
        }
        if (getNanos() - sampleNanos >= SAMPLE_INTERVAL_NANOS) {
            addSample(job);
        }
    }

    /** Returns {@code status} with the diagnosis, the figures and the keys. */
    public StatusResponse diagnoseStatus(StatusResponse status, JobRecord job, boolean showsKeys) {
        List<KeyStatus> keys = statisticsByWorker.values().stream()
                .flatMap(received -> received.statistics().keys().stream())
                .sorted(KeyReport.BY_SEVERITY)
                .limit(MAX_KEY_COUNT)
                .map(report -> KeyStatus.fromReport(
                        report, job.catalog(), job.placement().getShardCount(), showsKeys))
                .toList();
        Set<String> sources = GraphVertex.listEventTimeSources(graph);
        SourcePosition slowestPartition = job.recoveryPoint().positions().stream()
                .filter(position -> !sources.isEmpty() && !position.hasEnded())
                // A source without event time holds back the watermark once the others have ended.
                .min(Comparator.comparingLong(
                        position -> sources.contains(position.source()) ? position.watermark() : Long.MAX_VALUE))
                .orElse(null);
        Duration outputDelay = Duration.ofNanos(
                unpublishedCommits.isEmpty()
                        ? 0
                        : getNanos() - unpublishedCommits.getFirst().nanos());
        Measurements figures = combineMeasurements();
        var diagnosis = new Diagnosis(
                status,
                figures,
                keys,
                outputDelay,
                Duration.ofNanos(watermarkDelayNanos),
                slowestPartition,
                EventTimeDiagnosis.findFutureWatermark(
                        job.recoveryPoint(), environment.getEpochMillis(), maxEventTimeLeadMillis),
                EventTimeDiagnosis.findRecentCount(status.recordCounts(), environment.getEpochMillis()));
        return status.withDiagnosis(diagnosis.describeCondition(), figures, keys);
    }

    public List<GraphVertex> getGraph() {
        return graph;
    }

    public List<JobSample> getSamples() {
        return List.copyOf(samples);
    }

    private void addSample(JobRecord job) {
        statisticsByWorker.values().removeIf(received -> getNanos() - received.nanos() > STATISTICS_LIFETIME_NANOS);
        Measurements figures = combineMeasurements();
        long newWatermark =
                Arrays.stream(job.recoveryPoint().keyGroupWatermarks()).min().orElseThrow();
        if (newWatermark != watermark) {
            watermarkDelayNanos = 0;
        } else if (figures.recordsPerSecond() > 0) {
            watermarkDelayNanos += getNanos() - sampleNanos;
        }
        watermark = newWatermark;
        boolean hasWatermark = watermark != Long.MIN_VALUE && watermark < Timer.END_OF_INPUT_MILLIS;
        if (samples.size() == MAX_SAMPLE_COUNT) {
            samples.removeFirst();
        }
        samples.addLast(new JobSample(
                environment.getEpochMillis(),
                figures,
                hasWatermark ? watermark : null,
                drainMillis,
                commitMillis,
                publishMillis));
        sampleNanos = getNanos();
        drainMillis = 0;
        commitMillis = 0;
        publishMillis = 0;
    }

    private Measurements combineMeasurements() {
        return statisticsByWorker.values().stream()
                .map(received -> received.statistics().measurements())
                .reduce(Measurements.NONE, Measurements::combineWith);
    }

    private long getNanos() {
        return environment.getMainLoop().getNanos();
    }
}
