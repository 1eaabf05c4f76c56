package io.keylane.coordinator.leader;

import io.keylane.api.connector.PartitionBoundary;
import io.keylane.coordinator.leader.checkpoint.CheckpointTracker;
import io.keylane.coordinator.leader.context.LeaderContext;
import io.keylane.coordinator.leader.membership.WorkerRegistry;
import io.keylane.coordinator.leader.membership.WorkerSession;
import io.keylane.coordinator.planning.AttemptPlanner;
import io.keylane.coordinator.state.JobRecord;
import io.keylane.protocol.AlignmentPlan;
import io.keylane.protocol.message.ControlMessage;
import io.keylane.protocol.message.ControlMessage.WorkerPhase;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Decides which workers the next attempt of one job gets, and when a healthy attempt should end. */
final class RescalePolicy {
    /** A leaving worker waits for others that join or leave for at most this many join delays. */
    private static final int MAX_LEAVE_DELAY_FACTOR = 3;
    /** A joining worker waits for its own warm-up and for other workers for at most this many join delays. */
    private static final int MAX_JOIN_DELAY_FACTOR = 60;

    /** The workers of a zone return one by one, and before its brokers and storage nodes have caught up. */
    private static final int GROUP_JOIN_DELAY_FACTOR = 10;

    final LoadMonitor load;
    private final LeaderContext context;
    private final WorkerRegistry workers;

    RescalePolicy(LeaderContext context, WorkerRegistry workers) {
        this.context = context;
        this.workers = workers;
        this.load = new LoadMonitor(context);
    }

    /** Returns the workers of the next attempt. Those in their warm-up are included only if no member remains. */
    List<WorkerSession> selectWorkers(JobRecord job) {
        WorkerSession tool = workers.findReplayTool(job);
        if (tool != null) {
            return List.of(tool);
        }
        List<WorkerSession> eligible = workers.getEligible();
        if (!job.recoveryPoint().deferredOutputs().isEmpty()) {
            // Only one worker can order the takeovers of all streams.
            return eligible.stream()
                    .sorted(Comparator.comparing(session -> !session.isMemberOf(job)))
                    .limit(1)
                    .toList();
        }
        return eligible.stream().anyMatch(session -> session.isMemberOf(job))
                ? eligible.stream()
                        .filter(session -> !isWarmingUp(session, job))
                        .toList()
                : eligible;
    }

    /** Returns whether the attempt's workers all leave and none replaces them, or its worker is a command. That stops the job. */
    boolean isJobAbandoned(JobRecord job) {
        return job.lifecycle().isActive()
                && !job.attempt().workers().isEmpty()
                && (workers.getEligible().isEmpty() || workers.isReplayToolRunning(job))
                && !workers.getAdmitted().isEmpty();
    }

    /** Returns whether {@code session} should get a warm-up assignment now, and records that it has. */
    boolean beginWarmUp(WorkerSession session, JobRecord job) {
        boolean isDue = session.phase == WorkerPhase.COLD
                && !session.isReplayTool
                && session.isAdmitted
                && session.exclusion == null
                && !session.isMemberOf(job)
                && job.lifecycle().isActive()
                && !job.attempt().workers().isEmpty()
                && load.needsWarmUp(job)
                && (session.warmUpNanos < 0
                        || context.clock.hasElapsed(session.warmUpNanos, context.timeouts.joinDelay()));
        if (isDue) {
            session.warmUpNanos = context.clock.getNanos();
        }
        return isDue;
    }

