package io.keylane.protocol.message;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.EventTimeState;
import io.keylane.protocol.ImportOrigin;
import io.keylane.protocol.Placement;
import io.keylane.protocol.SkippedRecord;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.StateCatalog;
import io.keylane.protocol.StateSchema;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Messages with which a tool changes stored state. The tool, or editor, gets an attempt of its own, which fences all
 * workers, and stages and commits epochs as a worker does. An import edits a separate job that replaces the real one in
 * a single commit. No key or value passes through the coordinators.
 */
public sealed interface EditMessage extends Message {
    @Override
    default TrafficClass getTrafficClass() {
        return TrafficClass.CONTROL;
    }

    /** Offers a tool as the only worker of an attempt that replays the exchange log, and then stops the job. */
    record ReplayRegistration(ControlMessage.WorkerRegistration registration) implements EditMessage {}

    /** The heartbeat that follows a {@link ReplayRegistration}. */
    record ReplayReport(ControlMessage.WorkerReport report) implements EditMessage {}

    /**
     * Makes an edit an import.
     *
     * @param instanceId the instance id of the job, unless an unfinished import continues
     * @param keyGroupCount 0 to choose it as for a new job with {@code positions}
     * @param replacesJob whether a job of the same name may exist
     * @param eventTime null if the imported state has only the watermarks of its key groups
     * @param formerPartitionCounts as in the assignment
     * @param discardedJobId the job of an unfinished import that this one replaces instead of continuing it, or 0
     * @param commandSchemas what the job's version on the command's class path declares
     * @param origin null if it is unknown
     */
    record ImportPlan(
            String instanceId,
            int keyGroupCount,
            List<SourcePosition> positions,
            StateCatalog catalog,
            boolean replacesJob,
            @Nullable EventTimeState eventTime,
            Map<String, List<Integer>> formerPartitionCounts,
            int discardedJobId,
            List<StateSchema> commandSchemas,
            List<SkippedRecord> skippedRecords,
            @Nullable ImportOrigin origin) {
        public ImportPlan(
                String instanceId,
                int keyGroupCount,
                List<SourcePosition> positions,
                StateCatalog catalog,
                boolean replacesJob,
                @Nullable EventTimeState eventTime,
                Map<String, List<Integer>> formerPartitionCounts,
                int discardedJobId) {
            this(
                    instanceId,
                    keyGroupCount,
                    positions,
                    catalog,
                    replacesJob,
                    eventTime,
                    formerPartitionCounts,
                    discardedJobId,
                    List.of(),
                    List.of(),
                    null);
        }
    }

    /**
     * An epoch that has a quorum.
     *
     * @param progress opaque; it tells a later editor where to continue
     * @param maxWatermark if not null, the commit lowers all watermarks to it
     */
    record StagedEdit(
            long epoch,
            int placementVersion,
            String progress,
            @Nullable Long maxWatermark) {}

    /**
     * Sent to all coordinators every 100 ms, and when it changes.
     *
     * @param editorId random
     * @param jobId as granted, or 0; so is {@code attempt}
     * @param staged the latest epoch to commit
     * @param finalWatermarks non-null once all is committed, to end the edit; for an import, each key group's watermark
     */
    record EditRequest(
            String jobName,
            long editorId,
            @Nullable ImportPlan importPlan,
            int jobId,
            int attempt,
            @Nullable StagedEdit staged,
            long @Nullable [] finalWatermarks,
            @Nullable CheckpointId replacedCheckpoint)
            implements EditMessage {}

    /** The editor's attempt, and the committed state of its job. */
    record EditGrant(
            int jobId,
            String instanceId,
            int attempt,
            CheckpointId completed,
            String progress,
            StateCatalog catalog,
            Placement placement,
            long expiryLimit) {}

    enum EditStatus {
        WAITING,
        GRANTED,
        FINISHED,
        /** A later attempt exists. The committed epochs remain, and a new editor can continue. */
        FENCED,
        REFUSED
    }

    /** Answers a request. {@code grant} is non-null exactly if the status is GRANTED. */
    record EditDirective(
            long editorId,
            EditStatus status,
            String reason,
            @Nullable EditGrant grant) implements EditMessage {}

    /** Tells a storage node to delete all that it has of a job. Job ids are never reused. */
    record JobDeletion(int jobId) implements EditMessage {}

    /**
     * Asks a storage node to drop what a job has deleted or overwritten in {@code shards} up to {@code checkpoint} from its
     * log and its runs, or, if {@code shards} is empty, to overwrite its store's free space. Repeated until the response says that it is complete.
     *
     * @param purgeId identifies a round; the node rewrites the shards of the previous round for {@code checkpoint} again only if it has copied them since
     * @param jobId 0 for a node outside the job's placement, which purges only what deleted jobs have left
     * @param deletedJobIds the node first waits until it has deleted these jobs
     */
    record PurgeRequest(long purgeId, int jobId, CheckpointId checkpoint, int[] shards, int[] deletedJobIds)
            implements EditMessage {}

    /**
     * @param waitReason empty if the purge is complete
     * @param hasRewritten whether this round has found a shard that the node had not purged
     */
    record PurgeResponse(long purgeId, String waitReason, boolean hasRewritten) implements EditMessage {}
}
