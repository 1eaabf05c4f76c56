package io.keylane.protocol.message;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.tagged.FieldNumber;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Messages with which replicas copy immutable runs: to share the work of merges, and to repair or move a
 * shard. A shard here is its number in the store, which includes the job.
 */
public sealed interface RunMessage extends Message {
    @Override
    default TrafficClass getTrafficClass() {
        return TrafficClass.BULK;
    }

    default Purpose purpose() {
        return Purpose.SHARING;
    }

    /**
     * Asks replicas to end their memtables of {@code shards} after {@code sealEpoch}, unless they have ended one after
     * {@code decisionEpoch}.
     */
    record SealNotice(long[] shards, long decisionEpoch, long sealEpoch) implements RunMessage {}

    /**
     * Asks for a run that starts and ends at two of {@code boundaries}, and replaces several runs. Without
     * {@code boundaries}, it asks for the run {@code runId} from {@code partIndex} on.
     *
     * @param boundaries the checkpoints that delimit the requester's runs, newest first
     */
    record RunQuery(
            long shard,
            List<CheckpointId> boundaries,
            @FieldNumber(4) long runId,
            int partIndex) {
        public static RunQuery createForParts(long shard, long runId, int partIndex) {
            return new RunQuery(shard, List.of(), runId, partIndex);
        }
    }

    /**
     * A run of a snapshot. With all older ones, it represents {@code end}. Copies of a run have the same {@code runId}.
     *
     * @param reclaimedExpiry the run's entries that are expired at this watermark count as deleted
     * @param contentHash runs with the same one have the same entries and tombstones, whichever store wrote them
     * @param idleSince no segment after it through {@code end} has an entry; null stands for {@code end}
     */
    record RunSummary(
            long runId,
            CheckpointId end,
            long byteCount,
            long reclaimedExpiry,
            long contentHash,
            @Nullable CheckpointId idleSince) {
        /** Describes a run that is known to equal only its copies. */
        public RunSummary(long runId, CheckpointId end, long byteCount, long reclaimedExpiry) {
            this(runId, end, byteCount, reclaimedExpiry, runId, null);
        }
    }

    /**
     * The runs that a digest of a snapshot skips. Two snapshots with equal digests have the same entries, provided that
     * they had at {@code base}. Different digests prove a difference only for {@link #ALL_RUNS}.
     *
     * @param base the runs that end at or before it are skipped
     * @param sharedHashes the content hashes of the other skipped runs
     * @param readsSkippedRuns whether a lookup decides if a tombstone hides an entry of a skipped run, and not only
     *     those filters that are in memory
     */
    record DigestScope(CheckpointId base, List<Long> sharedHashes, boolean readsSkippedRuns) {
        public static final DigestScope ALL_RUNS = new DigestScope(CheckpointId.INITIAL, List.of(), true);
    }

    /** Runs can be copied only between stores with equal formats. */
    record RunFormat(long hashSeed, int version) {}

    enum Purpose {
        /** The runs replace a flush or merge of the requester. */
        SHARING,
        /** The runs belong to snapshots that the requester has opened, and are subject to the repair rate. */
        REPAIR,
        /** As {@link #REPAIR} without a rate limit, because no checkpoint can complete before the copy does. */
        QUORUM_REPAIR
    }

    record RunRequest(long requestId, Purpose purpose, RunFormat format, List<RunQuery> queries)
            implements RunMessage {}

    enum Availability {
        AVAILABLE,
        /** A flush or merge that may yield such a run is queued or running, or the response is full. */
        PENDING,
        UNAVAILABLE
    }

    /**
     * The answer to one query. Unless the run is available, the fields after {@code availability} are empty.
     *
     * @param start for a query with boundaries, the run holds the changes after this checkpoint, through {@code end}
     * @param parts consecutive parts of the run as they are stored, with their checksums; the first is its directory
     * @param minWatermark the run represents its span only from this watermark on, because it lacks expired entries
     */
    record RunPage(
            Availability availability,
            CheckpointId start,
            CheckpointId end,
            long runId,
            int directoryBytes,
            List<byte[]> parts,
            long minWatermark) {
        /** A response ends at this size. A larger one would delay the main loops, and with them reads and acknowledgments. */
        public static final int MAX_BYTES = 2 << 20;

        /** Creates a page for the run of a snapshot, which has a watermark of its own. */
        public RunPage(
                Availability availability,
                CheckpointId start,
                CheckpointId end,
                long runId,
                int directoryBytes,
                List<byte[]> parts) {
            this(availability, start, end, runId, directoryBytes, parts, Long.MIN_VALUE);
        }

        public RunPage withMinWatermark(long watermark) {
            return new RunPage(availability, start, end, runId, directoryBytes, parts, watermark);
        }

        public long countBytes() {
            return parts.stream().mapToLong(part -> part.length).sum();
        }

        public static RunPage createEmpty(Availability availability) {
            return new RunPage(availability, CheckpointId.INITIAL, CheckpointId.INITIAL, 0, 0, List.of());
        }
    }

    /** Has one page for each of the first queries, in order. */
    record RunResponse(long requestId, Purpose purpose, List<RunPage> pages) implements RunMessage {}
}
