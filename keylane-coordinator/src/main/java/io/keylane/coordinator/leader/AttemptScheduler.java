package io.keylane.coordinator.leader;

import io.keylane.coordinator.admin.CheckpointSummary;
import io.keylane.coordinator.planning.AttemptPlanner;
import io.keylane.coordinator.planning.PlacementPlanner;
import io.keylane.coordinator.planning.StorageNodeView;
import io.keylane.coordinator.state.Change;
import io.keylane.coordinator.state.Change.CreateJob;
import io.keylane.coordinator.state.Change.HaltJob;
import io.keylane.coordinator.state.Change.StartAttempt;
import io.keylane.coordinator.state.JobRecord;
import io.keylane.coordinator.state.Lifecycle;
import io.keylane.protocol.Failure;
import io.keylane.protocol.Placement;
import io.keylane.protocol.message.ControlMessage.AssignedWorker;
import io.keylane.protocol.message.ControlMessage.WorkerRegistration;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Decides when a job is created, and when its attempt ends and the next one starts. */
final class AttemptScheduler {
    /** New workers wait for a completed checkpoint for at most this many join delays. */
    private static final int MAX_JOIN_DELAY_FACTOR = 5;
    /** An attempt that has run for this many maximum back-offs resets the back-off. */
    private static final int BACKOFF_RESET_FACTOR = 3;

    private final LeaderContext context;
    private final WorkerRegistry workers;
    private final StorageRegistry storage;
    /** When the current attempt started or was halted, or this leadership began. */
    private long phaseStartNanos;
    /** When the job last had no admitted worker. */
    private long lastEmptyNanos;

    AttemptScheduler(LeaderContext context, WorkerRegistry workers, StorageRegistry storage) {
        this.context = context;
        this.workers = workers;
        this.storage = storage;
        this.phaseStartNanos = context.clock.getNanos();
        this.lastEmptyNanos = phaseStartNanos;
    }

    void recordPhaseStart() {
        phaseStartNanos = context.clock.getNanos();
    }

    void recordWorkerCount() {
        if (workers.getAdmitted().isEmpty()) {
            lastEmptyNanos = context.clock.getNanos();
        }
    }

    @Nullable
    CreateJob planCreation() {
        List<WorkerRegistration> registrations = getRegistrations();
        List<StorageNodeView> nodes = storage.getViews(null).stream()
                .filter(StorageNodeView::isAvailable)
                .toList();
        if (registrations.isEmpty()
                || nodes.size() < Placement.REPLICA_COUNT
                || (nodes.size() < context.settings.expectedStorageNodeCount() && !hasGracePeriodElapsed())) {
            return null;
        }
        RandomGenerator random = context.environment.createRandom();
        return new CreateJob(
                new UUID(random.nextLong(), random.nextLong()).toString(),
                PlacementPlanner.createPlacement(workers.getKeyGroupCount(registrations.get(0), null), nodes));
    }

    /** Returns the halt that a reported failure requires, or null. */
    @Nullable
    HaltJob planFailure(JobRecord job, CheckpointTracker tracker) {
        Failure failure = tracker.findFailure();
        Lifecycle.Phase phase = job.lifecycle().phase();
        if (failure == null
                || !(job.lifecycle().isActive() || (failure.isFatal() && phase == Lifecycle.Phase.BACKING_OFF))) {
            return null;
        }
        return createHalt(
                job, tracker, failure.isFatal() ? Lifecycle.Phase.FAILED : Lifecycle.Phase.BACKING_OFF, failure);
    }

    HaltJob createHalt(JobRecord job, CheckpointTracker tracker, Lifecycle.Phase phase, @Nullable Failure failure) {
        long[] knownIncarnations = LongStream.concat(
                        job.attempt().workers().stream().mapToLong(AssignedWorker::incarnation),
                        workers.getSessions().stream().mapToLong(session -> session.incarnation))
                .distinct()
                .toArray();
        int failureCount = failure == null ? 0 : getRecentFailureCount(job) + 1;
        // After a lost log, the workers' epochs are not related to this log's.
        List<CheckpointSummary> declined = failure == null || phase == Lifecycle.Phase.LOG_LOST
                ? List.of()
                : tracker.declineAll(job, "The attempt failed: " + StatusReporter.getFirstLine(failure));
        return new HaltJob(new Lifecycle(phase, failure, failureCount, knownIncarnations), declined);
    }

