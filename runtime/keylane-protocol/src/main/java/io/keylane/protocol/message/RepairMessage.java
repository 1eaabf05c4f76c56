package io.keylane.protocol.message;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.EpochKind;
import io.keylane.protocol.message.RunMessage.DigestScope;
import io.keylane.protocol.message.RunMessage.RunFormat;
import io.keylane.protocol.message.RunMessage.RunPage;
import io.keylane.protocol.message.RunMessage.RunQuery;
import io.keylane.protocol.message.RunMessage.RunSummary;
import io.keylane.protocol.message.StorageMessage.Outbox;
import io.keylane.protocol.message.StorageMessage.Segment;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Messages between storage nodes. A lagging replica pulls one bounded page at a time, for many shards at once. Each
 * request states where to continue, so it can be repeated. A response has the {@code requestId} of its request.
 */
public sealed interface RepairMessage extends Message {
    int jobId();

    long requestId();

    /** Returns what the sender knows. It commits segments that the receiver holds only as staged. */
    JobProgress progress();

    @Override
    default TrafficClass getTrafficClass() {
        return TrafficClass.BULK;
    }

    /** {@code commits} has the highest known committed checkpoint of each recent attempt, in ascending order. */
    record JobProgress(List<CheckpointId> commits, long publishedEpoch) {
        public static final JobProgress NONE = new JobProgress(List.of(), 0);
    }

    /** The segments of several shards at one checkpoint. {@code positionChecksum} is that of their stage request. */
    record SegmentBatch(
            CheckpointId checkpoint,
            CheckpointId parent,
            long watermark,
            List<Segment> segments,
            int positionChecksum,
            EpochKind kind) {
        public SegmentBatch(CheckpointId checkpoint, CheckpointId parent, long watermark, List<Segment> segments) {
            this(
                    checkpoint,
                    parent,
                    watermark,
                    segments,
                    PayloadChecksums.computeForPosition(checkpoint, parent, watermark),
                    EpochKind.JOB_WIDE);
        }

        public SegmentBatch withSegments(List<Segment> newSegments) {
            return new SegmentBatch(checkpoint, parent, watermark, newSegments, positionChecksum, kind);
        }

        public boolean isPositionIntact() {
            return positionChecksum == PayloadChecksums.computeForPosition(checkpoint, parent, watermark);
        }
    }

    /** The requester has {@code shard} committed through {@code committedEpoch}, and staged through {@code tip}. */
    record ShardTip(
            int shard,
            long committedEpoch,
            CheckpointId tip,
            @Nullable PartPosition parts) {
        public ShardTip(int shard, long committedEpoch, CheckpointId tip) {
            this(shard, committedEpoch, tip, null);
        }
    }

    /** A replica has logged the first {@code partCount} parts of the segment at {@code checkpoint}. */
    record PartPosition(CheckpointId checkpoint, int partCount) {
        public static final PartPosition NONE = new PartPosition(CheckpointId.INITIAL, 0);

        /** Returns whether that part is the next one, or starts a later segment. */
        public boolean isContinuedBy(CheckpointId nextCheckpoint, int partIndex) {
            return nextCheckpoint.equals(checkpoint)
                    ? partIndex == partCount
                    : nextCheckpoint.isAfter(checkpoint) && partIndex == 0;
        }
    }

    /**
     * Asks for the logged segments after each tip, committed or not.
     *
     * @param maxPageBytes the memory that the requester has reserved; only a single record may exceed it
     * @param isThrottled whether the repair rate applies; above it, the response is empty and not the last
     */
    record SegmentRequest(
            int jobId, long requestId, JobProgress progress, List<ShardTip> tips, int maxPageBytes, boolean isThrottled)
            implements RepairMessage {}

    /**
     * Segments in log order.
     *
     * @param snapshotShards in ascending order, the shards for which the log does not reach back far enough, but a snapshot would help
     */
    record SegmentResponse(
            int jobId,
            long requestId,
            JobProgress progress,
            List<SegmentBatch> batches,
            boolean isLast,
            int[] snapshotShards)
            implements RepairMessage {}

    /** The requester can use a snapshot of {@code shard} at or after {@code minCheckpoint}. */
    record SnapshotQuery(int shard, CheckpointId minCheckpoint) {}

    /** Asks a peer to open snapshots, whose runs the requester then copies. It closes those of earlier requests. */
    record SnapshotRequest(int jobId, long requestId, JobProgress progress, List<SnapshotQuery> queries)
            implements RepairMessage {}

    /** {@code runs} are oldest first. */
    record SnapshotSummary(int shard, CheckpointId checkpoint, long watermark, List<RunSummary> runs) {
        public long countBytes() {
            return runs.stream().mapToLong(RunSummary::byteCount).sum();
        }
    }

    /**
     * Omits the shards of which the peer has no such snapshot.
     *
     * @param isRestore whether the runs come from a savepoint, and so from any job and cluster
     */
    record SnapshotResponse(
            int jobId, long requestId, JobProgress progress, List<SnapshotSummary> snapshots, boolean isRestore)
            implements RepairMessage {}

    /** Keeps the snapshots of {@code shards} that the request {@code requestId} opened, and closes its others. */
    record SnapshotRenewal(int jobId, long requestId, JobProgress progress, int[] shards) implements RepairMessage {}

