package io.keylane.engine.client;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.Placement;
import io.keylane.protocol.message.StorageMessage;
import io.keylane.protocol.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Stages one task's epochs on the replicas and learners of its shards, and reports each epoch when all its segments have
 * a quorum under the current placement. An epoch that is slow to reach its quorum is hedged: while a replica is down,
 * each epoch needs both others, and would otherwise have the latency tail of each.
 *
 * <p>Thread ownership: the task's loop.
 */
final class SegmentStager {
    private static final int CHECKS_PER_RETRY_TIMEOUT = 3;

    /** A replica set in which a shard needs {@link Placement#WRITE_QUORUM} acknowledgments. A joint move has two. */
    private record ReplicaSet(int localIndex, List<ReplicaWriter> writers) {
        boolean hasQuorum(long epoch) {
            int acknowledgmentCount = 0;
            for (ReplicaWriter writer : writers) {
                acknowledgmentCount += writer.hasAcknowledged(localIndex, epoch) ? 1 : 0;
            }
            return acknowledgmentCount >= Placement.WRITE_QUORUM;
        }
    }

    private final ClientContext context;
    private final ClientMeters meters;
    private final int[] shards;
    private final HedgePolicy hedgePolicy;
    private final Map<String, ReplicaWriter> writersByNode = new LinkedHashMap<>();
    private final List<ReplicaSet> replicaSets = new ArrayList<>();

    /** The epochs whose checkpoint has not completed. {@code undurableEpochs} is a suffix of them. */
    private final ArrayDeque<StagedEpoch> retainedEpochs = new ArrayDeque<>();

    private final ArrayDeque<StagedEpoch> undurableEpochs = new ArrayDeque<>();
    private CheckpointId lastCheckpoint;
    private int placementVersion;
    private EventLoop.@Nullable ScheduledAction timer;
    private EventLoop.@Nullable ScheduledAction hedgeTimer;

    /** {@code shards} are the task's shards in ascending order. */
    SegmentStager(ClientContext context, ClientMeters meters, int[] shards, CheckpointId parent, Placement placement) {
        this.context = context;
        this.meters = meters;
        this.shards = shards;
        this.hedgePolicy = new HedgePolicy(context.settings());
        this.lastCheckpoint = parent;
        updatePlacement(placement);
    }

    void stageEpoch(long epoch, long watermark, List<StorageMessage.Segment> segments, IntConsumer onDurable) {
        List<StorageMessage.Segment> sortedSegments = segments.stream()
                .sorted(Comparator.comparingInt(StorageMessage.Segment::shard))
                .toList();
        int[] segmentShards =
                sortedSegments.stream().mapToInt(StorageMessage.Segment::shard).toArray();
        if (epoch != lastCheckpoint.epoch() + 1 || !Arrays.equals(segmentShards, shards)) {
            throw new IllegalArgumentException(
                    "Cannot stage epoch=%d with segmentCount=%d: expected epoch=%d and one segment for each of %d shards"
                            .formatted(epoch, segments.size(), lastCheckpoint.epoch() + 1, shards.length));
        }
        segments.forEach(SegmentStager::checkSize);
        var checkpoint = new CheckpointId(context.client().attempt(), epoch);
        var stagedEpoch = new StagedEpoch(
                checkpoint,
                lastCheckpoint,
                watermark,
                sortedSegments,
                context.loop().getNanos(),
                onDurable);
        lastCheckpoint = checkpoint;
        retainedEpochs.addLast(stagedEpoch);
        undurableEpochs.addLast(stagedEpoch);
        writersByNode.values().forEach(writer -> writer.sendEpoch(stagedEpoch));
        hedgePolicy.recordRequest();
        if (undurableEpochs.size() == 1) {
            scheduleHedge();
        }
        scheduleTimeoutCheck();
    }

    void handleResponse(String nodeName, StorageMessage.StageResponse response) {
        ReplicaWriter writer = writersByNode.get(nodeName);
        // Only the listed shards count, whatever the status. The timeout covers the others.
        if (writer != null) {
            writer.handleResponse(response, retainedEpochs);
            reportDurableEpochs();
        }
    }

    void completeCheckpoint(long epoch) {
        while (!retainedEpochs.isEmpty() && retainedEpochs.getFirst().getEpoch() <= epoch) {
            retainedEpochs.removeFirst();
        }
    }

