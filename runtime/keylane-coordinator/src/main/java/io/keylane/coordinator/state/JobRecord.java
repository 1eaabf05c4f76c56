package io.keylane.coordinator.state;

import io.keylane.coordinator.state.Change.CreateJob;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.EpochVector;
import io.keylane.protocol.LogReplay;
import io.keylane.protocol.MissedInputTracker;
import io.keylane.protocol.Placement;
import io.keylane.protocol.SkippedRecord;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.StateCatalog;
import io.keylane.protocol.StateSchema;
import io.keylane.protocol.message.ControlMessage.AssignedWorker;
import io.keylane.protocol.message.ControlMessage.Assignment;
import io.keylane.protocol.message.ControlMessage.AttemptRole;
import io.keylane.protocol.message.ControlMessage.Takeover;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of one job. Immutable.
 *
 * @param instanceId random, so that a job that is created again under its old name has other output streams
 * @param revision grows with each command; two job ids share none, so no command outlives the job that it was meant for
 * @param catalog that of the attempt
 * @param storedCatalog that of the last completed checkpoint; a job version that completes none leaves no trace in it
 * @param editProgress where an unfinished import continues
 * @param decidedEpoch the highest epoch of the attempt that is completed or declined; initially the parent's epoch
 * @param skippedRecords all that commands have named, also those that the job has passed
 * @param isImported whether an import or a restore has created the job
 * @param importSchemas what the version of that command declares; empty from the job's first checkpoint on
 * @param replayContext null if it is empty
 * @param laneCommits null if only Raft commits the epochs of the attempt
 */
