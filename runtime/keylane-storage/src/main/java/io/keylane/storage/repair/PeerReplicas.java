package io.keylane.storage.repair;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.Placement;
import io.keylane.protocol.message.ReplicaReport;
import io.keylane.storage.replica.JobControl;
import io.keylane.storage.replica.JobReplica;
import io.keylane.storage.replica.LogTrimmer;
import io.keylane.storage.replica.ShardReplica;
import io.keylane.storage.runtime.StorageContext;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Exchanges {@link ReplicaReport}s with the other holders of one job's shards. They show whether a quorum needs this node,
 * and at which epoch a replica that is absent or behind will continue.
 *
 * <p>Thread ownership: the main loop.
 */
final class PeerReplicas {
    /** A peer is absent once this many of its reports are overdue. */
    private static final int MAX_MISSED_REPORT_COUNT = 3;

    /** After this absence, merges no longer wait for a peer, because they also reclaim disk space. */
    private static final long MAX_BARRIER_NANOS = TimeUnit.HOURS.toNanos(1);

    /** One peer's replica of one shard. */
    private static final class Replica {
        long reportNanos;
        boolean isCurrent = true;

        /** The peer's last durable epoch that this node has reached too. */
        long commonEpoch;

        boolean isAhead;

        /** 0 unless the replica is current, because an import reports runs that it does not have yet. */
        long durableEpoch;

        long loggedEpoch;
    }

    private final StorageContext context;
    private final JobReplica job;
    private final JobControl control;
    private final LogTrimmer trimmer;
    private final long intervalNanos;
    private final List<Map<String, Replica>> replicasByShard = new ArrayList<>();
    private final Map<Integer, String> learnersByShard = new HashMap<>();
    private final Map<String, IntList> shardsByPeer = new TreeMap<>();
    /** The peers with a lower name that are discarding. Of several full nodes, only the first relies on the others' logs. */
    private final Set<String> precedingPeers = new HashSet<>();

    private long nextReportNanos;

    /** No shard needs a merge barrier before this time, unless a report says otherwise. */
    private long nextBarrierNanos;

    private @Nullable CheckpointId restoredCheckpoint;

    PeerReplicas(StorageContext context, JobReplica job, JobControl control, LogTrimmer trimmer) {
        this.trimmer = trimmer;
        this.context = context;
        this.job = job;
        this.control = control;
        this.intervalNanos = context.getSettings().repair().lagNanos() / 2;
        this.nextReportNanos = context.getNanos();
        this.nextBarrierNanos = context.getNanos();
        // On a disk that several nodes share, new free space may be what a peer has freed for its flush.
        job.getLog().setRetryCondition(() -> precedingPeers.isEmpty() || trimmer.hasSpaceForRepair());
    }

    /** Follows {@link JobControl#handlePlacement}. */
    void updatePlacement(Placement placement) {
        learnersByShard.clear();
        shardsByPeer.clear();
        placement
                .moves()
                .forEach(move -> learnersByShard.put(
                        move.shard(), placement.nodes().get(move.toNode()).name()));
        for (ShardReplica shard : job.getShards()) {
            if (replicasByShard.size() == shard.getIndex()) {
                replicasByShard.add(new TreeMap<>());
            }
            Map<String, Replica> replicas = getReplicas(shard);
            replicas.keySet().retainAll(shard.getPeers());
            shard.getPeers().forEach(peer -> replicas.computeIfAbsent(peer, name -> createReplica(shard)));
            shard.getPeers().forEach(peer -> shardsByPeer
                    .computeIfAbsent(peer, name -> new IntArrayList())
                    .add(shard.getIndex()));
        }
    }

    private Replica createReplica(ShardReplica shard) {
        Replica replica = new Replica();
        replica.reportNanos = context.getNanos();
        replica.commonEpoch = getDurableEpoch(shard);
        return replica;
    }

    private Map<String, Replica> getReplicas(ShardReplica shard) {
        return shard.getIndex() < replicasByShard.size() ? replicasByShard.get(shard.getIndex()) : Map.of();
    }

