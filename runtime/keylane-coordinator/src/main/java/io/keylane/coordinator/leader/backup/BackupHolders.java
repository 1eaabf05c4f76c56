package io.keylane.coordinator.leader.backup;

import io.keylane.coordinator.state.ClusterState;
import io.keylane.protocol.Placement;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The storage nodes that sync a job's backup: the replicas of its shard 0. While a move of that shard is joint, a quorum
 * needs two nodes of both replica sets. So the quorums of two consecutive placement versions always share a node.
 */
public record BackupHolders(ClusterState state, Placement placement) {
    public List<String> listNames() {
        return streamReplicaSets().flatMap(List::stream).distinct().toList();
    }

    public boolean hasQuorum(Predicate<String> isCounted) {
        return streamReplicaSets()
                .allMatch(names -> names.stream().filter(isCounted).count() >= Placement.WRITE_QUORUM);
    }

    /** Decommissioning a lost learner ends the wait for it, since the cancellation of its move needs a quorum too. */
    private Stream<List<String>> streamReplicaSets() {
        Stream<List<String>> jointSets = placement.moves().stream()
                .filter(move -> move.shard() == 0 && move.isJoint())
                .filter(move -> !state.getStorageMembership().isDecommissioned(getName(move.toNode())))
                .map(move -> streamReplicas()
                        .mapToObj(node -> getName(node == move.fromNode() ? move.toNode() : node))
                        .toList());
        return Stream.concat(Stream.of(streamReplicas().mapToObj(this::getName).toList()), jointSets);
    }

    private IntStream streamReplicas() {
        return IntStream.range(0, Placement.REPLICA_COUNT).map(index -> placement.getReplica(0, index));
    }

    private String getName(int node) {
        return placement.nodes().get(node).name();
    }
}
