package io.keylane.protocol.message;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.EpochKind;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Requests of workers and tools to storage nodes, and their responses. A response repeats the request's
 * {@link Client}. A node refuses each request of an attempt below the highest attempt that it knows.
 */
public sealed interface StorageMessage extends Message {
    Client client();

    /** Routes a response within its node. {@code index} numbers a worker's task threads, or negative for other clients. */
    record Client(int jobId, int attempt, int index) {}

    enum Status {
        OK,
        /** This replica cannot serve the shard now: it is behind, under repair, failed or not in the placement. */
        UNAVAILABLE,
        /** A later attempt exists. */
        FENCED,
        /** The cells exceed {@link ReadResponse#MAX_CELL_BYTES}, so the client must scan them. */
        TOO_LARGE
    }

    /**
     * The changes to one shard in one epoch.
     *
     * @param entries puts and deletes in the format of {@code Entries}
     * @param outbox the task's output of the epoch if this is its lowest shard, otherwise empty; opaque to storage
     * @param partIndex a large segment is split between entries into parts, so that no node holds all of it in memory.
     *     Each part is alone in its request and log record, and the outbox is the concatenation of theirs. The last
     *     part has entries if any part has, and likewise a piece of the outbox.
     * @param checksum the writer's, of all other components; a copy must keep it
     */
    record Segment(int shard, byte[] entries, byte[] outbox, int partIndex, boolean hasMoreParts, int checksum) {
        /** The longest {@code entries} that a store can apply. A longer one must never be committed. */
        public static final int MAX_ENTRIES_BYTES = 256 << 20;

        public Segment(int shard, byte[] entries, byte[] outbox) {
            this(shard, entries, outbox, 0, false);
        }

        public Segment(int shard, byte[] entries, byte[] outbox, int partIndex, boolean hasMoreParts) {
            this(
                    shard,
                    entries,
                    outbox,
                    partIndex,
                    hasMoreParts,
                    PayloadChecksums.computeForSegment(shard, entries, outbox, partIndex, hasMoreParts));
        }

        public boolean isIntact() {
            return checksum == PayloadChecksums.computeForSegment(shard, entries, outbox, partIndex, hasMoreParts);
        }

        public boolean isPart() {
            return partIndex > 0 || hasMoreParts;
        }

        /** Throws {@link IllegalArgumentException} if {@code entries} exceeds {@link #MAX_ENTRIES_BYTES}. */
        public void checkSize() {
            if (entries.length > MAX_ENTRIES_BYTES) {
                throw new IllegalArgumentException(
                        ("One checkpoint writes entryBytes=%d to shard=%d, above the limit of %d."
                                        + " Write less per record")
                                .formatted(entries.length, shard, MAX_ENTRIES_BYTES));
            }
        }
    }

    /**
     * Stages segments. A worker sends one for each of its shards in each epoch, possibly in several requests. A node
     * ignores those of shards that it does not hold.
     *
     * @param parent the previous epoch of the attempt, or the attempt's parent, which these shards have committed
     * @param watermark the lowest of the worker's tasks; a shard's watermark is the maximum over its applied segments
     * @param positionChecksum the writer's, of {@code checkpoint}, {@code parent} and {@code watermark}
     * @param commonCommit a checkpoint that all shards have committed, for a node that the coordinators do not reach
     * @param laneCommit a checkpoint that these shards have committed; null unless the lane commits by its quorum
     * @param verificationToken the node's token that the writer had last received when it first staged this epoch, or 0. The epoch
     *     then follows all that the node had acknowledged before it chose that token
     * @param awaitsRecords whether the shards leave {@code laneCommit} unapplied until a directive covers it, so that lookups find them at a recorded checkpoint
     */
    record StageRequest(
            Client client,
            long requestId,
            CheckpointId checkpoint,
            CheckpointId parent,
            long watermark,
            List<SegmentBlock> blocks,
            int positionChecksum,
            @Nullable CheckpointId commonCommit,
            EpochKind kind,
            @Nullable CheckpointId laneCommit,
            long verificationToken,
            boolean awaitsRecords)
            implements StorageMessage {
        public StageRequest(
                Client client,
                long requestId,
                CheckpointId checkpoint,
                CheckpointId parent,
                long watermark,
                List<SegmentBlock> blocks) {
            this(
                    client,
                    requestId,
                    checkpoint,
                    parent,
                    watermark,
                    blocks,
                    PayloadChecksums.computeForPosition(checkpoint, parent, watermark),
                    null,
                    EpochKind.JOB_WIDE,
                    null,
                    0,
                    false);
        }

        public StageRequest withCommonCommit(CheckpointId commit) {
            return new StageRequest(
                    client,
                    requestId,
                    checkpoint,
                    parent,
                    watermark,
                    blocks,
                    positionChecksum,
                    commit,
                    kind,
                    laneCommit,
                    verificationToken,
                    awaitsRecords);
        }

        public StageRequest withLaneState(
                EpochKind newKind, @Nullable CheckpointId newLaneCommit, long newToken, boolean isAwaitingRecords) {
            return new StageRequest(
                    client,
                    requestId,
                    checkpoint,
                    parent,
                    watermark,
                    blocks,
                    positionChecksum,
                    commonCommit,
                    newKind,
                    newLaneCommit,
                    newToken,
                    isAwaitingRecords);
        }

        public List<Segment> decodeSegments() {
            return blocks.stream()
                    .flatMap(block -> block.decodeSegments().stream())
                    .toList();
        }

        @Override
        public TrafficClass getTrafficClass() {
            return TrafficClass.BULK;
        }
    }

