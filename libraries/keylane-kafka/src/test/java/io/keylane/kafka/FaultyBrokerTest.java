package io.keylane.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import fraudchecker.broker.ReplicatedKafka;
import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.connector.StreamWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreatePartitionsRequestData.CreatePartitionsAssignment;
import org.apache.kafka.common.message.CreatePartitionsRequestData.CreatePartitionsTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.CreatePartitionsRequest;
import org.apache.kafka.common.requests.CreatePartitionsResponse;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Broker 3 leads the input, output and progress topics when it hangs or loses only its controller. */
class FaultyBrokerTest {
    private static final int FAULTY_BROKER_ID = 3;
    private static final Map<String, String> SHORT_TIMEOUTS = Map.of(
            "broker.session.timeout.ms", "3000", "broker.heartbeat.interval.ms", "300", "request.timeout.ms", "2000");

    private static ReplicatedKafka kafka;

    @BeforeAll
    static void startKafka(@TempDir Path directory) throws Exception {
        List<Integer> ports = List.of(
                TestBroker.PORTS.takePort(),
                TestBroker.PORTS.takePort(),
                TestBroker.PORTS.takePort(),
                TestBroker.PORTS.takePort());
        kafka = new ReplicatedKafka(directory, System.getProperty("java.class.path"), ports, SHORT_TIMEOUTS);
        kafka.startNodes();
    }

    @AfterAll
    static void stopKafka() throws IOException {
        kafka.close();
    }

    @ParameterizedTest(name = "isPaused={0}")
    @ValueSource(booleans = {false, true})
    @Timeout(120)
    void readsAndPublishesExactlyOnceWhileFaultLasts(boolean isPaused) throws Exception {
        String servers = isPaused ? kafka.getBootstrapServers() : kafka.getAddress(FAULTY_BROKER_ID);
        try (var transactional = new OpenTopic(servers, "transactional-" + isPaused, Map.of());
                var sequenced = new OpenTopic(servers, "sequenced-" + isPaused, TestOutput.SEQUENCE_CONFIG)) {
            kafka.setControllerReachable(FAULTY_BROKER_ID, isPaused);
            kafka.setPaused(FAULTY_BROKER_ID, isPaused);
            var publication = CompletableFuture.runAsync(() -> transactional.publishValue(2, "b"));
            sequenced.publishValue(2, "b");
            publication.get();
            kafka.awaitActiveBrokers(List.of(1, 2));
            transactional.assertTakeoversContinue();
            sequenced.assertTakeoversContinue();
        } finally {
            kafka.setPaused(FAULTY_BROKER_ID, false);
            kafka.setControllerReachable(FAULTY_BROKER_ID, true);
            kafka.awaitActiveBrokers(ReplicatedKafka.BROKER_IDS);
        }
    }

    @ParameterizedTest(name = "isTakenOver={0}")
    @ValueSource(booleans = {false, true})
    @Timeout(120)
    void publishesOnceAfterLossOfRecordsThatOnlyLeaderAcknowledged(boolean isTakenOver) throws Exception {
        try (var topic =
                new OpenTopic(kafka.getBootstrapServers(), "lost-" + isTakenOver, TestOutput.SEQUENCE_CONFIG)) {
            kafka.setPaused(1, true);
            kafka.setPaused(2, true);
            // The followers' pending fetches may still receive the first record.
            topic.publishAnnouncedValues("b", "c", "d");
            kafka.setPaused(FAULTY_BROKER_ID, true);
            kafka.setPaused(1, false);
            kafka.setPaused(2, false);
            kafka.awaitActiveBrokers(List.of(1, 2));

            if (isTakenOver) {
                topic.writer.close();
                topic.takeOverStream(1);
                assertThat(topic.writer.readProgress()).containsExactly(1);
                topic.publishAnnouncedValues("b", "c", "d");
            }
            topic.writer.storeProgress(true);

            assertThat(topic.reader.readThrough("d")).containsExactly("a", "b", "c", "d");
            topic.writer.close();
            topic.takeOverStream(2);
            assertThat(topic.writer.readProgress()).containsExactly('d');
            topic.writer.startAttempt(new byte[1]);
            topic.publishValue(0, "e");
            assertThat(topic.reader.readThrough("e")).containsExactly("a", "b", "c", "d", "e");
        } finally {
            for (int brokerId : ReplicatedKafka.BROKER_IDS) {
                kafka.setPaused(brokerId, false);
            }
            kafka.awaitActiveBrokers(ReplicatedKafka.BROKER_IDS);
        }
    }

