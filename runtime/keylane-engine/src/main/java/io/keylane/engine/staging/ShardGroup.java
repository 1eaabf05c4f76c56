package io.keylane.engine.staging;

import io.keylane.protocol.Placement;
import io.keylane.protocol.Placement.ShardMove;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Shards whose segments go to the same nodes and need the same quorums. */
record ShardGroup(Holders holders, int[] shards) {
    /**
     * @param receivers the replicas and the learner
     * @param replicaSets the sets that each need a quorum: two during a joint move, otherwise one
     */
    record Holders(Set<String> receivers, List<Set<String>> replicaSets) {}

    static List<ShardGroup> createGroups(int[] shards, Placement placement) {
        Map<Integer, ShardMove> movesByShard = new HashMap<>();
        placement.moves().forEach(move -> movesByShard.put(move.shard(), move));
        Map<Holders, IntStream.Builder> shardsByHolders = new LinkedHashMap<>();
        for (int shard : shards) {
            shardsByHolders
                    .computeIfAbsent(
                            findHolders(shard, movesByShard.get(shard), placement), unused -> IntStream.builder())
                    .add(shard);
        }
        return shardsByHolders.entrySet().stream()
                .map(entry ->
                        new ShardGroup(entry.getKey(), entry.getValue().build().toArray()))
                .toList();
    }

    private static Holders findHolders(int shard, @Nullable ShardMove move, Placement placement) {
        Set<String> replicas = new TreeSet<>();
        for (int replicaIndex = 0; replicaIndex < Placement.REPLICA_COUNT; replicaIndex++) {
            replicas.add(placement
                    .nodes()
                    .get(placement.getReplica(shard, replicaIndex))
                    .name());
        }
        if (move == null) {
            return new Holders(replicas, List.of(replicas));
        }
        Set<String> receivers = new TreeSet<>(replicas);
        receivers.add(placement.nodes().get(move.toNode()).name());
        Set<String> newReplicas = new TreeSet<>(receivers);
        newReplicas.remove(placement.nodes().get(move.fromNode()).name());
        return new Holders(receivers, move.isJoint() ? List.of(replicas, newReplicas) : List.of(replicas));
    }
}
