package io.keylane.coordinator.state;

import io.keylane.api.function.Timer;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.Failure;
import io.keylane.protocol.MissedInputTracker;
import io.keylane.protocol.Placement;
import io.keylane.protocol.SkippedRecord;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.StateCatalog;
import io.keylane.protocol.StateSchema;
import io.keylane.protocol.message.ControlMessage.AssignedPartition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Derives the next revision of a {@link JobRecord} from one update. */
final class JobUpdater implements Change.JobUpdate.Handler {
    private final JobRecord job;
    private final List<CheckpointId> pins;
    private StateCatalog catalog;
    private StateCatalog storedCatalog;
    private String editProgress;
    private Placement placement;
    private Attempt attempt;
    private RecoveryPoint recoveryPoint;
    private long decidedEpoch;
    private Lifecycle lifecycle;
    private int replayFailureCount;
    private int stopRenewalCount;
    private List<SkippedRecord> skippedRecords;
    private List<StateSchema> importSchemas;
    private ReplayContext replayContext;
    private @Nullable LaneCommitState laneCommits;

    JobUpdater(JobRecord job) {
        this.job = job;
        pins = new ArrayList<>(job.pins());
        catalog = job.catalog();
        storedCatalog = job.storedCatalog();
        editProgress = job.editProgress();
        placement = job.placement();
        attempt = job.attempt();
        recoveryPoint = job.recoveryPoint();
        decidedEpoch = job.decidedEpoch();
        lifecycle = job.lifecycle();
        replayFailureCount = job.isReplaying() ? job.storedLifecycle().replayFailureCount() : 0;
        stopRenewalCount = job.storedLifecycle().stopRenewalCount();
        skippedRecords = job.skippedRecords();
        importSchemas = job.importSchemas();
        replayContext = job.getReplayContext();
        laneCommits = job.laneCommits();
    }

    JobRecord createRecord(long revision) {
        return new JobRecord(
                job.jobId(),
                job.name(),
                job.instanceId(),
                revision,
                catalog,
                storedCatalog,
                editProgress,
                placement,
                attempt,
                recoveryPoint,
                decidedEpoch,
                StoredLifecycle.encodeLifecycle(lifecycle, replayFailureCount, stopRenewalCount),
                List.copyOf(pins),
                skippedRecords,
                job.isImported(),
                importSchemas,
                replayContext.equals(ReplayContext.EMPTY) ? null : replayContext,
                laneCommits);
    }

    @Override
    public void handleStartAttempt(Change.StartAttempt start) {
        catalog = start.catalog();
        attempt = start.attempt();
        laneCommits = start.hasLaneCommits() ? LaneCommitState.INITIAL : null;
        replayContext = replayContext
                .withGraphFingerprint("")
                .withLifecycleBeforeCommand(
                        start.isCommand() ? StoredLifecycle.encodeLifecycle(job.getWorkerLifecycle()) : null);
        if (attempt.isContinuation()) {
            decidedEpoch = recoveryPoint.getHighestCommit().epoch();
            return;
        }
        recoveryPoint = recoveryPoint
                .withoutSources(job.listUncheckpointedSources())
                .withoutSources(attempt.addedSources())
                .withPositions(attempt.partitions().stream()
                        .map(AssignedPartition::position)
                        .toList())
                .withRemovalsOf(attempt);
        skippedRecords = skippedRecords.stream().filter(this::keepsInputOf).toList();
        List<String> oldOperators = storedCatalog.listOperators();
        List<String> newOperators = catalog.listOperators();
        if (start.suspendsRemovedOperators()) {
            oldOperators = storedCatalog.listDeclaredOperators();
            newOperators = catalog.listDeclaredOperators();
            recoveryPoint = suspendRemovedOperators(recoveryPoint, oldOperators, newOperators);
        }
        // An added operator needs its own watermark, and so does the end of input that is added to a finished job.
        if (!oldOperators.containsAll(newOperators)
                || recoveryPoint.finalEpoch() != job.recoveryPoint().finalEpoch()
                || (start.suspendsRemovedOperators() && hasInputAfterEnd(attempt))) {
            recoveryPoint = recoveryPoint.withRestartedWatermarks(oldOperators);
        }
        decidedEpoch = recoveryPoint.getAttemptParent().epoch();
        lifecycle = lifecycle.needsNewWorker()
                ? Lifecycle.Active.INITIAL
                : new Lifecycle.Active(lifecycle.failure(), lifecycle.failureCount());
    }

