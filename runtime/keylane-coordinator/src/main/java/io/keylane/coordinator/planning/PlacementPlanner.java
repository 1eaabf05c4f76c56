package io.keylane.coordinator.planning;

import io.keylane.protocol.NodeEndpoint;
import io.keylane.protocol.Placement;
import io.keylane.protocol.Placement.ShardMove;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Places the replicas of a new job, and moves them: off lost and decommissioned nodes, into distinct zones, and onto
 * nodes that have fewer bytes than the others.
 *
 * <p>A move has three steps, each a placement version: add a learner; make it joint once it has caught up; replace the
 * old replica once a checkpoint has completed under the joint version. Cancelling is safe before the last step, since
 * every quorum until then includes one in the old replica set.
 */
public final class PlacementPlanner {
    private final Placement placement;
    private final List<StorageNodeView> nodes;
    private final Set<String> cutOffNodes;
    private final int[] replicas;
    /** As it is after {@code moves}. */
    private final ReplicaDistribution distribution;

    private final NavigableMap<Integer, ShardMove> moves = new TreeMap<>();
    /** A new leader knows neither the health nor the zone of a node before its report. */
    private final boolean areAllNodesKnown;

    private PlacementPlanner(
            Placement placement, ShardWeights shardWeights, List<StorageNodeView> nodes, Set<String> cutOffNodes) {
        this.cutOffNodes = cutOffNodes;
        this.placement = placement;
        this.nodes = nodes;
        this.replicas = placement.replicas().clone();
        this.distribution = new ReplicaDistribution(nodes, replicas, shardWeights);
        this.areAllNodesKnown = nodes.stream().noneMatch(node -> node.health() == StorageNodeView.Health.UNKNOWN);
        placement.moves().forEach(move -> distribution.moveReplica(move.shard(), move.fromNode(), move.toNode()));
    }

    /**
     * Requires at least three nodes, all of which accept shards.
     *
     * @param shardsInTaskOrder all shards. Neighbors get the same nodes, so that a task and a worker exchange few large
     *     messages with few nodes, whatever the size of the cluster (journal/scale.md).
     */
    public static Placement createPlacement(int[] shardsInTaskOrder, List<StorageNodeView> nodes) {
        int shardCount = shardsInTaskOrder.length;
        ReplicaDistribution distribution =
                new ReplicaDistribution(nodes, new int[0], ShardWeights.computeWeights(shardCount, List.of()));
        int[] firstReplicaCounts = new int[nodes.size()];
        List<int[]> replicaSets = new ArrayList<>();
        while (replicaSets.size() < shardCount) {
            List<Integer> shardNodes = new ArrayList<>();
            while (shardNodes.size() < Placement.REPLICA_COUNT) {
                int node = distribution.selectNode(
                        replicaSets.size(),
                        shardNodes.stream().mapToInt(Integer::intValue).toArray(),
                        -1);
                distribution.addReplica(replicaSets.size(), node);
                shardNodes.add(node);
            }
            // Readers prefer the first replica. Alternating the others spreads a dead node's reads over both.
            shardNodes.sort(Comparator.<Integer>comparingInt(node -> firstReplicaCounts[node])
                    .thenComparingInt(node -> node));
            if (firstReplicaCounts[shardNodes.get(0)]++ % 2 == 1) {
                Collections.swap(shardNodes, 1, 2);
            }
            replicaSets.add(shardNodes.stream().mapToInt(Integer::intValue).toArray());
        }
        replicaSets.sort(Comparator.<int[], int[]>comparing(
                        set -> Arrays.stream(set).sorted().toArray(), Arrays::compare)
                .thenComparingInt(set -> set[0]));
        int[] replicas = new int[shardCount * Placement.REPLICA_COUNT];
        for (int rank = 0; rank < shardCount; rank++) {
            int offset = shardsInTaskOrder[rank] * Placement.REPLICA_COUNT;
            System.arraycopy(replicaSets.get(rank), 0, replicas, offset, Placement.REPLICA_COUNT);
        }
        return new Placement(1, nodes.stream().map(StorageNodeView::endpoint).toList(), replicas, List.of());
    }

