package io.keylane.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.api.Job;
import io.keylane.api.JobGraph;
import io.keylane.api.connector.ConnectorException;
import java.util.List;
import java.util.Map;
import java.util.Set;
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

    @Test
    void omitsTopicThatRunningWorkersLack() {
        JobGraph graph = JobGraph.buildGraph(createJob(), List.of("orders-eu", "orders-us"), Set.of("input.orders-eu"));

        assertThat(graph.listSourceNames()).containsExactly("input.orders-us");
        assertThat(graph.getNodes()).hasSize(1);
    }

    @Test
    void addsDeletedTopicOfLastWorkers() {
        JobGraph graph = JobGraph.buildGraph(
                createJob(), List.of("orders-us"), Set.of(), Set.of("input.orders-eu", "other.orders-asia"));

        assertThat(graph.listSourceNames()).containsExactly("input.orders-eu", "input.orders-us");
    }

    @Test
    void addsDeletedTopicToPatternWithLongestName() {
        JobGraph graph = JobGraph.buildGraph(
                createJob("input", "input.eu"), List.of("kept"), Set.of(), Set.of("input.eu.deleted", "input.gone"));

        assertThat(graph.listSourceNames())
                .containsExactly("input.gone", "input.kept", "input.eu.deleted", "input.eu.kept");
    }

    private Job createJob() {
        return createJob("input");
    }

    private Job createJob(String... patternNames) {
        return new Job() {
            @Override
            public String getName() {
                return "orders";
            }

            @Override
            public void defineGraph(JobGraph graph, List<String> topics) {
                for (String patternName : patternNames) {
                    KafkaTopics.readTopics(graph, patternName, topics, name -> KafkaSource.builder(cluster, name)
                            .build());
                }
            }
        };
    }
}