    @Override
    public void handleCompleteCheckpoint(Change.CompleteCheckpoint completion) {
        storedCatalog = catalog;
        recoveryPoint = recoveryPoint
                .advanceTo(completion, attempt, computeEpochOffset(completion))
                .applyDeferredWatermarks(job.skippedRecords());
        decidedEpoch = Math.max(decidedEpoch, completion.checkpoint().epoch());
        laneCommits = laneCommits == null ? null : laneCommits.advanceTo(completion);
        importSchemas = List.of();
        replayContext = completion.isReplayStep() ? replayContext : replayContext.withoutFailedRecords();
        if (completion.isPinned()) {
            pins.add(completion.checkpoint());
        }
    }

    @Override
    public void handleStartSeal(Change.StartSeal start) {
        laneCommits = Objects.requireNonNull(laneCommits).withPhase(LaneCommitState.Phase.SEALING);
    }

    @Override
    public void handleFinishSeal(Change.FinishSeal finish) {
        if (finish.completion() != null) {
            handleCompleteCheckpoint(finish.completion());
        }
        laneCommits = Objects.requireNonNull(laneCommits).withPhase(LaneCommitState.Phase.SEALED);
    }

    @Override
    public void handleDeclineCheckpoints(Change.DeclineCheckpoints decline) {
        decidedEpoch += decline.declined().size();
    }

    @Override
    public void handleChangePlacement(Change.ChangePlacement change) {
        placement = change.placement();
    }

    @Override
    public void handleHaltJob(Change.HaltJob halt) {
        lifecycle = halt.lifecycle();
        decidedEpoch += halt.declined().size();
        if (lifecycle.needsNewWorker()) {
            replayContext = replayContext.withLifecycleBeforeCommand(null);
        }
        Failure failure = lifecycle.failure();
        if (lifecycle instanceof Lifecycle.Stopped || halt.isOutputPublished()) {
            stopRenewalCount = Math.max(stopRenewalCount, halt.storedLifecycle().stopRenewalCount());
            recoveryPoint = recoveryPoint.withAllOutputPublished(halt.streams());
        } else if (failure != null && failure.partition() >= 0) {
            recordFailedRecord(failure);
        }
    }

    private void recordFailedRecord(Failure failure) {
        if (recoveryPoint.findLoggedVector() != null && !failure.source().isEmpty()) {
            replayContext = replayContext.addFailedRecord(failure);
        }
        var record = new SkippedRecord(failure.source(), failure.partition(), failure.offset(), 0);
        if (recoveryPoint.positions().stream()
                .anyMatch(position -> record.isInPartition(position) && !record.isCoveredBy(position))) {
            // It is new input of a flow that runs beside the replay.
            return;
        }
        if (job.isReplaying() && !failure.isFatal()) {
            replayFailureCount++;
        } else if (job.isReplaying() && !failure.source().isEmpty()) {
            // No attempt repeats a fatal failure by itself.
            replayFailureCount += JobRecord.MIN_BLOCKING_FAILURE_COUNT;
        }
    }

    @Override
    public void handleAddPin(Change.AddPin addition) {
        pins.add(job.getCompleted());
    }

    @Override
    public void handleReleasePin(Change.ReleasePin release) {
        pins.remove(release.checkpoint());
    }

    @Override
    public void handleStartEdit(Change.StartEdit start) {
        catalog = storedCatalog;
        recoveryPoint = recoveryPoint.withAllOutputPublished(recoveryPoint.streams());
        startAttemptWithoutWorkers();
    }

