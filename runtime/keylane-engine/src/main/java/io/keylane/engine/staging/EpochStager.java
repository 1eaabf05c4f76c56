package io.keylane.engine.staging;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.EpochKind;
import io.keylane.protocol.Placement;
import io.keylane.protocol.message.SegmentBlock;
import io.keylane.protocol.message.StorageMessage;
import io.keylane.protocol.message.StorageMessage.Segment;
import io.keylane.stateclient.ClientContext;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Stages the epochs of one worker or tool on the replicas and learners of its shards, in one request per node and
 * epoch. It reports each epoch when all its segments have a quorum under the current placement.
 *
 * <p>Thread ownership: the main loop.
 */
public final class EpochStager {
    private static final int CHECKS_PER_RETRY_TIMEOUT = 2;

    public static final String LATENCY_METER = "keylane.worker.staging.latency";
    public static final String NODE_TAG = "storage_node";

    /** Writers among which each of {@code shards} needs {@link Placement#WRITE_QUORUM} acknowledgments. */
    private record Quorum(int[] shards, List<ReplicaWriter> writers) {
        boolean isReached(long epoch) {
            for (int shard : shards) {
                int acknowledgmentCount = 0;
                for (ReplicaWriter writer : writers) {
                    acknowledgmentCount += writer.hasAcknowledged(shard, epoch) ? 1 : 0;
                }
                if (acknowledgmentCount < Placement.WRITE_QUORUM) {
                    return false;
                }
            }
            return true;
        }
    }

    private ClientContext context;
    private final ReplicaWriter.Meters meters;
    private final int[] shards;
    private final int jobShardCount;
    private final Map<String, ReplicaWriter> writersByNode = new LinkedHashMap<>();
    private final List<Quorum> quorums = new ArrayList<>();
    private List<ShardGroup> groups = List.of();

    /** The epochs whose checkpoint has not completed. {@code undurableEpochs} is a suffix of them. */
    private final ArrayDeque<StagedEpoch> retainedEpochs = new ArrayDeque<>();

    private final ArrayDeque<StagedEpoch> undurableEpochs = new ArrayDeque<>();
    private CheckpointId lastCheckpoint;
    private CheckpointId commonCommit = CheckpointId.INITIAL;
    private @Nullable CheckpointId laneCommit;
    private boolean awaitsRecords;
    private Placement currentPlacement;

    private boolean isCheckScheduled;

    /** {@code parent} is the attempt's parent checkpoint. The placement's endpoints must be registered. */
    public EpochStager(
            ClientContext context, int[] shards, CheckpointId parent, Placement placement, MeterRegistry registry) {
        this.context = context;
        this.meters = new ReplicaWriter.Meters(
                registry.counter("keylane.task.stage.sent.bytes"),
                registry.counter("keylane.task.stage.resent.bytes"),
                nodeName -> registry.timer(LATENCY_METER, NODE_TAG, nodeName));
        this.shards = shards;
        this.jobShardCount = placement.getShardCount();
        this.lastCheckpoint = parent;
        this.currentPlacement = placement;
        updatePlacement(placement);
    }

    /** Stages the next epoch as {@link EpochKind#JOB_WIDE}. */
    public void stageEpoch(long epoch, long watermark, List<Segment> segments, IntConsumer onDurable) {
        stageEpoch(epoch, EpochKind.JOB_WIDE, watermark, segments, onDurable);
    }