    /** Returns the start of the next attempt, a halt if its input was replaced, or null if none is due. */
    @Nullable
    Change planAttempt(JobRecord job, CheckpointTracker tracker, boolean isAfterCheckpoint) {
        String cause = findRestartCause(job, isAfterCheckpoint);
        if (cause == null || !areWorkersReady(job) || !storage.hasQuorumReported(job.placement())) {
            return null;
        }
        List<WorkerRegistration> registrations = getRegistrations();
        Failure replacedInput = AttemptPlanner.findReplacedInput(job, registrations);
        if (replacedInput != null) {
            return createHalt(job, tracker, Lifecycle.Phase.FAILED, replacedInput);
        }
        return new StartAttempt(
                AttemptPlanner.planAttempt(job, registrations),
                job.catalog().withSchemas(registrations.get(0).schemas()),
                tracker.declineAll(job, "The attempt ended: " + cause));
    }

    /** Returns the consecutive failures, or 0 if the attempt has run long enough to reset the back-off. */
    int getRecentFailureCount(JobRecord job) {
        boolean isStable = job.lifecycle().isActive()
                && job.hasAttemptCompletedCheckpoint()
                && context.clock.hasElapsed(
                        phaseStartNanos, context.timeouts.maxBackoff().multipliedBy(BACKOFF_RESET_FACTOR));
        return isStable ? 0 : job.lifecycle().failureCount();
    }

    Duration getBackoff(JobRecord job) {
        int doublingCount = Math.min(job.lifecycle().failureCount() - 1, 20);
        Duration backoff = context.timeouts.initialBackoff().multipliedBy(1L << doublingCount);
        return backoff.compareTo(context.timeouts.maxBackoff()) < 0 ? backoff : context.timeouts.maxBackoff();
    }

    private @Nullable String findRestartCause(JobRecord job, boolean isAfterCheckpoint) {
        if (job.lifecycle().needsNewWorker()) {
            return workers.getAdmitted().stream()
                            .allMatch(session -> job.lifecycle().isKnown(session.incarnation))
                    ? null
                    : "a new worker process resumes the job";
        } else if (job.lifecycle().phase() == Lifecycle.Phase.BACKING_OFF) {
            return context.clock.hasElapsed(phaseStartNanos, getBackoff(job)) ? "it failed" : null;
        } else if (job.attempt().number() == 0) {
            return "the job is new";
        }
        AssignedWorker lostWorker = workers.findLostWorker(job.attempt());
        if (lostWorker != null) {
            return "worker '%s' was lost".formatted(lostWorker.endpoint().name());
        }
        // A worker registers only partitions that it adds to those of its attempt, so the counts suffice.
        int partitionCount = job.attempt().partitions().size();
        if (workers.getAdmitted().stream()
                .anyMatch(session -> session.registration != null
                        && session.registration.startPositions().size() > partitionCount)) {
            return "the input has new partitions";
        }
        // Directly after a checkpoint, the rollback is shortest.
        Duration joinDelay = context.timeouts.joinDelay().multipliedBy(isAfterCheckpoint ? 1 : MAX_JOIN_DELAY_FACTOR);
        return workers.getAdmitted().stream()
                .filter(session -> !isMember(job, session))
                .max(Comparator.comparingLong(session -> session.arrivalNanos))
                .filter(newest -> context.clock.hasElapsed(newest.arrivalNanos, joinDelay))
                .map(newest -> "worker '%s' joined".formatted(newest.getName()))
                .orElse(null);
    }

    private boolean areWorkersReady(JobRecord job) {
        List<WorkerSession> admitted = workers.getAdmitted();
        // An attempt on a suspected worker would probably need another one at once.
        if (admitted.isEmpty()
                || admitted.stream()
                        .anyMatch(session -> session.registration == null || session.detector.isSuspected())) {
            return false;
        }
        if (admitted.stream().anyMatch(session -> isMember(job, session))) {
            // When the leader was cut off from all workers, they return one by one and the attempt can continue.
            return context.clock.hasElapsed(lastEmptyNanos, context.timeouts.disconnect());
        }
        return admitted.size() >= context.settings.expectedWorkerCount() || hasGracePeriodElapsed();
    }

    private boolean hasGracePeriodElapsed() {
        return context.clock.hasElapsed(lastEmptyNanos, context.timeouts.startupGrace());
    }

    private static boolean isMember(JobRecord job, WorkerSession session) {
        return job.attempt().findWorker(session.getName(), session.incarnation) >= 0;
    }

    /** Returns the registrations of the admitted workers. */
    private List<WorkerRegistration> getRegistrations() {
        return workers.getAdmitted().stream()
                .map(session -> session.registration)
                .filter(Objects::nonNull)
                .toList();
    }
}