    @Override
    public void handleCommitEdit(Change.CommitEdit commit) {
        editProgress = commit.progress();
        if (commit.maxWatermark() != null) {
            storedCatalog = MissedInputTracker.markExpiredInput(
                    job.resolveStoredCatalog(), recoveryPoint.getWatermarks(), commit.maxWatermark());
            catalog = storedCatalog;
        }
        recoveryPoint = recoveryPoint.advanceTo(commit, storedCatalog);
        decidedEpoch = commit.checkpoint().epoch();
    }

    @Override
    public void handleSkipRecord(Change.SkipRecord skip) {
        skippedRecords =
                Stream.concat(skippedRecords.stream(), Stream.of(skip.record())).toList();
        replayFailureCount = 0;
        lifecycle = lifecycle instanceof Lifecycle.Stopped ? lifecycle : Lifecycle.Active.INITIAL;
        if (job.findLifecycleBeforeCommand() instanceof Lifecycle.Failed) {
            replayContext = replayContext.withLifecycleBeforeCommand(null);
        }
        startAttemptWithoutWorkers();
    }

    @Override
    public void handleRecordMergeProgress(Change.RecordMergeProgress merge) {
        attempt = attempt.withMergeProgress(merge.source(), merge.progress());
    }

    @Override
    public void handleRecordIncident(Change.RecordIncident addition) {
        // Only the IncidentHistory changes.
    }

    @Override
    public void handleRecordReturn(Change.RecordReturn addition) {
        // Only the IncidentHistory changes.
    }

    /** An operator that an earlier release removed has lost its timers up to the current watermark, so it stops there. */
    private RecoveryPoint suspendRemovedOperators(
            RecoveryPoint point, List<String> oldOperators, List<String> newOperators) {
        return point.withSuspendedOperators(storedCatalog.listOperators().stream()
                .filter(operator -> oldOperators.contains(operator)
                        ? !newOperators.contains(operator)
                        : !point.getEventTime().hasRemoval(operator))
                .toList());
    }

    /** A skip names an offset of one input, and must not apply to the input that replaces it. That of a stored record may have no position. */
    private boolean keepsInputOf(SkippedRecord skipped) {
        return findIdentity(recoveryPoint, skipped).equals(findIdentity(job.recoveryPoint(), skipped));
    }

    private static Optional<String> findIdentity(RecoveryPoint point, SkippedRecord skipped) {
        return point.positions().stream()
                .filter(skipped::isInPartition)
                .map(SourcePosition::identity)
                .findFirst();
    }

    /** Unlike the final epoch, the watermarks also show the end of input after an import or before the last timer. */
    private boolean hasInputAfterEnd(Attempt next) {
        return next.partitions().stream()
                        .anyMatch(partition -> !partition.position().hasEnded())
                && Arrays.stream(recoveryPoint.keyGroupWatermarks())
                        .anyMatch(watermark -> watermark == Timer.END_OF_INPUT_MILLIS);
    }

    private long computeEpochOffset(Change.CompleteCheckpoint completion) {
        if (completion.isReplayStep()) {
            return job.getEpochOffset() - (completion.checkpoint().epoch() - job.decidedEpoch());
        }
        return job.getEpochOffset() + (job.isPartial(completion.checkpoint()) ? 1 : 0);
    }

    private void startAttemptWithoutWorkers() {
        laneCommits = null;
        replayContext = replayContext.withGraphFingerprint(job.getLastGraphFingerprint());
        recoveryPoint = attempt.workers().isEmpty() ? recoveryPoint : recoveryPoint.withRemovalsOf(attempt);
        attempt = attempt.withoutWorkers(
                attempt.number() + 1, job.listUncheckpointedSources(), BroadcastSources.planEdit(job));
        decidedEpoch = recoveryPoint.getAttemptParent().epoch();
    }
}
