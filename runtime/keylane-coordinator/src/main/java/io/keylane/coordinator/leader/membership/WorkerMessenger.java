package io.keylane.coordinator.leader.membership;

import io.keylane.coordinator.leader.context.LeaderContext;
import io.keylane.coordinator.planning.AttemptPlanner;
import io.keylane.coordinator.state.JobRecord;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.LaneSchedule;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.message.ControlMessage.AttemptRole;
import io.keylane.protocol.message.ControlMessage.Dismissal;
import io.keylane.protocol.message.ControlMessage.PlacementUpdate;
import io.keylane.protocol.message.ControlMessage.WarmUpAssignment;
import io.keylane.protocol.message.ControlMessage.WorkerDirective;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Sends the committed state of one job, and the leader's triggers, to the job's workers. */
public final class WorkerMessenger {
    /** The part of a directive that is not replicated. {@code getTriggeredEpoch} is lower for a worker that lags. */
    public record Progress(
            ToLongFunction<WorkerSession> getTriggeredEpoch,
            long alignedEpoch,
            boolean areSourcesPaused,

            @Nullable LaneSchedule schedule,
            long reportNumber) {
        public static final Progress NONE = new Progress(session -> 0, 0, false, null, 0);
    }

    private final LeaderContext context;
    private final WorkerRegistry workers;

    public WorkerMessenger(LeaderContext context, WorkerRegistry workers) {
        this.context = context;
        this.workers = workers;
    }

    public void broadcastAssignment(JobRecord job) {
        workers.getSessions().stream()
                .filter(session -> session.isMemberOf(job))
                .forEach(session -> sendAssignment(session, job));
    }

    /** Ignores the reports that have crossed the assignment: encoding it again for each would delay a large job's recovery. */
    public void repeatAssignment(WorkerSession session, JobRecord job) {
        if (session.assignmentNanos < 0
                || context.clock.hasElapsed(session.assignmentNanos, context.timeouts.disconnect())) {
            sendAssignment(session, job);
        }
    }

    private void sendAssignment(WorkerSession session, JobRecord job) {
        if (job.lifecycle().isActive() && !job.hasAttemptCompletedCheckpoint()) {
            session.assignmentNanos = context.clock.getNanos();
            AttemptRole commandRole = job.recoveryPoint().permitsDeferral(job.attempt())
                    ? AttemptRole.DEFERRING_COMMAND
                    : AttemptRole.COMMAND;
            context.sendJobMessage(
                    job,
                    session.getName(),
                    job.toAssignment()
                            .withLeaderState(
                                    context.state.listDiscardedInstanceIds(),
                                    session.isReplayTool ? commandRole : AttemptRole.WORKERS));
        }
    }

    public void sendWarmUp(WorkerSession session, JobRecord job) {
        if (session.registration != null) {
            context.sendJobMessage(
                    job,
                    session.getName(),
                    new WarmUpAssignment(job.toWarmUpAssignment(AttemptPlanner.planWarmUp(job, session.registration))));
        }
    }

    public void sendDismissal(WorkerSession session, @Nullable JobRecord job) {
        context.sendJobMessage(job, session.getName(), new Dismissal(session.incarnation));
    }

    public void sendPlacement(String workerName, JobRecord job) {
        context.sendJobMessage(job, workerName, new PlacementUpdate(job.jobId(), job.placement()));
    }

    public void broadcastDirectives(JobRecord job, Progress progress) {
        workers.getAdmitted().forEach(session -> sendDirective(session, job, progress));
    }

    public void sendDirective(WorkerSession session, @Nullable JobRecord job, Progress progress) {
        // A directive names no job, so it goes only to a process that has named this job itself.
        if (session.registration == null) {
            return;
        }
        session.lastDirectiveNanos = context.clock.getNanos();
        context.sendJobMessage(
                job,
                session.getName(),
                new WorkerDirective(
                        context.getDirectiveTerm(),
                        context.allocateSequenceNumber(),
                        job == null ? 0 : job.attempt().number(),
                        progress.getTriggeredEpoch().applyAsLong(session),
                        job == null ? CheckpointId.INITIAL : job.getCompleted(),
                        progress.areSourcesPaused(),
                        context.state.getIdentity().historyId(),
                        job == null ? "" : job.instanceId(),
                        progress.alignedEpoch(),
                        job == null ? new int[0] : job.recoveryPoint().computeWorkerLeads(),
                        job != null && job.isReplaying(),
                        job != null
                                && job.attempt().isContinuation()
                                && !job.hasAttemptCompletedCheckpoint()
                                && session.isMemberOf(job),
                        job != null && job.isReplayHeld(),
                        job == null ? Map.of() : computeSourceWatermarks(job),
                        job != null && job.permitsSecondReplayPass(),
                        job == null ? new int[0] : job.listResumedFlows(),
                        job != null && job.permitsLaneCommits(),
                        progress.schedule(),
                        progress.reportNumber(),
                        job == null ? 0 : job.computeAppliedEpoch(session.getName())));
    }

    private static Map<String, Long> computeSourceWatermarks(JobRecord job) {
        Map<String, Long> watermarks = new LinkedHashMap<>();
        job.attempt().alignments().forEach((source, plan) -> {
            if (!plan.boundaries().isEmpty()) {
                watermarks.put(
                        source,
                        job.recoveryPoint().positions().stream()
                                .filter(position -> position.source().equals(source))
                                .mapToLong(SourcePosition::getLastWatermark)
                                .reduce(Long.MIN_VALUE, Math::max));
            }
        });
        return watermarks;
    }
}