    /**
     * Returns the next version of {@code placement}, or null if nothing changes.
     *
     * @param nodes the nodes of {@code placement} in its order, then all other known nodes
     * @param cutOffNodes the names of those that no worker reaches, and that must therefore join no quorum
     * @param checkpointVersion the placement version of the last completed checkpoint
     * @param maxMovesPerNode the moves to one node, above which none starts from a replica that still works
     */
    public static @Nullable Placement advancePlacement(
            Placement placement,
            ShardWeights shardWeights,
            List<StorageNodeView> nodes,
            Set<String> cutOffNodes,
            int checkpointVersion,
            int maxMovesPerNode) {
        PlacementPlanner planner = new PlacementPlanner(placement, shardWeights, nodes, cutOffNodes);
        boolean isJointCommitted = checkpointVersion >= placement.version();
        // Each change is a new version, for which the joint moves would need another checkpoint.
        boolean canExtend = isJointCommitted || placement.moves().stream().noneMatch(ShardMove::isJoint);
        placement.moves().forEach(move -> planner.advanceMove(move, isJointCommitted, canExtend));
        if (!Arrays.equals(planner.replicas, placement.replicas())) {
            planner.balanceFirstReplicas();
        }
        planner.replaceLostReplicas();
        if (canExtend && planner.areAllNodesKnown) {
            planner.moveWorkingReplicas(maxMovesPerNode);
        }
        List<NodeEndpoint> endpoints =
                nodes.stream().map(StorageNodeView::endpoint).toList();
        List<ShardMove> newMoves = List.copyOf(planner.moves.values());
        boolean isUnchanged = newMoves.equals(placement.moves())
                && endpoints.subList(0, placement.nodes().size()).equals(placement.nodes());
        return isUnchanged ? null : new Placement(placement.version() + 1, endpoints, planner.replicas, newMoves);
    }

    private void advanceMove(ShardMove move, boolean isJointCommitted, boolean canPromote) {
        StorageNodeView source = nodes.get(move.fromNode());
        StorageNodeView learner = nodes.get(move.toNode());
        int[] shardNodes = getShardNodes(move.shard());
        distribution.moveReplica(move.shard(), move.toNode(), move.fromNode());
        boolean isNeeded = !source.acceptsShards()
                || !areAllNodesKnown
                || distribution.isImprovement(move.shard(), shardNodes, move.fromNode(), move.toNode());
        boolean isLastResort =
                source.needsReplacement() && distribution.selectNode(move.shard(), shardNodes, move.fromNode()) < 0;
        // Also if joint: the learner may have failed unnoticed, and finishing would delete a working replica.
        if (!isNeeded || learner.isUnavailable() || (learner.isDecommissioned() && !isLastResort)) {
            return;
        }
        distribution.moveReplica(move.shard(), move.fromNode(), move.toNode());
        boolean isCaughtUp = learner.placementVersion() == placement.version()
                && !learner.laggingShards().contains(move.shard());
        if (cutOffNodes.contains(learner.endpoint().name())) {
            moves.put(move.shard(), new ShardMove(move.shard(), move.fromNode(), move.toNode(), false));
        } else if (move.isJoint() && isJointCommitted && (isCaughtUp || source.isUnavailable())) {
            int offset = move.shard() * Placement.REPLICA_COUNT;
            for (int index = 0; index < shardNodes.length; index++) {
                replicas[offset + index] = shardNodes[index] == move.fromNode() ? move.toNode() : shardNodes[index];
            }
        } else {
            // A reader without a leader learns of the move from any quorum of the old replicas.
            boolean isKnownToQuorum = Arrays.stream(shardNodes)
                            .filter(node -> nodes.get(node).placementVersion() == placement.version())
                            .count()
                    >= Placement.WRITE_QUORUM;
            boolean isJoint = move.isJoint() || (canPromote && isCaughtUp && isKnownToQuorum);
            moves.put(move.shard(), new ShardMove(move.shard(), move.fromNode(), move.toNode(), isJoint));
        }
    }

