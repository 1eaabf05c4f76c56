package io.keylane.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.api.JobGraph;
import io.keylane.api.connector.ConnectorException;
import io.keylane.testsupport.KnownIssue;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class KafkaTopicsTest extends BrokerFixture {
    @Test
    void readsEachTopicThatMatchesAtFirstCall() {
        cluster = createClusterBuilder(broker.getAddress())
                .setProgressTopic("payments-progress")
                .build();
        Pattern pattern = Pattern.compile("payments-[a-z]+");
        List.of("payments-us", "payments-eu", "payments-asia", "payments-progress", "payments-eu-2", "old-payments-eu")
                .forEach(name -> broker.createTopic(name, Map.of()));
        KafkaSource.builder(cluster, "old-payments-eu").build().discoverPartitions();
        JobGraph graph = new JobGraph();

        List<String> topics = KafkaTopics.findTopics(cluster, pattern);
        KafkaTopics.readTopics(graph, "input", topics, name -> KafkaSource.builder(cluster, name)
                .build());
        broker.createTopic("payments-africa", Map.of());

        assertThat(graph.listSourceNames())
                .containsExactly("input.payments-asia", "input.payments-eu", "input.payments-us");
        assertThat(graph.getNodes().get(graph.getNodes().size() - 1).findSourceIndexes())
                .hasSize(3);
        assertThat(KafkaTopics.findTopics(cluster, pattern)).isEqualTo(topics);
        assertThatThrownBy(() -> KafkaTopics.findTopics(cluster, Pattern.compile("refunds.*")))
                .isInstanceOf(ConnectorException.class)
                .hasMessageContaining("matches pattern='refunds.*'");
    }

    @KnownIssue(
            "A worker that restarts after a matching topic was created has another graph, and is refused until all restart.")
    @Test
    void failsToMatchSameTopicsAsRunningWorker() {
        Pattern pattern = Pattern.compile("orders-.*");
        broker.createTopic("orders-eu", Map.of());
        KafkaSource.builder(cluster, "orders-eu").build().discoverPartitions();
        KafkaCluster runningCluster = createWorkerCluster("running");
        KafkaTopics.findTopics(runningCluster, pattern);
        broker.createTopic("orders-us", Map.of());
        KafkaSource.builder(cluster, "orders-us").build().discoverPartitions();

        List<String> restartedTopics = KafkaTopics.findTopics(createWorkerCluster("restarted"), pattern);
        List<String> runningTopics = KafkaTopics.findTopics(runningCluster, pattern);

        assertThatExceptionOfType(AssertionError.class)
                .isThrownBy(() -> assertThat(restartedTopics).isEqualTo(runningTopics));
    }

    /** Each {@code clientId} has its own cached topics, as a process does. */
    private KafkaCluster createWorkerCluster(String clientId) {
        return createClusterBuilder(broker.getAddress())
                .setProperty("client.id", clientId)
                .build();
    }
}