    /** Returns why the attempt should hand over to a new one, or null. */
    @Nullable
    String findCause(JobRecord job, CheckpointTracker tracker) {
        if (!job.recoveryPoint().deferredOutputs().isEmpty()
                && selectWorkers(job).stream().allMatch(session -> session.isMemberOf(job))) {
            return null;
        }
        List<ControlMessage.WorkerRegistration> registrations = selectWorkers(job).stream()
                .map(session -> session.registration)
                .filter(Objects::nonNull)
                .toList();
        if (AttemptPlanner.canReadNewPartitions(job, registrations)) {
            return "the input has new partitions";
        }
        if (registrations.stream()
                .anyMatch(registration -> ControlMessage.WorkerRegistration.hasNewPartitions(
                        registration.sinkPartitionCounts(), job.attempt().sinkPartitionCounts()))) {
            return "the output has new partitions";
        }
        if (job.attempt().alignments().keySet().stream().anyMatch(source -> hasReachedBoundary(job, source))) {
            return "the input has reached a planned addition of partitions";
        }
        if (AttemptPlanner.needsMerge(job, registrations)) {
            return "a producer has kept the partition count before a planned addition";
        }
        List<String> mergedSources = job.attempt().listMergedSources();
        if (mergedSources.stream().anyMatch(tracker::isAlignmentFinished)) {
            return "the input is past the keys that added partitions have moved";
        }
        List<WorkerSession> changing = workers.getAdmitted().stream()
                .filter(session -> !session.isReplayTool
                        && session.isMemberOf(job) == session.isLeaving()
                        && (session.isLeaving() || session.exclusion == null))
                .toList();
        if (changing.isEmpty()) {
            // No layout relieves the only reader of a source.
            boolean hasSequentialSource = registrations.stream()
                    .anyMatch(registration -> !registration.sequentialSources().isEmpty());
            return mergedSources.isEmpty() && !hasSequentialSource ? load.findRebalanceCause(job) : null;
        }
        if (changing.stream().noneMatch(WorkerSession::isLeaving) && hasMergeBacklog(job, tracker)) {
            return null;
        }
        boolean isSettled = changing.stream()
                .allMatch(session -> hasWaited(session, returnsWithOthers(session, job) ? GROUP_JOIN_DELAY_FACTOR : 1)
                        && !isWarmingUp(session, job));
        return changing.stream()
                .filter(session -> isSettled
                        || hasWaited(session, session.isLeaving() ? MAX_LEAVE_DELAY_FACTOR : MAX_JOIN_DELAY_FACTOR))
                .findFirst()
                .map(session -> "worker '%s' %s".formatted(session.getName(), session.isLeaving() ? "left" : "joined"))
                .orElse(null);
    }

    boolean isWarmingUp(WorkerSession session, JobRecord job) {
        return session.phase == WorkerPhase.COLD
                && session.warmUpNanos >= 0
                && !session.isMemberOf(job)
                && !job.lifecycle().needsNewWorker()
                && !hasWaited(session, MAX_JOIN_DELAY_FACTOR);
    }

    /** Returns whether joining workers wait: they do not speed up a merge, and a new attempt would scan its backlog again. */
    public static boolean hasMergeBacklog(JobRecord job, CheckpointTracker tracker) {
        return job.attempt().listMergedSources().stream()
                .flatMap(tracker::streamAlignmentReports)
                .anyMatch(ControlMessage.AlignmentReport::hasBacklog);
    }

    /** Returns whether a completed checkpoint covers all offsets of the next boundary of {@code source}. */
    private static boolean hasReachedBoundary(JobRecord job, String source) {
        List<PartitionBoundary> boundaries = job.attempt().getAlignment(source).boundaries();
        return !boundaries.isEmpty()
                && AlignmentPlan.countRemainingOffsets(
                                source,
                                job.recoveryPoint().positions(),
                                boundaries.get(0).offsets())
                        == 0;
    }

    /** Returns whether {@code session} is one of several absent workers that were lost together, up to half of all. */
    private boolean returnsWithOthers(WorkerSession session, JobRecord job) {
        long absentCount = context.state.getIncidents(job.name()).listNodesLostWith(session.getName()).stream()
                .filter(name -> !job.attempt().hasWorkerName(name))
                .count();
        return !session.isLeaving()
                && absentCount > 1
                && absentCount <= job.attempt().workers().size();
    }

    private boolean hasWaited(WorkerSession session, int joinDelayCount) {
        return context.clock.hasElapsed(
                session.isLeaving() ? session.leaveNanos : session.arrivalNanos,
                context.timeouts.joinDelay().multipliedBy(joinDelayCount));
    }
}
