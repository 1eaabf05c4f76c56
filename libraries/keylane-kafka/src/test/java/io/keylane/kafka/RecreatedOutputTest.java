package io.keylane.kafka;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.api.connector.ConnectorException;
import io.keylane.api.connector.EncodedRecords;
import io.keylane.api.connector.StreamWriter;
import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.testsupport.KnownIssue;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.EndTxnRequest;
import org.apache.kafka.common.requests.EndTxnResponse;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An output topic is recreated with one partition, in a cluster that may have brokers of Kafka 4.0. */
@Timeout(120)
class RecreatedOutputTest {
    private static TestBroker broker;
    private static int topicCount;

    private final String topic = "recreated-" + ++topicCount;
    private KafkaSink<String> sink;
    private KafkaSource source;

    @BeforeAll
    static void startBroker(@TempDir Path directory) throws IOException {
        broker = new TestBroker(directory, null, Map.of(), "--release-version=4.0");
    }

    @AfterAll
    static void stopBroker() throws IOException {
        broker.close();
    }

    @ParameterizedTest(name = "formerCount={0} isBeforeReplay={1}")
    @CsvSource({"1, false", "1, true", "2, false"})
    void publishesOnceIfBatchArrivesAfterTakeover(int formerCount, boolean isBeforeReplay) throws Exception {
        RequestProxy.HeldRequest batch = recreateTopicWithBatchInFlight(formerCount);
        try (StreamWriter current = openStream()) {
            assertThat(current.readProgress()).containsExactly(0);
            if (isBeforeReplay) {
                batch.deliverRequest();
            }
            publishValues(current, 0, "a", "b");
            batch.deliverRequest();

            TestOutput.assertVisibleOutput(sink, current, source, "a", "b");
        }
    }

    @Test
    void dropsReplayedRecordsAfterProducerStateHasExpired() throws Exception {
        recreateTopicWithBatchInFlight(1);
        try (StreamWriter second = openStream()) {
            publishValues(second, 0, "a");
        }
        broker.expireProducerStates(new TopicPartition(topic, 0));
        try (StreamWriter third = openStream()) {
            assertThat(third.readProgress()).containsExactly(0);
            publishValues(third, 0, "a", "b");

            TestOutput.assertVisibleOutput(sink, third, source, "a", "b");
        }
    }

    /** A lookup waits 2 s for a missing topic, so the first one of the takeover misses it, and a second one would find it. */
    @Test
    void publishesOnceIfTopicIsCreatedDuringTakeover() throws Exception {
        RequestProxy.HeldRequest batch = recreateTopicWithBatchInFlight(1);
        String formerId = getTopicIdText();
        try (AdminSession session = broker.openAdmin()) {
            session.sendRequest(admin -> admin.deleteTopics(List.of(topic)).all());
        }
        var creation = CompletableFuture.runAsync(
                () -> broker.createTopic(topic, Map.of()), CompletableFuture.delayedExecutor(3, TimeUnit.SECONDS));
        try (StreamWriter second = openStream()) {
            publishValues(second, 0, "a");
        } catch (KafkaException exception) {
            assertThat(exception).hasMessageContaining("does not exist");
        }
        creation.get();
        try (StreamWriter third = openStream()) {
            if (third.readProgress()[0] == 0) {
                publishValues(third, 0, "a");
            }
            replaceTopicId(batch.frame(), formerId);
            batch.deliverRequest();

            TestOutput.assertVisibleOutput(sink, third, source, "a");
        }
    }

    @ParameterizedTest
    @CsvSource({"END_TXN, 0", "PRODUCE, 1"})
    void repeatsOpenTransactionUnlessNewTopicHasItsRecords(ApiKeys heldApiKey, int expectedProgress) throws Exception {
        broker.createTopic(topic, Map.of());
        recreateTopicDuringRequest(openConnectors(Map.of()), heldApiKey, "a");
        try (StreamWriter takeover = openStream()) {
            takeover.setReplayCheck(progress -> true);

            assertThat(takeover.readProgress()).containsExactly(expectedProgress);
        }
    }

    /** The topic is recreated during a check of its id, which gets no answer. The first check precedes the commit. */
    @ParameterizedTest
    @CsvSource({"1, 0", "2, 1"})
    void endsAttemptIfTopicIsRecreatedBeforeLeaderConfirmsItsId(int checkNumber, int expectedProgress)
            throws Exception {
        broker.createTopic(topic, Map.of());
        KafkaCluster cluster = openConnectors(Map.of());
        try (StreamWriter former = openStream()) {
            former.startAttempt(new byte[1]);
            var checkCount = new AtomicInteger();
            // The periodic metadata requests also name the progress topic.
            var interception = broker.getProxy()
                    .holdNextRequest(
                            ApiKeys.METADATA,
                            text -> namesOnlyOutputTopic(text) && checkCount.incrementAndGet() == checkNumber);
            var publication = CompletableFuture.runAsync(() -> publishValues(former, 0, "a"));
            RequestProxy.HeldRequest check = interception.get();
            broker.recreateTopic(cluster, topic, 1);
            check.client().close();

            assertThatThrownBy(publication::get).hasMessageContaining("deleted or recreated");
        }
        try (StreamWriter takeover = openStream()) {
            takeover.setReplayCheck(progress -> false);

            assertThat(takeover.readProgress()).containsExactly(expectedProgress);
        }
    }