public record JobRecord(
        int jobId,
        String name,
        String instanceId,
        long revision,
        StateCatalog catalog,
        StateCatalog storedCatalog,
        String editProgress,
        Placement placement,
        Attempt attempt,
        RecoveryPoint recoveryPoint,
        long decidedEpoch,
        StoredLifecycle storedLifecycle,
        List<CheckpointId> pins,
        List<SkippedRecord> skippedRecords,
        boolean isImported,
        List<StateSchema> importSchemas,
        @Nullable ReplayContext replayContext,
        @Nullable LaneCommitState laneCommits) {
    /** A job can apply 100 commands per second for 300 years. */
    private static final int REVISION_BITS = 40;

    /** Fewer failures of one replay may be transient, so commands wait for its end. */
    static final int MIN_BLOCKING_FAILURE_COUNT = 3;

    /** {@code retiredAttempt} is the last attempt of earlier jobs of this name, whose workers may still run. */
    static JobRecord create(int jobId, String name, CreateJob creation, int retiredAttempt) {
        return new JobRecord(
                jobId,
                name,
                creation.instanceId(),
                (long) jobId << REVISION_BITS,
                StateCatalog.EMPTY,
                StateCatalog.EMPTY,
                "",
                creation.placement(),
                Attempt.NONE.withoutWorkers(retiredAttempt, List.of(), null),
                RecoveryPoint.createInitial(creation.placement().getShardCount()),
                0,
                StoredLifecycle.encodeLifecycle(Lifecycle.Active.INITIAL),
                List.of(),
                List.of(),
                false,
                List.of(),
                null,
                null);
    }

    /** Returns the job that this import becomes. Its next attempt follows all that its name has had. */
    JobRecord finishImport(Change.FinishImport finish, int retiredAttempt) {
        return new JobRecord(
                jobId,
                ImportNames.toJobName(name),
                instanceId,
                revision + 1,
                finish.catalog(),
                finish.catalog(),
                "",
                placement,
                attempt.withoutWorkers(
                        Math.max(attempt.number(), retiredAttempt) + 1,
                        finish.formerPartitionCounts(),
                        List.of(),
                        null),
                recoveryPoint.withImportedInput(finish),
                decidedEpoch,
                StoredLifecycle.encodeLifecycle(Lifecycle.Active.INITIAL),
                List.of(),
                finish.skippedRecords(),
                true,
                finish.commandSchemas(),
                null,
                null);
    }

    public Lifecycle lifecycle() {
        return storedLifecycle.decodeLifecycle();
    }

    ReplayContext getReplayContext() {
        return replayContext == null ? ReplayContext.EMPTY : replayContext;
    }

    /** Returns that of the last attempt with workers, or is empty if that is unknown. */
    public String getLastGraphFingerprint() {
        return attempt.workers().isEmpty() ? getReplayContext().graphFingerprint() : attempt.graphFingerprint();
    }

    /** Returns null unless a command replays the exchange log, or has ended before that was finished. */
    public @Nullable Lifecycle findLifecycleBeforeCommand() {
        StoredLifecycle stored = getReplayContext().lifecycleBeforeCommand();
        return stored == null ? null : stored.decodeLifecycle();
    }

    /** Returns the lifecycle that decides which workers may resume the job. A command's attempt does not change it. */
    public Lifecycle getWorkerLifecycle() {
        return Objects.requireNonNullElse(findLifecycleBeforeCommand(), lifecycle());
    }

    public Lifecycle.FormerWorkers listFormerWorkersAfterCommand() {
        return getWorkerLifecycle()
                .formerWorkers()
                .addIncarnations(attempt.workers().stream()
                        .mapToLong(AssignedWorker::incarnation)
                        .toArray());
    }

    /** Returns the last completed checkpoint. */
    public CheckpointId getCompleted() {
        return recoveryPoint.checkpoint();
    }

    public boolean mayHaveCommittedAfter(@Nullable CheckpointId checkpoint) {
        return checkpoint != null && (getCompleted().isAfter(checkpoint) || mayHaveUnrecordedCommits());
    }

    public boolean hasAttemptCompletedCheckpoint() {
        return attempt.number() > 0 && getCompleted().attempt() == attempt.number();
    }

    /** Returns the sources for which {@code recoveryPoint} has only the positions at which the attempt started. */
    public List<String> listUncheckpointedSources() {
        // The commit of an editor reads no source.
        return hasAttemptCompletedCheckpoint() && !attempt.workers().isEmpty() ? List.of() : attempt.addedSources();
    }

    /** Returns the positions that a checkpoint or an import has set. Releases before 0.5.0 did not mark those of removed sources. */
    public List<SourcePosition> listCheckpointedPositions() {
        RecoveryPoint point = recoveryPoint.withoutSources(listUncheckpointedSources());
        return (attempt.workers().isEmpty() ? point : point.withRemovalsOf(attempt)).positions();
    }

    /** Returns {@code storedCatalog} with the input that release 0.4.0 may have omitted from its rolling states. */
    public StateCatalog resolveStoredCatalog() {
        return MissedInputTracker.markUnrecordedExpiry(storedCatalog, recoveryPoint.getWatermarks());
    }

    /** Returns the message that starts the attempt. Valid until the attempt has completed a checkpoint. */
    public Assignment toAssignment() {
        LogReplay replay = attempt.isContinuation() ? null : recoveryPoint.findPendingReplay();
        return createAssignment(
                attempt,
                new Takeover(
                        attempt.streamCount(),
                        recoveryPoint.outboxShards(),
                        recoveryPoint.publishedEpoch(),
                        recoveryPoint.streams(),
                        List.of(),
                        recoveryPoint.firstAttempt(),
                        recoveryPoint.deferredOutputs(),
                        AttemptRole.WORKERS),
                recoveryPoint.vector(),
                replay == null
                        ? null
                        : replay.withFailedRecords(getReplayContext().failedRecords()));
    }

    /** Returns an assignment that continues from the last completed checkpoint, and takes over no output. */
    public Assignment toWarmUpAssignment(Attempt warmUp) {
        return createAssignment(
                warmUp,
                new Takeover(warmUp.streamCount(), List.of(), getCompleted().epoch(), List.of()),
                null,
                null);
    }

    private Assignment createAssignment(
            Attempt assigned, Takeover takeover, @Nullable EpochVector vector, @Nullable LogReplay replay) {
        return new Assignment(
                jobId,
                instanceId,
                assigned.number(),
                vector == null ? getCompleted() : recoveryPoint.getAttemptParent(),
                assigned.workers(),
                assigned.keyGroupOwners(),
                recoveryPoint.keyGroupWatermarks(),
                assigned.partitions(),
                catalog,
                placement,
                takeover,
                recoveryPoint.getEventTime(),
                assigned.sinkPartitionCounts(),
                skippedRecords,
                assigned.formerPartitionCounts(),
                assigned.alignments(),
                assigned.isElastic(),
                vector,
                replay,
                assigned.lanes());
    }

    /** Returns whether {@code update} takes effect on this revision. */
    public boolean permitsUpdate(Change.JobUpdate update) {
        return !(lifecycle() instanceof Lifecycle.LogLost)
                && !(update.needsSeal() && mayHaveUnrecordedCommits())
                && update.advancesJob(this);
    }

    public boolean isInPhase(LaneCommitState.Phase phase) {
        return laneCommits != null && laneCommits.phase() == phase;
    }

    public boolean permitsLaneCommits() {
        return isInPhase(LaneCommitState.Phase.COMMITTING);
    }

    /** Returns whether lanes may have committed epochs after {@code recoveryPoint}. */
    public boolean mayHaveUnrecordedCommits() {
        return permitsLaneCommits() || isInPhase(LaneCommitState.Phase.SEALING);
    }

    /** See {@link RecoveryPoint#getDeletableEpoch}. A cut is aligned before the lanes have read each other's empty sections of it. */
    public long getDeletableEpoch() {
        long epoch = recoveryPoint.getDeletableEpoch();
        return mayHaveUnrecordedCommits()
                ? Math.min(epoch, Math.max(0, getCompleted().epoch() - 1))
                : epoch;
    }

    /** Returns whether the seal of the attempt has started or finished. */
    public boolean hasSeal() {
        return countSealEntries() > 0;
    }

    public int countSealEntries() {
        return isInPhase(LaneCommitState.Phase.SEALED) ? 2 : isInPhase(LaneCommitState.Phase.SEALING) ? 1 : 0;
    }

    /** Returns whether the attempt may trigger and complete further checkpoints. */
    public boolean permitsCheckpoints() {
        return lifecycle().isActive() && !hasSeal();
    }

    /** Returns, by shard, the lowest attempt that may stage; or no element if that is the current one for all. */
    public int[] computeShardFences() {
        int[] fences = new int[hasSeal() ? placement.getShardCount() : 0];
        Arrays.fill(fences, attempt.number() + 1);
        return fences;
    }

    /** Returns whether the history lists a commit of {@code checkpoint} as a partial one, after all decided epochs. */
    boolean isPartial(CheckpointId checkpoint) {
        return hasAttemptCompletedCheckpoint() && checkpoint.epoch() <= decidedEpoch;
    }

    boolean permitsCommit(CheckpointId checkpoint, int placementVersion, boolean isUnaligned) {
        return checkpoint.attempt() == attempt.number()
                && (checkpoint.epoch() > decidedEpoch
                        || (isUnaligned && checkpoint.equals(getCompleted()) && permitsPartialCheckpoint())
                        // A decline does not stop the commits of lanes.
                        || (isUnaligned
                                && mayHaveUnrecordedCommits()
                                && !getCompleted().isAfter(checkpoint)))
                && placementVersion >= recoveryPoint.placementVersion();
    }

    /** Returns whether a checkpoint may advance some workers without the lowest epoch. After a decline, the history would be out of order. */
    public boolean permitsPartialCheckpoint() {
        return attempt.isElastic()
                && hasAttemptCompletedCheckpoint()
                && recoveryPoint.replay() == null
                && !hasDeclinedCheckpoint();
    }

    /** Returns the epoch through which all records are applied that the current attempt's worker {@code nodeName} has logged, or 0. */
    public long computeAppliedEpoch(String nodeName) {
        EpochVector vector = recoveryPoint.vector();
        if (!hasAttemptCompletedCheckpoint() || vector == null) {
            return hasAttemptCompletedCheckpoint() && !isReplaying()
                    ? getCompleted().epoch()
                    : 0;
        }
        return IntStream.range(0, attempt.workers().size())
                .filter(index -> attempt.workers().get(index).endpoint().name().equals(nodeName))
                .mapToLong(vector::getLowestCursor)
                .min()
                .orElse(0);
    }

    /** Returns whether the attempt has yet to commit logged records of an earlier one. */
    public boolean isReplaying() {
        return recoveryPoint.findLoggedVector() != null
                && !attempt.isContinuation()
                && (recoveryPoint.replay() != null || !hasAttemptCompletedCheckpoint());
    }

    /**
     * Returns whether the attempt first commits an empty step of its replay, because a record has failed that. All shards then have one
     * epoch, at which they can be pinned and edited.
     */
    public boolean isReplayHeld() {
        return isReplaying()
                && recoveryPoint.vector() != null
                && (storedLifecycle.replayFailureCount() > 0
                        || !getReplayContext().failedRecords().isEmpty());
    }

    /**
     * Returns the flows whose sources may run beside the replay of the others. New input can fail the attempt, so none does after a failed
     * record, or in the attempt whose failure would block the replay.
     */
    public int[] listResumedFlows() {
        LogReplay replay = recoveryPoint.replay();
        return replay != null
                        && getReplayContext().failedRecords().isEmpty()
                        && storedLifecycle.replayFailureCount() < MIN_BLOCKING_FAILURE_COUNT - 1
                ? replay.listFinishedFlows()
                : new int[0];
    }

    /** See {@link LogReplay}. */
    public boolean permitsSecondReplayPass() {
        return recoveryPoint.replay() != null && recoveryPoint.replay().isFirstPassFinished();
    }

    /** Returns whether logged records keep failing the replay after one of its steps, and no attempt runs. */
    public boolean isReplayBlocked() {
        return isReplaying()
                && recoveryPoint.vector() == null
                && storedLifecycle.replayFailureCount() >= MIN_BLOCKING_FAILURE_COUNT
                && (lifecycle().needsNewWorker() || lifecycle() instanceof Lifecycle.BackingOff);
    }

    /** Returns whether all shards have one epoch, and no logged record that a worker could apply is pending. */
    public boolean isEditable() {
        return recoveryPoint.isAligned() || isReplayBlocked();
    }

    /** Returns what the history adds to the epochs of the attempt. */
    public long getEpochOffset() {
        return recoveryPoint.epochOffset() - (getAttemptEpoch() - getCompleted().epoch());
    }

    /** Returns whether the attempt has declined a checkpoint since the last completed one. */
    public boolean hasDeclinedCheckpoint() {
        return decidedEpoch > getAttemptEpoch();
    }

    /** Returns the epoch that all workers of the attempt have committed; initially the one that its first commit must exceed. */
    public long getAttemptEpoch() {
        if (hasAttemptCompletedCheckpoint()) {
            return getCompleted().epoch();
        }
        return (attempt.isContinuation() ? recoveryPoint.getHighestCommit() : recoveryPoint.getAttemptParent()).epoch();
    }

    /** Likewise for one worker. */
    public long getWorkerEpoch(int workerIndex) {
        return hasAttemptCompletedCheckpoint() ? recoveryPoint.getWorkerEpoch(workerIndex) : getAttemptEpoch();
    }

    public long computeCursorLag(int workerIndex) {
        EpochVector vector = recoveryPoint.vector();
        return vector == null || !hasAttemptCompletedCheckpoint() ? 0 : vector.computeCursorLag(workerIndex);
    }

    public JobRecord applyUpdate(Change.JobUpdate update) {
        JobUpdater updater = new JobUpdater(this);
        update.dispatchUpdate(updater);
        return updater.createRecord(revision + 1);
    }

    /** Returns {@code backup} with a revision that neither it nor this job has had. */
    JobRecord restoreBackup(JobRecord backup) {
        return new JobUpdater(backup).createRecord(Math.max(revision, backup.revision) + 1);
    }
}