    /**
     * The non-empty outboxes of the committed epochs in {@code (afterEpoch, throughEpoch]}, in ascending order. The
     * last parts of that of {@code afterEpoch} may precede them, and the parts that the requester has are omitted.
     *
     * @param position the requester's committed checkpoint, at or after {@code throughEpoch}
     * @param firstCopiedPartIndex in a request, the first part of {@code throughEpoch} that the requester has, or 0 if it has none
     */
    record OutboxRange(
            int shard,
            CheckpointId position,
            long afterEpoch,
            long throughEpoch,
            List<Outbox> outboxes,
            int firstCopiedPartIndex) {
        public OutboxRange(
                int shard, CheckpointId position, long afterEpoch, long throughEpoch, List<Outbox> outboxes) {
            this(shard, position, afterEpoch, throughEpoch, outboxes, 0);
        }
    }

    /** Asks for the unpublished outboxes that precede an imported snapshot. Its ranges have no outboxes. */
    record OutboxCopyRequest(
            int jobId,
            long requestId,
            JobProgress progress,
            List<OutboxRange> ranges,
            int maxPageBytes,
            boolean isThrottled)
            implements RepairMessage {}

    /** A range may have a higher {@code afterEpoch} than requested, or be missing. */
    record OutboxCopyResponse(int jobId, long requestId, JobProgress progress, List<OutboxRange> ranges)
            implements RepairMessage {}

    /** A tool asks for the parts that {@code query} names, or else for the runs, of {@code shard} at a pinned checkpoint. */
    record PinnedRunRequest(
            int jobId,
            long requestId,
            JobProgress progress,
            CheckpointId pin,
            int shard,
            @Nullable RunQuery query) implements RepairMessage {}

    /** {@code format} is null if the node has no intact snapshot at the pin, and {@code page} without a query. */
    record PinnedRunResponse(
            int jobId,
            long requestId,
            JobProgress progress,
            @Nullable RunFormat format,
            List<RunSummary> runs,
            @Nullable RunPage page)
            implements RepairMessage {}

    /** A tool asks for the checksum of one page of the entries of {@code shard} that are live at {@code expiryLimit}. A null {@code scope} covers all runs. */
    record PinnedDigestRequest(
            int jobId,
            long requestId,
            JobProgress progress,
            CheckpointId pin,
            int shard,
            long expiryLimit,
            byte[] fromKey,
            @Nullable DigestScope scope)
            implements RepairMessage {}

    /**
     * @param isAvailable whether the node has an intact snapshot at the pin
     * @param checksumSum the sum of the entries' checksums, so that the total does not depend on where pages end
     * @param nextKey the {@code fromKey} of the next page, or empty after the last one
     */
    record PinnedDigestResponse(
            int jobId,
            long requestId,
            JobProgress progress,
            boolean isAvailable,
            boolean isUnverified,
            long checksumSum,
            byte[] nextKey)
            implements RepairMessage {}

    /** A tool that restores a savepoint answers snapshot and run requests for {@code shards}, as a peer would. It repeats this. */
    record RestoreOffer(int jobId, long requestId, JobProgress progress, int[] shards) implements RepairMessage {}

    /**
     * Answers an offer with all shards that the node holds at the job's highest commit.
     *
     * @param copiedBytes what the node's process has copied so far, from any source
     */
    record RestoreStatus(
            int jobId, long requestId, JobProgress progress, int[] shards, long copiedBytes, List<CopyProgress> copies)
            implements RepairMessage {}

    /** A shard that the node is copying, from any source. */
    record CopyProgress(int shard, int copiedPermille) {}

    /** The object that has the run of {@code query}. */
    record RunObject(RunQuery query, String key, long byteCount) {}

    /**
     * A tool answers the first queries of a run request with objects, which the node reads itself.
     *
     * @param dataKey empty without encryption
     */
    record RunRedirect(
            int jobId,
            long requestId,
            JobProgress progress,
            RunMessage.Purpose purpose,
            String bucket,
            List<RunObject> objects,
            byte[] dataKey)
            implements RepairMessage {}

    /** The node cannot read an object of a {@link RunRedirect}. */
    record RestoreFailure(int jobId, long requestId, JobProgress progress, String reason) implements RepairMessage {}

    /**
     * A tool asks a node to write a run of a pinned checkpoint to an object. It repeats this while the upload is running.
     *
     * @param dataKey empty without encryption
     */
    record RunUploadRequest(
            int jobId,
            long requestId,
            JobProgress progress,
            CheckpointId pin,
            int shard,
            long runId,
            String bucket,
            String key,
            byte[] dataKey)
            implements RepairMessage {}

    /**
     * A tool asks a node to read an object and check its run. It repeats this, and gets the responses, as for an upload.
     *
     * @param dataKey empty without encryption
     */
    record RunVerificationRequest(
            int jobId,
            long requestId,
            JobProgress progress,
            long runId,
            String bucket,
            String key,
            long byteCount,
            byte[] dataKey)
            implements RepairMessage {}

    enum UploadState {
        RUNNING,
        COMPLETE,
        /** The node has no intact run at the pin. */
        UNAVAILABLE,
        /** A request to the object storage has failed. */
        FAILED,
        /** The object of a verification does not have the intact run. */
        DAMAGED
    }

    /**
     * @param readBytes what the upload has read from the store so far
     * @param objectBytes the size of the complete object
     */
    record RunUploadResponse(
            int jobId,
            long requestId,
            JobProgress progress,
            UploadState state,
            long readBytes,
            long objectBytes,
            String failure)
            implements RepairMessage {}
}
