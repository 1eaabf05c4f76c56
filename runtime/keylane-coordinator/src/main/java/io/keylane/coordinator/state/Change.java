package io.keylane.coordinator.state;

import io.keylane.api.connector.MergeProgress;
import io.keylane.coordinator.admin.SavepointLocation;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.EpochSummary;
import io.keylane.protocol.EventTimeState;
import io.keylane.protocol.ImportOrigin;
import io.keylane.protocol.LogReplay;
import io.keylane.protocol.Placement;
import io.keylane.protocol.RecordCount;
import io.keylane.protocol.SkippedRecord;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.StateCatalog;
import io.keylane.protocol.StateSchema;
import io.keylane.protocol.StreamPosition;
import io.keylane.protocol.WorkerEpoch;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A transition of the {@link ClusterState}. The names of these records are stored, as checksums. */
public sealed interface Change {
    /** Has one method per change, so that the compiler finds each dispatch that lacks one. */
    interface Visitor<R> {
        R visitJobUpdate(JobUpdate update);

        R visitCreateJob(CreateJob creation);

        R visitDeleteJob(DeleteJob deletion);

        R visitFinishImport(FinishImport finish);

        R visitReplaceImport(ReplaceImport replacement);

        R visitRestoreJob(RestoreJob restoration);

        R visitMergeClusterRecord(MergeClusterRecord merge);

        R visitDecommissionNode(DecommissionNode change);

        R visitRecordZone(RecordZone change);

        R visitRecordFormerHolders(RecordFormerHolders change);

        R visitRegisterSavepoint(RegisterSavepoint change);

        R visitRecordErasure(RecordErasure change);

        R visitSetRecordHolders(SetRecordHolders change);

        R visitRecordCoordinators(RecordCoordinators change);
    }

    <R> R accept(Visitor<R> visitor);

    /** Returns whether this change can alter the {@link ClusterRecord}. */
    default boolean affectsClusterRecord() {
        return true;
    }

    /** Returns the checkpoint that this change completes, or null. */
    default @Nullable CompleteCheckpoint findCompletion() {
        return null;
    }

    /** A change within the {@link JobRecord} of an existing job. */
    sealed interface JobUpdate extends Change {
        /** Has one method per update, as {@link Visitor} has. */
        interface Handler {
            void handleStartAttempt(StartAttempt start);

            void handleCompleteCheckpoint(CompleteCheckpoint completion);

            void handleDeclineCheckpoints(DeclineCheckpoints decline);

            void handleChangePlacement(ChangePlacement change);

            void handleHaltJob(HaltJob halt);

            void handleAddPin(AddPin addition);

            void handleReleasePin(ReleasePin release);

            void handleStartEdit(StartEdit start);

            void handleCommitEdit(CommitEdit commit);

            void handleSkipRecord(SkipRecord skip);

            void handleRecordMergeProgress(RecordMergeProgress merge);

            void handleRecordIncident(RecordIncident addition);

            void handleRecordReturn(RecordReturn addition);

            void handleStartSeal(StartSeal start);

            void handleFinishSeal(FinishSeal finish);
        }

        void dispatchUpdate(Handler handler);

        /** Returns whether this update keeps the attempts, checkpoints and placements of {@code job} moving forward. */
        default boolean advancesJob(JobRecord job) {
            return true;
        }

        /** Returns whether this update takes the recovery point for the job's state, so that all commits of lanes must be recorded. */
        default boolean needsSeal() {
            return false;
        }

        /** Returns the checkpoints that this update declines. */
        default List<StoredCheckpoint> declined() {
            return List.of();
        }

        @Override
        default boolean affectsClusterRecord() {
            return false;
        }

        @Override
        default <R> R accept(Visitor<R> visitor) {
            return visitor.visitJobUpdate(this);
        }
    }

    record CreateJob(String instanceId, Placement placement) implements Change {
        @Override
        public <R> R accept(Visitor<R> visitor) {
            return visitor.visitCreateJob(this);
        }
    }