    /** Called periodically. */
    void sendReportsIfDue() {
        if (context.getNanos() - nextReportNanos < 0) {
            return;
        }
        nextReportNanos = context.getNanos() + intervalNanos;
        long flushEpoch = trimmer.getRequestedFlushEpoch();
        BitSet laggingShards = control.findLaggingShards();
        long[] durableEpochs = job.getShards().stream()
                .mapToLong(shard -> shard.isOwned() ? getDurableEpoch(shard) : 0)
                .toArray();
        boolean isDiscarding = trimmer.isDiskFull()
                || job.getShards().stream()
                        .anyMatch(shard -> !shard.hasUnflushedSpill() && hasDiscardedSegments(shard, durableEpochs));
        shardsByPeer.forEach((peer, shards) -> context.sendMessage(
                peer,
                new ReplicaReport(
                        job.getJobId(),
                        shards.toIntArray(),
                        shards.intStream()
                                .mapToLong(shard -> durableEpochs[shard])
                                .toArray(),
                        shards.intStream().filter(laggingShards::get).toArray(),
                        flushEpoch == 0
                                ? new long[0]
                                : shards.intStream()
                                        .mapToLong(shard -> Math.min(
                                                flushEpoch,
                                                job.getShards()
                                                        .get(shard)
                                                        .getApplied()
                                                        .epoch()))
                                        .toArray(),
                        isDiscarding,
                        precedingPeers.contains(peer) && trimmer.isDiskFull()
                                ? shards.intStream()
                                        .mapToLong(shard ->
                                                getLoggedEpoch(job.getShards().get(shard), durableEpochs))
                                        .toArray()
                                : new long[0])));
    }

    private static boolean hasDiscardedSegments(ShardReplica shard, long[] durableEpochs) {
        return shard.isOwned()
                && shard.getState() == ShardReplica.State.LIVE
                && shard.getHistory().getSegmentFloorEpoch() > durableEpochs[shard.getIndex()];
    }

    private static long getLoggedEpoch(ShardReplica shard, long[] durableEpochs) {
        return shard.getState() == ShardReplica.State.LIVE && !hasDiscardedSegments(shard, durableEpochs)
                ? shard.getApplied().epoch()
                : 0;
    }

    private long getDurableEpoch(ShardReplica shard) {
        return switch (shard.getState()) {
            case LIVE ->
                context.getStore()
                        .getDurablePosition(shard.getStoreShard())
                        .checkpoint()
                        .epoch();
            case IMPORTING -> shard.getDurable().epoch();
            case DAMAGED -> 0;
        };
    }

    void handleReport(String peer, ReplicaReport report) {
        if (report.isDiscarding()
                && peer.compareTo(context.getEnvironment().getEndpoint().name()) < 0) {
            precedingPeers.add(peer);
        } else {
            precedingPeers.remove(peer);
        }
        List<Long> flushedShards = new ArrayList<>();
        long nowNanos = context.getNanos();
        for (int index = 0; index < Math.min(report.shards().length, report.durableEpochs().length); index++) {
            ShardReplica shard = job.findShard(report.shards()[index]);
            long durableEpoch = report.durableEpochs()[index];
            Replica replica = shard == null ? null : getReplicas(shard).get(peer);
            if (shard != null && replica != null) {
                replica.reportNanos = nowNanos;
                replica.isCurrent = Arrays.binarySearch(report.laggingShards(), shard.getIndex()) < 0;
                replica.isAhead = durableEpoch > shard.getCommitted().epoch();
                replica.commonEpoch = replica.isAhead ? replica.commonEpoch : durableEpoch;
                replica.durableEpoch = replica.isCurrent ? durableEpoch : 0;
                nextBarrierNanos = (replica.isAhead || !replica.isCurrent) ? nowNanos : nextBarrierNanos;
                replica.loggedEpoch = index < report.loggedEpochs().length ? report.loggedEpochs()[index] : 0;
                long peerEpoch = Long.MAX_VALUE;
                for (Map.Entry<String, Replica> entry : getReplicas(shard).entrySet()) {
                    Replica other = entry.getValue();
                    peerEpoch = Math.min(
                            peerEpoch,
                            precedingPeers.contains(entry.getKey())
                                    ? 0
                                    : Math.max(other.durableEpoch, other.loggedEpoch));
                }
                shard.setPeerDurableEpoch(peerEpoch);
                if (index < report.requestedFlushEpochs().length
                        && report.requestedFlushEpochs()[index] > getDurableEpoch(shard)) {
                    flushedShards.add(shard.getStoreShard());
                }
            }
        }
        if (!flushedShards.isEmpty() && !trimmer.isDiskFull()) {
            context.runTask(context.getApplyLoop(), () -> context.getStore().requestFlush(flushedShards));
        }
    }