    /**
     * States that this replica holds the segments of {@code durableShards} at {@code checkpoint}, and all their
     * ancestors, durably. The request's other shards are not acknowledged, though a later response may list them.
     *
     * @param verificationToken random, and renewed whenever the node may have lost a logged segment; 0 leaves the last one valid
     */
    record StageResponse(
            Client client,
            long requestId,
            CheckpointId checkpoint,
            Status status,
            int[] durableShards,
            long verificationToken)
            implements StorageMessage {
        public StageResponse(
                Client client, long requestId, CheckpointId checkpoint, Status status, int[] durableShards) {
            this(client, requestId, checkpoint, status, durableShards, 0);
        }

        @Override
        public TrafficClass getTrafficClass() {
            return TrafficClass.BULK;
        }
    }

    /**
     * Asks about segments that were sent earlier and are not acknowledged. The node answers with a {@link
     * StageResponse} for those that are durable, and with {@link SegmentsMissing} for those that it needs again.
     */
    record StageQuery(Client client, long requestId, CheckpointId checkpoint, CheckpointId parent, int[] shards)
            implements StorageMessage {
        @Override
        public TrafficClass getTrafficClass() {
            return TrafficClass.BULK;
        }
    }

    /**
     * When the query {@code requestId} arrived, {@code shards} lacked the segment at {@code checkpoint} and no earlier one.
     *
     * @param partIndexes for each of {@code shards}, the first part that it lacked
     */
    record SegmentsMissing(Client client, long requestId, CheckpointId checkpoint, int[] shards, int[] partIndexes)
            implements StorageMessage {
        public SegmentsMissing(Client client, long requestId, CheckpointId checkpoint, int[] shards) {
            this(client, requestId, checkpoint, shards, new int[shards.length]);
        }

        @Override
        public TrafficClass getTrafficClass() {
            return TrafficClass.BULK;
        }
    }

    /**
     * Reads committed entries.
     *
     * @param floor a checkpoint that the shards of {@code reads} have committed; a replica answers only from this or a later one
     * @param reads repeated: read id, shard, key length (variable-width numbers), key
     */
    record ReadRequest(Client client, CheckpointId floor, byte[] reads) implements StorageMessage {
        /** A node refuses reads that have waited this long, because their clients have asked other replicas by then. */
        public static final long DEADLINE_NANOS = 1_000_000_000;
    }

    /**
     * Answers reads of any earlier requests of the client, in any order.
     *
     * @param results repeated: read id (variable-width), then a cell as in {@code Entries} if the status is OK, or its
     *     length if it is TOO_LARGE
     * @param load is meaningful if the status is OK
     */
    record ReadResponse(Client client, Status status, byte[] results, NodeLoad load) implements StorageMessage {
        /** Bounds the memory of reads in flight, whose sizes a client cannot know. */
        public static final int MAX_CELL_BYTES = 128 << 10;

        public ReadResponse(Client client, Status status, byte[] results) {
            this(client, status, results, NodeLoad.IN_MEMORY);
        }
    }

    /**
     * Reads one page of the committed entries in {@code [fromKey, toKey)}, in key order. An empty {@code toKey} means
     * no upper bound. The node also bounds the page in bytes.
     *
     * @param isPinned whether to read exactly the pinned checkpoint {@code floor}; such a scan is never fenced
     * @param maxBytes the page ends with the entry that reaches this size; 0 leaves the bound to the node
     * @param isTail whether to read the last page of a bounded range, still in ascending order; it is then the last if no entry
     *     precedes it. Not for pinned scans.
     * @param search if not null, the scan is never fenced, and {@code maxEntryCount} counts the examined entries
     */
    record ScanRequest(
            Client client,
            long requestId,
            int shard,
            CheckpointId floor,
            boolean isPinned,
            byte[] fromKey,
            byte[] toKey,
            int maxEntryCount,
            int maxBytes,
            boolean isTail,
            @Nullable KeySearch search)
            implements StorageMessage {
        public ScanRequest withClientAndFloor(Client newClient, CheckpointId newFloor) {
            return new ScanRequest(
                    newClient,
                    requestId,
                    shard,
                    newFloor,
                    isPinned,
                    fromKey,
                    toKey,
                    maxEntryCount,
                    maxBytes,
                    isTail,
                    search);
        }

        public ScanRequest(
                Client client,
                long requestId,
                int shard,
                CheckpointId floor,
                boolean isPinned,
                byte[] fromKey,
                byte[] toKey,
                int maxEntryCount) {
            this(client, requestId, shard, floor, isPinned, fromKey, toKey, maxEntryCount, 0, false, null);
        }
    }