    @Test
    @Timeout(60)
    void holdsRecordsWhileOnlyBrokersWithoutControllerAnswer() throws Exception {
        String topic = "hidden-addition";
        try (var session = new AdminSession(new ClientProperties(kafka.getAddress(1), Map.of()))) {
            session.sendRequest(admin -> admin.createTopics(List.of(new NewTopic(topic, Map.of(0, List.of(1)))))
                    .all());
        }
        KafkaCluster cluster =
                KafkaCluster.builder(kafka.getAddress(FAULTY_BROKER_ID)).build();
        List<PartitionOffset> starts =
                KafkaSource.builder(cluster, topic).build().discoverPartitions();
        Map<String, Object> config = Map.of("bootstrap.servers", kafka.getAddress(1));
        try (var producer = new KafkaProducer<>(config, new StringSerializer(), new StringSerializer())) {
            producer.send(new ProducerRecord<>(topic, "key", "value")).get();
        }
        try {
            kafka.setControllerReachable(1, false);
            kafka.setControllerReachable(2, false);
            addPartitionThroughFaultyBroker(cluster.getProperties(), topic);
            kafka.setPaused(FAULTY_BROKER_ID, true);
            var alignment = new AddedPartitionTest.ManualAlignment(List.of(1));
            KafkaSource source = createUnconnectedSource(topic);
            try (var reader = new TestReader(source, starts, alignment)) {
                reader.awaitEndOffset(1);
                Thread.sleep(500);
                assertThat(reader.readAvailableRecords()).isEmpty();

                kafka.setControllerReachable(2, true);
                reader.pollUntil(() -> alignment.hasAddedPartitions);
                assertThat(reader.records).isEmpty();
            }
        } finally {
            kafka.setPaused(FAULTY_BROKER_ID, false);
            kafka.setControllerReachable(1, true);
            kafka.setControllerReachable(2, true);
            kafka.awaitActiveBrokers(ReplicatedKafka.BROKER_IDS);
        }
    }

    /** Its clients have no metadata yet. */
    private static KafkaSource createUnconnectedSource(String topic) {
        KafkaCluster cluster = KafkaCluster.builder(kafka.getAddress(1))
                .setProperty("client.id", topic)
                .build();
        return KafkaSource.builder(cluster, topic).build();
    }

    /** The admin client may choose a broker without a controller. */
    private static void addPartitionThroughFaultyBroker(ClientProperties properties, String topic) {
        var request = new CreatePartitionsRequestData().setTimeoutMs(10_000);
        var assignment = new CreatePartitionsAssignment().setBrokerIds(List.of(FAULTY_BROKER_ID));
        request.topics()
                .add(new CreatePartitionsTopic().setName(topic).setCount(2).setAssignments(List.of(assignment)));
        String address = kafka.getAddress(FAULTY_BROKER_ID);
        var node = new Node(FAULTY_BROKER_ID, Utils.getHost(address), Utils.getPort(address));
        CreatePartitionsResponse response = SharedClients.forProperties(properties)
                .runRequests(
                        "add a partition",
                        retries -> retries.callBroker(
                                node, new CreatePartitionsRequest.Builder(request), CreatePartitionsResponse.class));
        assertThat(response.errorCounts()).containsOnlyKeys(Errors.NONE);
    }

    private static final class OpenTopic implements AutoCloseable {
        final String servers;
        final String name;
        final List<String> expectedValues = new ArrayList<>();
        final TestReader reader;
        KafkaSink<String> sink;
        StreamWriter writer;

        OpenTopic(String servers, String name, Map<String, String> config) throws InterruptedException {
            this.servers = servers;
            this.name = name;
            var replicas = Map.of(0, List.of(FAULTY_BROKER_ID, 1, 2));
            try (var session = new AdminSession(new ClientProperties(kafka.getAddress(1), Map.of()))) {
                session.sendRequest(admin -> admin.createTopics(List.of(
                                new NewTopic(name, replicas).configs(config),
                                new NewTopic(name + "-progress", replicas)
                                        .configs(Map.of("cleanup.policy", "compact"))))
                        .all());
            }
            KafkaSource source = takeOverStream(0);
            writer.startAttempt(new byte[1]);
            reader = new TestReader(source, source.discoverPartitions());
            publishValue(1, "a");
            reader.readThrough("a");
        }

        /** Acts as a new process, which has no metadata. */
        KafkaSource takeOverStream(int processIndex) {
            KafkaCluster cluster = KafkaCluster.builder(servers)
                    .setProgressTopic(name + "-progress")
                    .setProperty("client.id", name + processIndex)
                    .build();
            sink = TestOutput.openSink(cluster, name);
            writer = sink.getDestination().openStream(name, 0);
            return KafkaSource.builder(cluster, name).build();
        }

        void publishValue(int progress, String value) {
            TestOutput.publishRecords(sink, writer, List.of(value), progress);
            expectedValues.add(value);
            if (writer.defersProgress()) {
                writer.storeProgress(false);
            }
        }

        /** The progress of each value is its first character. */
        void publishAnnouncedValues(String... values) {
            for (String value : values) {
                writer.announcePublication();
                TestOutput.publishRecords(sink, writer, List.of(value), value.charAt(0));
                assertThat(writer.getPendingPublicationCount()).isZero();
            }
        }

        void assertTakeoversContinue() throws InterruptedException {
            for (int progress = 3; progress < 6; progress++) {
                publishValue(progress, "before-" + progress);
                assertThat(reader.readThrough("before-" + progress)).isEqualTo(expectedValues);
                writer.close();
                KafkaSource source = takeOverStream(progress);
                assertThat(writer.readProgress()).containsExactly(progress);
                writer.startAttempt(new byte[1]);
                try (var restored = new TestReader(source, reader.getCheckpoint())) {
                    publishValue(0, "after-" + progress);
                    assertThat(restored.readThrough("after-" + progress)).hasSize(1);
                }
            }
        }

        @Override
        public void close() {
            reader.close();
            writer.close();
        }
    }
}
