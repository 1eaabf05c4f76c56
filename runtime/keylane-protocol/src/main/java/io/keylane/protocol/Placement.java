package io.keylane.protocol;

import java.util.Arrays;
import java.util.List;

/**
 * The storage nodes of each shard of a job. The shard index is the key group.
 *
 * @param replicas {@link #REPLICA_COUNT} consecutive indexes into {@code nodes} per shard
 * @param moves at most one per shard
 */
public record Placement(int version, List<NodeEndpoint> nodes, int[] replicas, List<ShardMove> moves) {
    public static final int REPLICA_COUNT = 3;
    public static final int WRITE_QUORUM = 2;

    /**
     * Replaces the replica on {@code fromNode} by the learner {@code toNode}, which receives all segments.
     *
     * @param isJoint whether a segment needs a quorum in the new replica set as well as in the old one
     */
    public record ShardMove(int shard, int fromNode, int toNode, boolean isJoint) {}

    public int getShardCount() {
        return replicas.length / REPLICA_COUNT;
    }

    public boolean hasReplicaOn(String nodeName) {
        return Arrays.stream(replicas).anyMatch(node -> nodes.get(node).name().equals(nodeName));
    }

    /** Returns the index into {@code nodes} of one replica of {@code shard}. */
    public int getReplica(int shard, int replicaIndex) {
        return replicas[shard * REPLICA_COUNT + replicaIndex];
    }
}
