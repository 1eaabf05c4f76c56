package fraudchecker.distributed.load;

import static org.assertj.core.api.Assertions.assertThat;

import fraudchecker.kafka.Topics;
import fraudchecker.workload.Workload;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.common.Node;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicaPlannerTest {
    private static final Topics TOPICS = new Topics("unused", "");
    private static final Workload WORKLOAD =
            Workload.parseProperties(Map.of("partitions", 100, "hot_card_share", 0.05));

    @ParameterizedTest
    @ValueSource(ints = {6, 18, 24})
    void balancesTrafficAndSpreadsReplicasOverRacks(int brokerCount) {
        List<Node> brokers = IntStream.range(0, brokerCount)
                .mapToObj(id -> new Node(id, "unused", 0, "rack-" + id % 3))
                .toList();

        var assignments = ReplicaPlanner.assignReplicas(brokers, TOPICS, WORKLOAD);

        double[] traffic = new double[brokerCount];
        for (String topic : List.of(TOPICS.getPayments(), TOPICS.getScores())) {
            assertThat(assignments.get(topic)).hasSize(100);
            assignments.get(topic).forEach((partition, ids) -> {
                assertThat(ids.stream().map(id -> id % 3)).containsExactlyInAnyOrder(0, 1, 2);
                ids.forEach(id -> traffic[id] += WORKLOAD.estimateEventShare(partition));
                traffic[ids.get(0)] += 3 * WORKLOAD.estimateEventShare(partition);
            });
        }
        var statistics = Arrays.stream(traffic).summaryStatistics();
        assertThat(statistics.getMax()).isLessThan(1.05 * statistics.getAverage());
    }

    @Test
    void assignsOneReplicaOnSingleBroker() {
        var assignments = ReplicaPlanner.assignReplicas(List.of(new Node(1, "unused", 0)), TOPICS, WORKLOAD);

        assertThat(assignments.get(TOPICS.getExpiredHolds()).values())
                .hasSize(100)
                .containsOnly(List.of(1));
    }
}
