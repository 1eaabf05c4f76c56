package io.keylane.kafka;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.keylane.api.connector.ConnectorException;
import io.keylane.api.connector.EncodedRecords;
import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.connector.StreamWriter;
import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Publishing without transactions. */
class SequenceSinkTest extends BrokerFixture {
    private KafkaSink<String> sink;

    @BeforeEach
    void openSink() {
        topic += "-sequenced";
        broker.createTopic(topic, TestOutput.SEQUENCE_CONFIG);
        source = KafkaSource.builder(cluster, topic).build();
        sink = TestOutput.openSink(
                createClusterBuilder(broker.getProxy().getAddress())
                        .setProperty("batch.size", "100")
                        .build(),
                topic);
    }

    @Test
    void dropsReplayedRecordsThatFormerWriterPublished() throws Exception {
        try (StreamWriter former = startAttempt()) {
            publishValues(former, 1, "a");
            former.storeProgress(false);
            publishValues(former, 2, "b", "c", "d");
            try (StreamWriter current = openStream()) {
                assertThat(current.readProgress()).containsExactly(1);
                publishValues(current, 2, "b");
                publishValues(current, 3, "c", "d", "e");
                assertThatThrownBy(() -> former.storeProgress(false)).isInstanceOf(KafkaException.class);
                assertVisibleOutput(current, "a", "b", "c", "d", "e");
            }
        }
    }

    @Test
    void storesProgressOfAnnouncedPublicationsOnlyAfterTheirRepetitionIsAnswered() throws Exception {
        try (StreamWriter former = startAttempt()) {
            publishValues(former, 1, "a");
            former.announcePublication();
            publishValues(former, 2, "unconfirmed");
            var interception = broker.getProxy().holdNextRequest(ApiKeys.PRODUCE, text -> text.contains("unconfirmed"));
            var store = CompletableFuture.runAsync(() -> former.storeProgress(false));
            RequestProxy.HeldRequest repetition = interception.get();

            former.announcePublication();
            publishValues(former, 3, "c");
            assertThat(store).isNotDone();
            repetition.deliverRequest();
            repetition.client().close();
            store.get();
        }
        try (StreamWriter current = openStream()) {
            assertThat(current.readProgress()).containsExactly(3);
            assertVisibleOutput(current, "a", "unconfirmed", "c");
        }
    }

