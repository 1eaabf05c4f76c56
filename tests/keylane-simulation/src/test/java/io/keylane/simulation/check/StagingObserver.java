package io.keylane.simulation.check;

import static io.keylane.engine.model.PromiseViolation.Promise.P2;

import io.keylane.engine.epoch.OutboxCodec;
import io.keylane.engine.model.EncodingSink;
import io.keylane.engine.model.Observation;
import io.keylane.engine.model.PromiseViolation;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.EpochKind;
import io.keylane.protocol.Placement;
import io.keylane.protocol.format.CommitRecord;
import io.keylane.protocol.format.LaneSections;
import io.keylane.protocol.message.StorageMessage.Segment;
import io.keylane.protocol.message.StorageMessage.StageRequest;
import io.keylane.protocol.message.StorageMessage.StageResponse;
import java.io.ByteArrayOutputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Records which segments the workers have sent, and which replicas have acknowledged them. */
public final class StagingObserver {
    private record Replica(String nodeName, int shard) {}

    private record SegmentId(CheckpointId checkpoint, int shard) {}

    private final Map<SegmentId, Map<Integer, byte[]>> outboxParts = new HashMap<>();
    private final NavigableMap<CheckpointId, Map<Integer, byte[]>> outboxes = new TreeMap<>();
    private final Map<SegmentId, EpochKind> kinds = new HashMap<>();
    private final Map<Replica, CheckpointId> acknowledged = new HashMap<>();
    private final Map<CheckpointId, Integer> stagingIndexes = new HashMap<>();
    private final Map<String, Integer> stagedCountsAtSync = new HashMap<>();

    /** Records that {@code nodeName} has made data durable. */
    public void recordSync(String nodeName) {
        stagedCountsAtSync.put(nodeName, stagingIndexes.size());
    }

    /** Returns a checkpoint after which nothing has been staged or acknowledged. */
    public CheckpointId getHighestStaged() {
        return outboxes.isEmpty() ? CheckpointId.INITIAL : outboxes.lastKey();
    }

    /** Returns whether all replicas of all shards have acknowledged a checkpoint after {@code checkpoint}. */
    public boolean isFullyReplicatedAfter(CheckpointId checkpoint, Placement placement) {
        return IntStream.range(0, placement.replicas().length).allMatch(index -> {
            String nodeName = placement.nodes().get(placement.replicas()[index]).name();
            return acknowledged
                    .getOrDefault(new Replica(nodeName, index / Placement.REPLICA_COUNT), CheckpointId.INITIAL)
                    .isAfter(checkpoint);
        });
    }

    /** Starts again for a job that replaces the observed one. */
    void forgetSegments() {
        outboxes.clear();
        outboxParts.clear();
        kinds.clear();
        acknowledged.clear();
        stagingIndexes.clear();
        stagedCountsAtSync.clear();
    }

    void recordRequest(StageRequest request) {
        stagingIndexes.putIfAbsent(request.checkpoint(), stagingIndexes.size());
        Map<Integer, byte[]> shardOutboxes = outboxes.computeIfAbsent(request.checkpoint(), unused -> new TreeMap<>());
        for (Segment segment : request.decodeSegments()) {
            byte[] outbox = segment.isPart() ? joinParts(request.checkpoint(), segment) : segment.outbox();
            kinds.put(new SegmentId(request.checkpoint(), segment.shard()), request.kind());
            if (!segment.hasMoreParts()) {
                shardOutboxes.put(segment.shard(), outbox);
            }
        }
    }

    /** Adds {@code part}, and returns the outbox as far as it has been sent. */
    private byte[] joinParts(CheckpointId checkpoint, Segment part) {
        Map<Integer, byte[]> parts =
                outboxParts.computeIfAbsent(new SegmentId(checkpoint, part.shard()), unused -> new TreeMap<>());
        parts.put(part.partIndex(), part.outbox());
        ByteArrayOutputStream outbox = new ByteArrayOutputStream();
        parts.values().forEach(outbox::writeBytes);
        return outbox.toByteArray();
    }

    void recordResponse(String nodeName, StageResponse response) {
        if (response.durableShards().length > 0
                && stagedCountsAtSync.getOrDefault(nodeName, 0) <= stagingIndexes.get(response.checkpoint())) {
            throw new PromiseViolation(
                    P2,
                    "%s acknowledges checkpoint=%s without an fsync since it was staged",
                    nodeName,
                    response.checkpoint());
        }
        for (int shard : response.durableShards()) {
            acknowledged.merge(
                    new Replica(nodeName, shard),
                    response.checkpoint(),
                    (first, second) -> first.isAfter(second) ? first : second);
        }
    }

    @Nullable
    EpochKind findKind(CheckpointId checkpoint, int shard) {
        return kinds.get(new SegmentId(checkpoint, shard));
    }

    @Nullable
    CommitRecord findCommitRecord(CheckpointId checkpoint, int shard) {
        byte[] bytes = CommitRecord.extractBytes(
                outboxes.getOrDefault(checkpoint, Map.of()).getOrDefault(shard, new byte[0]));
        return bytes.length == 0 ? null : CommitRecord.fromBytes(bytes);
    }

    /** Returns whether two nodes of each replica set have acknowledged the segment. */
    boolean hasQuorum(CheckpointId checkpoint, int shard, Placement placement) {
        return hasQuorum(checkpoint, shard, placement, node -> node)
                && placement.moves().stream()
                        .filter(move -> move.shard() == shard && move.isJoint())
                        .allMatch(move -> hasQuorum(
                                checkpoint, shard, placement, node -> node == move.fromNode() ? move.toNode() : node));
    }

    private boolean hasQuorum(CheckpointId checkpoint, int shard, Placement placement, IntUnaryOperator replaceNode) {
        return IntStream.range(0, Placement.REPLICA_COUNT)
                        .map(index -> replaceNode.applyAsInt(placement.getReplica(shard, index)))
                        .mapToObj(node -> acknowledged.get(
                                new Replica(placement.nodes().get(node).name(), shard)))
                        .filter(last -> last != null
                                && last.attempt() == checkpoint.attempt()
                                && last.epoch() >= checkpoint.epoch())
                        .count()
                >= Placement.WRITE_QUORUM;
    }

    /** Returns the output of one segment that a completed checkpoint covers. */
    List<Observation> getOutputs(CheckpointId checkpoint, int shard) {
        return EncodingSink.decodeOutbox(OutboxCodec.decodeOutbox(getOutbox(checkpoint, shard)), Observation::read);
    }

    List<byte[]> getExchangeLog(CheckpointId checkpoint, int shard) {
        return LaneSections.readSections(getOutbox(checkpoint, shard));
    }

    private byte[] getOutbox(CheckpointId checkpoint, int shard) {
        byte[] outbox = outboxes.getOrDefault(checkpoint, Map.of()).get(shard);
        if (outbox == null) {
            throw new PromiseViolation(P2, "checkpoint=%s is committed, but shard=%d was not sent", checkpoint, shard);
        }
        return outbox;
    }
}
