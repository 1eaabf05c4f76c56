package io.keylane.storage.replica;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.KnownLeads;
import io.keylane.protocol.Placement;
import io.keylane.protocol.Placement.ShardMove;
import io.keylane.protocol.ShardCommits;
import io.keylane.protocol.message.ControlMessage.ShardSize;
import io.keylane.protocol.message.ControlMessage.StorageJobDirective;
import io.keylane.protocol.message.ControlMessage.StorageJobReport;
import io.keylane.storage.runtime.StorageContext;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Follows the coordinator's placements and directives for one job, and reports. Thread ownership: the main loop. */
public final class JobControl {
    private static final int REPORTS_PER_SIZE_MEASUREMENT = 32;

    private final StorageContext context;
    private final JobReplica job;
    private final CommitSamples commonCommits = new CommitSamples();
    private final CommitSamples leadingCommits = new CommitSamples();

    /** At {@code nanos}, all owned shards were serving, and had committed {@code lowestCommit}. */
    private record ServingCheck(long nanos, long generation, CheckpointId lowestCommit) {}

    private @Nullable ServingCheck lastCheck;
    private boolean hasPlacement;
    private List<ShardSize> largeShards = List.of();
    private long reportCount;
    private boolean hasDirective;
    private StorageJobDirective latestDirective;

    public JobControl(StorageContext context, JobReplica job) {
        this.context = context;
        this.job = job;
        latestDirective = new StorageJobDirective(
                job.getJobId(), 0, CheckpointId.INITIAL, 0, List.of(), Long.MIN_VALUE, new int[0], new int[0]);
    }

    /** {@code isLatest} says that no directive with a higher term and sequence number has arrived. */
    public void handleDirective(StorageJobDirective directive, boolean isLatest) {
        if (isLatest) {
            job.getPins().setCheckpoints(directive.pins(), directive.completed());
            job.getApplier().raiseDirectiveEpoch(directive.completed().epoch());
        }
        if (directive.getCommits().isAfter(latestDirective.getCommits())) {

            latestDirective = directive;
        }
        job.getProgress().raiseAttempt(directive.attempt());
        job.getFences().raiseFences(directive.shardFences());
        job.getProgress().raisePublishedEpoch(directive.publishedEpoch());
        if (directive.shardLeads().length > 0) {
            addShardCommits(directive.getCommits(), isLatest);
        }
        job.learnCommonCommit(directive.completed());
        job.getApplier().applySegments();
        if (!hasDirective) {
            hasDirective = true;
            setCatchUpTargets();
        }
    }

    /**
     * Returns whether the placement is new. The version is logged, because after a restart an older placement from a
     * former leader would delete shards.
     */
    public boolean handlePlacement(Placement placement) {
        if (placement.version() < job.getPlacementVersion() + (hasPlacement ? 1 : 0)) {
            return false;
        }
        hasPlacement = true;
        lastCheck = null;

        job.raisePlacementVersion(placement.version());
        job.logState();
        placement.nodes().forEach(context.getEnvironment().getTransport()::registerEndpoint);
        List<List<String>> holders = listHolders(placement);
        String nodeName = context.getEnvironment().getEndpoint().name();
        List<ShardReplica> removedShards = new ArrayList<>();
        for (int index = 0; index < holders.size(); index++) {
            ShardReplica shard = job.getOrCreateShard(index);
            List<String> names = holders.get(index);
            shard.replicas = List.copyOf(names.subList(0, Placement.REPLICA_COUNT));
            shard.peers = names.remove(nodeName) ? List.copyOf(names) : List.of();
            if (!shard.isOwned()) {
                shard.catchUpTarget = null;
                if (shard.state != ShardReplica.State.LIVE || shard.getTip().isAfter(CheckpointId.INITIAL)) {
                    removedShards.add(shard);
                }
            }
        }
        if (!removedShards.isEmpty()) {
            job.deleteShards(removedShards);
        }
        setCatchUpTargets();
        job.getPins().pinCurrentPositions(job.getShards());
        return true;
    }

    public boolean hasPlacement() {
        return hasPlacement;
    }

    /** Deletes all shards and the log. The job must get no further message. */
    public void deleteJob() {
        job.getShards().forEach(shard -> shard.peers = List.of());
        job.getPins().closeSnapshots();
        job.deleteShards(job.getShards());
        job.getApplier().raiseDirectiveEpoch(Long.MAX_VALUE);
        job.getLog().runWhenDurable(() -> {
            job.getApplier().applySegments();
            while (!job.getLog().getFiles().isEmpty()) {
                job.getLog().deleteOldestFile();
            }
        });
    }

