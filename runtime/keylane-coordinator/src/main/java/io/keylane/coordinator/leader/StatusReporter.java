package io.keylane.coordinator.leader;

import io.keylane.coordinator.admin.CoordinatorStatus;
import io.keylane.coordinator.admin.Finding;
import io.keylane.coordinator.admin.JobState;
import io.keylane.coordinator.admin.OutputResponse;
import io.keylane.coordinator.admin.StatusResponse;
import io.keylane.coordinator.admin.StatusResponse.StorageNodeStatus;
import io.keylane.coordinator.admin.StatusResponse.WorkerStatus;
import io.keylane.coordinator.leader.checkpoint.CheckpointTracker;
import io.keylane.coordinator.leader.checkpoint.WorkerProgress;
import io.keylane.coordinator.leader.context.LeaderContext;
import io.keylane.coordinator.leader.membership.StorageRegistry;
import io.keylane.coordinator.leader.membership.WorkerSession;
import io.keylane.coordinator.monitoring.ShardHealth;
import io.keylane.coordinator.planning.StorageNodeView;
import io.keylane.coordinator.state.JobRecord;
import io.keylane.coordinator.state.Lifecycle;
import io.keylane.coordinator.state.RecoveryPoint;
import io.keylane.coordinator.state.StoredCheckpoint;
import io.keylane.protocol.Failure;
import io.keylane.protocol.Measurements;
import io.keylane.protocol.Placement;
import io.keylane.protocol.message.ControlMessage.AssignedWorker;
import io.keylane.protocol.message.ControlMessage.ScrubReport;
import io.keylane.protocol.message.ControlMessage.StorageJobReport;
import io.keylane.protocol.message.ControlMessage.StorageReport;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Describes a job and the cluster for {@code GET /status}. */
final class StatusReporter {
    private record Condition(JobState state, String reason) {}

    private final LeaderContext context;
    private final StorageRegistry storage;
    private final Supplier<List<CoordinatorStatus>> coordinators;

    StatusReporter(LeaderContext context, StorageRegistry storage, Supplier<List<CoordinatorStatus>> coordinators) {
        this.coordinators = coordinators;
        this.context = context;
        this.storage = storage;
    }

    static String getFirstLine(Failure failure) {
        return failure.message().lines().findFirst().orElse("");
    }

    /**
     * Describes the job of {@code controller}, or only the cluster if it is null.
     *
     * @param masksFailure whether to apply {@link Failure#maskMessage}
     */
    StatusResponse createStatus(@Nullable JobController controller, ShardHealth shards, boolean masksFailure) {
        JobRecord job = controller == null ? null : controller.findJob();
        List<StorageNodeView> nodes = storage.getViews(job);
        String leader = context.environment.getEndpoint().name();
        if (controller == null || job == null) {
            int expectedCount = Math.max(Placement.REPLICA_COUNT, context.settings.expectedStorageNodeCount());
            String recordWait = storage.recovery.recordQuorum.describeWait();
            String reason = controller != null && controller.hasImport()
                    ? "Waiting for the end of an import. If none runs, repeat it, or run \"keylane state discard-import\""
                    : controller == null || controller.workers.getAdmitted().isEmpty()
                            ? "Waiting for a worker"
                            : !recordWait.isEmpty()
                                    ? "Waiting for " + recordWait
                                    : "Waiting for storage nodes: %d of %d are available"
                                            .formatted(
                                                    nodes.stream()
                                                            .filter(StorageNodeView::isAvailable)
                                                            .count(),
                                                    expectedCount);
            return new StatusResponse(
                    controller == null ? "" : controller.jobName,
                    JobState.STARTING,
                    reason,
                    0,
                    leader,
                    context.term,
                    null,
                    0,
                    0,
                    0,
                    0,
                    0,
                    null,
                    0,
                    controller == null ? List.of() : describeWorkers(controller, null),
                    describeStorageNodes(nodes, null),
                    reason,
                    Measurements.UNKNOWN,
                    List.of(),
                    List.of(),
                    List.of(),
                    List.of(),
                    coordinators.get(),
                    null,
                    List.of(),
                    List.of(new Finding(Finding.Cause.STARTING, List.of(), reason)),
                    List.of(),
                    List.of());
        }
        Failure storedFailure = job.lifecycle().failure();
        Failure failure = masksFailure && storedFailure != null ? storedFailure.maskMessage() : storedFailure;
        Condition condition = findCondition(controller, job, shards, failure);
        int failureCount = controller.scheduler.getRecentFailureCount(job);
        StoredCheckpoint lastCheckpoint =
                context.state.getHistory(job.name()).findCompleted(context.barrier.isAwaitingAck(job.jobId()) ? 1 : 0);
        return new StatusResponse(
                job.name(),
                condition.state(),
                condition.reason(),
                job.attempt().number(),
                leader,
                context.term,
                lastCheckpoint == null ? null : Responses.describeCheckpoint(lastCheckpoint),
                describeOutput(controller, job).publishedEpoch(),
                job.placement().getShardCount(),
                job.placement().version(),
                shards.underReplicatedCount(),
                job.placement().moves().size(),
                failureCount == 0 ? null : failure,
                failureCount,
                describeWorkers(controller, job),
                describeStorageNodes(nodes, job.placement()),
                condition.reason(),
                Measurements.UNKNOWN,
                List.of(),
                context.state.getIncidents(job.name()).incidents().stream()
                        .map(Responses::describeIncident)
                        .toList(),
                job.recoveryPoint().getRecordCounts(),
                job.skippedRecords(),
                coordinators.get(),
                null,
                List.of(),
                List.of(),
                List.of(),
                List.of());
    }

