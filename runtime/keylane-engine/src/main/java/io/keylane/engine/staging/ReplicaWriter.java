package io.keylane.engine.staging;

import io.keylane.protocol.message.SegmentBlock;
import io.keylane.protocol.message.StorageMessage.SegmentsMissing;
import io.keylane.protocol.message.StorageMessage.StageQuery;
import io.keylane.protocol.message.StorageMessage.StageRequest;
import io.keylane.protocol.message.StorageMessage.StageResponse;
import io.keylane.protocol.message.TrafficClass;
import io.keylane.stateclient.ClientContext;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Timer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Sends a worker's segments to one storage node, and tracks what the node has acknowledged.
 *
 * <p>Invariant: a segment is sent again only after the node has stated that it lacks it, in answer to a query that
 * followed the segment on the same ordered channel. So a slow link or node never causes a duplicate.
 *
 * <p>A node drops the parts of a large segment that exceed its backlog. Each repetition has at most twice the parts that
 * the node took from the previous one, or {@link #MIN_REPEATED_PART_COUNT}, so the traffic is linear in the segment's size.
 *
 * <p>Thread ownership: the main loop.
 */
final class ReplicaWriter {
    /** Epochs wait beyond this backlog. One that completes meanwhile is never sent, and the node gets it from a peer. */
    private static final long MAX_BACKLOG_BYTES = 16 << 20;

    private static final int MIN_REPEATED_PART_COUNT = 2;

    private record PartRange(int startIndex, int endIndex) {}

    record Meters(Counter sentBytes, Counter resentBytes, Function<String, Timer> latencyByNode) {}

    private static final class Transfer {
        final StagedEpoch epoch;

        /** 0 for an epoch that was staged before the node became a holder. */
        final long verificationToken;

        final BitSet unsentShards = new BitSet();
        final BitSet missingShards = new BitSet();

        /** By shard, for the large segments that are being sent. */
        final Map<Integer, Integer> nextPartIndexes = new HashMap<>();

        /** By shard, the latest repetition of each large segment. */
        final Map<Integer, PartRange> repeatedParts = new HashMap<>();

        long lastRequestId = -1;
        boolean isQueried;

        /** Whether a query follows the repetition without delay, because the previous one made progress. */
        boolean needsQuery;

        Transfer(StagedEpoch epoch, long verificationToken) {
            this.verificationToken = verificationToken;
            this.epoch = epoch;
        }
    }

    private final ClientContext context;
    private final Meters meters;
    private final String nodeName;

    /** By shard. An acknowledgment covers all earlier epochs. */
    private final long[] acknowledgedEpochs;

    private final TreeMap<Long, Transfer> transfersByEpoch = new TreeMap<>();
    private BitSet assignedShards = new BitSet();
    private long nextRequestId;

    /** The last one that the node has sent, or 0. */
    private long verificationToken;

    /** Doubles with each round of queries that gains nothing, so that they cannot overload a node that is already behind. */
    private long queryDelayNanos;

    private long lastQueryNanos;
    private final Timer latency;

    /** The one epoch whose acknowledgment is being timed, or 0. Its transfer may end earlier, with a quorum of other nodes. */
    private long timedEpoch;

    private long timedEpochNanos;

    ReplicaWriter(ClientContext context, Meters meters, String nodeName, int shardCount) {
        this.context = context;
        this.meters = meters;
        this.nodeName = nodeName;
        this.latency = meters.latencyByNode.apply(nodeName);
        this.acknowledgedEpochs = new long[shardCount];
    }

    boolean hasAcknowledged(int shard, long epoch) {
        return acknowledgedEpochs[shard] >= epoch;
    }

    /** Sets the shards that the node holds as a replica or learner, and queues {@code epochs} for the new ones. */
    void assignShards(BitSet shards, Iterable<StagedEpoch> epochs) {
        BitSet addedShards = (BitSet) shards.clone();
        addedShards.andNot(assignedShards);
        assignedShards = shards;
        addedShards.stream().forEach(shard -> acknowledgedEpochs[shard] = 0);
        epochs.forEach(epoch -> queueSegments(epoch, addedShards));
        sendQueuedSegments();
    }

    void addEpoch(StagedEpoch epoch) {
        if (timedEpoch == 0 && !assignedShards.isEmpty()) {
            timedEpoch = epoch.getEpoch();
            timedEpochNanos = epoch.stagedNanos();
        }
        transfersByEpoch.put(epoch.getEpoch(), new Transfer(epoch, verificationToken));
        queueSegments(epoch, assignedShards);
        sendQueuedSegments();
    }

    void releaseEpochs(long throughEpoch) {
        transfersByEpoch.headMap(throughEpoch, true).clear();
    }

    void handleAcknowledgment(StageResponse response) {
        if (response.verificationToken() != 0) {
            verificationToken = response.verificationToken();
        }
        long epoch = response.checkpoint().epoch();
        if (timedEpoch != 0 && epoch >= timedEpoch) {
            latency.record(context.loop().getNanos() - timedEpochNanos, TimeUnit.NANOSECONDS);
            timedEpoch = 0;
        }
        boolean hasProgressed = false;
        for (int shard : response.durableShards()) {
            if (isAssigned(shard) && !hasAcknowledged(shard, epoch)) {
                acknowledgedEpochs[shard] = epoch;
                hasProgressed = true;
            }
        }
        if (hasProgressed) {
            queryDelayNanos = 0;
        }
        sendQueuedSegments();
        // A node asks only for the next segment of a chain, so after a loss each acknowledgment prompts the next query.
        Transfer transfer = transfersByEpoch.get(epoch);
        Transfer nextTransfer = transfersByEpoch.get(epoch + 1);
        if (hasProgressed
                && nextTransfer != null
                && (nextTransfer.isQueried || (transfer != null && transfer.isQueried))) {
            sendQuery(nextTransfer);
        }
    }

    void handleMissingSegments(SegmentsMissing response) {
        Transfer transfer = transfersByEpoch.get(response.checkpoint().epoch());
        if (transfer != null && response.requestId() > transfer.lastRequestId) {
            queryDelayNanos = 0;
            for (int index = 0; index < response.shards().length; index++) {
                int shard = response.shards()[index];
                if (isAssigned(shard)) {
                    transfer.missingShards.set(shard);
                    if (transfer.epoch.largeSegments().stream().anyMatch(segment -> segment.getShard() == shard)) {
                        selectRepeatedParts(transfer, shard, response.partIndexes()[index]);
                    }
                }
            }
            sendQueuedSegments();
        }
    }

    private static void selectRepeatedParts(Transfer transfer, int shard, int startIndex) {
        PartRange previous = transfer.repeatedParts.get(shard);
        int acceptedCount = startIndex - (previous == null ? 0 : previous.startIndex);
        int partCount = Math.max(MIN_REPEATED_PART_COUNT, 2 * acceptedCount);
        transfer.repeatedParts.put(shard, new PartRange(startIndex, startIndex + partCount));
        transfer.nextPartIndexes.put(shard, startIndex);
        transfer.needsQuery |= previous == null || acceptedCount > 0;
    }

    /** Asks about the unacknowledged segments of the epochs that were staged by {@code maxStagedNanos}. */
    void queryOverdueSegments(long maxStagedNanos) {
        sendQueuedSegments();
        if (getBacklogBytes() > 0 && !context.transport().isConnected(nodeName, TrafficClass.BULK)) {
            return;
        }
        long nowNanos = context.loop().getNanos();
        if (queryDelayNanos > 0 && nowNanos - lastQueryNanos < queryDelayNanos) {
            return;
        }
        long oldRequestId = nextRequestId;
        for (Transfer transfer : transfersByEpoch.values()) {
            if (transfer.epoch.stagedNanos() - maxStagedNanos <= 0) {
                sendQuery(transfer);
            }
        }
        if (nextRequestId != oldRequestId) {
            lastQueryNanos = nowNanos;
            queryDelayNanos = Math.min(
                    context.settings().maxRetryDelayNanos(),
                    Math.max(context.settings().retryTimeoutNanos() / 2, 2 * queryDelayNanos));
        }
    }

    private void sendQuery(Transfer transfer) {
        StagedEpoch epoch = transfer.epoch;
        int[] shards = assignedShards.stream()
                .filter(shard -> !hasAcknowledged(shard, epoch.getEpoch()))
                .toArray();
        if (shards.length > 0 && transfer.unsentShards.isEmpty() && transfer.missingShards.isEmpty()) {
            transfer.isQueried = true;
            context.transport()
                    .sendMessage(
                            nodeName,
                            new StageQuery(
                                    context.client(), nextRequestId++, epoch.checkpoint(), epoch.parent(), shards));
        }
    }

    private boolean isAssigned(int shard) {
        return shard >= 0 && assignedShards.get(shard);
    }

    private long getBacklogBytes() {
        return context.transport().getBacklogBytes(nodeName, TrafficClass.BULK);
    }

    private void queueSegments(StagedEpoch epoch, BitSet shards) {
        transfersByEpoch
                .computeIfAbsent(epoch.getEpoch(), unused -> new Transfer(epoch, 0))
                .unsentShards
                .or(shards);
    }

    private void sendQueuedSegments() {
        for (Transfer transfer : transfersByEpoch.values()) {
            if (!trySendBlocks(transfer, transfer.unsentShards, meters.sentBytes)
                    || !trySendBlocks(transfer, transfer.missingShards, meters.resentBytes)) {
                return;
            }
            if (transfer.needsQuery) {
                transfer.needsQuery = false;
                sendQuery(transfer);
            }
        }
    }

    /** Sends the segments of {@code shards} and removes those from the set. Returns false at the backlog limit. */
    private boolean trySendBlocks(Transfer transfer, BitSet shards, Counter byteCounter) {
        StagedEpoch epoch = transfer.epoch;
        while (!shards.isEmpty()) {
            if (getBacklogBytes() >= MAX_BACKLOG_BYTES) {
                return false;
            }
            List<SegmentBlock> blocks = new ArrayList<>();
            long byteCount = 0;
            long decodedBytes = 0;
            for (SegmentBlock block : epoch.blocks()) {
                if (decodedBytes < context.settings().maxRequestBytes()
                        && Arrays.stream(block.shards()).anyMatch(shards::get)) {
                    SegmentBlock part = block.selectShards(shards::get);
                    Arrays.stream(part.shards()).forEach(shards::clear);
                    blocks.add(part);
                    byteCount += part.countBytes();
                    decodedBytes += part.countDecodedBytes();
                }
            }
            if (blocks.isEmpty()) {
                blocks.add(takeNextPart(transfer, shards));
                byteCount = blocks.get(0).countBytes();
            }
            transfer.lastRequestId = nextRequestId++;
            context.transport()
                    .sendMessage(
                            nodeName,
                            new StageRequest(
                                            context.client(),
                                            transfer.lastRequestId,
                                            epoch.checkpoint(),
                                            epoch.parent(),
                                            epoch.watermark(),
                                            blocks)
                                    .withCommonCommit(epoch.commonCommit())
                                    .withLaneState(
                                            epoch.kind(),
                                            epoch.laneCommit(),
                                            transfer.verificationToken,
                                            epoch.awaitsRecords()));
            byteCounter.increment((double) byteCount);
        }
        return true;
    }

    /** Requires that {@code shards} have only large segments. The last part to send removes its shard from the set. */
    private static SegmentBlock takeNextPart(Transfer transfer, BitSet shards) {
        LargeSegment segment = transfer.epoch.largeSegments().stream()
                .filter(candidate -> shards.get(candidate.getShard()))
                .findFirst()
                .orElseThrow();
        SegmentBlock part = segment.createPart(transfer.nextPartIndexes.getOrDefault(segment.getShard(), 0));
        PartRange range = transfer.repeatedParts.get(segment.getShard());
        if (part.hasMoreParts() && (range == null || part.partIndex() + 1 < range.endIndex)) {
            transfer.nextPartIndexes.put(segment.getShard(), part.partIndex() + 1);
        } else {
            transfer.nextPartIndexes.remove(segment.getShard());
            shards.clear(segment.getShard());
        }
        return part;
    }
}