    /**
     * Fences all earlier attempts, and commits the start positions of new partitions before any task reads them.
     *
     * @param declined the open checkpoints of the previous attempt
     * @param suspendsRemovedOperators false in the entries of releases before 0.3.0, whose workers deleted such timers
     * @param isCommand whether a command runs the attempt, only to replay the exchange log
     * @param hasLaneCommits whether its lanes commit by their storage quorum; false before release 0.6.0
     */
    record StartAttempt(
            Attempt attempt,
            StateCatalog catalog,
            List<StoredCheckpoint> declined,
            List<StoredIncident> incidents,
            boolean suspendsRemovedOperators,
            boolean isCommand,
            boolean hasLaneCommits)
            implements JobUpdate {

        @Override
        public boolean needsSeal() {
            return true;
        }

        @Override
        public boolean advancesJob(JobRecord job) {
            return attempt.number() == job.attempt().number() + 1;
        }

        @Override
        public void dispatchUpdate(Handler handler) {
            handler.handleStartAttempt(this);
        }
    }

    /**
     * The commit point of a checkpoint and of all earlier epochs of its attempt.
     *
     * @param taskWatermarks the effective watermark of each task of the attempt
     * @param summary null in the entries of the first release
     * @param workerEpochs empty if the checkpoint is aligned; otherwise {@code checkpoint} has their lowest epoch
     * @param replayPositions see {@link LogReplay}; empty unless the commit is a step of one, which reads no input and is no checkpoint
     * @param defersTakeover whether the attempt has left earlier output to a later one; see {@link RecoveryPoint#deferredOutputs}
     * @param deferredKeys see {@link LogReplay}
     * @param laneRecordCounts see {@link LaneCommitState}; empty without one
     */
    record CompleteCheckpoint(
            CheckpointId checkpoint,
            List<SourcePosition> positions,
            long[] taskWatermarks,
            int placementVersion,
            long publishedEpoch,
            boolean isPinned,
            long triggerEpochMillis,
            long completionEpochMillis,
            long durationMillis,
            @Nullable EpochSummary summary,
            List<StreamPosition> streams,
            long visibleEpoch,
            List<WorkerEpoch> workerEpochs,
            long[] replayPositions,
            boolean defersTakeover,
            List<LogReplay.DeferredKey> deferredKeys,
            List<List<RecordCount>> laneRecordCounts)
            implements JobUpdate {
        @Override
        public CompleteCheckpoint findCompletion() {
            return this;
        }

        public boolean isReplayStep() {
            return replayPositions.length > 0;
        }

        CompleteCheckpoint withInput(List<SourcePosition> newPositions, long[] newTaskWatermarks) {
            return new CompleteCheckpoint(
                    checkpoint,
                    newPositions,
                    newTaskWatermarks,
                    placementVersion,
                    publishedEpoch,
                    isPinned,
                    triggerEpochMillis,
                    completionEpochMillis,
                    durationMillis,
                    summary,
                    streams,
                    visibleEpoch,
                    workerEpochs,
                    replayPositions,
                    defersTakeover,
                    deferredKeys,
                    laneRecordCounts);
        }

        @Override
        public boolean advancesJob(JobRecord job) {
            return job.permitsCheckpoints() && job.permitsCommit(checkpoint, placementVersion, !workerEpochs.isEmpty());
        }

        @Override
        public void dispatchUpdate(Handler handler) {
            handler.handleCompleteCheckpoint(this);
        }
    }

    /** The stored form of a {@link CompleteCheckpoint}, with a few bytes per partition and task. It is never applied. */
    record PackedCheckpoint(CompleteCheckpoint withoutInput, List<PositionRun> positions, long[] taskWatermarkDeltas)
            implements Change {

        static PackedCheckpoint packCheckpoint(CompleteCheckpoint completion) {
            return new PackedCheckpoint(
                    completion.withInput(List.of(), new long[0]),
                    PositionRun.packPositions(completion.positions()),
                    Runs.computeDeltas(completion.taskWatermarks()));
        }

        CompleteCheckpoint unpackCheckpoint() {
            return withoutInput.withInput(PositionRun.unpackPositions(positions), Runs.sumDeltas(taskWatermarkDeltas));
        }

        @Override
        public <R> R accept(Visitor<R> visitor) {
            return unpackCheckpoint().accept(visitor);
        }
    }