    /** Records when each commit became known. Called periodically. */
    public void sampleCommit() {
        long nowNanos = context.getNanos();
        long maxAgeNanos = Math.max(
                context.getSettings().repair().lagNanos(),
                context.getSettings().repair().delayNanos());
        commonCommits.addSample(job.getProgress().getCommonCommit(), nowNanos, maxAgeNanos);
        leadingCommits.addSample(job.getProgress().getLeadingCommit(), nowNanos, maxAgeNanos);
        job.getMissingCommits().sampleCommits(nowNanos, maxAgeNanos);
    }

    /** Returns whether a shard lacks a commit that has been known for {@code ageNanos}, or one that it needs in order to catch up. */
    public Predicate<ShardReplica> createLagCondition(long ageNanos) {
        long knownNanos = context.getNanos() - ageNanos;
        CheckpointId overdueCommit = commonCommits.findCommitKnownAt(knownNanos);
        return shard -> shard.isBehind(overdueCommit) || job.getMissingCommits().lacksCommitKnownAt(shard, knownNanos);
    }

    /** A job's highest committed epoch, and how many epochs it has committed in the last two repair delays. */
    public record CommitRate(int jobId, long epoch, long recentEpochCount) {}

    /** Returns the job's rate with the committed epoch of {@code shard}. */
    public CommitRate getCommitRate(ShardReplica shard) {
        return new CommitRate(
                job.getJobId(),
                job.getProgress().getCommit(shard).epoch(),
                getCommitRate().recentEpochCount());
    }

    /** With lanes, the epoch is that of the leading one. The others follow the same logical clock. */
    public CommitRate getCommitRate() {
        long epoch = job.getProgress().getLeadingCommit().epoch();
        long startNanos =
                context.getNanos() - 2 * context.getSettings().repair().delayNanos();
        return new CommitRate(job.getJobId(), epoch, leadingCommits.countEpochsSince(startNanos, epoch));
    }

    /** Returns the directive with the highest completed checkpoint. */
    public StorageJobDirective getLatestDirective() {
        return latestDirective;
    }

    /** Returns whether the checkpoints of {@code shard} have stopped completing, as they do when it has no quorum. */
    public boolean isStalled(ShardReplica shard) {
        long startNanos = context.getNanos() - context.getSettings().repair().lagNanos();
        boolean isLaneCommitting = !shard.awaitsRecords
                && shard.laneCommit.isAfter(CheckpointId.INITIAL)
                && shard.laneCommitNanos - startNanos > 0;
        return !isLaneCommitting
                && commonCommits
                        .findCommitKnownAt(startNanos)
                        .equals(job.getProgress().getCommonCommit());
    }

    /**
     * Returns whether all owned shards are serving, and lack no commit that has been known for {@code ageNanos}. A
     * visit of all shards misses the CPU caches, so its result is reused for up to two repair delays.
     */
    public boolean areAllShardsCurrent(long ageNanos) {
        long knownNanos = context.getNanos() - ageNanos;
        if (job.getMissingCommits().hasShardWithoutCommitKnownAt(knownNanos)) {
            return false;
        }
        CheckpointId overdueCommit = commonCommits.findCommitKnownAt(knownNanos);
        if (lastCheck == null
                || lastCheck.generation != job.getGeneration()
                || overdueCommit.isAfter(lastCheck.lowestCommit)
                || context.getNanos() - lastCheck.nanos
                        >= 2 * context.getSettings().repair().delayNanos()) {
            lastCheck = checkShards();
        }
        return lastCheck != null && !overdueCommit.isAfter(lastCheck.lowestCommit);
    }

    private @Nullable ServingCheck checkShards() {
        CheckpointId lowestCommit = job.getProgress().getCommonCommit();
        for (ShardReplica shard : job.getShards()) {
            if (shard.isOwned() && !job.isServing(shard)) {
                return null;
            } else if (shard.isOwned() && lowestCommit.isAfter(shard.getCommitted())) {
                lowestCommit = shard.getCommitted();
            }
        }
        return new ServingCheck(context.getNanos(), job.getGeneration(), lowestCommit);
    }