    /** The lookup names the topic, so it reads the successor. */
    @Test
    void endsTakeoverIfTopicIsRecreatedDuringItsLookup() throws Exception {
        broker.createTopic(topic, Map.of());
        KafkaCluster cluster = openConnectors(Map.of());
        assertThat(sink.getDestination().mayHaveUntrackedOutput("other")).isFalse();
        try (StreamWriter former = openStream()) {
            former.startAttempt(new byte[1]);
            publishValues(former, 0, "a");
        }
        assertThat(sink.getDestination().mayHaveUntrackedOutput("other")).isTrue();
        try (StreamWriter takeover = openStream()) {
            var interception =
                    broker.getProxy().holdNextRequest(ApiKeys.DESCRIBE_PRODUCERS, this::namesOnlyOutputTopic);
            var progress = CompletableFuture.supplyAsync(takeover::readProgress);
            RequestProxy.HeldRequest lookup = interception.get();
            broker.recreateTopic(cluster, topic, 1);
            lookup.client().close();

            assertThatThrownBy(progress::get).hasMessageContaining("deleted or recreated");
        }
    }

    /** The new topic gets the first of two batches, and the commit. */
    @Test
    void stopsUntilTopicWithPartOfTransactionIsRecreated() throws Exception {
        broker.createTopic(topic, Map.of());
        KafkaCluster cluster = openConnectors(Map.of("batch.size", "100"));
        recreateTopicDuringRequest(cluster, ApiKeys.PRODUCE, "a".repeat(200), "b".repeat(200));
        try (StreamWriter second = openStream()) {
            second.setReplayCheck(progress -> true);

            assertThatThrownBy(second::readProgress)
                    .isInstanceOf(ConnectorException.class)
                    .hasMessageContaining("have 1 of its 2 records");
        }
        broker.recreateTopic(cluster, topic, 1);
        try (StreamWriter third = openStream()) {
            third.setReplayCheck(progress -> true);

            assertThat(third.readProgress()).containsExactly(0);
        }
    }

    @Test
    void stopsUntilPartitionOfStoredRecordIsAdded() throws Exception {
        recreateTopicWithBatchInFlight(2);
        try (StreamWriter second = openStream()) {
            assertThatThrownBy(() -> publishValues(second, 1, "a"))
                    .isInstanceOf(ConnectorException.class)
                    .hasMessageContaining("Add partitions");
        }
        broker.setPartitionCount(topic, 2);
        try (StreamWriter third = openStream()) {
            assertThat(third.readProgress()).containsExactly(0);
            publishValues(third, 1, "a");
        }
        try (var reader = new TestReader(source, source.discoverPartitions())) {
            assertThat(reader.readThrough("a")).containsExactly("a");
        }
    }

    @KnownIssue(
            "An assumption: a delayed batch can reach the missing partition once it is added, so its records cannot move.")
    @Test
    void failsToPublishStoredRecordOfMissingPartition() throws Exception {
        RequestProxy.HeldRequest batch = recreateTopicWithBatchInFlight(2, 1);
        try (StreamWriter second = openStream()) {
            assertThatThrownBy(() -> assertThatNoException().isThrownBy(() -> publishValues(second, 1, "a")))
                    .isInstanceOf(AssertionError.class)
                    .hasMessageContaining("Add partitions");
        }

        // A copy in partition 0 would now be a duplicate.
        broker.setPartitionCount(topic, 2);
        while (source.discoverPartitions().size() < 2) {
            Thread.sleep(20);
        }
        batch.deliverRequest();
        try (var reader = new TestReader(source, source.discoverPartitions())) {
            assertThat(reader.readThrough("a")).containsExactly("a");
        }
    }

    /** The first batch could be refused for the deleted topic, and the second appended to the new one. */
    @Test
    void sendsNoBatchWhilePreviousOneIsUnanswered() throws Exception {
        broker.createTopic(topic, TestOutput.SEQUENCE_CONFIG);
        openConnectors(Map.of("batch.size", "100"));
        String[] values = {"b".repeat(200), "c".repeat(200), "d".repeat(200)};
        try (StreamWriter writer = openStream()) {
            writer.startAttempt(new byte[1]);
            publishValues(writer, 0, "a");
            int formerCount = broker.getProxy().getDiscardedCount();
            var interception = broker.getProxy().holdNextRequest(ApiKeys.PRODUCE);
            var publication = CompletableFuture.runAsync(() -> publishValues(writer, 0, values));
            RequestProxy.HeldRequest batch = interception.get();
            Thread.sleep(200);
            assertThat(broker.getProxy().getDiscardedCount()).isEqualTo(formerCount);

            batch.client().close();
            publication.get();
            TestOutput.assertVisibleOutput(sink, writer, source, "a", values[0], values[1], values[2]);
        }
    }