    /** Until its next commit, the job waits for a restore, which must yield to the node's other jobs. */
    void recordRestore() {
        restoredCheckpoint = job.getProgress().getCommonCommit();
    }

    /** Returns whether checkpoints have stopped, and cannot complete until this node has repaired {@code shard}. */
    boolean isNeededForQuorum(ShardReplica shard) {
        String learner = learnersByShard.get(shard.getIndex());
        return control.isStalled(shard)
                && !job.getProgress().getCommonCommit().equals(restoredCheckpoint)
                && !context.getEnvironment().getEndpoint().name().equals(learner)
                && getReplicas(shard).entrySet().stream()
                        .anyMatch(entry ->
                                !entry.getKey().equals(learner) && !isCurrent(entry.getValue(), context.getNanos()));
    }

    /** Returns whether {@code peer} reports that it serves {@code shard}. */
    boolean isCurrent(ShardReplica shard, String peer) {
        Replica replica = getReplicas(shard).get(peer);
        return replica != null && isCurrent(replica, context.getNanos());
    }

    /** Returns whether {@code peer} has recently reported on {@code shard}, which it need not serve. */
    boolean isPresent(ShardReplica shard, String peer) {
        Replica replica = getReplicas(shard).get(peer);
        return replica != null && isPresent(replica, context.getNanos());
    }

    /** Returns whether two other replicas report that they serve {@code shard}, and have flushed it beyond this one. */
    boolean isSupersededByQuorum(ShardReplica shard) {
        return shard.getReplicas().stream()
                        .map(getReplicas(shard)::get)
                        .filter(replica -> replica != null
                                && isCurrent(replica, context.getNanos())
                                && replica.durableEpoch > shard.getApplied().epoch())
                        .count()
                >= 2;
    }

    private boolean isCurrent(Replica replica, long nowNanos) {
        return replica.isCurrent && isPresent(replica, nowNanos);
    }

    private boolean isPresent(Replica replica, long nowNanos) {
        return nowNanos - replica.reportNanos < MAX_MISSED_REPORT_COUNT * intervalNanos;
    }

    /** Adds the last common epoch of each shard whose replicas differ, by its number in the store. */
    void collectMergeBarriers(Map<Long, Long> epochsByShard) {
        long nowNanos = context.getNanos();
        if (nowNanos - nextBarrierNanos < 0) {
            return;
        }
        long absenceNanos = MAX_MISSED_REPORT_COUNT * intervalNanos;
        long delayNanos = absenceNanos;
        for (ShardReplica shard : job.getShards()) {
            for (Replica replica : getReplicas(shard).values()) {
                long ageNanos = nowNanos - replica.reportNanos;
                if (!replica.isAhead && isCurrent(replica, nowNanos)) {
                    delayNanos = Math.min(delayNanos, absenceNanos - ageNanos);
                } else if (ageNanos < MAX_BARRIER_NANOS) {
                    epochsByShard.merge(shard.getStoreShard(), replica.commonEpoch, Math::min);
                    delayNanos = 0;
                }
            }
        }
        nextBarrierNanos = nowNanos + delayNanos;
    }
}
