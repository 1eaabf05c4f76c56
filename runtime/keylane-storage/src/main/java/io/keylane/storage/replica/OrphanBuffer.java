package io.keylane.storage.replica;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.message.RepairMessage.SegmentBatch;
import io.keylane.protocol.message.StorageMessage.Client;
import io.keylane.protocol.message.StorageMessage.Segment;
import io.keylane.storage.log.LogRecord;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * The stage requests of one job that wait for their parents or for the backlog. It can hold over 100,000 segments, so
 * no periodic call visits them: that would take the CPU time that the catch-up needs in order to overtake the job.
 */
final class OrphanBuffer {
    record PendingRequest(
            String senderName,
            Client client,
            long requestId,
            long arrivalNanos,
            SegmentBatch batch,
            long verificationToken) {
        long getWeightBytes() {
            return new LogRecord.Segments(batch).getWeightBytes();
        }

        PendingRequest withSegments(List<Segment> segments) {
            return new PendingRequest(
                    senderName, client, requestId, arrivalNanos, batch.withSegments(segments), verificationToken);
        }
    }

    private record Orphan(PendingRequest request, BitSet shards, long weightBytes) {}

    private final NavigableMap<CheckpointId, List<Orphan>> orphansByParent = new TreeMap<>();
    private long weightBytes;
    private int segmentCount;

    boolean isEmpty() {
        return orphansByParent.isEmpty();
    }

    long getWeightBytes() {
        return weightBytes;
    }

    int getSegmentCount() {
        return segmentCount;
    }

    /** Returns the parents in ascending order. */
    List<CheckpointId> listParents() {
        return List.copyOf(orphansByParent.keySet());
    }

    void addRequest(PendingRequest request) {
        BitSet shards = new BitSet();
        request.batch.segments().forEach(segment -> shards.set(segment.shard()));
        Orphan orphan = new Orphan(request, shards, request.getWeightBytes());
        orphansByParent
                .computeIfAbsent(request.batch.parent(), parent -> new ArrayList<>())
                .add(orphan);
        weightBytes += orphan.weightBytes;
        segmentCount += request.batch.segments().size();
    }

    boolean hasRequest(CheckpointId parent, Predicate<PendingRequest> condition) {
        return orphansByParent.getOrDefault(parent, List.of()).stream()
                .anyMatch(orphan -> condition.test(orphan.request));
    }

    /** Returns the shards of the requests that {@code condition} accepts. */
    BitSet findShards(Predicate<PendingRequest> condition) {
        BitSet shards = new BitSet();
        orphansByParent.values().forEach(orphans -> addShards(orphans, condition, shards));
        return shards;
    }

    /** Returns the shards whose segment from {@code parent} to {@code checkpoint} is held. */
    BitSet findShards(CheckpointId parent, CheckpointId checkpoint) {
        BitSet shards = new BitSet();
        addShards(
                orphansByParent.getOrDefault(parent, List.of()),
                request -> request.batch.checkpoint().equals(checkpoint),
                shards);
        return shards;
    }

    private static void addShards(List<Orphan> orphans, Predicate<PendingRequest> condition, BitSet shards) {
        for (Orphan orphan : orphans) {
            if (condition.test(orphan.request)) {
                shards.or(orphan.shards);
            }
        }
    }

    List<PendingRequest> removeRequests(CheckpointId parent) {
        List<Orphan> orphans = orphansByParent.remove(parent);
        if (orphans == null) {
            return List.of();
        }
        orphans.forEach(this::releaseOrphan);
        return orphans.stream().map(Orphan::request).toList();
    }

    void removeRequestsIf(Predicate<PendingRequest> condition) {
        orphansByParent.values().stream()
                .flatMap(List::stream)
                .filter(orphan -> condition.test(orphan.request))
                .toList()
                .forEach(this::removeOrphan);
    }

    /** Removes the oldest request that {@code condition} accepts, or else the oldest of all. Returns its shards. */
    BitSet evictRequest(Predicate<PendingRequest> condition) {
        Orphan evicted = orphansByParent.values().stream()
                .flatMap(List::stream)
                .filter(orphan -> condition.test(orphan.request))
                .findFirst()
                .orElse(orphansByParent.firstEntry().getValue().get(0));
        removeOrphan(evicted);
        return evicted.shards;
    }

    private void removeOrphan(Orphan orphan) {
        CheckpointId parent = orphan.request.batch.parent();
        List<Orphan> siblings = Objects.requireNonNull(orphansByParent.get(parent));
        siblings.remove(orphan);
        if (siblings.isEmpty()) {
            orphansByParent.remove(parent);
        }
        releaseOrphan(orphan);
    }

    private void releaseOrphan(Orphan orphan) {
        weightBytes -= orphan.weightBytes;
        segmentCount -= orphan.request.batch.segments().size();
    }
}