    void updatePlacement(Placement placement) {
        placementVersion = placement.version();
        Map<Integer, Placement.ShardMove> movesByShard = new HashMap<>();
        placement.moves().forEach(move -> movesByShard.put(move.shard(), move));
        Map<String, BitSet> indexesByNode = new HashMap<>();
        replicaSets.clear();
        for (int localIndex = 0; localIndex < shards.length; localIndex++) {
            int shard = shards[localIndex];
            List<String> nodeNames = new ArrayList<>(IntStream.range(0, Placement.REPLICA_COUNT)
                    .mapToObj(replicaIndex -> getNodeName(placement, placement.getReplica(shard, replicaIndex)))
                    .toList());
            addReplicaSet(localIndex, nodeNames);
            Placement.ShardMove move = movesByShard.get(shard);
            if (move != null) {
                nodeNames.add(getNodeName(placement, move.toNode()));
                if (move.isJoint()) {
                    List<String> newNodeNames = new ArrayList<>(nodeNames);
                    newNodeNames.remove(getNodeName(placement, move.fromNode()));
                    addReplicaSet(localIndex, newNodeNames);
                }
            }
            for (String nodeName : nodeNames) {
                getWriter(nodeName);
                indexesByNode.computeIfAbsent(nodeName, name -> new BitSet()).set(localIndex);
            }
        }
        writersByNode.keySet().retainAll(indexesByNode.keySet());
        writersByNode.forEach((nodeName, writer) ->
                writer.assignShards(indexesByNode.getOrDefault(nodeName, new BitSet()), retainedEpochs));
        reportDurableEpochs();
    }

    void close() {
        retainedEpochs.clear();
        undurableEpochs.clear();
        if (timer != null) {
            timer.cancel();
        }
        scheduleHedge();
    }

    private static void checkSize(StorageMessage.Segment segment) {
        if (segment.entries().length > StorageMessage.Segment.MAX_ENTRIES_BYTES) {
            throw new IllegalArgumentException(
                    ("One checkpoint writes entryBytes=%d to shard=%d, above the limit of %d."
                                    + " Lower worker.pending-record-buffer, or write less per record")
                            .formatted(
                                    segment.entries().length,
                                    segment.shard(),
                                    StorageMessage.Segment.MAX_ENTRIES_BYTES));
        }
    }

    private static String getNodeName(Placement placement, int nodeIndex) {
        return placement.nodes().get(nodeIndex).name();
    }

    private ReplicaWriter getWriter(String nodeName) {
        return writersByNode.computeIfAbsent(nodeName, name -> new ReplicaWriter(context, meters, name, shards));
    }

    private void addReplicaSet(int localIndex, List<String> nodeNames) {
        replicaSets.add(new ReplicaSet(
                localIndex, nodeNames.stream().map(this::getWriter).toList()));
    }

    private void reportDurableEpochs() {
        while (!undurableEpochs.isEmpty()) {
            long epoch = undurableEpochs.getFirst().getEpoch();
            if (!replicaSets.stream().allMatch(replicaSet -> replicaSet.hasQuorum(epoch))) {
                return;
            }
            StagedEpoch durableEpoch = undurableEpochs.removeFirst();
            hedgePolicy.recordLatency(context.loop().getNanos() - durableEpoch.stagedNanos());
            scheduleHedge();
            durableEpoch.onDurable().accept(placementVersion);
        }
    }

    /** Replaces the hedge timer with one for the oldest epoch without a quorum, if there is any. */
    private void scheduleHedge() {
        if (hedgeTimer != null) {
            hedgeTimer.cancel();
            hedgeTimer = null;
        }
        StagedEpoch epoch = undurableEpochs.peekFirst();
        if (epoch != null) {
            long delayNanos = hedgePolicy.getHedgeDelayNanos() - (context.loop().getNanos() - epoch.stagedNanos());
            hedgeTimer = context.loop().schedule(Math.max(0, delayNanos), () -> {
                if (hedgePolicy.admitHedge()) {
                    writersByNode.values().forEach(writer -> writer.hedgeEpoch(epoch));
                }
            });
        }
    }

    private void scheduleTimeoutCheck() {
        if (timer == null && !retainedEpochs.isEmpty()) {
            long delayNanos = context.settings().retryTimeoutNanos() / CHECKS_PER_RETRY_TIMEOUT;
            timer = context.loop().schedule(delayNanos, this::checkTimeouts);
        }
    }

    private void checkTimeouts() {
        timer = null;
        long nowNanos = context.loop().getNanos();
        writersByNode.values().forEach(writer -> writer.checkTimeout(retainedEpochs, nowNanos));
        scheduleTimeoutCheck();
    }
}
