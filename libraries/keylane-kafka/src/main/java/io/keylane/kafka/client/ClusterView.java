package io.keylane.kafka.client;

import java.util.List;
import java.util.Map;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * The newest metadata that any broker has reported. Immutable.
 *
 * @param brokers the brokers that most answering brokers list, by id; the controller has fenced all others
 * @param responsiveBrokers those of {@code brokers} that answer this process
 * @param topicErrors why a watched topic is not in {@code topics}
 */
public record ClusterView(
        Map<Integer, Node> brokers,
        List<Node> responsiveBrokers,
        Map<String, Topic> topics,
        Map<String, Errors> topicErrors) {
    static final ClusterView EMPTY = new ClusterView(Map.of(), List.of(), Map.of(), Map.of());

    /** One incarnation of a topic, with its partitions in index order. */
    public record Topic(Uuid id, List<Partition> partitions) {}

    /** The replicas of a partition, as broker ids. */
    public record Partition(int leaderId, int leaderEpoch, List<Integer> replicas, List<Integer> inSyncReplicas) {}

    boolean isResponsive(int brokerId) {
        return responsiveBrokers.stream().anyMatch(node -> node.id() == brokerId);
    }

    public @Nullable Partition findPartition(TopicPartition partition) {
        Topic topic = topics.get(partition.topic());
        return topic == null || partition.partition() >= topic.partitions.size()
                ? null
                : topic.partitions.get(partition.partition());
    }

    public @Nullable Node findLeader(TopicPartition partition) {
        Partition replicas = findPartition(partition);
        return replicas == null ? null : brokers.get(replicas.leaderId);
    }
}
