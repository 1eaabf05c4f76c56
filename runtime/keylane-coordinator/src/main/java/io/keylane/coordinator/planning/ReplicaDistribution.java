package io.keylane.coordinator.planning;

import io.keylane.protocol.DiskUsage;
import io.keylane.protocol.Placement;
import io.keylane.protocol.message.ControlMessage.ShardSize;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Sums the {@link ShardWeights} of one job's replicas per node, and judges locations: by distinct hosts, then by distinct zones,
 * then by equal sums. A node gets a replica only if it has the space.
 */
final class ReplicaDistribution {
    /** The fraction of a store's size that must remain free after a move, for merges and logs. */
    private static final double FREE_SPACE_FRACTION = 0.25;

    /** A large shard's size varies as its partitions expire. Sums may differ by this part of the excess weights, so that no move follows. */
    private static final int EXCESS_WEIGHT_PER_TOLERATED_DIFFERENCE = 8;

    private final List<StorageNodeView> nodes;
    private final int[] shardWeights;
    private final int[] weightSums;
    private final int[] hostIds;

    /** The space that each shard needs, and what each node has left for further ones. */
    private final double[] shardBytes;

    private final double[] spareBytes;
    private final int[] zoneIds;
    private final int[] shardCounts;

    ReplicaDistribution(List<StorageNodeView> nodes, int[] replicas, ShardWeights sizes) {
        this.shardWeights = sizes.weights();
        this.nodes = nodes;
        List<String> zones = nodes.stream().map(StorageNodeView::zone).toList();
        this.zoneIds = zones.stream().mapToInt(zones::indexOf).toArray();
        this.shardCounts = new int[nodes.size()];
        this.weightSums = new int[nodes.size()];
        this.shardBytes = estimateShardBytes(nodes, replicas, sizes.reportedBytes());
        this.spareBytes = new double[nodes.size()];
        IntStream.range(0, replicas.length)
                .forEach(index -> addReplica(index / Placement.REPLICA_COUNT, replicas[index]));
        List<String> hosts = nodes.stream().map(node -> node.endpoint().host()).toList();
        this.hostIds = hosts.stream().mapToInt(hosts::indexOf).toArray();
        Arrays.setAll(spareBytes, node -> {
            DiskUsage usage = nodes.get(node).diskUsage();
            return Math.max(0, usage.freeBytes() - FREE_SPACE_FRACTION * usage.usedBytes());
        });
    }

    /**
     * The small shards share the stored bytes that the reported sizes leave. That overestimates them if there are several
     * jobs, but none is larger than the sizes that nodes report.
     */
    private static double[] estimateShardBytes(List<StorageNodeView> nodes, int[] replicas, long[] reportedBytes) {
        double remainingBytes = Arrays.stream(replicas)
                .distinct()
                .mapToObj(nodes::get)
                .filter(StorageNodeView::isAvailable)
                .mapToDouble(node -> node.diskUsage().usedBytes())
                .sum();
        int smallCount = 0;
        for (int index = 0; index < replicas.length; index++) {
            if (nodes.get(replicas[index]).isAvailable()) {
                long byteCount = reportedBytes[index / Placement.REPLICA_COUNT];
                remainingBytes -= byteCount;
                smallCount += byteCount == 0 ? 1 : 0;
            }
        }
        double smallBytes = Math.min(ShardSize.MIN_BYTES, Math.max(0, remainingBytes) / Math.max(1, smallCount));
        return Arrays.stream(reportedBytes)
                .mapToDouble(byteCount -> (1 + FREE_SPACE_FRACTION) * (byteCount == 0 ? smallBytes : byteCount))
                .toArray();
    }

    int getWeightSum(int node) {
        return weightSums[node];
    }

    void addReplica(int shard, int node) {
        shardCounts[node]++;
        weightSums[node] += shardWeights[shard];
        spareBytes[node] -= shardBytes[shard];
    }

    void moveReplica(int shard, int fromNode, int toNode) {
        shardCounts[fromNode]--;
        weightSums[fromNode] -= shardWeights[shard];
        spareBytes[fromNode] += shardBytes[shard];
        addReplica(shard, toNode);
    }

    /** Returns the best node outside {@code shardNodes} for another replica, or -1. {@code fromNode} may be -1. */
    int selectNode(int shard, int[] shardNodes, int fromNode) {
        return selectNode(shard, shardNodes, fromNode, node -> nodes.get(node).acceptsShards());
    }

    /**
     * As {@link #selectNode}, but a lost replica that no other node can take goes to a decommissioned one. That node must
     * still hold shards of some job, since the operator may be deleting an empty one.
     */
    int selectReplacementNode(int shard, int[] shardNodes, int lostNode) {
        int bestNode = selectNode(shard, shardNodes, lostNode);
        return bestNode >= 0
                ? bestNode
                : selectNode(
                        shard,
                        shardNodes,
                        lostNode,
                        node -> nodes.get(node).isAvailable() && nodes.get(node).isDraining());
    }

    private int selectNode(int shard, int[] shardNodes, int fromNode, IntPredicate isEligible) {
        int bestNode = -1;
        long bestCost = Long.MAX_VALUE;
        for (int node = 0; node < shardCounts.length; node++) {
            if (containsNode(shardNodes, node)) {
                continue;
            }
            long cost = (long) computeOverlap(shardNodes, fromNode, node) << Integer.SIZE | weightSums[node];
            if (cost < bestCost
                    && (shardBytes[shard] == 0 || shardBytes[shard] <= spareBytes[node])
                    && isEligible.test(node)) {
                bestNode = node;
                bestCost = cost;
            }
        }
        return bestNode;
    }

    /** Each such move lowers the pairs of replicas on one host or in one zone, or else the variance of the sums, so they end. */
    boolean isImprovement(int shard, int[] shardNodes, int fromNode, int toNode) {
        int gain = computeOverlap(shardNodes, fromNode, fromNode) - computeOverlap(shardNodes, fromNode, toNode);
        int excessWeight = weightSums[fromNode] - shardCounts[fromNode] + weightSums[toNode] - shardCounts[toNode];
        int toleratedDifference = shardWeights[shard] + excessWeight / EXCESS_WEIGHT_PER_TOLERATED_DIFFERENCE;
        return gain > 0 || (gain == 0 && weightSums[fromNode] - weightSums[toNode] > toleratedDifference);
    }

    private static boolean containsNode(int[] shardNodes, int node) {
        for (int other : shardNodes) {
            if (other == node) {
                return true;
            }
        }
        return false;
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
