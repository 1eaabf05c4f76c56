package io.keylane.storage.replica;

import io.keylane.protocol.CheckpointId;
import io.keylane.storage.runtime.StorageContext;
import io.keylane.store.ShardSnapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The store snapshots of one job's pinned checkpoints. Thread ownership: the main loop. */
public final class PinnedSnapshots {
    record Opened(int shard, CheckpointId checkpoint, ShardSnapshot snapshot) {}

    private final StorageContext context;
    private final List<ShardReplica> shards;
    private final Map<CheckpointId, Map<Integer, ShardSnapshot>> snapshotsByPin = new TreeMap<>();
    private List<CheckpointId> checkpoints = List.of();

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
                .filter(shard -> shard.state == ShardReplica.State.LIVE && shard.isOwned())
                .toList();
        context.computeResult(context.getApplyLoop(), () -> openSnapshots(liveShards, pinned), this::addSnapshots);
    }

    List<CheckpointId> getCheckpoints() {
        return checkpoints;
    }

    void setCheckpoints(List<CheckpointId> newCheckpoints) {
        if (newCheckpoints.equals(checkpoints)) {
            return;
        }
        for (CheckpointId checkpoint : checkpoints) {
            Map<Integer, ShardSnapshot> snapshots =
                    newCheckpoints.contains(checkpoint) ? null : snapshotsByPin.remove(checkpoint);
            if (snapshots != null) {
                snapshots.values().forEach(context::closeSnapshot);
            }
        }
        checkpoints = newCheckpoints;
        pinCurrentPositions(shards);
    }

    /** Runs on the apply loop. */
    Opened openSnapshot(ShardReplica shard) {
        ShardSnapshot snapshot = context.openSnapshot(shard.getStoreShard());
        return new Opened(shard.getIndex(), snapshot.getPosition().checkpoint(), snapshot);
    }

    void addSnapshots(List<Opened> snapshots) {
        for (Opened opened : snapshots) {
            if (checkpoints.contains(opened.checkpoint) && findSnapshot(opened.checkpoint, opened.shard) == null) {
                snapshotsByPin
                        .computeIfAbsent(opened.checkpoint, checkpoint -> new TreeMap<>())
                        .put(opened.shard, opened.snapshot);
            } else {
                context.closeSnapshot(opened.snapshot);
            }
        }
    }

    private List<Opened> openSnapshots(List<ShardReplica> candidates, List<CheckpointId> pinned) {
        List<Opened> snapshots = new ArrayList<>();
        for (ShardReplica shard : candidates) {
            if (pinned.contains(
                    context.getStore().getPosition(shard.getStoreShard()).checkpoint())) {
                snapshots.add(openSnapshot(shard));
            }
        }
        return snapshots;
    }
}