    /** Returns the owned shards that do not acknowledge live segments. */
    public BitSet findLaggingShards() {
        Predicate<ShardReplica> lagCondition =
                createLagCondition(context.getSettings().repair().lagNanos());
        boolean hasFailed = !job.getLog().getFailure().isEmpty() || job.getLog().isStalled();
        BitSet laggingShards = new BitSet();
        if (!hasFailed && areAllShardsCurrent(context.getSettings().repair().lagNanos())) {
            return laggingShards;
        }
        for (ShardReplica shard : job.getShards()) {
            laggingShards.set(
                    shard.getIndex(),
                    shard.isOwned() && (hasFailed || !job.isServing(shard) || lagCondition.test(shard)));
        }
        return laggingShards;
    }

    /** Without a placement, the report has version 0, so that the leader sends the current one. */
    public StorageJobReport createReport() {
        CheckpointId highestApplied = CheckpointId.INITIAL;
        for (ShardReplica shard : job.getShards()) {
            highestApplied = shard.getApplied().isAfter(highestApplied) ? shard.getApplied() : highestApplied;
        }
        BitSet laggingShards = findLaggingShards();
        return new StorageJobReport(
                job.getJobId(),
                hasPlacement ? job.getPlacementVersion() : 0,
                job.getProgress().getHighestAttempt(),
                highestApplied,
                laggingShards.stream().toArray(),
                laggingShards.stream()
                        .mapToObj(job.getShards()::get)
                        .filter(shard -> shard.getState() != ShardReplica.State.LIVE
                                || job.getProgress().getCommit(shard).isAfter(shard.getCommitted()))
                        .mapToInt(ShardReplica::getIndex)
                        .toArray(),
                listLargeShards(),
                findKnownLeads(highestApplied),
                job.getFences().isAwaited());
    }

    private List<ShardSize> listLargeShards() {
        if (reportCount++ % REPORTS_PER_SIZE_MEASUREMENT == 0) {
            largeShards = job.getShards().stream()
                    .filter(ShardReplica::isOwned)
                    .map(shard ->
                            new ShardSize(shard.getIndex(), context.getStore().sumRunBytes(shard.getStoreShard())))
                    .filter(size -> size.byteCount() >= ShardSize.MIN_BYTES)
                    .toList();
        }
        return largeShards;
    }

    private @Nullable KnownLeads findKnownLeads(CheckpointId highestApplied) {
        ShardCommits directed = latestDirective.getCommits();
        CheckpointId common = job.getProgress().getCommonCommit();
        List<ShardReplica> candidates = highestApplied.isAfter(common) ? job.getShards() : List.of();
        List<KnownLeads.ShardCommit> laterCommits = candidates.stream()
                // The leader expects the unrecorded commits of lanes, which nearly all shards have.
                .filter(shard -> shard.getApplied().isAfter(common)
                        && !shard.laneCommit.coversCheckpoint(shard.getApplied())
                        && shard.getApplied().isAfter(directed.getCommit(shard.getIndex())))
                .map(shard -> new KnownLeads.ShardCommit(shard.getIndex(), shard.getApplied()))
                .toList();
        return directed.leads().length == 0 && laterCommits.isEmpty()
                ? null
                : new KnownLeads(directed.common(), directed.sumLeads(), laterCommits);
    }

    private void addShardCommits(ShardCommits commits, boolean arePinsKnown) {
        for (ShardReplica shard : job.getShards()) {
            CheckpointId commit = commits.getCommit(shard.getIndex());
            job.addShardCommit(shard, commit);
            if (arePinsKnown) {
                job.getApplier().raiseDirectiveEpoch(shard, commit.epoch());
            }
        }
    }

    private void setCatchUpTargets() {
        for (ShardReplica shard : job.getShards()) {
            if (hasDirective && shard.isOwned() && shard.catchUpTarget == null) {
                shard.catchUpTarget = job.getProgress().getCommit(shard);
            }
        }
    }

    /** Returns the names of the replicas and the learner of each shard, in modifiable lists. */
    private static List<List<String>> listHolders(Placement placement) {
        List<List<String>> holders = IntStream.range(0, placement.getShardCount())
                .<List<String>>mapToObj(shard -> new ArrayList<>())
                .toList();
        for (int index = 0; index < placement.replicas().length; index++) {
            holders.get(index / Placement.REPLICA_COUNT)
                    .add(placement.nodes().get(placement.replicas()[index]).name());
        }
        for (ShardMove move : placement.moves()) {
            holders.get(move.shard()).add(placement.nodes().get(move.toNode()).name());
        }
        return holders;
    }
}