    /** Epochs without output count as published, also if no worker is left to report them. */
    static OutputResponse describeOutput(JobController controller, JobRecord job) {
        RecoveryPoint point = job.recoveryPoint();
        long publishedEpoch = controller.getTracker(job).getPublishedEpoch(job);
        List<Long> pendingEpochs = point.listPendingOutputEpochs(publishedEpoch);
        return new OutputResponse(
                job.instanceId(),
                job.attempt().streamCount(),
                point.checkpoint(),
                point.positions(),
                point.getLastOutputEpoch(),
                pendingEpochs.isEmpty()
                        ? Math.max(publishedEpoch, point.checkpoint().epoch())
                        : publishedEpoch,
                pendingEpochs,
                job.isImported(),
                job.lifecycle() instanceof Lifecycle.LogLost || controller.seals.isOverdue(job),
                List.of(),
                !point.isAligned(),
                job.isReplayBlocked());
    }

    private Condition findCondition(
            JobController controller, JobRecord job, ShardHealth shards, @Nullable Failure failure) {
        String failureLine = failure == null ? "" : getFirstLine(failure);
        return job.lifecycle().accept(new Lifecycle.Visitor<Condition>() {
            @Override
            public Condition visitFailed(Lifecycle.Failed state) {
                return controller.workers.hasResumingWorker(job)
                        ? new Condition(
                                JobState.RESTARTING,
                                "A new worker process resumes the job once the expected workers and storage nodes have reported")
                        : new Condition(JobState.FAILED, failureLine);
            }

            @Override
            public Condition visitLogLost(Lifecycle.LogLost state) {
                return new Condition(JobState.FAILED, failureLine);
            }

            @Override
            public Condition visitStopped(Lifecycle.Stopped state) {
                return new Condition(JobState.STOPPED, "A new worker process resumes the job");
            }

            @Override
            public Condition visitBackingOff(Lifecycle.BackingOff state) {
                return new Condition(
                        JobState.RESTARTING,
                        "Restarting after a back-off of %d ms: %s"
                                .formatted(controller.scheduler.getBackoff(job).toMillis(), failureLine));
            }

            @Override
            public Condition visitActive(Lifecycle.Active state) {
                return job.recoveryPoint().isFinished()
                        ? new Condition(JobState.FINISHED, "")
                        : findActiveCondition(controller, job, shards);
            }
        });
    }

    private Condition findActiveCondition(JobController controller, JobRecord job, ShardHealth shards) {
        CheckpointTracker tracker = controller.getTracker(job);
        int workerCount = controller.workers.countAvailable();
        AssignedWorker lostWorker = controller.workers.findLostWorker(job.attempt());
        String handoverCause = controller.scheduler.findHandoverCause(job);
        String delay = shards.withoutQuorumCount() > 0
                ? shards.describeMissingQuorum()
                : context.barrier.isAckOverdue(job.jobId())
                        ? "the last commit lacks its backup on a quorum of %s"
                                .formatted(storage.getHolders(job).listNames())
                        : tracker.describeDelay(job.decidedEpoch() + 1);
        if (controller.backups.isAwaitingBackup(job)) {
            return new Condition(
                    JobState.STARTING, "Waiting for the storage nodes that may have a newer backup of the job");
        } else if (controller.recovery.hasWaited(context.timeouts.disconnect())) {
            return new Condition(
                    JobState.RESTARTING,
                    "The recovery of the last commits waits for " + controller.recovery.describeWait());
        } else if (controller.edits.hasEditor()) {
            return new Condition(JobState.RESTARTING, "A command is changing the stored state");
        } else if (job.attempt().workers().isEmpty()) {
            return new Condition(
                    JobState.STARTING,
                    "Waiting for workers: %d of %d have registered"
                            .formatted(workerCount, context.settings.expectedWorkerCount()));
        } else if (lostWorker != null) {
            String name = lostWorker.endpoint().name();
            boolean hasRestarted = controller.workers.getAdmitted().stream()
                    .anyMatch(session -> session.getName().equals(name));
            return new Condition(
                    JobState.RESTARTING,
                    "Worker '%s' %s; %d workers are available"
                            .formatted(name, hasRestarted ? "has restarted" : "is lost", workerCount));
        } else if (controller.isStopRequested()) {
            return new Condition(JobState.STOPPING, "Waiting for the last checkpoint and its output");
        } else if (handoverCause != null) {
            return new Condition(JobState.RESTARTING, "Handing over at the next checkpoint: " + handoverCause);
        } else if (job.hasSeal()) {
            return new Condition(
                    JobState.RESTARTING,
                    "Attempt %d has ended".formatted(job.attempt().number()));
        } else if (!job.hasAttemptCompletedCheckpoint() || !tracker.haveAllReported()) {
            return new Condition(JobState.STARTING, "Waiting for a checkpoint: " + delay);
        } else if (tracker.isStalled(job) || shards.withoutQuorumCount() > 0) {
            return new Condition(JobState.STALLED, "No checkpoint completes: " + delay);
        }
        return new Condition(JobState.RUNNING, shards.describeRedundancy());
    }

