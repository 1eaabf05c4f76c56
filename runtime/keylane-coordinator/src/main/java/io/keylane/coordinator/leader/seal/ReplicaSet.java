package io.keylane.coordinator.leader.seal;

import io.keylane.protocol.Placement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Three nodes, of which two must hold each committed segment of {@code shards}. A shard has two such sets while its move is joint. */
record ReplicaSet(List<String> nodeNames, List<Integer> shards) {
    static List<ReplicaSet> listSets(Placement placement, int[] shards) {
        Map<Integer, Placement.ShardMove> jointMoves = new HashMap<>();
        placement.moves().stream()
                .filter(Placement.ShardMove::isJoint)
                .forEach(move -> jointMoves.put(move.shard(), move));
        Map<List<String>, List<Integer>> shardsByNodes = new LinkedHashMap<>();
        for (int shard : shards) {
            Placement.ShardMove move = jointMoves.get(shard);
            Stream.concat(
                            Stream.of(listNodeNames(placement, shard, node -> node)),
                            Stream.ofNullable(move)
                                    .map(joint -> listNodeNames(
                                            placement,
                                            shard,
                                            node -> node == joint.fromNode() ? joint.toNode() : node)))
                    .forEach(names -> shardsByNodes
                            .computeIfAbsent(names, unused -> new ArrayList<>())
                            .add(shard));
        }
        return shardsByNodes.entrySet().stream()
                .map(entry -> new ReplicaSet(entry.getKey(), entry.getValue()))
                .toList();
    }

    private static List<String> listNodeNames(Placement placement, int shard, IntUnaryOperator replaceNode) {
        return IntStream.range(0, Placement.REPLICA_COUNT)
                .mapToObj(index -> placement
                        .nodes()
                        .get(replaceNode.applyAsInt(placement.getReplica(shard, index)))
                        .name())
                .sorted()
                .toList();
    }
}