    /**
     * Stages the next epoch, with one segment for each shard, or its chunks in order. Epochs become durable in order.
     *
     * @param watermark storage may delete the entries of these shards that are expired at it
     * @param onDurable receives the placement version under which each segment has a quorum
     */
    public void stageEpoch(long epoch, EpochKind kind, long watermark, List<Segment> segments, IntConsumer onDurable) {
        Map<Integer, List<Segment>> chunksByShard = segments.stream().collect(Collectors.groupingBy(Segment::shard));
        if (epoch != lastCheckpoint.epoch() + 1 || chunksByShard.size() != shards.length) {
            throw new IllegalArgumentException(
                    "Cannot stage epoch=%d with segmentCount=%d: expected epoch=%d and one segment for each of %d shards"
                            .formatted(epoch, segments.size(), lastCheckpoint.epoch() + 1, shards.length));
        }
        segments.forEach(Segment::checkSize);
        var stagedEpoch = new StagedEpoch(
                new CheckpointId(context.client().attempt(), epoch),
                lastCheckpoint,
                commonCommit,
                kind,
                laneCommit,
                awaitsRecords,
                watermark,
                encodeBlocks(chunksByShard),
                chunksByShard.values().stream()
                        .filter(this::isLarge)
                        .map(chunks ->
                                new LargeSegment(chunks, context.settings().maxSegmentPartBytes()))
                        .toList(),
                context.loop().getNanos(),
                onDurable);
        lastCheckpoint = stagedEpoch.checkpoint();
        retainedEpochs.addLast(stagedEpoch);
        undurableEpochs.addLast(stagedEpoch);
        writersByNode.values().forEach(writer -> writer.addEpoch(stagedEpoch));
        scheduleCheck();
    }

    /** Receives a response for the context's client, and ignores those that are not about staging. */
    public void handleResponse(String nodeName, StorageMessage response) {
        ReplicaWriter writer = writersByNode.get(nodeName);
        if (writer != null && response instanceof StorageMessage.StageResponse acknowledgment) {
            writer.handleAcknowledgment(acknowledgment);
            reportDurableEpochs();
        } else if (writer != null && response instanceof StorageMessage.SegmentsMissing missing) {
            writer.handleMissingSegments(missing);
        }
    }

    /** Makes later requests announce that all shards of the job have committed {@code commit}. */
    public void raiseCommonCommit(CheckpointId commit) {
        if (commit.isAfter(commonCommit)) {
            commonCommit = commit;
        }
    }

    /** Makes later requests announce that these shards have committed {@code epoch} of the current attempt. */
    public void announceLaneCommit(long epoch) {
        laneCommit = new CheckpointId(context.client().attempt(), epoch);
    }

    /** Sets {@link StorageMessage.StageRequest#awaitsRecords} for later epochs. */
    public void setAwaitsRecords(boolean isAwaiting) {
        awaitsRecords = isAwaiting;
    }

    /** Reports the epochs through {@code epoch} as durable, because a seal has copied them to a quorum. */
    public void adoptEpochs(long epoch) {
        while (!undurableEpochs.isEmpty() && undurableEpochs.getFirst().getEpoch() <= epoch) {
            undurableEpochs.removeFirst().onDurable().accept(currentPlacement.version());
        }
    }

    /** Releases the segments up to the completed {@code epoch}, even those that a third replica lacks. */
    public void completeCheckpoint(long epoch) {
        retainedEpochs.removeIf(stagedEpoch -> stagedEpoch.getEpoch() <= epoch);
        writersByNode.values().forEach(writer -> writer.releaseEpochs(epoch));
    }

    /** Switches to a placement with a higher version, whose endpoints are registered with the transport. */
    public void updatePlacement(Placement placement) {
        currentPlacement = placement;
        groups = ShardGroup.createGroups(shards, placement);
        Map<String, BitSet> shardsByNode = new HashMap<>();
        quorums.clear();
        for (ShardGroup group : groups) {
            for (String nodeName : group.holders().receivers()) {
                getWriter(nodeName);
                BitSet nodeShards = shardsByNode.computeIfAbsent(nodeName, name -> new BitSet());
                for (int shard : group.shards()) {
                    nodeShards.set(shard);
                }
            }
            for (var replicaSet : group.holders().replicaSets()) {
                quorums.add(new Quorum(
                        group.shards(), replicaSet.stream().map(this::getWriter).toList()));
            }
        }
        writersByNode.keySet().retainAll(shardsByNode.keySet());
        writersByNode.forEach((nodeName, writer) ->
                writer.assignShards(shardsByNode.getOrDefault(nodeName, new BitSet()), retainedEpochs));
        reportDurableEpochs();
    }

