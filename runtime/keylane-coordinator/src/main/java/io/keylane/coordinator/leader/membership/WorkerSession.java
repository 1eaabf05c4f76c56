package io.keylane.coordinator.leader.membership;

import io.keylane.coordinator.health.Symptom;
import io.keylane.coordinator.leader.context.LeaderContext;
import io.keylane.coordinator.state.JobRecord;
import io.keylane.protocol.NodeEndpoint;
import io.keylane.protocol.message.ControlMessage.WorkerPhase;
import io.keylane.protocol.message.ControlMessage.WorkerRegistration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the leader knows about one worker process. */
public final class WorkerSession {
    final NodeEndpoint endpoint;
    public final long incarnation;
    final String graphFingerprint;
    final int taskCount;
    public final FailureDetector detector;
    public final WorkerHealth health = new WorkerHealth();

    /** Why the next attempt must not use this admitted process. */
    public @Nullable Symptom exclusion;
    /** Null while the process is known only from the attempt. */
    public @Nullable WorkerRegistration registration;
    /** Whether the process is alive and compatible with the job's state and with all other admitted processes. */
    public boolean isAdmitted;
    /** Whether this leader has had a message from the process. */
    public boolean hasReported;

    /** Why the process was refused; a refusal is final. */
    public @Nullable String refusal;

    /** Those of the refusal. */
    List<String> requiredSources = List.of();
    /** When the process registered, or returned after it was dead. */
    public long arrivalNanos;

    /** See {@link StopTime}. */
    long startNanos = Long.MAX_VALUE;

    boolean precedesStop;

    public long lastDirectiveNanos;

    /** When it was last sent an assignment, or -1. */
    long assignmentNanos = -1;

    public WorkerPhase phase = WorkerPhase.COLD;

    /** Whether the process is a command that only replays the exchange log, as the sole worker of an attempt. */
    public boolean isReplayTool;
    /** When the process first reported that it leaves. */
    public long leaveNanos;
    /** When it was last sent a warm-up assignment, or -1. */
    public long warmUpNanos = -1;

    WorkerSession(
            LeaderContext context, NodeEndpoint endpoint, long incarnation, String graphFingerprint, int taskCount) {
        this.endpoint = endpoint;
        this.incarnation = incarnation;
        this.graphFingerprint = graphFingerprint;
        this.taskCount = taskCount;
        this.detector = new FailureDetector(context);
        this.arrivalNanos = context.clock.getNanos();
    }

    public String getName() {
        return endpoint.name();
    }

    /** Returns the worker's tasks before it has merged them into execution units. */
    public int countConfiguredTasks() {
        return registration == null ? taskCount : Math.max(taskCount, registration.configuredTaskCount());
    }

    public boolean isLeaving() {
        return phase == WorkerPhase.LEAVING;
    }

    public boolean isMemberOf(JobRecord job) {
        return job.attempt().findWorker(getName(), incarnation) >= 0;
    }

    /** Returns whether the process ran before {@code job} stopped or failed, and so does not resume it. */
    public boolean isKnownTo(JobRecord job) {
        return precedesStop
                || job.getWorkerLifecycle()
                        .formerWorkers()
                        .includesProcess(incarnation, registration != null && registration.hasHadAssignment());
    }

    /** A registration may be older than the process's first assignment. */
    public boolean hasHadAssignment() {
        return assignmentNanos >= 0 || registration == null || registration.hasHadAssignment();
    }

    /** Is empty if the destination has none, or the registration has yet to arrive. */
    String getDestinationId() {
        return registration == null ? "" : registration.destinationId();
    }

    boolean hasOtherDestination(WorkerSession other) {
        return !getDestinationId().isEmpty()
                && !other.getDestinationId().isEmpty()
                && !getDestinationId().equals(other.getDestinationId());
    }

    boolean hasSameGraph(WorkerSession other) {
        return graphFingerprint.equals(other.graphFingerprint)
                && (registration == null
                        || other.registration == null
                        || (registration.schemas().equals(other.registration.schemas())
                                && registration
                                        .exchangeFingerprint()
                                        .equals(other.registration.exchangeFingerprint())));
    }
}
