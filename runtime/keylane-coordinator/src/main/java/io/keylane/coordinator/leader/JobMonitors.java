package io.keylane.coordinator.leader;

import io.keylane.coordinator.admin.CheckpointSummary;
import io.keylane.coordinator.admin.CheckpointsResponse;
import io.keylane.coordinator.admin.CoordinatorStatus;
import io.keylane.coordinator.admin.DashboardResponse;
import io.keylane.coordinator.admin.PhaseDuration;
import io.keylane.coordinator.admin.StatusResponse;
import io.keylane.coordinator.admin.StatusResponse.WorkerStatus;
import io.keylane.coordinator.leader.checkpoint.CheckpointTracker;
import io.keylane.coordinator.leader.context.LeaderContext;
import io.keylane.coordinator.leader.membership.StorageRegistry;
import io.keylane.coordinator.monitoring.JobMonitor;
import io.keylane.coordinator.monitoring.PhaseMonitor;
import io.keylane.coordinator.monitoring.ShardHealth;
import io.keylane.coordinator.monitoring.WorkerObservation;
import io.keylane.coordinator.state.Change;
import io.keylane.coordinator.state.JobRecord;
import io.keylane.coordinator.state.StoredCheckpoint;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.HistoryPosition;
import io.keylane.protocol.message.ControlMessage.PhaseReport;
import io.keylane.protocol.message.ControlMessage.WorkerReport;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Feeds the monitors of a leadership's jobs, and builds the responses that show them. */
final class JobMonitors {
    private static final int LISTED_CHECKPOINT_COUNT = 5;

    private final LeaderContext context;
    private final StatusReporter reporter;
    private final Map<String, JobMonitor> monitors = new HashMap<>();
    private final Map<String, PhaseMonitor> phaseMonitors = new HashMap<>();
    private final MeterRegistry registry;

    JobMonitors(
            LeaderContext context,
            StorageRegistry storage,
            MeterRegistry registry,
            Supplier<List<CoordinatorStatus>> coordinators) {
        this.registry = registry;
        this.context = context;
        this.reporter = new StatusReporter(context, storage, coordinators);
    }

    JobMonitor getMonitor(String jobName) {
        return monitors.computeIfAbsent(
                jobName, name -> new JobMonitor(context.environment, context.settings, context.state));
    }

    void removeMonitor(String jobName) {
        monitors.remove(jobName);
        PhaseMonitor phases = phaseMonitors.remove(jobName);
        if (phases != null) {
            phases.removeMeters();
        }
    }

    private PhaseMonitor getPhases(String jobName) {
        return phaseMonitors.computeIfAbsent(
                jobName,
                name -> new PhaseMonitor(
                        name,
                        context.environment.getEndpoint().name(),
                        context.environment.getMainLoop()::getNanos,
                        registry));
    }

    void handleAcknowledgments(JobController controller, String workerName, WorkerReport report) {
        JobRecord job = controller.findJob();
        if (job == null || job.laneCommits() == null) {
            getPhases(report.jobName()).handleAcknowledgments(workerName, report.attempt(), report.acknowledgments());
        }
    }

    void handlePhaseReport(JobController controller, String workerName, PhaseReport report) {
        JobRecord job = controller.findJob();
        if (job != null && job.laneCommits() != null && job.attempt().number() == report.attempt()) {
            getPhases(report.jobName())
                    .addLaneEpochs(
                            report, job.attempt().listWorkersWithoutGuests().size());
        }
        getPhases(report.jobName()).handleReport(workerName, report, (timeline, phases) -> {
            JobMonitor monitor = getMonitor(report.jobName());
            if (job != null && job.recoveryPoint().vector() != null) {
                // A slow worker delays only its own share of the output, and so does its backlog.
                controller.interval.recordCheckpoint(
                        timeline.sampleWorkerPhases(),
                        2 * monitor.listLaggingWorkers().size()
                                >= job.attempt().workers().size());
            } else {
                controller.interval.recordCheckpoint(phases, monitor.hasSourceBacklog());
            }
            monitor.handlePhases(phases);
        });
    }

    void close() {
        phaseMonitors.values().forEach(PhaseMonitor::removeMeters);
    }

    /** Must precede {@link JobController#handleCommit}, which discards the time of the trigger. */
    void handleCompletion(JobController controller, JobRecord job, Change.CompleteCheckpoint completion) {
        if (completion.isReplayStep()
                || Objects.requireNonNull(context.state.getHistory(job.name()).findLastCompleted())
                        .isPartial()) {
            return;
        }
        getMonitor(job.name()).handleCompletion(completion);
        if (job.laneCommits() != null) {
            return;
        }
        CheckpointTracker tracker = controller.getTracker(job);
        long oldestEpoch = tracker.getOldestEpochInProgress();
        getPhases(job.name())
                .handleCommit(
                        completion.checkpoint(),
                        oldestEpoch,
                        tracker.getTriggerNanos(oldestEpoch),
                        job.attempt().listWorkersWithoutGuests().size());
    }

