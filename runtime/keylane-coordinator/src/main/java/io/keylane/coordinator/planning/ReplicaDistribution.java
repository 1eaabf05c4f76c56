package io.keylane.coordinator.planning;

import io.keylane.protocol.DiskUsage;
import io.keylane.protocol.Placement;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Counts the replicas of one job per node, and judges locations: by distinct hosts, then by distinct zones, then by
 * equal counts. A node gets a replica only if it has the space.
 */
final class ReplicaDistribution {
    /** The fraction of a store's size that must remain free after a move, for merges and logs. */
    private static final double FREE_SPACE_FRACTION = 0.25;

    private final List<StorageNodeView> nodes;
    private final int[] hostIds;
    private final int[] maxShardCounts;
    private final int[] zoneIds;
    private final int[] shardCounts;

    ReplicaDistribution(List<StorageNodeView> nodes, int[] replicas) {
        this.nodes = nodes;
        List<String> zones = nodes.stream().map(StorageNodeView::zone).toList();
        this.zoneIds = zones.stream().mapToInt(zones::indexOf).toArray();
        this.shardCounts = new int[nodes.size()];
        Arrays.stream(replicas).forEach(this::addReplica);
        List<String> hosts = nodes.stream().map(node -> node.endpoint().host()).toList();
        this.hostIds = hosts.stream().mapToInt(hosts::indexOf).toArray();
        this.maxShardCounts = computeMaxShardCounts();
    }

    /** Attributes all stored bytes to this job, so it overestimates a shard if there are several jobs. */
    private int[] computeMaxShardCounts() {
        double usedBytes = 0;
        int replicaCount = 0;
        for (int node = 0; node < nodes.size(); node++) {
            if (nodes.get(node).isAvailable() && shardCounts[node] > 0) {
                usedBytes += nodes.get(node).diskUsage().usedBytes();
                replicaCount += shardCounts[node];
            }
        }
        double shardBytes = (1 + FREE_SPACE_FRACTION) * usedBytes / Math.max(1, replicaCount);
        return IntStream.range(0, nodes.size())
                .map(node -> {
                    DiskUsage usage = nodes.get(node).diskUsage();
                    double spareBytes = Math.max(0, usage.freeBytes() - FREE_SPACE_FRACTION * usage.usedBytes());
                    return shardBytes == 0 ? Integer.MAX_VALUE : (int) (shardCounts[node] + spareBytes / shardBytes);
                })
                .toArray();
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
     * still hold shards of some job, since the operator may be deleting an empty one.
     */
    int selectReplacementNode(int[] shardNodes, int lostNode) {
        int bestNode = selectNode(shardNodes, lostNode);
        return bestNode >= 0
                ? bestNode
                : selectNode(
                        shardNodes,
                        lostNode,
                        node -> nodes.get(node).isAvailable() && nodes.get(node).isDraining());
    }

    private int selectNode(int[] shardNodes, int fromNode, IntPredicate isEligible) {
        int bestNode = -1;
        long bestCost = Long.MAX_VALUE;
        for (int node = 0; node < shardCounts.length; node++) {
            long cost = (long) computeOverlap(shardNodes, fromNode, node) << Integer.SIZE | shardCounts[node];
            if (cost < bestCost
                    && shardCounts[node] < maxShardCounts[node]
                    && isEligible.test(node)
                    && Arrays.stream(shardNodes).noneMatch(isNode(node))) {
                bestNode = node;
                bestCost = cost;
            }
        }
        return bestNode;
    }

    /** Each such move lowers the pairs of replicas on one host or in one zone, or else the variance of the counts, so they end. */
    boolean isImprovement(int[] shardNodes, int fromNode, int toNode) {
        int gain = computeOverlap(shardNodes, fromNode, fromNode) - computeOverlap(shardNodes, fromNode, toNode);
        return gain > 0 || (gain == 0 && shardCounts[fromNode] - shardCounts[toNode] > 1);
    }

    private static IntPredicate isNode(int node) {
        return other -> other == node;
    }

    /** Weighs the replicas that share a host or a zone with {@code node}, apart from that on {@code excludedNode}. */
    private int computeOverlap(int[] shardNodes, int excludedNode, int node) {
        int overlap = 0;
        for (int other : shardNodes) {
            if (other != excludedNode) {
                overlap += hostIds[other] == hostIds[node] ? Placement.REPLICA_COUNT : 0;
                overlap += zoneIds[other] == zoneIds[node] ? 1 : 0;
            }
        }
        return overlap;
    }
}
