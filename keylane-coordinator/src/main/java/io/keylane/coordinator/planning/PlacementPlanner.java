package io.keylane.coordinator.planning;

import io.keylane.protocol.NodeEndpoint;
import io.keylane.protocol.Placement;
import io.keylane.protocol.Placement.ShardMove;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Places the replicas of a new job, and moves those of lost storage nodes.
 *
 * <p>A move has three steps, each a placement version: add a learner; make it joint once it has caught up; replace the
 * old replica once a checkpoint has completed under the joint version. Cancelling is safe before the last step, since
 * every quorum until then includes one in the old replica set.
 */
public final class PlacementPlanner {
    private final List<StorageNodeView> nodes;
    private final int[] shardCounts;

    private PlacementPlanner(List<StorageNodeView> nodes) {
        this.nodes = nodes;
        this.shardCounts = new int[nodes.size()];
    }

    /** Requires at least three nodes, all available. */
    public static Placement createPlacement(int shardCount, List<StorageNodeView> nodes) {
        PlacementPlanner planner = new PlacementPlanner(nodes);
        int[] firstReplicaCounts = new int[nodes.size()];
        int[] replicas = new int[shardCount * Placement.REPLICA_COUNT];
        for (int shard = 0; shard < shardCount; shard++) {
            List<Integer> shardNodes = new ArrayList<>();
            while (shardNodes.size() < Placement.REPLICA_COUNT) {
                shardNodes.add(planner.allocateNode(shardNodes));
            }
            // Readers prefer the first replica. Alternating the others spreads a dead node's reads over both.
            shardNodes.sort(Comparator.<Integer>comparingInt(node -> firstReplicaCounts[node])
                    .thenComparingInt(node -> node));
            if (firstReplicaCounts[shardNodes.get(0)]++ % 2 == 1) {
                Collections.swap(shardNodes, 1, 2);
            }
            for (int index = 0; index < Placement.REPLICA_COUNT; index++) {
                replicas[shard * Placement.REPLICA_COUNT + index] = shardNodes.get(index);
            }
        }
        return new Placement(1, nodes.stream().map(StorageNodeView::endpoint).toList(), replicas, List.of());
    }

    /**
     * Returns the next version of {@code placement}, or null if nothing changes.
     *
     * @param nodes the nodes of {@code placement} in its order, then all other known nodes
     * @param checkpointVersion the placement version of the last completed checkpoint
     */
    public static @Nullable Placement advancePlacement(
            Placement placement, List<StorageNodeView> nodes, int checkpointVersion) {
        PlacementPlanner planner = new PlacementPlanner(nodes);
        int[] replicas = placement.replicas().clone();
        NavigableMap<Integer, ShardMove> moves = planner.advanceMoves(placement, replicas, checkpointVersion);
        planner.addLearners(replicas, moves);

        List<NodeEndpoint> endpoints =
                nodes.stream().map(StorageNodeView::endpoint).toList();
        List<ShardMove> newMoves = List.copyOf(moves.values());
        boolean isUnchanged = newMoves.equals(placement.moves())
                && endpoints.subList(0, placement.nodes().size()).equals(placement.nodes());
        return isUnchanged ? null : new Placement(placement.version() + 1, endpoints, replicas, newMoves);
    }

    /** Writes finished moves to {@code replicas}, and returns the remaining ones by shard. */
    private NavigableMap<Integer, ShardMove> advanceMoves(Placement placement, int[] replicas, int checkpointVersion) {
        boolean isJointCommitted = checkpointVersion >= placement.version();
        // A promotion is a new version, for which the joint moves would need another checkpoint.
        boolean canPromote = isJointCommitted || placement.moves().stream().noneMatch(ShardMove::isJoint);
        NavigableMap<Integer, ShardMove> moves = new TreeMap<>();
        for (ShardMove move : placement.moves()) {
            StorageNodeView learner = nodes.get(move.toNode());
            // Also if joint: the learner may have failed unnoticed, and finishing would delete a working replica.
            if (learner.isUnavailable() || nodes.get(move.fromNode()).isAvailable()) {
                continue;
            }
            if (move.isJoint() && isJointCommitted) {
                int replicaIndex = getShardNodes(replicas, move.shard()).indexOf(move.fromNode());
                replicas[move.shard() * Placement.REPLICA_COUNT + replicaIndex] = move.toNode();
                continue;
            }
            boolean isCaughtUp = learner.placementVersion() == placement.version()
                    && !learner.laggingShards().contains(move.shard());
            boolean isJoint = move.isJoint() || (canPromote && isCaughtUp);
            moves.put(move.shard(), new ShardMove(move.shard(), move.fromNode(), move.toNode(), isJoint));
        }
        return moves;
    }

    private void addLearners(int[] replicas, Map<Integer, ShardMove> moves) {
        if (nodes.stream().noneMatch(node -> node.health() == StorageNodeView.Health.LOST)) {
            return;
        }
        Arrays.stream(replicas).forEach(node -> shardCounts[node]++);
        moves.values().forEach(move -> shardCounts[move.toNode()]++);
        for (int shard = 0; shard < replicas.length / Placement.REPLICA_COUNT; shard++) {
            List<Integer> shardNodes = getShardNodes(replicas, shard);
            Optional<Integer> lostNode = shardNodes.stream()
                    .filter(node -> nodes.get(node).health() == StorageNodeView.Health.LOST)
                    .findFirst();
            if (lostNode.isPresent() && !moves.containsKey(shard)) {
                shardNodes.remove(lostNode.get());
                int learner = allocateNode(shardNodes);
                if (learner >= 0) {
                    moves.put(shard, new ShardMove(shard, lostNode.get(), learner, false));
                }
            }
        }
    }

    /** Returns the available node outside {@code shardNodes} with the least used zone, then the fewest shards; or -1. */
    private int allocateNode(List<Integer> shardNodes) {
        Optional<Integer> choice = IntStream.range(0, nodes.size())
                .boxed()
                .filter(node -> nodes.get(node).isAvailable() && !shardNodes.contains(node))
                .min(Comparator.<Integer>comparingLong(
                                node -> countInZone(shardNodes, nodes.get(node).zone()))
                        .thenComparingInt(node -> shardCounts[node]));
        choice.ifPresent(node -> shardCounts[node]++);
        return choice.orElse(-1);
    }

    private long countInZone(List<Integer> shardNodes, String zone) {
        return shardNodes.stream()
                .filter(node -> nodes.get(node).zone().equals(zone))
                .count();
    }

    private static List<Integer> getShardNodes(int[] replicas, int shard) {
        return Arrays.stream(replicas, shard * Placement.REPLICA_COUNT, (shard + 1) * Placement.REPLICA_COUNT)
                .boxed()
                .collect(Collectors.toCollection(ArrayList::new));
    }
}