    /** Records checkpoints that have timed out. None of them completes afterwards, except as an ancestor. */
    record DeclineCheckpoints(List<StoredCheckpoint> declined) implements JobUpdate {
        @Override
        public boolean advancesJob(JobRecord job) {
            return !job.hasSeal();
        }

        @Override
        public void dispatchUpdate(Handler handler) {
            handler.handleDeclineCheckpoints(this);
        }
    }

    record ChangePlacement(Placement placement) implements JobUpdate {
        @Override
        public boolean advancesJob(JobRecord job) {
            return placement.version() == job.placement().version() + 1;
        }

        @Override
        public void dispatchUpdate(Handler handler) {
            handler.handleChangePlacement(this);
        }
    }

    /**
     * Ends the checkpoints of the current attempt.
     *
     * @param isOutputPublished whether all committed output is published, which {@link Lifecycle.Stopped} implies anyway
     */
    record HaltJob(
            StoredLifecycle storedLifecycle,
            List<StoredCheckpoint> declined,
            List<StreamPosition> streams,
            boolean isOutputPublished)
            implements JobUpdate {
        public HaltJob(Lifecycle lifecycle, List<StoredCheckpoint> declined, List<StreamPosition> streams) {
            this(StoredLifecycle.encodeLifecycle(lifecycle), declined, streams, false);
        }

        /** Ends a command's attempt whose output is published. The job returns to its halt, or else any worker resumes it. */
        public static HaltJob endCommand(JobRecord job, List<StreamPosition> streams) {
            Lifecycle.FormerWorkers formerWorkers = job.listFormerWorkersAfterCommand();
            Lifecycle lifecycle = job.findLifecycleBeforeCommand() instanceof Lifecycle.Failed failed
                    ? new Lifecycle.Failed(
                            job.lifecycle() instanceof Lifecycle.BackingOff later ? later.failure() : failed.failure(),
                            failed.failureCount(),
                            formerWorkers)
                    : new Lifecycle.StoppedByRequest(formerWorkers);
            return new HaltJob(StoredLifecycle.encodeLifecycle(lifecycle), List.of(), streams, true);
        }

        /** The command carries the count, so that a replay of an earlier release's stops agrees with its snapshots. */
        public static HaltJob renewStop(JobRecord job, Lifecycle renewed) {
            int renewalCount = job.storedLifecycle().stopRenewalCount() + 1;
            return new HaltJob(
                    StoredLifecycle.encodeLifecycle(renewed, 0, renewalCount),
                    List.of(),
                    job.recoveryPoint().streams(),
                    false);
        }

        public Lifecycle lifecycle() {
            return storedLifecycle.decodeLifecycle();
        }

        @Override
        public boolean needsSeal() {
            return !(lifecycle() instanceof Lifecycle.LogLost);
        }

        @Override
        public void dispatchUpdate(Handler handler) {
            handler.handleHaltJob(this);
        }
    }

    /** Makes the replicas refuse the segments of the current attempt, so that the commits of its lanes can be found. */
    record StartSeal() implements JobUpdate {
        @Override
        public boolean advancesJob(JobRecord job) {
            return job.isInPhase(LaneCommitState.Phase.COMMITTING);
        }

        @Override
        public void dispatchUpdate(Handler handler) {
            handler.handleStartSeal(this);
        }
    }

    /** @param completion has the last epoch of each lane; null if the recovery point already has */
    record FinishSeal(@Nullable CompleteCheckpoint completion) implements JobUpdate {
        @Override
        public @Nullable CompleteCheckpoint findCompletion() {
            return completion;
        }

        @Override
        public boolean advancesJob(JobRecord job) {
            return job.isInPhase(LaneCommitState.Phase.SEALING)
                    && (completion == null
                            || job.permitsCommit(
                                    completion.checkpoint(),
                                    completion.placementVersion(),
                                    !completion.workerEpochs().isEmpty()));
        }

