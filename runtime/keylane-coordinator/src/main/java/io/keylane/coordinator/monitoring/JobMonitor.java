package io.keylane.coordinator.monitoring;

import io.keylane.api.function.Timer;
import io.keylane.coordinator.CoordinatorSettings;
import io.keylane.coordinator.admin.CheckpointPhase;
import io.keylane.coordinator.admin.Finding;
import io.keylane.coordinator.admin.JobSample;
import io.keylane.coordinator.admin.JobState;
import io.keylane.coordinator.admin.KeyStatus;
import io.keylane.coordinator.admin.PhaseDuration;
import io.keylane.coordinator.admin.StatusResponse;
import io.keylane.coordinator.admin.StatusResponse.WorkerStatus;
import io.keylane.coordinator.admin.WorkerLatency;
import io.keylane.coordinator.state.Change.CompleteCheckpoint;
import io.keylane.coordinator.state.ClusterState;
import io.keylane.coordinator.state.JobRecord;
import io.keylane.coordinator.state.StoredCheckpoint;
import io.keylane.protocol.GraphVertex;
import io.keylane.protocol.KeyReport;
import io.keylane.protocol.Measurements;
import io.keylane.protocol.message.ControlMessage.LoadReport;
import io.keylane.protocol.message.ControlMessage.WorkerStatistics;
import io.keylane.protocol.message.HealthMessage.ProcessorSample;
import io.keylane.protocol.runtime.Environment;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Collects the statistics of one job for one leadership. Thread ownership: the main loop. */
public final class JobMonitor {
    private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long STATISTICS_LIFETIME_NANOS = 3 * SAMPLE_INTERVAL_NANOS;
    private static final int MAX_SAMPLE_COUNT = 300;
    private static final int OUTAGE_SAMPLE_COUNT = 4;
    private static final int MAX_KEY_COUNT = 10;
    private static final int MAX_TASK_COUNT = 5;
    private static final int MAX_UNPUBLISHED_COUNT = 1024;

    private record Received(WorkerStatistics statistics, long nanos) {}

    private record Commit(long epoch, long nanos, long triggerEpochMillis) {}

    private final Environment environment;
    private final CoordinatorSettings settings;
    private final ClusterState state;
    private final TaskLoads taskLoads = new TaskLoads();
    private final RecentPhases recentPhases = new RecentPhases();
    private final Map<String, Received> statisticsByWorker = new TreeMap<>();
    private final StagingLatencies stagingLatencies = new StagingLatencies();
    private final WorkerLatencies workerLatencies = new WorkerLatencies();
    private final ArrayDeque<JobSample> samples = new ArrayDeque<>();
    private final ArrayDeque<Commit> unpublishedCommits = new ArrayDeque<>();
    private List<GraphVertex> graph = List.of();
    private long maxEventTimeLeadMillis = Long.MAX_VALUE;
    private long sampleNanos;
    private boolean hasSourceBacklog;
    private long watermark = Long.MIN_VALUE;
    private long watermarkDelayNanos;

    /** The trigger time of the newest checkpoint of this leadership whose output is visible, or 0. */
    private long visibleEpochMillis;

    public JobMonitor(Environment environment, CoordinatorSettings settings, ClusterState state) {
        this.settings = settings;
        this.state = state;
        this.environment = environment;
        this.sampleNanos = getNanos();
    }

    public void handleStatistics(String workerName, WorkerStatistics statistics) {
        statisticsByWorker.put(workerName, new Received(statistics, getNanos()));
        workerLatencies.addSample(workerName, statistics.latency());
        graph = statistics.graph();
        maxEventTimeLeadMillis = statistics.maxEventTimeLeadMillis();
    }

    public void handleLoadReport(String workerName, LoadReport report) {
        taskLoads.handleReport(workerName, report, getNanos());
    }

    public void handlePhases(List<PhaseDuration> phases) {
        recentPhases.addCheckpoint(phases, getNanos());
    }

