package io.keylane.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.connector.StreamWriter;
import io.keylane.kafka.client.ClusterMonitor;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A broker of another cluster, with the same node id and topic names, answers at the broker's address. */
class ForeignClusterTest extends BrokerFixture {
    private static final String FOREIGN_CLUSTER_ID = "a2V5bGFuZS10ZXN0LWlkMg";
    private static TestBroker foreignBroker;

    @BeforeAll
    static void startForeignBroker(@TempDir Path directory) throws IOException {
        foreignBroker = new TestBroker(directory, null, Map.of("cluster.id", FOREIGN_CLUSTER_ID));
    }

    @AfterAll
    static void stopForeignBroker() throws IOException {
        foreignBroker.close();
    }

    /** The foreign broker answers first. With one own address the counts are equal, until the foreign one has gone. */
    @ParameterizedTest(name = "ownAddressCount={0}")
    @ValueSource(ints = {1, 2})
    void beginsWithClusterOfMostBootstrapServers(int ownAddressCount) throws Exception {
        foreignBroker.createTopic(new NewTopic(topic, 5, (short) 1));
        var expectedPartitions = KafkaSource.builder(cluster, topic).build().listPartitions();
        try (var reusedAddress = new RequestProxy(0);
                var firstAddress = new RequestProxy(0);
                var secondAddress = new RequestProxy(0)) {
            reusedAddress.redirectConnections(foreignBroker.getProxy());
            var servers = new StringJoiner(",").add(reusedAddress.getAddress());
            for (RequestProxy proxy : List.of(firstAddress, secondAddress).subList(0, ownAddressCount)) {
                proxy.redirectConnections(broker.getProxy());
                proxy.setRequestDelay(apiKey -> 500);
                servers.add(proxy.getAddress());
            }
            KafkaCluster startingCluster =
                    createClusterBuilder(servers.toString()).build();
            ClusterMonitor monitor = SharedClients.forProperties(startingCluster.getProperties()).monitor;
            while (monitor.getView().brokers().isEmpty()
                    && (ownAddressCount > 1 || firstAddress.getRequestCount() < 5)) {
                Thread.sleep(20);
            }
            assertThat(monitor.findClusterId())
                    .isEqualTo(
                            ownAddressCount == 1
                                    ? null
                                    : cluster.getDestination().getSystemId());

            reusedAddress.redirectConnections(broker.getProxy());

            assertThat(KafkaSource.builder(startingCluster, topic).build().listPartitions())
                    .isEqualTo(expectedPartitions);
        }
    }

    /** Brokers before Kafka 4.4 do not check the cluster id. */
    @ParameterizedTest(name = "isCheckedByBroker={0}")
    @ValueSource(booleans = {false, true})
    void ignoresForeignBrokerAndContinuesWithOwn(boolean isCheckedByBroker) throws Exception {
        foreignBroker.createTopic(new NewTopic(topic, 5, (short) 1));
        RequestProxy proxy = broker.getProxy();
        cluster = createClusterBuilder(proxy.getAddress())
                .setProperty("metadata.cluster.check.enable", Boolean.toString(isCheckedByBroker))
                .build();
        source = KafkaSource.builder(cluster, topic).build();
        SharedClients clients = SharedClients.forProperties(cluster.getProperties());
        ClusterMonitor monitor = clients.monitor;
        KafkaSink<String> sink = TestOutput.openSink(cluster, topic);
        try (TestReader reader = openReader();
                StreamWriter writer = sink.getDestination().openStream(topic, 0)) {
            writer.startAttempt(new byte[1]);
            TestOutput.publishRecords(sink, writer, List.of("before"), 1);
            var expectedTopic = monitor.getView().topics().get(topic);
            Node node = monitor.getView().brokers().get(1);

            proxy.redirectConnections(foreignBroker.getProxy());
            try {
                while (!monitor.describeOutage().contains("has clusterId=" + FOREIGN_CLUSTER_ID)) {
                    MetadataResponse response = clients.runRequests(
                            "read metadata",
                            retries -> retries.callBroker(
                                    node, MetadataRequest.Builder.allTopics(), MetadataResponse.class));
                    assertThat(response).isNull();
                    assertThat(monitor.getView().topics()).containsEntry(topic, expectedTopic);
                    Thread.sleep(20);
                }
            } finally {
                proxy.redirectConnections(proxy);
            }

            TestOutput.publishRecords(sink, writer, List.of("after"), 2);
            assertThat(reader.readThrough("after")).containsExactly("before", "after");
        }
    }
}