        @Override
        public void dispatchUpdate(Handler handler) {
            handler.handleFinishSeal(this);
        }
    }

    /** Pins the last completed checkpoint. A checkpoint has one pin per client. */
    record AddPin() implements JobUpdate {
        @Override
        public boolean needsSeal() {
            return true;
        }

        @Override
        public void dispatchUpdate(Handler handler) {
            handler.handleAddPin(this);
        }
    }

    record ReleasePin(CheckpointId checkpoint) implements JobUpdate {
        @Override
        public void dispatchUpdate(Handler handler) {
            handler.handleReleasePin(this);
        }
    }

    /** Starts an attempt without workers, in which an editor writes. All committed output has been published. */
    record StartEdit(long editorId, List<StoredCheckpoint> declined) implements JobUpdate {
        @Override
        public boolean needsSeal() {
            return true;
        }

        @Override
        public boolean advancesJob(JobRecord job) {
            return job.isEditable();
        }

        @Override
        public void dispatchUpdate(Handler handler) {
            handler.handleStartEdit(this);
        }
    }

    /**
     * The commit point of an editor's epochs, which have no output and move no source.
     *
     * @param epochMillis null in the entries of releases before 0.5.0, whose histories omit the commit
     */
    record CommitEdit(
            CheckpointId checkpoint,
            int placementVersion,
            String progress,
            @Nullable Long maxWatermark,
            @Nullable Long epochMillis)
            implements JobUpdate {
        @Override
        public boolean advancesJob(JobRecord job) {
            return job.permitsCommit(checkpoint, placementVersion, false);
        }

        @Override
        public void dispatchUpdate(Handler handler) {
            handler.handleCommitEdit(this);
        }
    }

    /**
     * Renames an import's job to its real name, in place of an existing job if {@code replacesJob}.
     *
     * @param highestReportedAttempt of the replaced job, on any node; it exceeds the log's if that has lost entries
     * @param replacedCheckpoint the checkpoint of the replaced job against which the import has checked its output
     * @param commandSchemas as in the import's plan
     * @param origin null in the entries of releases before 0.5.0
     * @param epochMillis likewise
     */
    record FinishImport(
            boolean replacesJob,
            StateCatalog catalog,
            List<SourcePosition> positions,
            long[] keyGroupWatermarks,
            @Nullable EventTimeState eventTime,
            Map<String, List<Integer>> formerPartitionCounts,
            int highestReportedAttempt,
            @Nullable CheckpointId replacedCheckpoint,
            List<StateSchema> commandSchemas,
            List<SkippedRecord> skippedRecords,
            @Nullable ImportOrigin origin,
            @Nullable Long epochMillis)
            implements Change {
        @Override
        public <R> R accept(Visitor<R> visitor) {
            return visitor.visitFinishImport(this);
        }
    }

    /** Ends the attempt, so that none that has read the record completes a checkpoint. Later attempts skip it. */
    record SkipRecord(SkippedRecord record) implements JobUpdate {
        @Override
        public boolean needsSeal() {
            return true;
        }

        @Override
        public void dispatchUpdate(Handler handler) {
            handler.handleSkipRecord(this);
        }
    }

    /** Lets later attempts continue the merge of {@code source}. */
    record RecordMergeProgress(String source, MergeProgress progress) implements JobUpdate {
        @Override
        public void dispatchUpdate(Handler handler) {
            handler.handleRecordMergeProgress(this);
        }
    }

    /** @param keepsLink whether the job leaves a link to its instance; false in the entries of releases before 0.5.0 */
    record DeleteJob(boolean keepsLink) implements Change {
        public DeleteJob() {
            this(true);
        }

        @Override
        public <R> R accept(Visitor<R> visitor) {
            return visitor.visitDeleteJob(this);
        }
    }

    /** Discards an unfinished import and begins another in one step, so that no worker can start the job in between. */
    record ReplaceImport(CreateJob creation) implements Change {
        @Override
        public <R> R accept(Visitor<R> visitor) {
            return visitor.visitReplaceImport(this);
        }
    }