    CheckpointsResponse listCheckpoints(String jobName, @Nullable HistoryPosition after, int limit) {
        List<StoredCheckpoint> checkpoints = context.state.getHistory(jobName).listCheckpoints(after, limit);
        Map<String, List<PhaseDuration>> phasesByIdentifier = new LinkedHashMap<>();
        for (StoredCheckpoint checkpoint : checkpoints) {
            List<PhaseDuration> phases =
                    getPhases(jobName).findPhases(new CheckpointId(checkpoint.attempt(), checkpoint.epoch()));
            if (phases != null && !checkpoint.isPartial()) {
                phasesByIdentifier.put(checkpoint.identifier(), phases);
            }
        }
        return new CheckpointsResponse(
                jobName,
                checkpoints.stream().map(Responses::describeHistoryEntry).toList(),
                phasesByIdentifier);
    }

    void updateProgress(JobController controller) {
        JobRecord job = controller.findJob();
        if (job != null
                && getMonitor(job.name())
                        .updateProgress(
                                job,
                                controller.getTracker(job).getVisibleEpoch(job),
                                () -> observeWorkers(controller, job))) {
            JobMonitor monitor = getMonitor(job.name());
            Set<String> laggingWorkers = monitor.listLaggingWorkers();
            controller.scheduler.exclusions.setBacklog(monitor.hasSourceBacklog(), laggingWorkers);
            controller.scheduler.rescaling.load.setLaggingWorkers(laggingWorkers);
            StatusResponse status = reporter.createStatus(controller, assessShards(controller, job), true);
            if (!job.lifecycle().needsNewWorker() && !job.attempt().workers().isEmpty()) {
                controller.incidents.recordNodeLosses(status);
                if (status.workers().stream().anyMatch(WorkerStatus::isAlive)
                        && status.workers().stream().noneMatch(WorkerStatus::isUnknown)) {
                    controller.incidents.trackConnectorOutage(
                            job.name(), observeWorkers(controller, job), monitor.getOutputEpochMillis(job));
                }
            }
        }
    }

    StatusResponse createStatus(@Nullable JobController controller, boolean showsKeys) {
        return createStatus(controller, showsKeys, false);
    }

    private StatusResponse createStatus(@Nullable JobController controller, boolean showsKeys, boolean masksFailure) {
        JobRecord job = controller == null ? null : controller.findJob();
        if (controller == null || job == null) {
            return reporter.createStatus(controller, ShardHealth.HEALTHY, masksFailure);
        }
        ShardHealth shards = assessShards(controller, job);
        return getMonitor(job.name())
                .diagnoseStatus(
                        reporter.createStatus(controller, shards, masksFailure),
                        job,
                        shards,
                        observeWorkers(controller, job),
                        !job.attempt().workers().isEmpty() && controller.workers.countAvailable() == 0,
                        showsKeys);
    }

    private static ShardHealth assessShards(JobController controller, JobRecord job) {
        return controller.shards.assessShards(job, controller.getTracker(job).getTriggeredEpoch());
    }

    private static List<WorkerObservation> observeWorkers(JobController controller, JobRecord job) {
        return controller.workers.getSessions().stream()
                .filter(session -> session.detector.isAlive())
                .map(session -> new WorkerObservation(
                        session.getName(),
                        session.isMemberOf(job),
                        session.health.connectorOutage.isEmpty()
                                ? session.health.writerOutage
                                : session.health.connectorOutage,
                        session.health.report == null ? List.of() : session.health.report.unreachableNodes(),
                        session.isMemberOf(job) ? session.health.findSample() : null,
                        session.exclusion == null ? "" : session.exclusion.description(),
                        session.health.backfillFailure))
                .toList();
    }

    DashboardResponse createDashboard(List<String> jobNames, @Nullable JobController controller, boolean showsKeys) {
        // The monitoring credential reads the masked dashboard, but not the status.
        StatusResponse status = createStatus(controller, showsKeys, !showsKeys);
        JobMonitor monitor = getMonitor(status.job());
        List<StoredCheckpoint> history =
                context.state.getHistory(status.job()).listCheckpoints(null, Integer.MAX_VALUE);
        List<CheckpointSummary> checkpoints = new ArrayList<>();
        int declinedCount = 0;
        for (int index = history.size() - 1; index >= 0 && declinedCount < LISTED_CHECKPOINT_COUNT; index--) {
            boolean isDeclined = history.get(index).outcome() == StoredCheckpoint.Outcome.DECLINED;
            declinedCount += isDeclined ? 1 : 0;
            if (isDeclined || checkpoints.size() < LISTED_CHECKPOINT_COUNT) {
                checkpoints.add(Responses.describeCheckpoint(history.get(index)));
            }
        }
        return new DashboardResponse(jobNames, status, monitor.getGraph(), monitor.getSamples(), checkpoints);
    }
}
