package io.keylane.storage.replica;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.EpochKind;
import io.keylane.storage.runtime.StorageContext;
import io.keylane.store.ShardSnapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The store snapshots of one job's pinned checkpoints. Lanes pass a cut before the leader can pin it, so each cut has <b>provisional</b>
 * snapshots until a directive covers it.
 *
 * <p>Thread ownership: the main loop.
 */
public final class PinnedSnapshots {
    /** Bounds the runs that stay on disk while directives pause. The leader names a cut only after it has abandoned or recorded the last. */
    private static final int MAX_PROVISIONAL_CUT_COUNT = 4;

    record Opened(int shard, CheckpointId checkpoint, ShardSnapshot snapshot, boolean isCut) {}

    private final StorageContext context;
    private final List<ShardReplica> shards;
    private final Map<CheckpointId, Map<Integer, ShardSnapshot>> snapshotsByPin = new TreeMap<>();
    private final NavigableSet<CheckpointId> provisionalCuts = new TreeSet<>();
    private List<CheckpointId> checkpoints = List.of();

    /** The pins of all checkpoints through this one are known. */
    private CheckpointId directedCommit = CheckpointId.INITIAL;

    PinnedSnapshots(StorageContext context, List<ShardReplica> shards) {
        this.context = context;
        this.shards = shards;
    }

    public @Nullable ShardSnapshot findSnapshot(CheckpointId checkpoint, int shard) {
        return snapshotsByPin.getOrDefault(checkpoint, Map.of()).get(shard);
    }

    /** Closes a snapshot that turned out to be corrupt. */
    public void removeSnapshot(CheckpointId checkpoint, int shard) {
        Map<Integer, ShardSnapshot> snapshots = snapshotsByPin.get(checkpoint);
        ShardSnapshot snapshot = snapshots == null ? null : snapshots.remove(shard);
        if (snapshot != null) {
            context.closeSnapshot(snapshot);
        }
    }

    /** Opens snapshots of those {@code candidates} that are at a pinned checkpoint already. */
    public void pinCurrentPositions(List<ShardReplica> candidates) {
        if (checkpoints.isEmpty()) {
            return;
        }
        List<CheckpointId> pinned = checkpoints;
        List<ShardReplica> liveShards = candidates.stream()
                .filter(shard -> shard.state == ShardReplica.State.LIVE)
                // After a start, a directive may precede the placement.
                .filter(shard -> shard.isOwned() || shard.applied.isAfter(CheckpointId.INITIAL))
                .toList();
        context.computeResult(context.getApplyLoop(), () -> openSnapshots(liveShards, pinned), this::addSnapshots);
    }

    /** Returns whether an applied segment needs a snapshot. Any thread may use the result. */
    Predicate<StagedSegment> createSnapshotCondition() {
        List<CheckpointId> pinned = checkpoints;
        CheckpointId directed = directedCommit;
        return segment -> pinned.contains(segment.position().checkpoint())
                || (segment.getKind() == EpochKind.CUT
                        && segment.position().checkpoint().isAfter(directed));
    }

    /** {@code newCheckpoints} has each pin through {@code completed}. */
    void setCheckpoints(List<CheckpointId> newCheckpoints, CheckpointId completed) {
        boolean hasChanged = !newCheckpoints.equals(checkpoints);
        checkpoints = newCheckpoints;
        directedCommit = completed.isAfter(directedCommit) ? completed : directedCommit;
        provisionalCuts.headSet(directedCommit, true).clear();
        closeUnneededSnapshots();
        if (hasChanged) {
            pinCurrentPositions(shards);
        }
    }

    /** Closes all snapshots, and each one that opens later. */
    void closeSnapshots() {
        setCheckpoints(List.of(), new CheckpointId(Integer.MAX_VALUE, 0));
    }

    /** Runs on the apply loop. */
    Opened openSnapshot(ShardReplica shard, boolean isCut) {
        ShardSnapshot snapshot = context.openSnapshot(shard.getStoreShard());
        return new Opened(shard.getIndex(), snapshot.getPosition().checkpoint(), snapshot, isCut);
    }

    void addSnapshots(List<Opened> snapshots) {
        for (Opened opened : snapshots) {
            if (opened.isCut && opened.checkpoint.isAfter(directedCommit)) {
                provisionalCuts.add(opened.checkpoint);
            }
            if (findSnapshot(opened.checkpoint, opened.shard) == null) {
                snapshotsByPin
                        .computeIfAbsent(opened.checkpoint, checkpoint -> new TreeMap<>())
                        .put(opened.shard, opened.snapshot);
            } else {
                context.closeSnapshot(opened.snapshot);
            }
        }
        while (provisionalCuts.size() > MAX_PROVISIONAL_CUT_COUNT) {
            provisionalCuts.pollFirst();
        }
        closeUnneededSnapshots();
    }

    private void closeUnneededSnapshots() {
        snapshotsByPin.entrySet().removeIf(entry -> {
            boolean isUnneeded = !checkpoints.contains(entry.getKey()) && !provisionalCuts.contains(entry.getKey());
            if (isUnneeded) {
                entry.getValue().values().forEach(context::closeSnapshot);
            }
            return isUnneeded;
        });
    }

    private List<Opened> openSnapshots(List<ShardReplica> candidates, List<CheckpointId> pinned) {
        List<Opened> snapshots = new ArrayList<>();
        for (ShardReplica shard : candidates) {
            if (pinned.contains(
                    context.getStore().getPosition(shard.getStoreShard()).checkpoint())) {
                snapshots.add(openSnapshot(shard, false));
            }
        }
        return snapshots;
    }
}