    /** Stages the epochs after the committed {@code parent} again, as those of {@code attempt}. Each is reported as durable again. */
    public void restageEpochs(int attempt, CheckpointId parent) {
        var client = new StorageMessage.Client(
                context.client().jobId(), attempt, context.client().index());
        context = new ClientContext(context.loop(), context.transport(), client, context.settings());
        List<StagedEpoch> formerEpochs = List.copyOf(retainedEpochs);
        retainedEpochs.clear();
        undurableEpochs.clear();
        writersByNode.clear();
        lastCheckpoint = parent;
        for (StagedEpoch former : formerEpochs) {
            var checkpoint = new CheckpointId(attempt, former.getEpoch());
            retainedEpochs.addLast(new StagedEpoch(
                    checkpoint,
                    lastCheckpoint,
                    commonCommit,
                    former.kind(),
                    laneCommit,
                    awaitsRecords,
                    former.watermark(),
                    former.blocks(),
                    former.largeSegments(),
                    context.loop().getNanos(),
                    former.onDurable()));
            lastCheckpoint = checkpoint;
        }
        undurableEpochs.addAll(retainedEpochs);
        updatePlacement(currentPlacement);
        scheduleCheck();
    }

    /** Releases all segments. No further epoch is reported. */
    public void close() {
        completeCheckpoint(Long.MAX_VALUE);
        undurableEpochs.clear();
    }

    private List<SegmentBlock> encodeBlocks(Map<Integer, List<Segment>> chunksByShard) {
        List<SegmentBlock> blocks = new ArrayList<>();
        for (ShardGroup group : groups) {
            List<Segment> blockSegments = new ArrayList<>();
            long blockBytes = 0;
            for (int shard : group.shards()) {
                List<Segment> chunks = Objects.requireNonNull(chunksByShard.get(shard));
                if (isLarge(chunks)) {
                    continue;
                }
                Segment segment = chunks.get(0);
                long segmentBytes = (long) segment.entries().length + segment.outbox().length;
                if (!blockSegments.isEmpty()
                        && blockBytes + segmentBytes > context.settings().maxRequestBytes()) {
                    blocks.add(encodeBlock(blockSegments));
                    blockSegments.clear();
                    blockBytes = 0;
                }
                blockSegments.add(segment);
                blockBytes += segmentBytes;
            }
            if (!blockSegments.isEmpty()) {
                blocks.add(encodeBlock(blockSegments));
            }
        }
        return blocks;
    }

    private boolean isLarge(List<Segment> chunks) {
        Segment segment = chunks.get(0);
        return chunks.size() > 1
                || Math.max(segment.entries().length, segment.outbox().length)
                        > context.settings().maxSegmentPartBytes();
    }

    private SegmentBlock encodeBlock(List<Segment> segments) {
        // Storage logs entries uncompressed, so compression gains nothing on loopback.
        return context.transport().isLoopbackOnly()
                ? SegmentBlock.concatenateSegments(segments)
                : SegmentBlock.encodeSegments(segments);
    }

    private ReplicaWriter getWriter(String nodeName) {
        return writersByNode.computeIfAbsent(nodeName, name -> new ReplicaWriter(context, meters, name, jobShardCount));
    }

    private void reportDurableEpochs() {
        while (!undurableEpochs.isEmpty()) {
            long epoch = undurableEpochs.getFirst().getEpoch();
            if (!quorums.stream().allMatch(quorum -> quorum.isReached(epoch))) {
                return;
            }
            undurableEpochs.removeFirst().onDurable().accept(currentPlacement.version());
        }
    }

    private void scheduleCheck() {
        if (!isCheckScheduled && !retainedEpochs.isEmpty()) {
            isCheckScheduled = true;
            long startNanos = context.loop().getNanos();
            context.loop().schedule(context.settings().retryTimeoutNanos() / CHECKS_PER_RETRY_TIMEOUT, () -> {
                isCheckScheduled = false;
                writersByNode.values().forEach(writer -> writer.queryOverdueSegments(startNanos));
                scheduleCheck();
            });
        }
    }
}
