package io.keylane.kafka;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test class a broker, and each test a topic with one partition. */
@Timeout(120)
abstract class BrokerFixture {
    static TestBroker broker;
    private static int topicCount;

    String topic;
    KafkaCluster cluster;
    KafkaSource source;

    @BeforeAll
    static void startBroker(@TempDir Path directory) throws IOException {
        broker = new TestBroker(directory, null);
    }

    @AfterAll
    static void stopBroker() throws IOException {
        broker.close();
    }

    @BeforeEach
    void createTopic(TestInfo test) {
        topic = test.getTestMethod().orElseThrow().getName() + ++topicCount;
        broker.createTopic(topic, Map.of());
        cluster = createClusterBuilder(broker.getAddress()).build();
        source = KafkaSource.builder(cluster, topic).build();
    }

    KafkaCluster.Builder createClusterBuilder(String address) {
        return KafkaCluster.builder(address).setProgressTopic(topic + "-progress");
    }

    TestReader openReader() {
        return new TestReader(source, source.discoverPartitions());
    }

    /** Returns once {@code sink} has discovered that the test's topic has {@code partitionCount} partitions. */
    void addPartitions(KafkaSink<?> sink, int partitionCount) throws InterruptedException {
        broker.setPartitionCount(topic, partitionCount);
        while (!sink.discoverPartitionCounts().containsValue(partitionCount)) {
            Thread.sleep(20);
        }
    }
}