    public void handleCompletion(CompleteCheckpoint completion) {
        if (unpublishedCommits.size() == MAX_UNPUBLISHED_COUNT) {
            unpublishedCommits.removeLast();
        }
        unpublishedCommits.addLast(
                new Commit(completion.checkpoint().epoch(), getNanos(), completion.triggerEpochMillis()));
    }

    /**
     * Called at each tick and report. Returns whether it has added a sample.
     *
     * @param visibleEpoch the epoch through which all output is visible
     * @param workers supplies the live workers
     */
    public boolean updateProgress(JobRecord job, long visibleEpoch, Supplier<List<WorkerObservation>> workers) {
        while (!unpublishedCommits.isEmpty() && unpublishedCommits.getFirst().epoch() <= visibleEpoch) {
            visibleEpochMillis = unpublishedCommits.removeFirst().triggerEpochMillis();
        }
        boolean isSampleDue = getNanos() - sampleNanos >= SAMPLE_INTERVAL_NANOS;
        if (isSampleDue) {
            addSample(job, workers.get());
        }
        return isSampleDue;
    }

    /**
     * Returns {@code baseStatus} with the figures and the diagnosis.
     *
     * @param hasLostAllWorkers whether the attempt has had workers, and none is admitted
     */
    public StatusResponse diagnoseStatus(
            StatusResponse baseStatus,
            JobRecord job,
            ShardHealth shards,
            List<WorkerObservation> workers,
            boolean hasLostAllWorkers,
            boolean showsKeys) {
        Set<String> memberNames = listMemberNames(workers);
        StatusResponse status = baseStatus.withFigures(
                computeFigures(job, workers),
                listKeys(job, memberNames, showsKeys),
                computeOutputAgeMillis(job),
                taskLoads.listBusiestTasks(job.attempt(), memberNames, MAX_TASK_COUNT));
        long nowMillis = environment.getEpochMillis();
        ProgressDiagnosis progress = createProgressDiagnosis(status);
        var findings = new Findings();
        Finding halt = progress.findHalt();
        Finding workerLoss = hasLostAllWorkers ? progress.findWorkerLoss() : null;
        findings.addFinding(workerLoss);
        // A job without workers is not starting, but its last failure may explain their loss.
        findings.addFinding(workerLoss != null && halt != null && halt.cause() == Finding.Cause.STARTING ? null : halt);
        findings.addFindings(new StorageDiagnosis(status, shards, progress.isCheckpointOverdue()).listFindings());
        findings.addFindings(new NodeDiagnosis(
                        status,
                        workers,
                        state.getIncidents(job.name()).returnedWorkers(),
                        settings.expectedWorkerCount(),
                        nowMillis)
                .listFindings());
        findings.addFindings(createSpeedDiagnosis(job, status, workers, shards).listFindings());
        findings.addFindings(stagingLatencies.findSlowNodes(status.storageNodes()));
        findings.addFinding(
                EventTimeDiagnosis.findFutureWatermark(job.recoveryPoint(), nowMillis, maxEventTimeLeadMillis));
        findings.addFinding(EventTimeDiagnosis.findRecentCount(status.recordCounts(), nowMillis));
        // The watermark advances only with checkpoints.
        if (status.jobState() == JobState.RUNNING && !progress.isCheckpointOverdue()) {
            findings.addFinding(EventTimeDiagnosis.findStuckWatermark(
                    job.recoveryPoint().positions().stream()
                            .filter(position -> job.attempt()
                                    .getAlignment(position.source())
                                    .readsPartition(position.partition()))
                            .toList(),
                    GraphVertex.listEventTimeSources(graph),
                    Duration.ofNanos(watermarkDelayNanos)));
        }
        List<WorkerLatency> latencies = workerLatencies.listLatencies(memberNames);
        // Any other cause of a delay says more, and may make one worker slower than the others.
        if (status.jobState() == JobState.RUNNING && findings.hasOnlyDegradations()) {
            findings.addFinding(workerLatencies.findSlowWorker(latencies));
        }
        StatusResponse diagnosed =
                findings.applyTo(status, AlignmentDiagnosis.describeAlignments(job), hasRecentInput());
        return diagnosed.withWorkers(listWorkersWithLost(diagnosed), latencies);
    }