    @Test
    void publishesOnceWhileFormerWriterRacesWithOtherBatchBoundaries() throws Exception {
        String[] values = IntStream.range(0, 420).mapToObj(Integer::toString).toArray(String[]::new);
        try (StreamWriter former = startAttempt();
                StreamWriter current = openStream()) {
            assertThat(current.readProgress()).containsExactly(0);
            var formerRun = CompletableFuture.runAsync(() -> publishInParts(former, values, 7));
            publishInParts(current, values, 30);
            // The former writer fails if it needs a transaction.
            formerRun.handle((result, failure) -> true).join();
            assertVisibleOutput(current, values);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void writesBatchOnceWhenItIsDelayedOrItsResponseIsLost(boolean isDelayed) throws Exception {
        try (StreamWriter writer = startAttempt()) {
            var interception = broker.getProxy().holdNextRequest(ApiKeys.PRODUCE);
            var publication = CompletableFuture.runAsync(() -> publishValues(writer, 1, "a", "b"));
            if (!isDelayed) {
                interception.get().deliverRequest();
            }
            interception.get().client().close();
            publication.get();
            publishInParts(writer, "cdefgh".split("(?<=.)", 6), 1);
            interception.get().deliverRequest();
            assertVisibleOutput(writer, "a", "b", "c", "d", "e", "f", "g", "h");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void writesPipelinedBatchesOnceWhenConnectionEnds(boolean deliversFirstBatch) throws Exception {
        String[] values = IntStream.range(0, 100).mapToObj(Integer::toString).toArray(String[]::new);
        try (StreamWriter writer = startAttempt()) {
            publishValues(writer, 1, values[0]);
            var interception = broker.getProxy().holdNextRequest(ApiKeys.PRODUCE);
            var publication = CompletableFuture.runAsync(
                    () -> publishValues(writer, 2, Arrays.copyOfRange(values, 1, values.length)));
            if (deliversFirstBatch) {
                interception.get().deliverRequest();
            }
            interception.get().client().close();
            publication.get();
            assertVisibleOutput(writer, values);
        }
    }

    /** A restarted broker remembers only the last batch of a producer, so it does not recognize the others as duplicates. */
    @Test
    void writesPipelinedBatchesOnceWhenBrokerRestartsBeforeItsResponses() throws Exception {
        sink = TestOutput.openSink(
                createClusterBuilder(broker.getProxy().getAddress())
                        .setProperty("batch.size", "100")
                        .setProperty("client.id", "pipelined")
                        .build(),
                topic);
        String[] values = IntStream.range(0, 20).mapToObj("%0100d"::formatted).toArray(String[]::new);
        try (StreamWriter writer = startAttempt()) {
            publishValues(writer, 1, values[0]);
            var release = new CompletableFuture<Void>();
            broker.getProxy().setResponseEditor("pipelined", response -> {
                if (response.apiKey() == ApiKeys.PRODUCE) {
                    release.join();
                }
            });
            var publication = CompletableFuture.runAsync(
                    () -> publishValues(writer, 2, Arrays.copyOfRange(values, 1, values.length)));
            try (var reader = new TestReader(source, source.discoverPartitions())) {
                // Each batch has one record.
                reader.pollUntil(() -> reader.records.size() > 3);
                broker.stopServer();
                broker.startServer();
                broker.getProxy().redirectConnections(broker.getProxy());
            } finally {
                broker.getProxy().setResponseEditor("pipelined", null);
                release.complete(null);
            }
            publication.get();
            assertVisibleOutput(writer, values);
        }
    }

    @Test
    void reportsNoLossWhenTopicIsRecreatedDuringLookup() throws Exception {
        try (StreamWriter writer = startAttempt()) {
            publishValues(writer, 1, "a");
            var batch = broker.getProxy().holdNextRequest(ApiKeys.PRODUCE);
            var publication = CompletableFuture.runAsync(() -> publishValues(writer, 2, "b"));
            var heldBatch = batch.get();
            var lookup = broker.getProxy().holdNextRequest(ApiKeys.DESCRIBE_PRODUCERS);
            heldBatch.client().close();
            var heldLookup = lookup.get();
            KafkaCluster proxied = createClusterBuilder(broker.getProxy().getAddress())
                    .setProperty("batch.size", "100")
                    .build();
            broker.recreateTopic(proxied, topic, 1);
            broker.produceRecords(List.of(new ProducerRecord<>(topic, "other")));
            heldLookup.client().close();

            assertThatThrownBy(publication::get)
                    .cause()
                    .isInstanceOf(KafkaException.class)
                    .hasMessageContaining("recreated");
        }
    }

    /** Kafka 4.0 identifies a batch's topic by name. The test gives the request the new topic's id instead. */
    @Test
    void dropsReplayedRecordsThatRecreatedTopicHasAccepted() throws Exception {
        try (StreamWriter former = startAttempt()) {
            publishValues(former, 1, "a");
            former.storeProgress(false);
            byte[] formerId = getTopicIdBytes();
            var interception = broker.getProxy().holdNextRequest(ApiKeys.PRODUCE);
            var publication = CompletableFuture.runAsync(() -> publishValues(former, 2, "b"));
            byte[] frame = interception.get().frame();
            broker.recreateTopic(
                    createClusterBuilder(broker.getProxy().getAddress())
                            .setProperty("batch.size", "100")
                            .build(),
                    topic,
                    1);
            int idOffset = new String(frame, ISO_8859_1).indexOf(new String(formerId, ISO_8859_1));
            System.arraycopy(getTopicIdBytes(), 0, frame, idOffset, formerId.length);
            broker.produceRecords(List.of(new ProducerRecord<>(topic, "other")));
            interception.get().deliverRequest();
            interception.get().client().close();
            assertThatThrownBy(publication::get).hasMessageContaining("recreated");
        }
        try (StreamWriter current = openStream()) {
            assertThat(current.readProgress()).containsExactly(1);
            publishValues(current, 2, "b", "c");
            assertVisibleOutput(current, "other", "b", "c");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void endsOnlyAttemptWhileTopicIsMissing(boolean isTakeover) throws Exception {
        try (StreamWriter former = startAttempt()) {
            former.storeProgress(true);
            try (AdminSession session = broker.openAdmin()) {
                session.sendRequest(admin -> admin.deleteTopics(List.of(topic)).all());
            }
            KafkaCluster proxied = createClusterBuilder(broker.getProxy().getAddress())
                    .setProperty("batch.size", "100")
                    .build();
            var monitor = SharedClients.forProperties(proxied.getProperties()).monitor;
            while (monitor.getView().topics().containsKey(topic)) {
                Thread.sleep(20);
            }
            try (StreamWriter writer = isTakeover ? openStream() : former) {
                assertThatThrownBy(() -> publishValues(writer, 1, "a"))
                        .isInstanceOf(KafkaException.class)
                        .hasMessageContaining("'%s' does not exist", topic);
            }
        }
        broker.createTopic(topic, TestOutput.SEQUENCE_CONFIG);
        try (StreamWriter current = openStream()) {
            assertThat(current.readProgress()).containsExactly(0);
            publishValues(current, 1, "a");
            assertVisibleOutput(current, "a");
        }
    }

    @Test
    void movesRecordsThatAttemptHasEncodedForDeletedTopicWithMorePartitions() throws Exception {
        sink = KafkaSink.create(cluster, topic, (text, writer) -> {
            writer.writeKey(text);
            writer.writeValue(text);
        });
        sink.open();
        addPartitions(sink, 4);
        sink.setPartitionCounts(sink.discoverPartitionCounts());
        String[] values = {"a", "b", "c", "d"};
        List<byte[]> storedRecords = Stream.of(values)
                .map(value -> {
                    ByteWriter stored = new ByteWriter();
                    sink.encodeRecord(value, stored);
                    return stored.toByteArray();
                })
                .toList();
        broker.recreateTopic(cluster, topic, 1);
        broker.changeConfig(
                new ConfigResource(ConfigResource.Type.TOPIC, topic), "message.timestamp.before.max.ms", "300000");
        try (StreamWriter writer = openStream()) {
            writer.startAttempt(new byte[1]);
            writer.publishRecords(
                    consumer -> storedRecords.forEach(stored -> consumer.accept(new ByteReader(stored))), new byte[1]);
            assertVisibleOutput(writer, values);
        }

        sink.setPartitionCounts(sink.discoverPartitionCounts());
        try (StreamWriter next = startAttempt()) {
            assertThat(next.defersProgress()).isTrue();
        }
    }

    @Test
    void scansLogAfterProducerStateHasExpired() throws Exception {
        publishAndExpireState();
        try (StreamWriter current = openStream()) {
            assertThat(current.readProgress()).containsExactly(0);
            publishValues(current, 1, "a", "b", "c");
            assertVisibleOutput(current, "a", "b", "c");
        }
    }

    @Test
    void stopsIfStateHasExpiredAndRecordsWereDeleted() throws Exception {
        publishAndExpireState();
        broker.deleteRecords(new TopicPartition(topic, 0), 2);
        try (StreamWriter current = openStream()) {
            assertThatThrownBy(() -> publishValues(current, 1, "a", "b", "c"))
                    .isInstanceOf(ConnectorException.class)
                    .hasMessageContainingAll("Cannot tell", "--repeat-output");
        }
    }

    @Test
    void showsDeferralToOtherJobsUntilItEndsAndThenFencesWriter() throws Exception {
        try (StreamWriter former = startAttempt()) {
            former.storeProgress(true);
            publishValues(former, 1, "a");
            assertThat(sink.getDestination().inspectStream(topic, 0).isDeferred())
                    .isTrue();
            former.storeProgress(true);
            assertThat(sink.getDestination().inspectStream(topic, 0).isDeferred())
                    .isFalse();
            try (StreamWriter current = openStream()) {
                assertThatThrownBy(() -> publishValues(former, 2, "stale")).isInstanceOf(KafkaException.class);
                assertThat(current.readProgress()).containsExactly(1);
                assertVisibleOutput(current, "a");
            }
        }
    }

    @ParameterizedTest
    @CsvSource({
        "message.timestamp.before.max.ms, 300001",
        "message.timestamp.type, LogAppendTime",
        "retention.ms, 3599999",
        "retention.bytes, 1000000000"
    })
    void changesToTransactionsWhenTopicNoLongerQualifies(String name, String value) throws Exception {
        try (StreamWriter writer = startAttempt()) {
            publishValues(writer, 1, "a");
            broker.changeConfig(new ConfigResource(ConfigResource.Type.TOPIC, topic), name, value);
            sink.discoverPartitionCounts();
            publishValues(writer, 2, "b");
            assertThat(writer.defersProgress()).isFalse();
        }
        try (StreamWriter current = openStream()) {
            assertThat(current.readProgress()).containsExactly(2);
            assertVisibleOutput(current, "a", "b");
        }
    }

    /** The engine's call of {@code storeProgress} may already wait for the publication when that fails. */
    @Test
    void doesNotCommitPartialTransactionWhenStoringProgressAfterFailedPublication() throws Exception {
        var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
        String largeValue = Arrays.toString(IntStream.range(0, 1000).toArray());
        Throwable storeFailure;
        try (StreamWriter former = startAttempt()) {
            broker.changeConfig(resource, "retention.bytes", "1000000000");
            sink.discoverPartitionCounts();
            broker.changeConfig(resource, "max.message.bytes", "200");
            assertThatThrownBy(() -> publishValues(former, 1, "a", largeValue)).isInstanceOf(ConnectorException.class);
            storeFailure = catchThrowable(() -> former.storeProgress(false));
        }

        broker.changeConfig(resource, "max.message.bytes", "100000");
        try (StreamWriter current = openStream()) {
            assertThat(current.readProgress()).containsExactly(0);
            publishValues(current, 1, "a", largeValue);
            assertVisibleOutput(current, "a", largeValue);
        }
        assertThat(storeFailure).isInstanceOf(ConnectorException.class);
    }

    @Test
    void stopsIfTakeoverIsGivenNoneOfPublishedRecords() {
        try (StreamWriter former = startAttempt()) {
            publishValues(former, 1, "a");
        }
        try (StreamWriter current = openStream()) {
            assertThatThrownBy(() -> current.startAttempt(new byte[1]))
                    .isInstanceOf(ConnectorException.class)
                    .hasMessageContaining("output beyond the last checkpoint");
        }
    }

    @Test
    void publishesOnceToAddedPartitionWhoseFirstOffsetsWereDeleted() throws Exception {
        EncodedRecords records = consumer -> {
            ByteWriter stored = new ByteWriter();
            var writer = new KafkaRecordWriter(topic.getBytes(UTF_8), stored);
            writer.writeValue("a");
            writer.writePartition(1);
            consumer.accept(new ByteReader(stored.toByteArray()));
        };
        try (StreamWriter former = startAttempt()) {
            broker.setPartitionCount(topic, 2);
            broker.produceRecords(List.of(new ProducerRecord<>(topic, 1, null, "deleted")));
            broker.deleteRecords(new TopicPartition(topic, 1), 1);
            former.publishRecords(records, new byte[] {1});
        }
        try (StreamWriter current = openStream()) {
            assertThat(current.readProgress()).containsExactly(0);
            current.publishRecords(records, new byte[] {1});
        }
        broker.produceRecords(List.of(new ProducerRecord<>(topic, 1, null, "last")));
        try (TestReader reader = new TestReader(
                source,
                List.of(new PartitionOffset(
                        1, source.discoverPartitions().get(0).identity(), 1)))) {
            assertThat(reader.readThrough("last")).containsExactly("a", "last");
        }
    }

    @Test
    void usesNoTransactionForSinksOfTwoEqualClusters() throws Exception {
        broker.createTopic(topic + "-other", TestOutput.SEQUENCE_CONFIG);
        sink = TestOutput.openSink(createClusterBuilder(broker.getAddress()).build(), topic);
        KafkaSink<String> otherSink =
                TestOutput.openSink(createClusterBuilder(broker.getAddress()).build(), topic + "-other");
        try (StreamWriter writer =
                sink.getDestination().mergeWith(otherSink.getDestination()).openStream(topic, 0)) {
            writer.startAttempt(new byte[1]);
            publishValues(writer, 1, "a");
            TestOutput.publishRecords(otherSink, writer, List.of("b"), 2);
        }
        try (StreamWriter current = openStream()) {
            assertThat(current.readProgress())
                    .as("no transaction has stored later progress")
                    .containsExactly(0);
        }
    }

    private byte[] getTopicIdBytes() {
        try (AdminSession session = broker.openAdmin()) {
            Uuid topicId = session.describeTopic(topic).topicId();
            return ByteBuffer.allocate(2 * Long.BYTES)
                    .putLong(topicId.getMostSignificantBits())
                    .putLong(topicId.getLeastSignificantBits())
                    .array();
        }
    }

    private void publishAndExpireState() throws InterruptedException {
        try (StreamWriter former = startAttempt()) {
            publishValues(former, 1, "a", "b");
        }
        broker.expireProducerStates(new TopicPartition(topic, 0));
    }

    private StreamWriter openStream() {
        return sink.getDestination().openStream(topic, 0);
    }

    private StreamWriter startAttempt() {
        StreamWriter writer = openStream();
        writer.startAttempt(new byte[1]);
        assertThat(writer.defersProgress()).isTrue();
        return writer;
    }

    private void publishInParts(StreamWriter writer, String[] values, int partLength) {
        for (int start = 0; start < values.length; start += partLength) {
            publishValues(writer, 1, Arrays.copyOfRange(values, start, start + partLength));
        }
    }

    private void publishValues(StreamWriter writer, int progress, String... values) {
        TestOutput.publishRecords(sink, writer, List.of(values), progress);
    }

    private void assertVisibleOutput(StreamWriter writer, String... expectedValues) throws InterruptedException {
        writer.startAttempt(new byte[1]);
        TestOutput.assertVisibleOutput(sink, writer, source, expectedValues);
    }
}
