package io.keylane.coordinator.leader;

import io.keylane.coordinator.health.Symptom;
import io.keylane.coordinator.state.JobRecord;
import io.keylane.protocol.NodeEndpoint;
import io.keylane.protocol.message.ControlMessage.WorkerPhase;
import io.keylane.protocol.message.ControlMessage.WorkerRegistration;
import org.jspecify.annotations.Nullable;

/** What the leader knows about one worker process. */
final class WorkerSession {
    final NodeEndpoint endpoint;
    final long incarnation;
    final String graphFingerprint;
    final int taskCount;
    final FailureDetector detector;
    final WorkerHealth health = new WorkerHealth();

    /** Why the next attempt must not use this admitted process. */
    @Nullable
    Symptom exclusion;
    /** Null while the process is known only from the attempt. */
    @Nullable
    WorkerRegistration registration;
    /** Whether the process is alive and compatible with the job's state and with all other admitted processes. */
    boolean isAdmitted;
    /** Whether this leader has had a message from the process. */
    boolean hasReported;

    /** Why the process was refused; a refusal is final. */
    @Nullable
    String refusal;
    /** When the process registered, or returned after it was dead. */
    long arrivalNanos;

    long lastDirectiveNanos;

    /** When it was last sent an assignment, or -1. */
    long assignmentNanos = -1;

    WorkerPhase phase = WorkerPhase.COLD;
    /** When the process first reported that it leaves. */
    long leaveNanos;
    /** When it was last sent a warm-up assignment, or -1. */
    long warmUpNanos = -1;

    WorkerSession(
            LeaderContext context, NodeEndpoint endpoint, long incarnation, String graphFingerprint, int taskCount) {
        this.endpoint = endpoint;
        this.incarnation = incarnation;
        this.graphFingerprint = graphFingerprint;
        this.taskCount = taskCount;
        this.detector = new FailureDetector(context);
        this.arrivalNanos = context.clock.getNanos();
    }

    String getName() {
        return endpoint.name();
    }

    boolean isLeaving() {
        return phase == WorkerPhase.LEAVING;
    }

    boolean isMemberOf(JobRecord job) {
        return job.attempt().findWorker(getName(), incarnation) >= 0;
    }

    /** Returns whether the process ran before {@code job} stopped or failed, and so does not resume it. */
    boolean isKnownTo(JobRecord job) {
        return job.lifecycle().isKnown(incarnation)
                || (job.lifecycle().ignoresFormerWorkers() && registration != null && registration.hasHadAssignment());
    }

    /** A registration may be older than the process's first assignment. */
    boolean hasHadAssignment() {
        return assignmentNanos >= 0 || registration == null || registration.hasHadAssignment();
    }

    boolean hasSameGraph(WorkerSession other) {
        return graphFingerprint.equals(other.graphFingerprint)
                && (registration == null
                        || other.registration == null
                        || registration.schemas().equals(other.registration.schemas()));
    }
}
