package io.keylane.coordinator.state;

import io.keylane.api.connector.MergeProgress;
import io.keylane.coordinator.admin.CheckpointSummary;
import io.keylane.coordinator.admin.Incident;
import io.keylane.coordinator.admin.SavepointLocation;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.EpochSummary;
import io.keylane.protocol.EventTimeState;
import io.keylane.protocol.Placement;
import io.keylane.protocol.SkippedRecord;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.StateCatalog;
import io.keylane.protocol.StateSchema;
import io.keylane.protocol.StreamPosition;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A transition of one job. The names of these records are stored, as checksums. */
public sealed interface Change {
    /** Returns whether this change can alter the {@link ClusterRecord}. */
    default boolean affectsClusterRecord() {
        return this instanceof CreateJob
                || this instanceof DeleteJob
                || this instanceof FinishImport
                || this instanceof ReplaceImport
                || this instanceof RestoreJob
                || this instanceof DecommissionNode
                || this instanceof RecordFormerHolders
                || this instanceof RegisterSavepoint
                || this instanceof MergeClusterRecord;
    }

    record CreateJob(String instanceId, Placement placement) implements Change {}

    /**
     * Fences all earlier attempts, and commits the start positions of new partitions before any task reads them.
     *
     * @param declined the open checkpoints of the previous attempt
     * @param suspendsRemovedOperators false in the entries of releases before 0.3.0, whose workers deleted such timers
     */
    record StartAttempt(
            Attempt attempt,
            StateCatalog catalog,
            List<CheckpointSummary> declined,
            List<Incident> incidents,
            boolean suspendsRemovedOperators)
            implements Change {
        public StartAttempt(
                Attempt attempt, StateCatalog catalog, List<CheckpointSummary> declined, List<Incident> incidents) {
            this(attempt, catalog, declined, incidents, true);
        }
    }

    /**
     * The commit point of a checkpoint and of all earlier epochs of its attempt.
     *
     * @param taskWatermarks the effective watermark of each task of the attempt
     * @param summary null in the entries of the first release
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
            long visibleEpoch)
            implements Change {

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
                    visibleEpoch);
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
    }

    /** Records checkpoints that have timed out. None of them completes afterwards, except as an ancestor. */
    record DeclineCheckpoints(List<CheckpointSummary> declined) implements Change {}

    record ChangePlacement(Placement placement) implements Change {}

    /** Ends the checkpoints of the current attempt. */
    record HaltJob(Lifecycle lifecycle, List<CheckpointSummary> declined, List<StreamPosition> streams)
            implements Change {}

    /** Pins the last completed checkpoint. A checkpoint has one pin per client. */
    record AddPin() implements Change {}

    record ReleasePin(CheckpointId checkpoint) implements Change {}

    /** Starts an attempt without workers, in which an editor writes. All committed output has been published. */
    record StartEdit(long editorId, List<CheckpointSummary> declined) implements Change {}

    /** The commit point of an editor's epochs, which have no output and move no source. */
    record CommitEdit(
            CheckpointId checkpoint,
            int placementVersion,
            String progress,
            @Nullable Long maxWatermark) implements Change {}

    /**
     * Renames an import's job to its real name, in place of an existing job if {@code replacesJob}.
     *
     * @param highestReportedAttempt of the replaced job, on any node; it exceeds the log's if that has lost entries
     * @param replacedCheckpoint the checkpoint of the replaced job against which the import has checked its output
     * @param commandSchemas as in the import's plan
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
            List<StateSchema> commandSchemas)
            implements Change {}

    /** Ends the attempt, so that none that has read the record completes a checkpoint. Later attempts skip it. */
    record SkipRecord(SkippedRecord record) implements Change {}

    /** Lets later attempts continue the merge of {@code source}. */
    record RecordMergeProgress(String source, MergeProgress progress) implements Change {}

    record DeleteJob() implements Change {}

    /** Discards an unfinished import and begins another in one step, so that no worker can start the job in between. */
    record ReplaceImport(CreateJob creation) implements Change {}

    /** Records an incident that needs no new attempt. The outage of a connector is recorded at its start, and again with its gap. */
    record RecordIncident(Incident incident) implements Change {}

    /** Records that a storage node or coordinator is available again, so that its next loss is another incident. */
    record RecordReturn(String nodeName) implements Change {}

    /** Replaces a job whose commands the log has lost with a backup from a storage node. */
    record RestoreJob(JobRecord job) implements Change {}

    /** Adds what {@code record} knows and the log lacks. Its command names no job, and expects no revision. */
    record MergeClusterRecord(ClusterRecord record) implements Change {}

    /**
     * Changes the {@link StorageMembership}, whose revision its command expects. That command names no job.
     *
     * @param isWiped whether the node's disk holds no entry any more
     */
    record DecommissionNode(String nodeName, boolean isDecommissioned, boolean isWiped) implements Change {}

    /** Records a storage node's zone for later leaders. Its command names no job, and expects no revision. */
    record RecordZone(String nodeName, String zone) implements Change {}

    /** States that only {@code nodeNames} have held the deleted {@code jobIds}. Its command names no job, and expects no revision. */
    record RecordFormerHolders(List<Integer> jobIds, List<String> nodeNames) implements Change {}

    /** Changes the {@link SavepointRegistry}, whose revision its command expects. That command names no job. */
    record RegisterSavepoint(SavepointLocation location, boolean isRegistered) implements Change {}
}
