package io.keylane.coordinator.leader;

import io.keylane.coordinator.leader.checkpoint.CheckpointTracker;
import io.keylane.coordinator.leader.context.LeaderContext;
import io.keylane.coordinator.leader.membership.WorkerExclusions;
import io.keylane.coordinator.leader.membership.WorkerSession;
import io.keylane.coordinator.leader.seal.RecordedLanes;
import io.keylane.coordinator.state.Attempt;
import io.keylane.coordinator.state.JobRecord;
import io.keylane.coordinator.state.RecoveryPoint;
import io.keylane.protocol.EpochVector;
import io.keylane.protocol.LaneTable;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.message.ControlMessage.AssignedPartition;
import io.keylane.protocol.message.ControlMessage.AssignedWorker;
import io.keylane.protocol.message.ControlMessage.EpochAcknowledgment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Plans the continuations of one job; see {@link LaneTable}. Where none is possible, the next attempt restarts all workers. */
final class LaneScheduler {
    /** A process that lags for this long with two lanes gets a handover. */
    private static final Duration MAX_HOST_LAG_TIME = Duration.ofSeconds(30);

    private final LeaderContext context;
    private final WorkerExclusions exclusions;

    /** When no process with a guest last had a backlog. */
    private long caughtUpNanos;

    LaneScheduler(LeaderContext context, WorkerExclusions exclusions) {
        this.context = context;
        this.exclusions = exclusions;
        caughtUpNanos = context.clock.getNanos();
    }

    /** Returns whether the last move is unfinished, so that a further one, or a handover, should wait. */
    static boolean isMoving(JobRecord job, CheckpointTracker tracker) {
        return job.attempt().isContinuation()
                && (!job.hasAttemptCompletedCheckpoint()
                        || !tracker.areTakeoversComplete()
                        || IntStream.range(0, job.attempt().workers().size())
                                .anyMatch(index -> !areRecordsRetained(job, index)));
    }

    @Nullable
    String findRebalanceCause(JobRecord job) {
        Attempt attempt = job.attempt();
        String laggingName = !attempt.isContinuation()
                ? null
                : IntStream.range(0, attempt.workers().size())
                        .filter(attempt::isGuest)
                        .mapToObj(
                                index -> attempt.workers().get(index).endpoint().name())
                        .filter(exclusions::isLagging)
                        .findFirst()
                        .orElse(null);
        if (laggingName == null) {
            caughtUpNanos = context.clock.getNanos();
        }
        return context.clock.hasElapsed(caughtUpNanos, MAX_HOST_LAG_TIME)
                ? "worker '%s' lags with the tasks of two workers".formatted(laggingName)
                : null;
    }

    /**
     * Returns the attempt that moves the one lane whose process is not among {@code sessions}, or else a guest to an idle process; or null.
     *
     * @param isRecovery whether that process is lost or excluded. One that leaves gets a handover, which balances the others
     */
    @Nullable
    Attempt planMove(JobRecord job, CheckpointTracker tracker, List<WorkerSession> sessions, boolean isRecovery) {
        Attempt attempt = job.attempt();
        // An aligned epoch admits uncommitted records, which a move would repeat.
        if (attempt.lanes() == null
                || job.laneCommits() == null
                || !job.lifecycle().isActive()
                || !job.permitsPartialCheckpoint()
                || job.recoveryPoint().vector() == null
                || tracker.getAlignedEpoch() > job.getAttemptEpoch()) {
            return null;
        }
        Set<Long> incarnations =
                sessions.stream().map(session -> session.incarnation).collect(Collectors.toSet());
        int[] orphanIndexes = IntStream.range(0, attempt.workers().size())
                .filter(index ->
                        !incarnations.contains(attempt.workers().get(index).incarnation()))
                .toArray();
        if (orphanIndexes.length != (isRecovery ? 1 : 0)) {
            return null;
        }
        int index = isRecovery
                ? orphanIndexes[0]
                : IntStream.range(0, attempt.workers().size())
                        .filter(attempt::isGuest)
                        .findFirst()
                        .orElse(-1);
        WorkerSession host = index < 0 ? null : selectHost(job, index, sessions, isRecovery);
        return host == null || !areRecordsRetained(job, index) ? null : createContinuation(job, index, host);
    }

    /** A sender retains only what it has sent from its current process. */
    private static boolean areRecordsRetained(JobRecord job, int receiverIndex) {
        EpochVector vector = job.recoveryPoint().vector();
        LaneTable lanes = Objects.requireNonNull(job.attempt().lanes());
        return vector == null
                || IntStream.range(0, lanes.lanes().size())
                        .allMatch(sender -> vector.workers().get(receiverIndex).getCursor(sender)
                                >= lanes.getLane(sender).parentEpoch());
    }

    /** Prefers an idle process, then one without a backlog, then the fastest. */
    private @Nullable WorkerSession selectHost(
            JobRecord job, int index, List<WorkerSession> sessions, boolean mayBeGuest) {
        Attempt attempt = job.attempt();
        Map<String, Double> speeds = exclusions.computeSpeeds();
        return sessions.stream()
                .filter(session -> session.registration != null
                        && session.registration.hasLocalRecovery()
                        && session.registration.graphFingerprint().equals(attempt.graphFingerprint())
                        && session.registration.taskCount()
                                == attempt.workers().get(index).tasks().length)
                .filter(session -> !session.isMemberOf(job)
                        || (mayBeGuest && attempt.findLane(session.getName(), session.incarnation, true) < 0))
                .min(Comparator.comparing((WorkerSession session) -> session.isMemberOf(job))
                        .thenComparing(session -> exclusions.isLagging(session.getName()))
                        .thenComparingDouble(session -> -speeds.getOrDefault(session.getName(), 0.0)))
                .orElse(null);
    }

    private static Attempt createContinuation(JobRecord job, int index, WorkerSession host) {
        EpochAcknowledgment acknowledgment = RecordedLanes.rebuildAcknowledgment(job, index);
        Attempt attempt = job.attempt();
        RecoveryPoint point = job.recoveryPoint();
        List<AssignedWorker> workers = new ArrayList<>(attempt.workers());
        workers.set(
                index,
                new AssignedWorker(
                        Objects.requireNonNull(host.registration).endpoint(),
                        host.incarnation,
                        workers.get(index).tasks()));
        Map<Map.Entry<String, Integer>, SourcePosition> positions = point.positions().stream()
                .collect(Collectors.toMap(LaneScheduler::toPartitionKey, position -> position));
        List<AssignedPartition> partitions = attempt.partitions().stream()
                .map(partition -> new AssignedPartition(
                        Objects.requireNonNull(positions.get(toPartitionKey(partition.position()))), partition.task()))
                .toList();
        var lane = new LaneTable.Lane(
                attempt.number() + 1, point.getAttemptParent().epoch(), host.isMemberOf(job));
        return attempt.createContinuation(
                workers,
                partitions,
                Objects.requireNonNull(attempt.lanes()).withMovedLane(index, lane, acknowledgment));
    }

    private static Map.Entry<String, Integer> toPartitionKey(SourcePosition position) {
        return Map.entry(position.source(), position.partition());
    }
}