    /** A new leader has no session of a worker that was lost before its election. */
    private static List<WorkerStatus> listWorkersWithLost(StatusResponse status) {
        Stream<WorkerStatus> lostWorkers = status.findings().stream()
                .filter(finding -> finding.cause() == Finding.Cause.WORKER_DOWN)
                .flatMap(finding -> finding.nodes().stream())
                .filter(name -> status.workers().stream()
                        .noneMatch(worker -> worker.name().equals(name)))
                .map(name -> new WorkerStatus(name, false, false, 0, 0, 0, "", false, 0));
        return Stream.concat(status.workers().stream(), lostWorkers).toList();
    }

    /** Until a worker can have noticed an outage of its source, the input only seems to have ended. */
    private boolean hasRecentInput() {
        return samples.stream()
                .skip(Math.max(0, samples.size() - OUTAGE_SAMPLE_COUNT))
                .anyMatch(sample -> sample.measurements().recordsPerSecond() > 0);
    }

    /** Returns false if the sources do not know their lag. */
    public boolean hasSourceBacklog() {
        return hasSourceBacklog;
    }

    /** Returns the workers whose own partitions have a backlog, which may be a small part of the job's input. */
    public Set<String> listLaggingWorkers() {
        return statisticsByWorker.entrySet().stream()
                .filter(entry -> SpeedDiagnosis.hasSourceBacklog(
                        entry.getValue().statistics().measurements()))
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
    }

    public List<GraphVertex> getGraph() {
        return graph;
    }

    public List<JobSample> getSamples() {
        return List.copyOf(samples);
    }

    private ProgressDiagnosis createProgressDiagnosis(StatusResponse status) {
        return new ProgressDiagnosis(
                status,
                computeCheckpointDelay(status.job()),
                Duration.ofNanos(
                        unpublishedCommits.isEmpty()
                                ? 0
                                : getNanos() - unpublishedCommits.getFirst().nanos()));
    }

    private Duration computeCheckpointDelay(String jobName) {
        StoredCheckpoint lastCheckpoint = state.getHistory(jobName).findLastCompleted();
        return lastCheckpoint == null
                ? Duration.ZERO
                : Duration.ofMillis(environment.getEpochMillis() - lastCheckpoint.completionEpochMillis())
                        .minus(settings.checkpoints().interval());
    }

    private SpeedDiagnosis createSpeedDiagnosis(
            JobRecord job, StatusResponse status, List<WorkerObservation> workers, ShardHealth shards) {
        Map<String, ProcessorSample> processors = new TreeMap<>();
        Map<String, Double> readMillisByWorker = new TreeMap<>();
        for (WorkerObservation worker : workers) {
            if (worker.processor() != null) {
                processors.put(worker.name(), worker.processor());
            }
        }
        statisticsByWorker.forEach((name, received) -> readMillisByWorker.put(
                name, received.statistics().measurements().readLatencyMillis()));
        readMillisByWorker.values().removeIf(millis -> millis == 0);
        PhaseDuration longestPhase = recentPhases.findLongestPhase(getNanos());
        // A commit waits for its backup on the storage nodes, so the finding about the cut names the cause.
        boolean isDelayedByCut =
                shards.isLeaderCutOff() && longestPhase != null && longestPhase.phase() == CheckpointPhase.COMMIT;
        return new SpeedDiagnosis(
                status,
                processors,
                readMillisByWorker,
                isDelayedByCut ? null : longestPhase,
                !job.attempt().listMergedSources().isEmpty());
    }

