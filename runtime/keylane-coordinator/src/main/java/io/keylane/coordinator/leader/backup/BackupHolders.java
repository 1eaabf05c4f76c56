package io.keylane.coordinator.leader.backup;

import io.keylane.protocol.Placement;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The storage nodes that sync a job's backup: the replicas of its shard 0. While a move of that shard is joint, a quorum
 * needs two nodes of both replica sets. So the quorums of two consecutive placement versions always share a node.
 *
 * @param isAbandoned selects the lost learners that an operator has given up, since the cancellation of a move needs a quorum
 *     too. A decommission mark does not imply that: a move to such a node can finish.
 */
public record BackupHolders(Placement placement, Predicate<String> isAbandoned) {
    public List<String> listNames() {
        return streamReplicaSets().flatMap(List::stream).distinct().toList();
    }

    public boolean hasQuorum(Predicate<String> isCounted) {
        return streamReplicaSets()
                .allMatch(names -> names.stream().filter(isCounted).count() >= Placement.WRITE_QUORUM);
    }

    private Stream<List<String>> streamReplicaSets() {
        Stream<List<String>> jointSets = placement.moves().stream()
                .filter(move -> move.shard() == 0 && move.isJoint())
                .filter(move -> !isAbandoned.test(getName(move.toNode())))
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
