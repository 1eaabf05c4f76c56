package io.keylane.coordinator.leader;

import io.keylane.coordinator.admin.JobState;
import io.keylane.coordinator.admin.StatusResponse;
import io.keylane.coordinator.admin.StatusResponse.StorageNodeStatus;
import io.keylane.coordinator.admin.StatusResponse.WorkerStatus;
import io.keylane.coordinator.planning.StorageNodeView;
import io.keylane.coordinator.state.JobRecord;
import io.keylane.protocol.Failure;
import io.keylane.protocol.Measurements;
import io.keylane.protocol.Placement;
import io.keylane.protocol.message.ControlMessage.AssignedWorker;
import io.keylane.protocol.message.ControlMessage.ScrubReport;
import io.keylane.protocol.message.ControlMessage.StorageReport;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Describes a job and the cluster for {@code GET /status}. */
final class StatusReporter {
    private record Condition(JobState state, String reason) {}

    private record ShardHealth(int underReplicatedCount, int withoutQuorumCount) {}

    private final LeaderContext context;
    private final StorageRegistry storage;

    StatusReporter(LeaderContext context, StorageRegistry storage) {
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
    StatusResponse createStatus(@Nullable JobController controller, boolean masksFailure) {
        JobRecord job = controller == null ? null : controller.findJob();
        List<StorageNodeView> nodes = storage.getViews(job);
        String leader = context.environment.getEndpoint().name();
        if (controller == null || job == null) {
            int expectedCount = Math.max(Placement.REPLICA_COUNT, context.settings.expectedStorageNodeCount());
            String reason = controller != null && controller.hasImport()
                    ? "Waiting for the end of an import. If none runs, repeat it, or run \"keylane state discard-import\""
                    : controller == null || controller.workers.getAdmitted().isEmpty()
                            ? "Waiting for a worker"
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
                    Measurements.NONE,
                    List.of(),
                    List.of(),
                    List.of(),
                    List.of());
        }
        ShardHealth shards = countUnhealthyShards(job.placement(), nodes);
        Failure storedFailure = job.lifecycle().failure();
        Failure failure = masksFailure && storedFailure != null ? storedFailure.maskMessage() : storedFailure;
        Condition condition = findCondition(controller, job, shards, failure);
        int failureCount = controller.scheduler.getRecentFailureCount(job);
        return new StatusResponse(
                job.name(),
                condition.state(),
                condition.reason(),
                job.attempt().number(),
                leader,
                context.term,
                context.state.getHistory(job.name()).findLastCompleted(),
                controller.getTracker(job).getPublishedEpoch(job),
                job.placement().getShardCount(),
                job.placement().version(),
                shards.underReplicatedCount(),
                job.placement().moves().size(),
                failureCount == 0 ? null : failure,
                failureCount,
                describeWorkers(controller, job),
                describeStorageNodes(nodes, job.placement()),
                condition.reason(),
                Measurements.NONE,
                List.of(),
                context.state.getIncidents(job.name()).incidents(),
                job.recoveryPoint().getRecordCounts(),
                job.skippedRecords());
    }

    private Condition findCondition(
            JobController controller, JobRecord job, ShardHealth shards, @Nullable Failure failure) {
        String failureLine = failure == null ? "" : getFirstLine(failure);
        return switch (job.lifecycle().phase()) {
            case FAILED, LOG_LOST -> new Condition(JobState.FAILED, failureLine);
            case STOPPED -> new Condition(JobState.STOPPED, "A new worker process resumes the job");
            case BACKING_OFF ->
                new Condition(
                        JobState.RESTARTING,
                        "Restarting after a back-off of %d ms: %s"
                                .formatted(controller.scheduler.getBackoff(job).toMillis(), failureLine));
            case ACTIVE ->
                job.recoveryPoint().isFinished()
                        ? new Condition(JobState.FINISHED, "")
                        : findActiveCondition(controller, job, shards);
        };
    }

