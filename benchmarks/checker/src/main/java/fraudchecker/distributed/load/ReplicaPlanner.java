package fraudchecker.distributed.load;

import fraudchecker.kafka.Topics;
import fraudchecker.workload.Workload;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.common.Node;

/** Assigns replicas so that the brokers have equal traffic. Kafka's own assignment ignores the hot card and the other topics. */
public final class ReplicaPlanner {
    private static final int MAX_REPLICA_COUNT = 3;

    /** A leader receives a record, and sends it to two followers and one consumer. A follower only receives it. */
    private static final int LEADER_TRANSFER_COUNT = 4;

    /** The traffic of each of the other topics, relative to that of the payments or scores. */
    private static final double MINOR_TOPIC_TRAFFIC = 0.02;

    private record Partition(String topic, int index, double traffic, List<Node> replicas) {}

    private final List<Node> brokers;
    private final Map<Node, Double> brokerTraffic = new HashMap<>();

    private ReplicaPlanner(Collection<Node> brokers) {
        this.brokers = List.copyOf(brokers);
    }

    /** Returns the broker ids by topic and partition, with the leader first. */
    public static Map<String, Map<Integer, List<Integer>>> assignReplicas(
            Collection<Node> brokers, Topics topics, Workload workload) {
        List<Partition> partitions = listPartitions(topics, workload);
        var planner = new ReplicaPlanner(brokers);
        for (int rank = 0; rank < Math.min(MAX_REPLICA_COUNT, brokers.size()); rank++) {
            partitions.forEach(planner::addReplica);
        }
        Map<String, Map<Integer, List<Integer>>> assignments = new HashMap<>();
        partitions.forEach(partition -> assignments
                .computeIfAbsent(partition.topic(), topic -> new HashMap<>())
                .put(
                        partition.index(),
                        partition.replicas().stream().map(Node::id).toList()));
        return assignments;
    }

    /** Returns the partitions by descending traffic. */
    private static List<Partition> listPartitions(Topics topics, Workload workload) {
        List<String> majorTopics = List.of(topics.getPayments(), topics.getScores());
        return topics.getJobTopics().stream()
                .flatMap(topic -> IntStream.range(0, workload.partitionCount())
                        .mapToObj(index -> new Partition(
                                topic,
                                index,
                                majorTopics.contains(topic)
                                        ? workload.estimateEventShare(index)
                                        : MINOR_TOPIC_TRAFFIC / workload.partitionCount(),
                                new ArrayList<>())))
                .sorted(Comparator.comparingDouble(Partition::traffic).reversed())
                .toList();
    }

    private void addReplica(Partition partition) {
        List<Node> replicas = partition.replicas();
        List<String> usedRacks =
                replicas.stream().filter(Node::hasRack).map(Node::rack).toList();
        Node selected = brokers.stream()
                .filter(broker -> !replicas.contains(broker))
                .min(Comparator.comparing((Node broker) -> broker.hasRack() && usedRacks.contains(broker.rack()))
                        .thenComparingDouble(broker -> brokerTraffic.getOrDefault(broker, 0.0))
                        .thenComparingInt(Node::id))
                .orElseThrow();
        brokerTraffic.merge(
                selected, partition.traffic() * (replicas.isEmpty() ? LEADER_TRANSFER_COUNT : 1), Double::sum);
        replicas.add(selected);
    }
}