    /** Readers prefer the first replica of a shard. No quorum depends on the order. */
    private void balanceFirstReplicas() {
        int[] firstReplicaCounts = new int[nodes.size()];
        IntStream.range(0, placement.getShardCount())
                .forEach(shard -> firstReplicaCounts[replicas[shard * Placement.REPLICA_COUNT]]++);
        for (int shard : interleaveShards()) {
            int firstIndex = shard * Placement.REPLICA_COUNT;
            for (int index = firstIndex + 1; index < firstIndex + Placement.REPLICA_COUNT; index++) {
                int node = replicas[index];
                int firstNode = replicas[firstIndex];
                if (nodes.get(node).acceptsShards() && firstReplicaCounts[firstNode] - firstReplicaCounts[node] > 1) {
                    firstReplicaCounts[firstNode]--;
                    firstReplicaCounts[node]++;
                    replicas[firstIndex] = node;
                    replicas[index] = firstNode;
                }
            }
        }
    }

    private void replaceLostReplicas() {
        if (nodes.stream().noneMatch(StorageNodeView::needsReplacement)) {
            return;
        }
        for (int shard : interleaveShards()) {
            int[] shardNodes = getShardNodes(shard);
            for (int node : shardNodes) {
                if (nodes.get(node).needsReplacement() && !moves.containsKey(shard)) {
                    int learner = distribution.selectReplacementNode(shard, shardNodes, node);
                    if (learner >= 0) {
                        addMove(new ShardMove(shard, node, learner, false));
                    }
                }
            }
        }
    }

    private void moveWorkingReplicas(int maxMovesPerNode) {
        // Most plans find no move, and ordering the shards costs more than this search.
        if (IntStream.range(0, placement.getShardCount()).allMatch(shard -> findMove(shard) == null)) {
            return;
        }
        int[] moveCounts = new int[nodes.size()];
        moves.values().forEach(move -> moveCounts[move.toNode()]++);
        for (int shard : interleaveShards()) {
            ShardMove move = moves.containsKey(shard) ? null : findMove(shard);
            if (move != null && moveCounts[move.toNode()] < maxMovesPerNode) {
                moveCounts[move.toNode()]++;
                addMove(move);
            }
        }
    }

    /** Returns the shards of all replica sets in turn. In their own order, one node would give away too many. */
    private List<Integer> interleaveShards() {
        Map<List<Integer>, Integer> counts = new HashMap<>();
        int[] turns = new int[placement.getShardCount()];
        Arrays.setAll(
                turns,
                shard -> counts.merge(
                        Arrays.stream(getShardNodes(shard)).sorted().boxed().toList(), 1, Integer::sum));
        return IntStream.range(0, turns.length)
                .boxed()
                .sorted(Comparator.comparingInt(shard -> turns[shard]))
                .toList();
    }

    /** Returns the move from a decommissioned node, or else the improvement that relieves the fullest node; or null. */
    private @Nullable ShardMove findMove(int shard) {
        int[] shardNodes = getShardNodes(shard);
        ShardMove bestMove = null;
        for (int source : shardNodes) {
            int learner = distribution.selectNode(shard, shardNodes, source);
            if (learner >= 0 && nodes.get(source).isDecommissioned()) {
                return new ShardMove(shard, source, learner, false);
            }
            if (learner >= 0
                    && distribution.isImprovement(shard, shardNodes, source, learner)
                    && isHealthy(shard)
                    && (bestMove == null
                            || distribution.getWeightSum(source) > distribution.getWeightSum(bestMove.fromNode()))) {
                bestMove = new ShardMove(shard, source, learner, false);
            }
        }
        return bestMove;
    }

    private boolean isHealthy(int shard) {
        return Arrays.stream(getShardNodes(shard))
                .mapToObj(nodes::get)
                .allMatch(node -> node.isAvailable() && !node.laggingShards().contains(shard));
    }

    private void addMove(ShardMove move) {
        moves.put(move.shard(), move);
        distribution.moveReplica(move.shard(), move.fromNode(), move.toNode());
    }

    private int[] getShardNodes(int shard) {
        return Arrays.copyOfRange(replicas, shard * Placement.REPLICA_COUNT, (shard + 1) * Placement.REPLICA_COUNT);
    }
}