    private Condition findActiveCondition(JobController controller, JobRecord job, ShardHealth shards) {
        CheckpointTracker tracker = controller.getTracker(job);
        int workerCount = controller.workers.getAdmitted().size();
        AssignedWorker lostWorker = controller.workers.findLostWorker(job.attempt());
        String handoverCause = controller.scheduler.findHandoverCause(job);
        String delay = shards.withoutQuorumCount() > 0
                ? "%d shards have fewer than %d available replicas"
                        .formatted(shards.withoutQuorumCount(), Placement.WRITE_QUORUM)
                : tracker.describeDelay(job.decidedEpoch() + 1);
        if (controller.edits.hasEditor()) {
            return new Condition(JobState.RESTARTING, "A command is changing the stored state");
        } else if (job.attempt().workers().isEmpty()) {
            return new Condition(
                    JobState.STARTING,
                    "Waiting for workers: %d of %d have registered"
                            .formatted(workerCount, context.settings.expectedWorkerCount()));
        } else if (lostWorker != null) {
            return new Condition(
                    JobState.RESTARTING,
                    "Worker '%s' is lost; %d workers are available"
                            .formatted(lostWorker.endpoint().name(), workerCount));
        } else if (controller.isStopRequested()) {
            return new Condition(JobState.STOPPING, "Waiting for the last checkpoint and its output");
        } else if (handoverCause != null) {
            return new Condition(JobState.RESTARTING, "Handing over at the next checkpoint: " + handoverCause);
        } else if (!job.hasAttemptCompletedCheckpoint() || !tracker.haveAllReported()) {
            return new Condition(JobState.STARTING, "Waiting for a checkpoint: " + delay);
        } else if (tracker.isStalled(job) || shards.withoutQuorumCount() > 0) {
            return new Condition(JobState.STALLED, "No checkpoint completes: " + delay);
        }
        return new Condition(
                JobState.RUNNING,
                shards.underReplicatedCount() == 0
                        ? describeSharedHosts(job.placement())
                        : "%d shards are under-replicated".formatted(shards.underReplicatedCount()));
    }

    /** Returns an empty string if no host has a quorum of a shard. Nodes on loopback are a test cluster. */
    private static String describeSharedHosts(Placement placement) {
        long shardCount = IntStream.range(0, placement.getShardCount())
                .filter(shard -> {
                    List<String> hosts = IntStream.range(0, Placement.REPLICA_COUNT)
                            .mapToObj(index -> placement
                                    .nodes()
                                    .get(placement.getReplica(shard, index))
                                    .host())
                            .filter(host ->
                                    !host.startsWith("127.") && !host.equals("localhost") && !host.equals("::1"))
                            .toList();
                    return Set.copyOf(hosts).size() < hosts.size();
                })
                .count();
        return shardCount == 0
                ? ""
                : "%d shards have two replicas on one host; add storage nodes on other hosts".formatted(shardCount);
    }

    private static ShardHealth countUnhealthyShards(Placement placement, List<StorageNodeView> nodes) {
        int underReplicatedCount = 0;
        int withoutQuorumCount = 0;
        for (int shard = 0; shard < placement.getShardCount(); shard++) {
            int reachableCount = 0;
            int currentCount = 0;
            for (int index = 0; index < Placement.REPLICA_COUNT; index++) {
                StorageNodeView node = nodes.get(placement.getReplica(shard, index));
                reachableCount += node.isUnavailable() ? 0 : 1;
                boolean isCurrent = node.isAvailable()
                        && node.placementVersion() > 0
                        && !node.laggingShards().contains(shard);
                currentCount += isCurrent ? 1 : 0;
            }
            underReplicatedCount += currentCount < Placement.REPLICA_COUNT ? 1 : 0;
            withoutQuorumCount += reachableCount < Placement.WRITE_QUORUM ? 1 : 0;
        }
        return new ShardHealth(underReplicatedCount, withoutQuorumCount);
    }

    private static List<WorkerStatus> describeWorkers(JobController controller, @Nullable JobRecord job) {
        List<WorkerStatus> statuses = new ArrayList<>();
        for (WorkerSession session : controller.workers.getSessions()) {
            int index = job == null ? -1 : job.attempt().findWorker(session.getName(), session.incarnation);
            boolean isAlive = session.detector.isAlive();
            if (job == null || index < 0) {
                String exclusion =
                        session.exclusion == null || !isAlive ? "" : "Excluded: it " + session.exclusion.description();
                String refusal = session.refusal == null ? exclusion : "Refused: " + session.refusal;
                boolean isWarmingUp =
                        job != null && isAlive && controller.scheduler.rescaling.isWarmingUp(session, job);
                statuses.add(
                        new WorkerStatus(session.getName(), isAlive, 0, 0, 0, isWarmingUp ? "its warm-up" : refusal));
            } else {
                WorkerProgress progress =
                        controller.getTracker(job).getWorkers().get(index);
                statuses.add(new WorkerStatus(
                        session.getName(),
                        isAlive,
                        progress.worker.tasks().length,
                        progress.acknowledgedEpoch,
                        progress.publishedEpoch,
                        progress.waitReason));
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
                    storage.isAlive(node.endpoint()),
                    shardCounts[index],
                    node.laggingShards().size(),
                    report == null ? 0 : report.repairedBytes(),
                    report == null ? "" : report.diskFailure(),
                    report == null ? ScrubReport.EMPTY : report.scrub()));
        }
        return statuses;
    }
}