    private RequestProxy.HeldRequest recreateTopicWithBatchInFlight(int formerCount) throws Exception {
        return recreateTopicWithBatchInFlight(formerCount, 0);
    }

    /** Returns a killed writer's request with the value "a" for {@code partition}. It has the new topic's id, since Kafka 4.0 reads only the name. */
    private RequestProxy.HeldRequest recreateTopicWithBatchInFlight(int formerCount, int partition) throws Exception {
        broker.createTopic(new NewTopic(topic, formerCount, (short) 1).configs(TestOutput.SEQUENCE_CONFIG));
        KafkaCluster cluster = openConnectors(Map.of());
        String formerId = getTopicIdText();
        StreamWriter former = openStream();
        former.startAttempt(new byte[1]);
        var interception = broker.getProxy().holdNextRequest(ApiKeys.PRODUCE);
        var publication = CompletableFuture.runAsync(() -> publishValues(former, partition, "a"));
        byte[] frame = interception.get().frame();
        former.close();
        assertThatThrownBy(publication::get).hasMessageContaining("closed");
        broker.recreateTopic(cluster, topic, 1);
        replaceTopicId(frame, formerId);
        return interception.get();
    }

    /** A held batch is committed in the new topic, as on Kafka 4.0. */
    private void recreateTopicDuringRequest(KafkaCluster cluster, ApiKeys heldApiKey, String... values)
            throws Exception {
        String formerId = getTopicIdText();
        try (StreamWriter former = openStream()) {
            former.startAttempt(new byte[1]);
            var interception = broker.getProxy().holdNextRequest(heldApiKey);
            var publication = CompletableFuture.runAsync(() -> publishValues(former, 0, values));
            RequestProxy.HeldRequest request = interception.get();
            broker.recreateTopic(cluster, topic, 1);
            // It waits for the new partition, which then gets the marker.
            assertThat(getTopicIdText()).isNotEqualTo(formerId);
            if (heldApiKey == ApiKeys.PRODUCE) {
                replaceTopicId(request.frame(), formerId);
                commitRequest(request);
            }
            request.client().close();
            assertThatThrownBy(publication::get).hasCauseInstanceOf(KafkaException.class);
        }
    }

    private boolean namesOnlyOutputTopic(String requestText) {
        return requestText.contains(topic) && !requestText.contains(topic + "-progress");
    }

    private KafkaCluster openConnectors(Map<String, String> properties) {
        KafkaCluster.Builder builder = KafkaCluster.builder(broker.getProxy().getAddress());
        properties.forEach(builder::setProperty);
        KafkaCluster cluster = builder.setProgressTopic(topic + "-progress").build();
        source = KafkaSource.builder(cluster, topic).build();
        sink = TestOutput.openSink(cluster, topic);
        return cluster;
    }

    /** A progress record before the batch also has the id. */
    private void replaceTopicId(byte[] frame, String formerId) {
        int idOffset = new String(frame, ISO_8859_1).lastIndexOf(formerId);
        ByteBuffer.wrap(frame).put(idOffset, getTopicIdText().getBytes(ISO_8859_1));
    }

    private void commitRequest(RequestProxy.HeldRequest batches) throws IOException {
        try (AdminSession session = broker.openAdmin()) {
            batches.deliverRequest();
            var state = session.describeProducers(new TopicPartition(topic, 0)).get(0);
            var request = new EndTxnRequestData()
                    .setTransactionalId("keylane-" + topic + "-0")
                    .setProducerId(state.producerId())
                    .setProducerEpoch((short) state.producerEpoch())
                    .setCommitted(true);
            EndTxnResponse response = SharedClients.forProperties(new ClientProperties(broker.getAddress(), Map.of()))
                    .runRequests(
                            "commit",
                            retries -> retries.callAnyBroker(
                                    new EndTxnRequest.Builder(request, true), EndTxnResponse.class));
            assertThat(response.error()).isEqualTo(Errors.NONE);
        }
    }

    /** Returns one character for each byte of the id. It waits for the topic's leaders. */
    private String getTopicIdText() {
        Uuid id = Uuid.fromString(source.discoverPartitions().get(0).identity());
        ByteBuffer bytes = ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(id.getMostSignificantBits())
                .putLong(id.getLeastSignificantBits());
        return new String(bytes.array(), ISO_8859_1);
    }

    private void publishValues(StreamWriter writer, int partition, String... values) {
        EncodedRecords records = consumer -> List.of(values).forEach(value -> {
            ByteWriter stored = new ByteWriter();
            var record = new KafkaRecordWriter(topic.getBytes(UTF_8), stored);
            record.writeValue(value);
            record.writePartition(partition);
            consumer.accept(new ByteReader(stored.toByteArray()));
        });
        writer.publishRecords(records, new byte[] {1});
    }

    private StreamWriter openStream() {
        return sink.getDestination().openStream(topic, 0);
    }
}
