package io.keylane.coordinator.leader;

import io.keylane.api.connector.MergeProgress;
import io.keylane.coordinator.leader.checkpoint.CheckpointTracker;
import io.keylane.coordinator.leader.context.LeaderContext;
import io.keylane.coordinator.leader.membership.ShardCapacity;
import io.keylane.coordinator.leader.membership.StorageRegistry;
import io.keylane.coordinator.leader.membership.WorkerExclusions;
import io.keylane.coordinator.leader.membership.WorkerRegistry;
import io.keylane.coordinator.leader.membership.WorkerSession;
import io.keylane.coordinator.planning.AttemptPlanner;
import io.keylane.coordinator.planning.CatalogPlanner;
import io.keylane.coordinator.planning.PositionPlanner;
import io.keylane.coordinator.state.Attempt;
import io.keylane.coordinator.state.Change;
import io.keylane.coordinator.state.Change.CreateJob;
import io.keylane.coordinator.state.Change.HaltJob;
import io.keylane.coordinator.state.Change.StartAttempt;
import io.keylane.coordinator.state.JobRecord;
import io.keylane.coordinator.state.Lifecycle;
import io.keylane.coordinator.state.StoredIncident;
import io.keylane.protocol.Failure;
import io.keylane.protocol.Placement;
import io.keylane.protocol.StateSchema;
import io.keylane.protocol.message.ControlMessage.AssignedWorker;
import io.keylane.protocol.message.ControlMessage.WorkerRegistration;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a job is created, and when its attempt ends and the next one starts.
 *
 * <p>A healthy attempt ends with a handover: its sources pause, and the next attempt starts when a last checkpoint is
 * published, so nothing is replayed. A handover is not replicated; a new leader derives it again.
 */
final class AttemptScheduler {
    private static final Logger LOG = LoggerFactory.getLogger(AttemptScheduler.class);

    /** A job without running workers waits for the expected ones for at most this many grace periods. */
    private static final int MAX_GRACE_FACTOR = 6;
    /** An attempt that has run for this many maximum back-offs resets the back-off. */
    private static final int BACKOFF_RESET_FACTOR = 3;

    private static final long MERGE_PROGRESS_INTERVAL_MILLIS = 5000;

    final RescalePolicy rescaling;
    final WorkerExclusions exclusions;
    private final LeaderContext context;
    private final WorkerRegistry workers;
    private final StorageRegistry storage;
    private final LaneScheduler lanes;
    /** When the current attempt started or was halted, or this leadership began. */
    private long phaseStartNanos;
    /** When the job last had no admitted worker. */
    private long lastEmptyNanos;
    /** The attempt that is handing over, or 0. */
    private int handoverAttempt;

    private long handoverStartNanos;
    private String handoverCause = "";

    AttemptScheduler(LeaderContext context, WorkerRegistry workers, StorageRegistry storage) {
        this.context = context;
        this.workers = workers;
        this.storage = storage;
        this.rescaling = new RescalePolicy(context, workers);
        this.exclusions = new WorkerExclusions(context, workers, storage);
        this.lanes = new LaneScheduler(context, exclusions);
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
        List<WorkerRegistration> registrations = getRegistrations(workers.getEligible());
        if (registrations.isEmpty()) {
            return null;
        }
        WorkerRegistration first = registrations.get(0);
        ShardCapacity capacity = new ShardCapacity(context, storage);
        int taskCount = first.taskCount() * Math.max(registrations.size(), context.settings.expectedWorkerCount());
        Placement placement = storage.planFirstPlacement(
                capacity.chooseKeyGroupCount(first.startPositions(), taskCount),
                first.startPositions(),
                lastEmptyNanos);
        if (placement == null) {
            return null;
        }
        String shortage = capacity.findShortage(placement);
        if (shortage != null) {
            workers.refuseAdmittedWorkers(shortage);
            return null;
        }
        RandomGenerator random = context.environment.createRandom();
        return new CreateJob(new UUID(random.nextLong(), random.nextLong()).toString(), placement);
    }

    /** Returns the halt that a reported failure requires, or null. */
    @Nullable
    HaltJob planFailure(JobRecord job, CheckpointTracker tracker) {
        Failure failure = tracker.findFailure();
        if (failure == null && job.recoveryPoint().isAligned()) {
            // A command first finishes its replay, so that the state can be read.
            failure = tracker.findOutputFailure();
        }
        if (failure == null
                || !(job.lifecycle().isActive()
                        || (failure.isFatal() && job.lifecycle() instanceof Lifecycle.BackingOff))) {
            return null;
        }
        return createFailureHalt(job, tracker, failure);
    }

    HaltJob createFailureHalt(JobRecord job, CheckpointTracker tracker, Failure failure) {
        int failureCount = getRecentFailureCount(job) + 1;
        return new HaltJob(
                failure.isFatal()
                        ? new Lifecycle.Failed(
                                failure,
                                failureCount,
                                job.findLifecycleBeforeCommand() == null
                                        ? listFormerWorkers(job)
                                        : job.listFormerWorkersAfterCommand())
                        : new Lifecycle.BackingOff(failure, failureCount),
                tracker.declineAll(job, "The attempt failed: " + StatusReporter.getFirstLine(failure.maskMessage())),
                tracker.getStreamPositions());
    }