    private static List<WorkerStatus> describeWorkers(JobController controller, @Nullable JobRecord job) {
        List<WorkerStatus> statuses = new ArrayList<>();
        for (WorkerSession session : controller.workers.getSessions()) {
            int index = job == null ? -1 : job.attempt().findWorker(session.getName(), session.incarnation);
            boolean isUnknown = session.detector.isAlive() && !session.hasReported;
            boolean isAlive = session.detector.isAlive() && session.hasReported;
            if (job == null || index < 0) {
                String exclusion =
                        session.exclusion == null || !isAlive ? "" : "Excluded: it " + session.exclusion.description();
                String refusal = session.refusal == null ? exclusion : "Refused: " + session.refusal;
                boolean isWarmingUp =
                        job != null && isAlive && controller.scheduler.rescaling.isWarmingUp(session, job);
                boolean isWaitingForMerge = job != null
                        && isAlive
                        && session.isAdmitted
                        && refusal.isEmpty()
                        && !isWarmingUp
                        && RescalePolicy.hasMergeBacklog(job, controller.getTracker(job));
                String waitReason = isWaitingForMerge ? "the backlog of a merge" : refusal;
                statuses.add(new WorkerStatus(
                        session.getName(),
                        isAlive,
                        isUnknown,
                        0,
                        0,
                        0,
                        isWarmingUp ? "its warm-up" : waitReason,
                        isWaitingForMerge,
                        0));
            } else {
                int guestIndex = job.attempt().findLane(session.getName(), session.incarnation, true);
                WorkerProgress progress =
                        controller.getTracker(job).getWorkers().get(index);
                statuses.add(new WorkerStatus(
                        session.getName(),
                        isAlive,
                        isUnknown,
                        session.countConfiguredTasks() * (guestIndex < 0 ? 1 : 2),
                        progress.acknowledgedEpoch,
                        progress.publishedEpoch,
                        progress.waitReason,
                        false,
                        job.computeCursorLag(index)));
            }
        }
        return statuses;
    }

    private List<StorageNodeStatus> describeStorageNodes(List<StorageNodeView> nodes, @Nullable Placement placement) {
        int[] shardCounts = new int[nodes.size()];
        if (placement != null) {
            Arrays.stream(placement.replicas()).forEach(node -> shardCounts[node]++);
            placement.moves().forEach(move -> shardCounts[move.toNode()]++);
        }
        List<StorageNodeStatus> statuses = new ArrayList<>();
        for (int index = 0; index < nodes.size(); index++) {
            StorageNodeView node = nodes.get(index);
            if (node.isDecommissioned() && shardCounts[index] == 0 && !storage.isAlive(node.endpoint())) {
                continue;
            }
            StorageReport report = storage.findReport(node.endpoint().name());
            statuses.add(new StorageNodeStatus(
                    node.endpoint().name(),
                    node.zone(),
                    report != null && storage.isAlive(node.endpoint()),
                    node.health() == StorageNodeView.Health.UNKNOWN,
                    shardCounts[index],
                    node.laggingShards().size(),
                    report == null ? 0 : report.repairedBytes(),
                    report == null ? "" : report.diskFailure(),
                    report == null ? ScrubReport.EMPTY : report.scrub(),
                    report != null && report.jobs().stream().anyMatch(StorageJobReport::awaitsFences)));
        }
        return statuses;
    }
}
