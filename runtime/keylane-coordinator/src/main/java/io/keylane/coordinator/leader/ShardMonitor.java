package io.keylane.coordinator.leader;

import io.keylane.coordinator.leader.context.LeaderContext;
import io.keylane.coordinator.leader.membership.StorageRegistry;
import io.keylane.coordinator.monitoring.ShardHealth;
import io.keylane.coordinator.planning.StorageNodeView;
import io.keylane.coordinator.state.JobRecord;
import io.keylane.coordinator.state.StoredCheckpoint;
import io.keylane.protocol.NodeEndpoint;
import io.keylane.protocol.Placement;
import io.keylane.protocol.message.ControlMessage.StorageReport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Derives the {@link ShardHealth} of one job from the storage nodes' reports. It affects no decision. */
final class ShardMonitor {
    /** Covers reports of different ages, and a replica that catches up from the log of a damaged peer. */
    private static final Duration LOSS_CONFIRMATION = Duration.ofSeconds(5);

    private final LeaderContext context;
    private final StorageRegistry storage;

    /** The triggered epoch when a quorum was first seen to be missing. A later one completes only if a quorum runs. */
    private long quorumLossEpoch = Long.MAX_VALUE;

    /** When each shard last had a replica with the last checkpoint, or a repair last made progress. */
    private long intactNanos;

    private long repairedBytes;

    ShardMonitor(LeaderContext context, StorageRegistry storage) {
        this.context = context;
        this.storage = storage;
        this.intactNanos = context.clock.getNanos();
    }

    /** Must be called about once a second, or more often. */
    ShardHealth assessShards(JobRecord job, long triggeredEpoch) {
        Placement placement = job.placement();
        List<StorageNodeView> nodes = storage.getViews(job);
        int underReplicatedCount = 0;
        int withoutQuorumCount = 0;
        int awaitingRepairCount = 0;
        int sharedHostCount = 0;
        for (int shard = 0; shard < placement.getShardCount(); shard++) {
            List<StorageNodeView> replicas =
                    streamReplicas(placement, shard).mapToObj(nodes::get).toList();
            int reachableCount = 0;
            int currentCount = 0;
            for (StorageNodeView node : replicas) {
                reachableCount += node.isUnavailable() ? 0 : 1;
                boolean isCurrent = node.isAvailable()
                        && node.placementVersion() > 0
                        && !node.laggingShards().contains(shard);
                currentCount += isCurrent ? 1 : 0;
            }
            underReplicatedCount += currentCount < Placement.REPLICA_COUNT ? 1 : 0;
            sharedHostCount += hasSharedHost(replicas) ? 1 : 0;
            if (reachableCount < Placement.WRITE_QUORUM) {
                withoutQuorumCount++;
            } else if (currentCount < Placement.WRITE_QUORUM) {
                awaitingRepairCount++;
            }
        }
        quorumLossEpoch = withoutQuorumCount == 0 ? Long.MAX_VALUE : Math.min(quorumLossEpoch, triggeredEpoch);
        boolean isLeaderCutOff = job.getCompleted().epoch() > quorumLossEpoch && hasRecentCheckpoint(job);
        return new ShardHealth(
                underReplicatedCount,
                isLeaderCutOff ? 0 : withoutQuorumCount,
                awaitingRepairCount,
                sharedHostCount,
                findLostShards(job),
                isLeaderCutOff,
                withoutQuorumCount > 0
                        && nodes.stream().noneMatch(node -> storage.isAlive(node.endpoint()))
                        && context.barrier.isAckOverdue(job.jobId())
                        && storage.isReachedByWorkers(job));
    }

    private boolean hasRecentCheckpoint(JobRecord job) {
        StoredCheckpoint checkpoint = context.state.getHistory(job.name()).findLastCompleted();
        return checkpoint != null
                && context.environment.getEpochMillis() - checkpoint.completionEpochMillis()
                        < context.settings
                                .checkpoints()
                                .interval()
                                .plus(context.timeouts.silence())
                                .toMillis();
    }

    private List<Integer> findLostShards(JobRecord job) {
        Placement placement = job.placement();
        List<BitSet> missingShardsByNode = new ArrayList<>();
        long newRepairedBytes = 0;
        for (NodeEndpoint node : placement.nodes()) {
            BitSet missingShards = new BitSet();
            StorageReport report = storage.findReport(node.name());
            // A node that is down may have any shard.
            if (report != null && storage.isAlive(node) && report.diskFailure().isEmpty()) {
                newRepairedBytes += report.repairedBytes();
                report.jobs().stream()
                        .filter(jobReport -> jobReport.jobId() == job.jobId())
                        .flatMapToInt(jobReport -> Arrays.stream(jobReport.missingShards()))
                        .forEach(missingShards::set);
            }
            missingShardsByNode.add(missingShards);
        }
        List<Integer> lostShards = IntStream.range(0, placement.getShardCount())
                .filter(shard -> streamReplicas(placement, shard)
                        .allMatch(node -> missingShardsByNode.get(node).get(shard)))
                .boxed()
                .toList();
        boolean isConfirmed = context.clock.hasElapsed(intactNanos, LOSS_CONFIRMATION);
        if (lostShards.isEmpty() || (!isConfirmed && newRepairedBytes != repairedBytes)) {
            intactNanos = context.clock.getNanos();
        }
        repairedBytes = newRepairedBytes;
        return isConfirmed ? lostShards : List.of();
    }

    private static IntStream streamReplicas(Placement placement, int shard) {
        return IntStream.range(0, Placement.REPLICA_COUNT).map(index -> placement.getReplica(shard, index));
    }

    /** Nodes on loopback are a test cluster. */
    private static boolean hasSharedHost(List<StorageNodeView> replicas) {
        List<String> hosts = replicas.stream()
                .map(node -> node.endpoint().host())
                .filter(host -> !host.startsWith("127.") && !host.equals("localhost") && !host.equals("::1"))
                .toList();
        return Set.copyOf(hosts).size() < hosts.size();
    }
}