    Lifecycle.FormerWorkers listFormerWorkers(JobRecord job) {
        // The waiting successors of leaving workers, such as those with a new graph, resume the job. So may excluded
        // workers.
        boolean isAbandoned = rescaling.isJobAbandoned(job);
        boolean awaitsExcludedWorker =
                isAbandoned && !workers.getAdmitted().stream().allMatch(WorkerSession::isLeaving);
        long[] knownIncarnations = LongStream.concat(
                        job.attempt().workers().stream().mapToLong(AssignedWorker::incarnation),
                        workers.getSessions().stream()
                                .filter(session -> !isAbandoned
                                        || session.isLeaving()
                                        || (!session.isAdmitted && session.hasHadAssignment()))
                                .mapToLong(session -> session.incarnation))
                .distinct()
                .toArray();
        return new Lifecycle.FormerWorkers(knownIncarnations, !awaitsExcludedWorker, 0);
    }

    /** Returns the start of the next attempt, a halt if its input was replaced, or null if none is due. */
    @Nullable
    Change planAttempt(JobRecord job, CheckpointTracker tracker, boolean isStopRequested) {
        String restartCause = findRestartCause(job);
        String cause = restartCause == null && job.lifecycle().isActive() && !isStopRequested
                ? findChangeCause(job, tracker)
                : restartCause;
        if (cause == null || !areWorkersReady(job) || !storage.hasQuorumReported(job)) {
            handoverAttempt = 0;
            return null;
        }
        Attempt continuation = isStopRequested || findHandoverCause(job) != null
                ? null
                : lanes.planMove(
                        job,
                        tracker,
                        rescaling.selectWorkers(job),
                        !exclusions.listIncidents(job).isEmpty());
        if (continuation != null) {
            return new StartAttempt(
                    continuation, job.catalog(), List.of(), exclusions.listUnrecordedIncidents(job), true, false, true);
        }
        if (restartCause == null && !advanceHandover(job, tracker, cause)) {
            return null;
        }
        if (job.mayHaveUnrecordedCommits()) {
            return new Change.StartSeal();
        }
        List<WorkerRegistration> registrations = getRegistrations(rescaling.selectWorkers(job));
        boolean isCommand = workers.findReplayTool(job) != null;
        Failure inputFailure = isCommand ? null : new PositionPlanner(job, registrations).findFailure();
        if (inputFailure != null) {
            return createFailureHalt(job, tracker, inputFailure);
        }
        Attempt attempt = isCommand
                ? AttemptPlanner.planReplay(job, registrations.get(0))
                : AttemptPlanner.planAttempt(
                        job,
                        registrations,
                        rescaling.load.getHistory(),
                        exclusions.computeSpeeds(),
                        !exclusions.listIncidents(job).isEmpty(),
                        tracker::isAlignmentFinished);
        List<StateSchema> schemas = registrations.get(0).schemas();
        Failure reusedSource = CatalogPlanner.findReusedSource(job, attempt, schemas);
        if (reusedSource != null) {
            return createFailureHalt(job, tracker, reusedSource);
        }
        Attempt started = context.settings.checkpoints().mode().isElastic(attempt)
                ? attempt.withElasticEpochs(
                        registrations.get(0).exchangeFingerprint(),
                        registrations.get(0).listSourceNames(),
                        registrations.stream().allMatch(WorkerRegistration::hasLocalRecovery))
                : attempt;
        return new StartAttempt(
                started,
                CatalogPlanner.planCatalog(job, attempt, schemas, context.environment.getEpochMillis()),
                tracker.declineAll(job, "The attempt ended: " + cause),
                exclusions.listUnrecordedIncidents(job),
                true,
                isCommand,
                started.isElastic());
    }

    /** Returns the record of a merge that has found its end or has run for another interval, or null. */
    public Change.@Nullable RecordMergeProgress planMergeProgress(JobRecord job, CheckpointTracker tracker) {
        for (String source : job.attempt().listMergedSources()) {
            MergeProgress stored = job.attempt().getAlignment(source).mergeProgress();
            MergeProgress reported = tracker.streamAlignmentReports(source)
                    .flatMap(report -> Stream.ofNullable(report.mergeProgress()))
                    .findFirst()
                    .orElse(stored);
            if (stored.endOffsets().isEmpty()
                    && (!reported.endOffsets().isEmpty()
                            || reported.elapsedMillis() - stored.elapsedMillis() >= MERGE_PROGRESS_INTERVAL_MILLIS)) {
                return new Change.RecordMergeProgress(source, reported);
            }
        }
        return null;
    }

