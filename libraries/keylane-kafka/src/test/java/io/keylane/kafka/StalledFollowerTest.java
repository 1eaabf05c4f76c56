package io.keylane.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A follower that cannot reach its leader still answers consumers, without an error and without new records. */
class StalledFollowerTest {
    private static final Map<String, String> LEADER_PROPERTIES = Map.of(
            "replica.selector.class", "org.apache.kafka.common.replica.RackAwareReplicaSelector",
            "replica.lag.time.max.ms", "2000");

    /** It replicates through the leader's proxy, and never repeats a request that the proxy holds. */
    private static final Map<String, String> FOLLOWER_PROPERTIES = Map.of(
            "broker.rack", "near",
            "inter.broker.listener.name", "PROXIED",
            "replica.socket.timeout.ms", "600000");

    @Test
    @Timeout(120)
    void returnsToLeaderAfterMetadataMaxAge(@TempDir Path directory) throws Exception {
        try (TestBroker leader = new TestBroker(directory.resolve("1"), null, LEADER_PROPERTIES);
                TestBroker follower = new TestBroker(directory.resolve("2"), leader, FOLLOWER_PROPERTIES);
                var producer = new KafkaProducer<>(
                        Map.of("bootstrap.servers", leader.getAddress()),
                        new StringSerializer(),
                        new StringSerializer())) {
            follower.createTopic(new NewTopic("input", Map.of(0, List.of(1, 2))));
            KafkaCluster cluster = KafkaCluster.builder(leader.getAddress())
                    .setProperty("consumer.client.rack", "near")
                    .setProperty("consumer.metadata.max.age.ms", "1000")
                    .build();
            KafkaSource source = KafkaSource.builder(cluster, "input").build();
            producer.send(new ProducerRecord<>("input", "a")).get();
            try (TestReader reader = new TestReader(source, source.discoverPartitions())) {
                reader.readThrough("a");

                var heldFetch = leader.getProxy().holdNextRequest(ApiKeys.FETCH).get();
                producer.send(new ProducerRecord<>("input", "b")).get();

                assertThat(reader.readThrough("b")).containsExactly("a", "b");
                heldFetch.client().close();
            }
        }
    }

    @Test
    @Timeout(120)
    void waitsForUnreachableFollowerByLagSettingOfNewLeader(@TempDir Path directory) throws Exception {
        try (TestBroker leader = new TestBroker(directory.resolve("1"), null, LEADER_PROPERTIES);
                TestBroker follower = new TestBroker(directory.resolve("2"), leader, Map.of());
                TestBroker unreachable = new TestBroker(directory.resolve("3"), leader, Map.of("node.id", "3"));
                Admin admin = Admin.create(Map.of("bootstrap.servers", leader.getAddress()))) {
            var partition = new TopicPartition("input", 0);
            follower.createTopic(
                    new NewTopic("input", Map.of(0, List.of(2, 1, 3))).configs(Map.of("min.insync.replicas", "2")));
            admin.alterPartitionReassignments(
                            Map.of(partition, Optional.of(new NewPartitionReassignment(List.of(1, 2, 3)))))
                    .all()
                    .get();
            admin.electLeaders(ElectionType.PREFERRED, Set.of(partition)).all().get();
            unreachable.getProxy().setReachable(false);
            KafkaSource source = KafkaSource.builder(
                            KafkaCluster.builder(leader.getProxy().getAddress()).build(), "input")
                    .build();

            try (TestReader reader = new TestReader(source, source.discoverPartitions())) {
                long startNanos = System.nanoTime();
                assertThat(TestReader.awaitAnswer(reader.requestEndOffsetAfterAppends(0)))
                        .isZero();
                // Kafka's default setting would take 45 s.
                assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
                        .isBetween(Duration.ofSeconds(3), Duration.ofSeconds(44));
            }
        }
    }

    @Test
    @Timeout(120)
    void placesBoundaryAfterRecordThatOnlyLeaderHasAcknowledged(@TempDir Path directory) throws Exception {
        try (TestBroker leader = new TestBroker(directory.resolve("1"), null, LEADER_PROPERTIES);
                TestBroker follower = new TestBroker(directory.resolve("2"), leader, FOLLOWER_PROPERTIES);
                var producer = new KafkaProducer<>(
                        Map.of("bootstrap.servers", leader.getAddress(), "acks", "1"),
                        new StringSerializer(),
                        new StringSerializer())) {
            follower.createTopic(new NewTopic("input", Map.of(0, List.of(1, 2))));
            leader.createTopic(new NewTopic(BoundaryLog.LOG_TOPIC, Map.of(0, List.of(1)))
                    .configs(Map.of("cleanup.policy", "compact")));
            producer.send(new ProducerRecord<>("input", "a")).get();
            try (var addition = new PartitionAddition(
                    KafkaCluster.builder(leader.getAddress()).build(), "input", 2)) {
                addition.createLogTopic();
                var heldFetch = leader.getProxy().holdNextRequest(ApiKeys.FETCH).get();
                producer.send(new ProducerRecord<>("input", "b")).get();

                assertThat(addition.proposeBoundary().offsets()).containsExactly(2L);
                heldFetch.client().close();
            }
        }
    }
}
