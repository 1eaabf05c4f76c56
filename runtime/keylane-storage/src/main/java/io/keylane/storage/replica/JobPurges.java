package io.keylane.storage.replica;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.message.EditMessage.PurgeRequest;
import io.keylane.storage.runtime.StorageContext;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Removes one job's erased entries from this node's log and store. Thread ownership: the main loop. */
public final class JobPurges {
    private static final int MAX_PURGE_COUNT = 64;

    /** It changes whenever the shard gets entries that it has not staged itself after the erasure. */
    private record ShardVersion(ShardReplica shard, boolean isOwned, long generation) {}

    private static final class Purge {
        final CheckpointId checkpoint;
        final Set<ShardVersion> shards;
        final boolean hasRewritten;
        final CompletableFuture<Boolean> storeResult;
        boolean isAwaitingDeletions;
        boolean areFilesDeleted;

        Purge(
                CheckpointId checkpoint,
                Set<ShardVersion> shards,
                boolean hasRewritten,
                CompletableFuture<Boolean> storeResult) {
            this.checkpoint = checkpoint;
            this.shards = shards;
            this.hasRewritten = hasRewritten;
            this.storeResult = storeResult;
        }
    }

    private final StorageContext context;
    private final JobReplica job;
    private final JobControl control;
    private final LogTrimmer trimmer;

    /** Oldest first. A purge that is forgotten starts again. */
    private final Map<Long, Purge> purges = new LinkedHashMap<>();

    public JobPurges(StorageContext context, JobReplica job, JobControl control, LogTrimmer trimmer) {
        this.context = context;
        this.job = job;
        this.control = control;
        this.trimmer = trimmer;
    }

    /** Returns whether no shard of this job could still need the node's quarantined data, which a purge deletes. */
    public boolean areShardsLive() {
        return job.getShards().stream()
                .filter(ShardReplica::isOwned)
                .allMatch(shard -> shard.state == ShardReplica.State.LIVE);
    }

    /** Advances a purge, and returns what it waits for, or an empty string once it is complete. */
    public String advancePurge(PurgeRequest request) {
        Purge purge = purges.get(request.purgeId());
        return purge == null ? startPurge(request) : continuePurge(purge);
    }

    private String continuePurge(Purge purge) {
        if (!purge.storeResult.isDone()) {
            return "a rewrite of its store, which also waits for running exports and savepoints";
        } else if (!purge.storeResult.join()) {
            purges.values().remove(purge);
            return "the repair of a damaged shard";
        } else if (trimmer.isPurging()) {
            return "the trimming of its log";
        } else if (!purge.isAwaitingDeletions) {
            purge.isAwaitingDeletions = true;
            context.runAfterReleases(() -> purge.areFilesDeleted = true);
        }
        return purge.areFilesDeleted ? "" : "the deletion of log files";
    }

    /** Returns whether that round has a shard that the previous round had not purged. */
    public boolean hasRewritten(long purgeId) {
        Purge purge = purges.get(purgeId);
        return purge != null && purge.hasRewritten;
    }

    private String startPurge(PurgeRequest request) {
        boolean isCurrent = control.createReport().placementVersion() > 0
                && job.getProgress().getPublishedEpoch() >= request.checkpoint().epoch()
                && job.getShards().stream()
                        .filter(ShardReplica::isOwned)
                        .allMatch(shard -> shard.state == ShardReplica.State.LIVE
                                && !request.checkpoint().isAfter(shard.applied));
        if (!isCurrent) {
            return "its shards to reach checkpoint " + request.checkpoint();
        } else if (!job.getSpiller().isIdle()) {
            return "the segments that a repair has spilled";
        }
        // It may be that of an earlier leader, whose work is not repeated.
        Purge previous = purges.values().stream()
                .filter(purge -> purge.checkpoint.equals(request.checkpoint()) && !purge.shards.isEmpty())
                .reduce((earlier, later) -> later)
                .orElse(null);
        String previousWaitReason = previous == null ? "" : continuePurge(previous);
        if (!previousWaitReason.isEmpty()) {
            return previousWaitReason;
        }
        if (purges.size() == MAX_PURGE_COUNT) {
            purges.remove(purges.keySet().iterator().next());
        }
        List<ShardVersion> shards = Arrays.stream(request.shards())
                .mapToObj(job::findShard)
                .filter(Objects::nonNull)
                .map(shard -> new ShardVersion(shard, shard.isOwned(), shard.getGeneration()))
                .toList();

        Set<ShardVersion> purgedShards = previous != null ? previous.shards : Set.of();
        List<Long> storeShards = shards.stream()
                .filter(version -> !purgedShards.contains(version))
                .map(version -> version.shard.getStoreShard())
                .toList();
        CompletableFuture<Boolean> storeResult = new CompletableFuture<>();
        purges.put(
                request.purgeId(),
                new Purge(request.checkpoint(), Set.copyOf(shards), !storeShards.isEmpty(), storeResult));
        // The apply loop first finishes the deletion of shards that have moved away.
        context.runTask(context.getApplyLoop(), () -> purgeStore(context, request, storeShards, storeResult));
        if (!storeShards.isEmpty()) {
            trimmer.purgeFiles();
        }
        return "its store";
    }

    /** Runs on the apply loop. */
    static void purgeStore(
            StorageContext context, PurgeRequest request, List<Long> storeShards, CompletableFuture<Boolean> result) {
        context.getStoreProvider().deleteQuarantinedData();
        var unused = (request.shards().length == 0
                        ? context.getStore().overwriteFreeSpace()
                        : context.getStore().purgeShards(storeShards))
                .thenAccept(result::complete);
    }
}