    /** Returns the record of a lost worker if no next attempt can carry it now, because of a back-off or because no worker is left; or null. */
    Change.@Nullable RecordIncident planLossRecord(JobRecord job) {
        // Workers reach a new leader one by one.
        boolean isLossKnown = workers.getAdmitted().isEmpty()
                || (job.lifecycle() instanceof Lifecycle.BackingOff
                        && context.clock.hasElapsed(lastEmptyNanos, context.timeouts.disconnect()));
        return !isLossKnown || job.recoveryPoint().isFinished()
                ? null
                : exclusions.listUnrecordedIncidents(job).stream()
                        .filter(incident -> incident.cause() == StoredIncident.Cause.WORKER_LOST)
                        .findFirst()
                        .map(Change.RecordIncident::new)
                        .orElse(null);
    }

    /** Returns why the sources are paused for a handover, or null if they are not. */
    @Nullable
    String findHandoverCause(JobRecord job) {
        return handoverAttempt > 0 && handoverAttempt == job.attempt().number() ? handoverCause : null;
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

    /**
     * Returns whether the handover has finished, timed out or is unnecessary. After a timeout, the new attempt replays
     * input. A rebalance has no timeout: its cause recurs, so it could discard the same epochs for ever.
     */
    private boolean advanceHandover(JobRecord job, CheckpointTracker tracker, String cause) {
        boolean isRebalance = cause.equals(rescaling.load.findRebalanceCause(job));
        if (!isRebalance && !job.hasAttemptCompletedCheckpoint()) {
            return true;
        }
        if (findHandoverCause(job) == null) {
            LOG.info(
                    "Ending attempt={} of job='{}' at the next checkpoint: {}",
                    job.attempt().number(),
                    job.name(),
                    cause);
            handoverAttempt = job.attempt().number();
            handoverStartNanos = context.clock.getNanos();
            handoverCause = cause;
        }
        return tracker.isStopPublished(job)
                || (!isRebalance
                        && context.clock.hasElapsed(
                                handoverStartNanos,
                                context.settings.checkpoints().timeout()));
    }

    /** Returns why a healthy attempt should end, or null. */
    private @Nullable String findChangeCause(JobRecord job, CheckpointTracker tracker) {
        if (!hasPhaseTimedOut() && LaneScheduler.isMoving(job, tracker)) {
            return null;
        } else if (job.hasAttemptCompletedCheckpoint()
                && !job.isReplaying()
                && CatalogPlanner.hasExhaustedBackfill(job)) {
            return "a backfill has read all its input";
        }
        String rebalanceCause = lanes.findRebalanceCause(job);
        String cause = rescaling.findCause(job, tracker);
        return cause == null ? rebalanceCause : cause;
    }

    private boolean hasPhaseTimedOut() {
        return context.clock.hasElapsed(
                phaseStartNanos, context.settings.checkpoints().timeout());
    }

    /** Returns why a new attempt must start without a handover, or null. */
    private @Nullable String findRestartCause(JobRecord job) {
        if (job.lifecycle().needsNewWorker()) {
            return !workers.hasResumingWorker(job) && workers.findReplayTool(job) == null
                    ? null
                    : "a new worker process resumes the job";
        } else if (job.lifecycle() instanceof Lifecycle.BackingOff) {
            return context.clock.hasElapsed(phaseStartNanos, getBackoff(job)) ? "it failed" : null;
        } else if (job.attempt().workers().isEmpty()) {
            return "the job is new, or a command has changed its state";
        }
        return exclusions.listIncidents(job).stream()
                .map(StoredIncident::description)
                .findFirst()
                .orElse(job.hasSeal() ? Objects.requireNonNullElse(findHandoverCause(job), "it was sealed") : null);
    }

    private boolean areWorkersReady(JobRecord job) {
        List<WorkerSession> admitted = rescaling.selectWorkers(job);
        // An attempt on a suspected worker would probably need another one at once.
        if (admitted.isEmpty()
                || admitted.stream()
                        .anyMatch(session -> session.registration == null || session.detector.isSuspected())) {
            return false;
        }
        if (admitted.get(0).isReplayTool) {
            return true;
        } else if (job.getWorkerLifecycle().needsNewWorker() && !workers.hasResumingWorker(job)) {
            return false;
        }
        if (workers.getAdmitted().stream().anyMatch(session -> session.isMemberOf(job))) {
            // When the leader was cut off from all workers, they return one by one and the attempt can continue.
            return context.clock.hasElapsed(lastEmptyNanos, context.timeouts.disconnect());
        }
        // Many workers take longer to start than one grace period, so each arrival extends it.
        Duration grace = context.timeouts.startupGrace();
        return admitted.size() >= context.settings.expectedWorkerCount()
                || admitted.stream().allMatch(session -> context.clock.hasElapsed(session.arrivalNanos, grace))
                || context.clock.hasElapsed(lastEmptyNanos, grace.multipliedBy(MAX_GRACE_FACTOR));
    }

    private static List<WorkerRegistration> getRegistrations(List<WorkerSession> sessions) {
        return sessions.stream()
                .map(session -> session.registration)
                .filter(Objects::nonNull)
                .toList();
    }
}