    /** Records an incident that needs no new attempt. The outage of a connector is recorded at its start, and again with its gap. */
    record RecordIncident(StoredIncident incident) implements JobUpdate {
        @Override
        public void dispatchUpdate(Handler handler) {
            handler.handleRecordIncident(this);
        }
    }

    /** Records that a storage node or coordinator is available again, so that its next loss is another incident. */
    record RecordReturn(String nodeName) implements JobUpdate {
        @Override
        public void dispatchUpdate(Handler handler) {
            handler.handleRecordReturn(this);
        }
    }

    /**
     * Replaces a job whose commands the log has lost with a backup from a storage node.
     *
     * @param history null if release 0.4.0 or an earlier one wrote the command
     */
    record RestoreJob(JobRecord job, @Nullable StoredHistory history) implements Change {
        @Override
        public <R> R accept(Visitor<R> visitor) {
            return visitor.visitRestoreJob(this);
        }
    }

    /** Adds what {@code record} knows and the log lacks. Its command names no job, and expects no revision. */
    record MergeClusterRecord(ClusterRecord record) implements Change {
        @Override
        public <R> R accept(Visitor<R> visitor) {
            return visitor.visitMergeClusterRecord(this);
        }
    }

    /**
     * Changes the {@link StorageMembership}, whose revision its command expects. That command names no job.
     *
     * @param isWiped whether the node's disk holds no entry any more
     */
    record DecommissionNode(String nodeName, boolean isDecommissioned, boolean isWiped) implements Change {
        @Override
        public <R> R accept(Visitor<R> visitor) {
            return visitor.visitDecommissionNode(this);
        }
    }

    /** Records a storage node's zone for later leaders. Its command names no job, and expects no revision. */
    record RecordZone(String nodeName, String zone) implements Change {
        @Override
        public boolean affectsClusterRecord() {
            return false;
        }

        @Override
        public <R> R accept(Visitor<R> visitor) {
            return visitor.visitRecordZone(this);
        }
    }

    /** Replaces the holders of the {@link ClusterRecord}, whose revision its command expects. That command names no job. */
    record SetRecordHolders(List<String> nodeNames, List<String> joiningNames) implements Change {
        @Override
        public <R> R accept(Visitor<R> visitor) {
            return visitor.visitSetRecordHolders(this);
        }
    }

    /**
     * Names coordinator processes that ran while the log had each confirmed change of the {@link ClusterRecord}. Its command
     * names no job, and expects no revision.
     *
     * @param incarnationsByName the start time of each process, in epoch milliseconds
     */
    record RecordCoordinators(Map<String, Long> incarnationsByName) implements Change {
        @Override
        public boolean affectsClusterRecord() {
            return false;
        }

        @Override
        public <R> R accept(Visitor<R> visitor) {
            return visitor.visitRecordCoordinators(this);
        }
    }

    /** States that only {@code nodeNames} have held the deleted {@code jobIds}. Its command names no job, and expects no revision. */
    record RecordFormerHolders(List<Integer> jobIds, List<String> nodeNames) implements Change {
        @Override
        public <R> R accept(Visitor<R> visitor) {
            return visitor.visitRecordFormerHolders(this);
        }
    }

    /** Adds or replaces an erasure of the {@link ErasureRegistry}, whose revision its command expects. That command names no job. */
    record RecordErasure(StoredErasure erasure) implements Change {
        @Override
        public <R> R accept(Visitor<R> visitor) {
            return visitor.visitRecordErasure(this);
        }
    }

    /**
     * Changes the {@link SavepointRegistry}, whose revision its command expects. That command names no job.
     *
     * @param keepsLinks whether each removed location leaves a link; false in the entries of releases before 0.5.0
     */
    record RegisterSavepoint(SavepointLocation location, boolean isRegistered, boolean keepsLinks) implements Change {
        public RegisterSavepoint(SavepointLocation location, boolean isRegistered) {
            this(location, isRegistered, true);
        }

        @Override
        public <R> R accept(Visitor<R> visitor) {
            return visitor.visitRegisterSavepoint(this);
        }
    }
}
