package io.keylane.storage.repair;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.Placement;
import io.keylane.protocol.message.ReplicaReport;
import io.keylane.protocol.message.ReplicaReport.ReplicaStatus;
import io.keylane.storage.replica.JobControl;
import io.keylane.storage.replica.JobReplica;
import io.keylane.storage.replica.LogTrimmer;
import io.keylane.storage.replica.ShardReplica;
import io.keylane.storage.runtime.StorageContext;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
    }

    private final StorageContext context;
    private final JobReplica job;
    private final JobControl control;
    private final LogTrimmer trimmer;
    private final long intervalNanos;
    private final List<Map<String, Replica>> replicasByShard = new ArrayList<>();
    private final Map<Integer, String> learnersByShard = new HashMap<>();
    private long nextReportNanos;
    private @Nullable CheckpointId restoredCheckpoint;

    PeerReplicas(StorageContext context, JobReplica job, JobControl control, LogTrimmer trimmer) {
        this.trimmer = trimmer;
        this.context = context;
        this.job = job;
        this.control = control;
        this.intervalNanos = context.getSettings().repair().lagNanos() / 2;
        this.nextReportNanos = context.getNanos();
    }

    /** Follows {@link JobControl#handlePlacement}. */
    void updatePlacement(Placement placement) {
        learnersByShard.clear();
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
        Map<String, List<ReplicaStatus>> statusesByPeer = new TreeMap<>();
        for (ShardReplica shard : job.getShards()) {
            for (String peer : shard.getPeers()) {
                statusesByPeer
                        .computeIfAbsent(peer, name -> new ArrayList<>())
                        .add(new ReplicaStatus(
                                shard.getIndex(),
                                getDurableEpoch(shard),
                                !laggingShards.get(shard.getIndex()),
                                Math.min(flushEpoch, shard.getApplied().epoch())));
            }
        }
        statusesByPeer.forEach(
                (peer, statuses) -> context.sendMessage(peer, new ReplicaReport(job.getJobId(), statuses)));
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
        List<Long> flushedShards = new ArrayList<>();
        for (ReplicaStatus status : report.replicas()) {
            ShardReplica shard = job.findShard(status.shard());
            Replica replica = shard == null ? null : getReplicas(shard).get(peer);
            if (shard != null && replica != null) {
                replica.reportNanos = context.getNanos();
                replica.isCurrent = status.isCurrent();
                replica.isAhead = status.durableEpoch() > shard.getCommitted().epoch();
                replica.commonEpoch = replica.isAhead ? replica.commonEpoch : status.durableEpoch();
                replica.durableEpoch = status.isCurrent() ? status.durableEpoch() : 0;
                long peerEpoch = replica.durableEpoch;
                for (Replica other : getReplicas(shard).values()) {
                    peerEpoch = Math.min(peerEpoch, other.durableEpoch);
                }
                shard.setPeerDurableEpoch(peerEpoch);
                if (status.requestedFlushEpoch() > 0 && status.requestedFlushEpoch() > getDurableEpoch(shard)) {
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
        restoredCheckpoint = job.getProgress().getHighestCommit();
    }

    /** Returns whether checkpoints have stopped, and cannot complete until this node has repaired {@code shard}. */
    boolean isNeededForQuorum(ShardReplica shard) {
        String learner = learnersByShard.get(shard.getIndex());
        return control.isStalled()
                && !job.getProgress().getHighestCommit().equals(restoredCheckpoint)
                && !context.getEnvironment().getEndpoint().name().equals(learner)
                && getReplicas(shard).entrySet().stream()
                        .anyMatch(entry ->
                                !entry.getKey().equals(learner) && !isCurrent(entry.getValue(), context.getNanos()));
    }

    private boolean isCurrent(Replica replica, long nowNanos) {
        return replica.isCurrent && nowNanos - replica.reportNanos < MAX_MISSED_REPORT_COUNT * intervalNanos;
    }

    /** Adds the last common epoch of each shard whose replicas differ, by its number in the store. */
    void collectMergeBarriers(Map<Long, Long> epochsByShard) {
        long nowNanos = context.getNanos();
        for (ShardReplica shard : job.getShards()) {
            for (Replica replica : getReplicas(shard).values()) {
                if ((replica.isAhead || !isCurrent(replica, nowNanos))
                        && nowNanos - replica.reportNanos < MAX_BARRIER_NANOS) {
                    epochsByShard.merge(shard.getStoreShard(), replica.commonEpoch, Math::min);
                }
            }
        }
    }
}
