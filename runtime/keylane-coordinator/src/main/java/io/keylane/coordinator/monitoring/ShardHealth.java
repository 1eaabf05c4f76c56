package io.keylane.coordinator.monitoring;

import io.keylane.protocol.Placement;
import java.util.List;

/**
 * The replicas of one job's shards.
 *
 * @param underReplicatedCount the shards with a replica that lags or whose node is unavailable
 * @param withoutQuorumCount the shards without a quorum of available nodes; 0 if {@code isLeaderCutOff}
 * @param awaitingRepairCount the other shards without a quorum of current replicas
 * @param sharedHostCount the shards with two replicas on one host
 * @param lostShards the shards of which no replica has the last completed checkpoint, in ascending order
 * @param isLeaderCutOff whether checkpoints complete although the leader hears no quorum
 * @param isBackupCutOff whether the workers reach the nodes, but the leader reaches none that could sync a commit's backup
 */
public record ShardHealth(
        int underReplicatedCount,
        int withoutQuorumCount,
        int awaitingRepairCount,
        int sharedHostCount,
        List<Integer> lostShards,
        boolean isLeaderCutOff,
        boolean isBackupCutOff) {
    public static final ShardHealth HEALTHY = new ShardHealth(0, 0, 0, 0, List.of(), false, false);

    public String describeMissingQuorum() {
        return "%d shards have fewer than %d available replicas".formatted(withoutQuorumCount, Placement.WRITE_QUORUM);
    }

    /** Returns an empty string if each shard has all its replicas, on different hosts. */
    public String describeRedundancy() {
        if (underReplicatedCount > 0) {
            return "%d shards are under-replicated".formatted(underReplicatedCount);
        }
        return sharedHostCount == 0
                ? ""
                : "%d shards have two replicas on one host; add storage nodes on other hosts"
                        .formatted(sharedHostCount);
    }
}
