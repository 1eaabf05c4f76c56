package io.keylane.coordinator.planning;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;

/** Counts the replicas of one job per node, and judges locations: first by distinct zones, then by equal counts. */
final class ReplicaDistribution {
    private final List<StorageNodeView> nodes;
    private final int[] zoneIds;
    private final int[] shardCounts;

    ReplicaDistribution(List<StorageNodeView> nodes, int[] replicas) {
        this.nodes = nodes;
        List<String> zones = nodes.stream().map(StorageNodeView::zone).toList();
        this.zoneIds = zones.stream().mapToInt(zones::indexOf).toArray();
        this.shardCounts = new int[nodes.size()];
        Arrays.stream(replicas).forEach(this::addReplica);
    }

    int getShardCount(int node) {
        return shardCounts[node];
    }

    void addReplica(int node) {
        shardCounts[node]++;
    }

    void moveReplica(int fromNode, int toNode) {
        shardCounts[fromNode]--;
        shardCounts[toNode]++;
    }

    /** Returns the best node outside {@code shardNodes} for another replica, or -1. {@code fromNode} may be -1. */
    int selectNode(int[] shardNodes, int fromNode) {
        return selectNode(shardNodes, fromNode, node -> nodes.get(node).acceptsShards());
    }

    /**
     * As {@link #selectNode}, but a lost replica that no other node can take goes to a decommissioned one. That node must
     * still hold shards, since the operator may be deleting an empty one.
     */
    int selectReplacementNode(int[] shardNodes, int lostNode) {
        int bestNode = selectNode(shardNodes, lostNode);
        return bestNode >= 0
                ? bestNode
                : selectNode(shardNodes, lostNode, node -> nodes.get(node).isAvailable() && shardCounts[node] > 0);
    }

    private int selectNode(int[] shardNodes, int fromNode, IntPredicate isEligible) {
        int bestNode = -1;
        long bestCost = Long.MAX_VALUE;
        for (int node = 0; node < shardCounts.length; node++) {
            long cost = (long) countInZone(shardNodes, fromNode, node) << Integer.SIZE | shardCounts[node];
            if (cost < bestCost
                    && isEligible.test(node)
                    && Arrays.stream(shardNodes).noneMatch(isNode(node))) {
                bestNode = node;
                bestCost = cost;
            }
        }
        return bestNode;
    }

    /** Each such move lowers the pairs of replicas in one zone, or else the variance of the counts, so they end. */
    boolean isImprovement(int[] shardNodes, int fromNode, int toNode) {
        int zoneGain = countInZone(shardNodes, fromNode, fromNode) - countInZone(shardNodes, fromNode, toNode);
        return zoneGain > 0 || (zoneGain == 0 && shardCounts[fromNode] - shardCounts[toNode] > 1);
    }

    private static IntPredicate isNode(int node) {
        return other -> other == node;
    }

    /** Returns the replicas in the zone of {@code node}, apart from that on {@code excludedNode}. */
    private int countInZone(int[] shardNodes, int excludedNode, int node) {
        int replicaCount = 0;
        for (int other : shardNodes) {
            replicaCount += other != excludedNode && zoneIds[other] == zoneIds[node] ? 1 : 0;
        }
        return replicaCount;
    }
}
