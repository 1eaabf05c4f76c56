package io.keylane.kafka.client;

import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.MetadataResponse;

/**
 * Combines the metadata of several brokers. A broker that has lost its controller keeps answering with old metadata, so
 * the highest leader epoch decides each partition's leader, and a majority decides which brokers are active.
 */
final class ClusterMetadata {
    private final Map<Integer, Node> nodesById = new TreeMap<>();
    private final Map<Integer, Set<Integer>> listedIdsByBroker = new HashMap<>();
    private final Map<String, ClusterView.Topic> topics = new HashMap<>();
    private final Map<String, Errors> topicErrors = new HashMap<>();
    private Set<Integer> activeIds = Set.of();

    /** Returns all brokers that may belong to the cluster. */
    Collection<Node> getNodes() {
        return nodesById.values();
    }

    /** {@code senderId} is negative for a bootstrap server, which only contributes addresses. */
    void addResponse(int senderId, MetadataResponse response) {
        boolean isSenderActive = activeIds.isEmpty() || activeIds.contains(senderId);
        for (Node node : response.brokers()) {
            if (isSenderActive || senderId < 0 || !nodesById.containsKey(node.id())) {
                nodesById.put(node.id(), node);
            }
        }
        listedIdsByBroker.put(senderId, Set.copyOf(response.brokersById().keySet()));
        for (var description : response.data().topics()) {
            ClusterView.Topic known = topics.get(description.name());
            Errors error = Errors.forCode(description.errorCode());
            if (error == Errors.NONE && known != null && known.id().equals(description.topicId())) {
                mergeTopic(description, known.partitions());
            } else if (error == Errors.NONE && isSenderActive) {
                mergeTopic(description, List.of());
            } else if (isSenderActive) {
                topics.remove(description.name());
                topicErrors.put(description.name(), error);
            }
        }
    }

    /** Ignores a hint that is not newer, or whose topic id or broker is unknown. */
    void addLeaderHint(LeaderHint hint) {
        topics.replaceAll((name, topic) -> {
            if (!topic.id().equals(hint.topicId())
                    || !activeIds.contains(hint.leaderId())
                    || hint.partition() >= topic.partitions().size()
                    || hint.leaderEpoch()
                            <= topic.partitions().get(hint.partition()).leaderEpoch()) {
                return topic;
            }
            var partitions = topic.partitions().toArray(ClusterView.Partition[]::new);
            ClusterView.Partition known = partitions[hint.partition()];
            partitions[hint.partition()] = new ClusterView.Partition(
                    hint.leaderId(), hint.leaderEpoch(), known.replicas(), known.inSyncReplicas());
            return new ClusterView.Topic(topic.id(), List.of(partitions));
        });
    }

    /** Keeps the topics, so that no leader epoch decreases. */
    void clearBrokers() {
        nodesById.clear();
        listedIdsByBroker.clear();
        activeIds = Set.of();
    }

    ClusterView createView(Set<Integer> responsiveIds) {
        Map<Integer, Integer> voteCounts = new HashMap<>();
        for (int voterId : responsiveIds) {
            listedIdsByBroker.getOrDefault(voterId, Set.of()).forEach(id -> voteCounts.merge(id, 1, Integer::sum));
        }
        if (!voteCounts.isEmpty()) {
            Set<Integer> listedIds = Set.copyOf(voteCounts.keySet());
            nodesById.keySet().retainAll(listedIds);
            voteCounts.values().removeIf(count -> 2 * count <= responsiveIds.size());
            activeIds = Collections.disjoint(voteCounts.keySet(), responsiveIds)
                    ? listedIds
                    : Set.copyOf(voteCounts.keySet());
        }
        Map<Integer, Node> brokers = new TreeMap<>(nodesById);
        brokers.keySet().retainAll(activeIds);
        return new ClusterView(
                Map.copyOf(brokers),
                brokers.values().stream()
                        .filter(node -> responsiveIds.contains(node.id()))
                        .toList(),
                Map.copyOf(topics),
                Map.copyOf(topicErrors));
    }

    private void mergeTopic(
            MetadataResponseData.MetadataResponseTopic description, List<ClusterView.Partition> knownPartitions) {
        var partitions = knownPartitions.toArray(
                new ClusterView.Partition
                        [Math.max(
                                knownPartitions.size(), description.partitions().size())]);
        for (var partition : description.partitions()) {
            int index = partition.partitionIndex();
            if (index >= knownPartitions.size() || partition.leaderEpoch() >= partitions[index].leaderEpoch()) {
                partitions[index] = new ClusterView.Partition(
                        partition.leaderId(), partition.leaderEpoch(), partition.replicaNodes(), partition.isrNodes());
            }
        }
        topics.put(description.name(), new ClusterView.Topic(description.topicId(), List.of(partitions)));
        topicErrors.remove(description.name());
    }
}