    /**
     * Lets a scan omit values, the entries that have not changed after {@code changedAfter}, and those that the filter
     * excludes. A page may end with an absent entry, after which the next one starts.
     *
     * @param keyStateIds the states and timers whose keys are tested
     * @param mapKeyStateIds the states whose map keys are tested
     * @param filterWords a Bloom filter of the store, for hashes with {@code hashSeed}
     */
    record KeySearch(
            CheckpointId changedAfter, int[] keyStateIds, int[] mapKeyStateIds, long hashSeed, long[] filterWords) {}

    /** A page without deleted entries. It has at least one entry unless {@code isLast} or the status is not OK. */
    record ScanResponse(Client client, long requestId, Status status, byte[] entries, boolean isLast)
            implements StorageMessage {}

    /**
     * Reads the outboxes of {@code shard} in the epochs after {@code afterEpoch}, up to the committed {@code through}.
     *
     * @param firstPartIndex the parts of the first of these epochs that the client already has
     */
    record OutboxRequest(
            Client client, long requestId, int shard, long afterEpoch, CheckpointId through, int firstPartIndex)
            implements StorageMessage {
        @Override
        public TrafficClass getTrafficClass() {
            return TrafficClass.BULK;
        }
    }

    /** Reads the committed sections that several lanes have for the lane {@code receiverIndex}; see {@link io.keylane.protocol.format.LaneSections}. */
    record SectionRequest(Client client, long requestId, int receiverIndex, List<SectionPosition> positions)
            implements StorageMessage {
        @Override
        public TrafficClass getTrafficClass() {
            return TrafficClass.BULK;
        }
    }

    /**
     * Selects the epochs after {@code afterEpoch} of the lane whose first shard is {@code shard}.
     *
     * @param floor a checkpoint that the shard has committed; a replica answers only from this or a later one
     */
    record SectionPosition(int shard, long afterEpoch, CheckpointId floor) {}

    /** States that {@code shard} has committed {@code commit}, ahead of its next {@link StageRequest}. It has no response. */
    record CommitNotice(Client client, int shard, CheckpointId commit) implements StorageMessage {}

    record Section(int shard, long epoch, byte[] bytes) {}

    /**
     * Continues each position with consecutive epochs. If the replica cannot serve one of them, the status is UNAVAILABLE, and the others are still served.
     *
     * @param hasMoreSections whether the size limit has left committed ones
     */
    record SectionResponse(
            Client client, long requestId, Status status, List<Section> sections, boolean hasMoreSections)
            implements StorageMessage {
        public SectionResponse(Client client, long requestId, Status refusal) {
            this(client, requestId, refusal, List.of(), false);
        }

        @Override
        public TrafficClass getTrafficClass() {
            return TrafficClass.BULK;
        }
    }

    /** The outbox of a {@link Segment}, or of one part of it. A copy must keep {@code checksum}, which covers the other components. */
    record Outbox(long epoch, byte[] bytes, int checksum, int partIndex, boolean hasMoreParts) {
        public Outbox(long epoch, byte[] bytes) {
            this(epoch, bytes, 0, false);
        }

        public Outbox(long epoch, byte[] bytes, int partIndex, boolean hasMoreParts) {
            this(
                    epoch,
                    bytes,
                    PayloadChecksums.computeForOutbox(epoch, bytes, partIndex, hasMoreParts),
                    partIndex,
                    hasMoreParts);
        }

        public boolean isIntact() {
            return checksum == PayloadChecksums.computeForOutbox(epoch, bytes, partIndex, hasMoreParts);
        }
    }

    /**
     * All non-empty outboxes in the requested epochs up to {@code throughEpoch}, in order, and then possibly the first
     * parts of the next. A replica that cannot prove that none is missing answers UNAVAILABLE.
     */
    record OutboxResponse(Client client, long requestId, Status status, long throughEpoch, List<Outbox> outboxes)
            implements StorageMessage {
        @Override
        public TrafficClass getTrafficClass() {
            return TrafficClass.BULK;
        }
    }
}