    private List<KeyStatus> listKeys(JobRecord job, Set<String> memberNames, boolean showsKeys) {
        return memberNames.stream()
                .flatMap(name -> Stream.ofNullable(statisticsByWorker.get(name))
                        .flatMap(received -> received.statistics().keys().stream())
                        .map(report -> Map.entry(name, report)))
                .sorted(Map.Entry.comparingByValue(KeyReport.BY_SEVERITY))
                .limit(MAX_KEY_COUNT)
                .map(entry -> KeyStatus.fromReport(
                        entry.getValue(), job.catalog(), job.attempt().keyGroupOwners(), entry.getKey(), showsKeys))
                .toList();
    }

    /**
     * Returns the time from which the output's age counts, or 0 before the first output. Until output becomes visible in this
     * leadership, the replicated time of the last output applies.
     */
    public long getOutputEpochMillis(JobRecord job) {
        return visibleEpochMillis == 0 ? state.getIncidents(job.name()).outputEpochMillis() : visibleEpochMillis;
    }

    private @Nullable Long computeOutputAgeMillis(JobRecord job) {
        long epochMillis = getOutputEpochMillis(job);
        return epochMillis == 0 ? null : Math.max(0, environment.getEpochMillis() - epochMillis);
    }

    private void addSample(JobRecord job, List<WorkerObservation> workers) {
        statisticsByWorker.values().removeIf(received -> getNanos() - received.nanos() > STATISTICS_LIFETIME_NANOS);
        workerLatencies.retainWorkers(statisticsByWorker.keySet());
        taskLoads.removeReportsBefore(getNanos() - STATISTICS_LIFETIME_NANOS);
        stagingLatencies.addSample(statisticsByWorker.values().stream()
                .map(received -> received.statistics().stagingMillisByNode())
                .toList());
        // Scheduling also uses the statistics of some workers, and those of the previous attempt.
        hasSourceBacklog = SpeedDiagnosis.hasSourceBacklog(combineMeasurements(statisticsByWorker.keySet()));
        Measurements figures = computeFigures(job, workers);
        long newWatermark =
                Arrays.stream(job.recoveryPoint().keyGroupWatermarks()).min().orElseThrow();
        if (newWatermark != watermark) {
            watermarkDelayNanos = 0;
        } else if (figures.recordsPerSecond() > 0
                && computeCheckpointDelay(job.name()).toNanos() < SAMPLE_INTERVAL_NANOS) {
            // The watermark advances only with checkpoints, so time without them blames no partition.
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
                computeOutputAgeMillis(job),
                recentPhases.computeMaxMillis(sampleNanos)));
        sampleNanos = getNanos();
    }

    /** Returns {@link Measurements#UNKNOWN} unless each process of the attempt is alive and has sent statistics. */
    private Measurements computeFigures(JobRecord job, List<WorkerObservation> workers) {
        Set<String> memberNames = listMemberNames(workers);
        if (memberNames.isEmpty()
                || memberNames.size() < job.attempt().listWorkersWithoutGuests().size()
                || !statisticsByWorker.keySet().containsAll(memberNames)) {
            return Measurements.UNKNOWN;
        }
        // A worker that cannot reach its source reports no lag, which the sum would take for 0.
        boolean isLagUnknown = workers.stream()
                .anyMatch(worker -> worker.isMember()
                        && !worker.connectorOutage().isEmpty()
                        && combineMeasurements(Set.of(worker.name())).sourceLag() <= 0);
        Measurements figures = combineMeasurements(memberNames);
        return isLagUnknown ? figures.withUnknownLag() : figures;
    }

    private static Set<String> listMemberNames(List<WorkerObservation> workers) {
        return workers.stream()
                .filter(WorkerObservation::isMember)
                .map(WorkerObservation::name)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private Measurements combineMeasurements(Set<String> workerNames) {
        return workerNames.stream()
                .flatMap(name -> Stream.ofNullable(statisticsByWorker.get(name)))
                .map(received -> received.statistics().measurements())
                .reduce(Measurements.NONE, Measurements::combineWith);
    }

    private long getNanos() {
        return environment.getMainLoop().getNanos();
    }
}
