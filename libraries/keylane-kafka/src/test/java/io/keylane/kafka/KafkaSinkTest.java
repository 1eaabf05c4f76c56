package io.keylane.kafka;

import static io.keylane.kafka.TestOutput.openSink;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.keylane.api.connector.ConnectorException;
import io.keylane.api.connector.Destination;
import io.keylane.api.connector.EncodedRecords;
import io.keylane.api.connector.StreamSnapshot;
import io.keylane.api.connector.StreamWriter;
import io.keylane.api.function.InvalidRecordException;
import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.serialization.Serializers;
import io.keylane.kafka.client.ClusterAdmin;
import io.keylane.testsupport.KnownIssue;
import java.io.DataOutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RoundRobinPartitioner;
import org.apache.kafka.common.Cluster;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class KafkaSinkTest extends BrokerFixture {
    private KafkaSink<String> sink;

    @BeforeEach
    void openDefaultSink() {
        sink = openSink(cluster, topic);
    }

    @Test
    void publishesKeyValueAndHeaders() throws Exception {
        sink = KafkaSink.create(cluster, topic, (text, writer) -> {
            writer.addHeader("name", "é");
            writer.addHeader("absent", (byte[]) null);
            writer.writeKey(7, Serializers.INTEGER::write);
            writer.writeValue(text.isEmpty() ? null : text.getBytes(UTF_8));
        });
        sink.open();
        try (StreamWriter writer = openStream(0);
                TestReader reader = openReader()) {
            assertThat(writer.readProgress()).isNull();
            publishValues(writer, 1, "", "a");
            assertThat(reader.readThrough("a")).containsExactly(null, "a");
            assertThat(reader.records.get(0).key()).containsExactly(0, 0, 0, 7);
            assertThat(reader.records.get(0).headers())
                    .containsExactly(new RecordHeader("name", "é".getBytes(UTF_8)), new RecordHeader("absent", null));
        }
    }

    @Test
    void publishesGivenTimestampsAmongDefaultOnes() throws Exception {
        long startMillis = System.currentTimeMillis();
        sink = openTimestampSink(topic);
        try (StreamWriter writer = openStream(0);
                TestReader reader = openReader()) {
            publishValues(writer, 1, "5000", "now", "0", "1700000000000", "7");

            assertThat(reader.readThrough("7")).hasSize(5);
            List<Long> timestamps =
                    reader.records.stream().map(record -> record.timestamp()).toList();
            assertThat(timestamps.get(1)).isGreaterThanOrEqualTo(startMillis);
            assertThat(timestamps).containsExactly(5000L, timestamps.get(1), 0L, 1_700_000_000_000L, 7L);
        }
    }

    @Test
    void refusesTimestampThatKafkaCouldRefuseOrReplace() {
        sink = openTimestampSink(topic);
        for (String timestamp : List.of("-1", Long.toString(Long.MAX_VALUE))) {
            assertThatThrownBy(() -> sink.encodeRecord(timestamp, new ByteWriter()))
                    .isInstanceOf(InvalidRecordException.class);
        }
        Map.of("message.timestamp.before.max.ms", "300000", "message.timestamp.type", "LogAppendTime")
                .forEach((name, value) -> {
                    broker.createTopic(topic + value, Map.of(name, value));
                    assertThatThrownBy(() -> openTimestampSink(topic + value).encodeRecord("1", new ByteWriter()))
                            .isInstanceOf(ConnectorException.class)
                            .hasMessageContaining(name + "=" + value);
                });
    }

    private KafkaSink<String> openTimestampSink(String topicName) {
        KafkaSink<String> timestampSink = KafkaSink.create(cluster, topicName, (text, writer) -> {
            if (!text.equals("now")) {
                writer.setTimestamp(Long.parseLong(text));
            }
            writer.writeValue(text);
        });
        timestampSink.open();
        return timestampSink;
    }

    /** Selects partition 0 only for the arguments that a {@code KafkaProducer} would pass. */
    public static final class TypedPartitioner extends RoundRobinPartitioner {
        @Override
        public int partition(
                String topic, Object key, byte[] keyBytes, Object value, byte[] valueBytes, Cluster nodes) {
            return Integer.valueOf(1).equals(key) && "a".equals(value) && keyBytes.length == Integer.BYTES ? 0 : -1;
        }
    }

    @Test
    void passesKeyAndValueObjectsToPartitioner() {
        KafkaCluster partitioned = createClusterBuilder(broker.getAddress())
                .setProperty("partitioner.class", TypedPartitioner.class.getName())
                .build();
        List<KafkaSink<String>> sinks = List.of(
                KafkaSink.create(partitioned, topic, String::length, Serdes.Integer(), Serdes.String()),
                KafkaSink.create(partitioned, topic, String::length, Serializers.INTEGER, Serializers.STRING),
                KafkaSink.create(partitioned, topic, (text, writer) -> {
                    writer.writeKey(text.length(), Serializers.INTEGER::write);
                    writer.writeValue(text);
                }));

        assertThat(sinks).allSatisfy(typedSink -> {
            typedSink.open();
            assertThatCode(() -> typedSink.encodeRecord("a", new ByteWriter())).doesNotThrowAnyException();
        });
    }

    @Test
    void fencesFormerWriter() throws Exception {
        try (StreamWriter former = openStream(0)) {
            publishValues(former, 1, "a");
            try (StreamWriter current = openStream(0)) {
                assertThatThrownBy(() -> publishValues(former, 2, "stale")).isInstanceOf(KafkaException.class);
                assertThat(current.readProgress()).containsExactly(1);
                assertVisibleOutput(current, "a");
            }
        }
    }

    @Test
    void readsProgressBehindOpenTransactionOfOtherStream() throws Exception {
        try (var otherStream = broker.openProducer("keylane-" + topic + "-1");
                StreamWriter former = openStream(0)) {
            publishValues(former, 1, "a");
            otherStream.beginTransaction();
            otherStream
                    .send(new ProducerRecord<>(topic + "-progress", "other", "open"))
                    .get();
            otherStream.send(new ProducerRecord<>(topic, "abandoned")).get();
            publishValues(former, 2, "b");
            try (StreamWriter current = openStream(0)) {
                assertThat(current.readProgress()).containsExactly(2);
                openStream(1).close();
                assertVisibleOutput(current, "a", "b");
            }
        }
    }

    @Test
    void findsOldProgressAndIgnoresOtherJobInstances() throws Exception {
        try (StreamWriter former = openStream(0);
                var otherStream = broker.openProducer("other")) {
            publishValues(former, 1, "a");
            publishValues(former, 2, "b");
            otherStream.beginTransaction();
            for (int index = 0; index < 20_000; index++) {
                assertThat(otherStream.send(new ProducerRecord<>(topic + "-progress", "other", "")))
                        .isNotCancelled();
            }
            otherStream.commitTransaction();
        }
        try (StreamWriter current = openStream(0);
                StreamWriter recreatedJob = sink.getDestination().openStream("recreated", 0)) {
            assertThat(current.readProgress()).containsExactly(2);
            assertThat(recreatedJob.readProgress()).isNull();
        }
    }

    @Test
    void commitsOnceWhenResponseIsLost() throws Exception {
        sink = openSink(createClusterBuilder(broker.getProxy().getAddress()).build(), topic);
        try (StreamWriter writer = openStream(0)) {
            var interception = broker.getProxy().holdNextRequest(ApiKeys.END_TXN);
            var publication = CompletableFuture.runAsync(() -> publishValues(writer, 1, "a"));
            interception.get().deliverRequest();
            interception.get().client().close();
            publication.get();
            assertVisibleOutput(writer, "a");
        }
    }

    @KnownIssue("An aborted batch stays in the log, and committed readers need a second copy of it.")
    @Test
    void failsToPublishOnceForUncommittedReadersAfterCrashBeforeCommit() throws Exception {
        sink = openSink(createClusterBuilder(broker.getProxy().getAddress()).build(), topic);
        try (StreamWriter former = openStream(0)) {
            var interception = broker.getProxy().holdNextRequest(ApiKeys.END_TXN);
            var unused = CompletableFuture.runAsync(() -> publishValues(former, 1, "a"));
            interception.get();
        }
        try (StreamWriter current = openStream(0)) {
            assertThat(current.readProgress()).isNull();
            publishValues(current, 1, "a");
            assertVisibleOutput(current, "a");
        }
        List<String> values = new ArrayList<>();
        Map<String, Object> config = Map.of("bootstrap.servers", broker.getAddress(), "auto.offset.reset", "earliest");
        try (var consumer = new KafkaConsumer<>(config, new StringDeserializer(), new StringDeserializer())) {
            consumer.assign(List.of(new TopicPartition(topic, 0)));
            while (!values.contains("last")) {
                consumer.poll(Duration.ofMillis(100)).forEach(record -> values.add(record.value()));
            }
        }

        assertThatExceptionOfType(AssertionError.class)
                .isThrownBy(() -> assertThat(values).containsExactly("a", "last"));
    }

    @Test
    void writesBatchOnceWhenResponseIsLost() throws Exception {
        sink = openSink(createClusterBuilder(broker.getProxy().getAddress()).build(), topic);
        try (StreamWriter writer = openStream(0)) {
            var interception = broker.getProxy().holdNextRequest(ApiKeys.PRODUCE);
            var publication = CompletableFuture.runAsync(() -> publishValues(writer, 1, "a", "b"));
            interception.get().deliverRequest();
            interception.get().client().close();
            publication.get();
            assertVisibleOutput(writer, "a", "b");
        }
    }

    @Test
    void ignoresBatchThatArrivesAfterItsTransaction() throws Exception {
        sink = openSink(createClusterBuilder(broker.getProxy().getAddress()).build(), topic);
        try (StreamWriter writer = openStream(0)) {
            var interception = broker.getProxy().holdNextRequest(ApiKeys.PRODUCE);
            var publication = CompletableFuture.runAsync(() -> publishValues(writer, 1, "a"));
            interception.get().client().close();
            publication.get();
            interception.get().deliverRequest();
            assertVisibleOutput(writer, "a");
        }
    }

    @Test
    void ignoresCommitThatArrivesAfterTakeover() throws Exception {
        sink = openSink(createClusterBuilder(broker.getProxy().getAddress()).build(), topic);
        StreamWriter former = openStream(0);
        var interception = broker.getProxy().holdNextRequest(ApiKeys.END_TXN);
        var publication = CompletableFuture.runAsync(() -> publishValues(former, 1, "stale"));
        RequestProxy.HeldRequest commit = interception.get();
        former.close();
        assertThatThrownBy(publication::get).hasCauseInstanceOf(KafkaException.class);
        try (StreamWriter current = openStream(0)) {
            assertThat(current.readProgress()).isNull();
            commit.deliverRequest();
            assertVisibleOutput(current);
        }
    }

    @Test
    void failsTransactionWhenBrokerIsDownPastDeliveryTimeout() throws Exception {
        KafkaCluster shortTimeouts = createClusterBuilder(broker.getAddress())
                .setProperty("producer.request.timeout.ms", "2000")
                .setProperty("delivery.timeout.ms", "3000")
                .setProperty("max.block.ms", "5000")
                .build();
        try (StreamWriter former =
                openSink(shortTimeouts, topic).getDestination().openStream(topic, 0)) {
            publishValues(former, 1, "a");
            broker.stopServer();
            Throwable failure = catchThrowable(() -> publishValues(former, 2, "undelivered"));
            broker.startServer();
            assertThat(failure).isInstanceOf(KafkaException.class);
        }
        try (StreamWriter current = openStream(0)) {
            assertThat(current.readProgress()).containsExactly(1);
            assertVisibleOutput(current, "a");
        }
    }

    @Test
    void publishesEveryRecordThatPassesSizeCheck() throws Exception {
        broker.createTopic("small", Map.of("max.message.bytes", "20000"));
        sink = openSink(cluster, "small");
        source = KafkaSource.builder(cluster, "small").build();
        String largestValue = "x".repeat(19_680);
        assertThatThrownBy(() -> sink.encodeRecord(largestValue + "x", new ByteWriter()))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining("max.message.bytes");
        List<String> values = new ArrayList<>(Collections.nCopies(500, "y".repeat(1000)));
        values.add(largestValue);
        try (StreamWriter writer = openStream(0)) {
            publishValues(writer, 1, values.toArray(String[]::new));
            assertVisibleOutput(writer, values.toArray(String[]::new));
        }
    }

    @Test
    void stopsWhenKafkaRefusesStoredRecord() {
        broker.createTopic("shrunk", Map.of("max.message.bytes", "1000"));
        ByteWriter stored = new ByteWriter();
        byte[] incompressible = new byte[2000];
        new Random(1).nextBytes(incompressible);
        new KafkaRecordWriter("shrunk".getBytes(UTF_8), stored).writeValue(incompressible);
        try (StreamWriter writer = openStream(0)) {
            assertThatThrownBy(() -> writer.publishRecords(
                            consumer -> consumer.accept(new ByteReader(stored.toByteArray())), new byte[1]))
                    .isInstanceOf(ConnectorException.class);
        }
        try (StreamWriter writer = openStream(0)) {
            assertThat(writer.readProgress()).isNull();
        }
    }

    @Test
    void refusesRecordAfterLimitWasLowered() throws Exception {
        sink.encodeRecord("x".repeat(2000), new ByteWriter());
        broker.changeConfig(new ConfigResource(ConfigResource.Type.TOPIC, topic), "max.message.bytes", "1000");
        sink.discoverPartitionCounts();
        assertThatThrownBy(() -> sink.encodeRecord("x".repeat(2000), new ByteWriter()))
                .hasMessageContaining("max.message.bytes");
    }

    @Test
    void usesAddedPartitionsOnlyForRecordsEncodedAfterAttemptHasSetThem() throws Exception {
        sink = KafkaSink.create(cluster, topic, (text, writer) -> writer.writeKey(text));
        sink.open();
        addPartitions(sink, 3);
        try (StreamWriter writer = openStream(0);
                TestReader reader = openReader()) {
            publishValues(writer, 1, "a");
            reader.pollUntil(() -> reader.records.size() == 1);
            sink.setPartitionCounts(sink.discoverPartitionCounts());
            publishValues(writer, 2, "a");
            reader.pollUntil(() -> reader.records.size() == 2);
            assertThat(reader.records).extracting(ConsumerRecord::partition).containsExactly(0, 1);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void usesPartitionCountOfRecreatedTopicBeforeOwnDiscovery(boolean startsAttempt) throws Exception {
        sink = KafkaSink.create(cluster, topic, (text, writer) -> writer.writeKey(text));
        sink.open();
        Map<String, Integer> counts = new HashMap<>(sink.discoverPartitionCounts());
        sink.setPartitionCounts(Map.copyOf(counts));
        broker.recreateTopic(cluster, topic, 3);
        if (startsAttempt) {
            KafkaCluster otherWorker =
                    createClusterBuilder(broker.getProxy().getAddress()).build();
            counts.putAll(openSink(otherWorker, topic).discoverPartitionCounts());
            sink.setPartitionCounts(counts);
        }
        ByteWriter stored = new ByteWriter();
        sink.encodeRecord("a", stored);

        var decoder = new RecordDecoder();
        decoder.decodeRecord(new ByteReader(stored.toByteArray()));
        assertThat(decoder.getPartition()).isEqualTo(1);
    }

    @Test
    void inspectsStreamWithoutFencingAndTellsOtherTopicsApart() throws Exception {
        broker.createTopic("shadow", Map.of());
        Destination shadow = openSink(createClusterBuilder(broker.getAddress()).build(), "shadow")
                .getDestination();
        try (StreamWriter writer = openStream(0)) {
            writer.startAttempt(new byte[] {7});
            assertThat(shadow.inspectStream(topic, 0).overlap()).isEqualTo(StreamSnapshot.Overlap.NONE);
            assertThat(sink.getDestination().inspectStream(topic, 0).overlap())
                    .isEqualTo(StreamSnapshot.Overlap.SHARED);
            assertThat(shadow.inspectStream(topic, 1)).isNull();
            assertVisibleOutput(writer);
        }
    }

    @Test
    void continuesFromProgressAndRecordsOfFormatVersion1() throws Exception {
        try (var former = broker.openProducer("keylane-" + topic + "-0")) {
            former.beginTransaction();
            former.send(new ProducerRecord<>(topic + "-progress", "keylane-" + topic + "-0", "\1committed"))
                    .get();
            former.commitTransaction();
            former.beginTransaction();
            former.send(new ProducerRecord<>(topic + "-progress", "keylane-" + topic + "-0", "\1open"))
                    .get();

            try (StreamWriter current = openStream(0)) {
                assertThat(current.readProgress()).asString(UTF_8).isEqualTo("\1committed");
                current.publishRecords(
                        consumer -> consumer.accept(TestOutput.encodeVersion1(topic, null, "a")), new byte[1]);
                assertVisibleOutput(current, "a");
            }
        }
    }

    @Test
    void findsTopicsOfFormatVersion1AfterProducerStateHasExpired() throws Exception {
        try (var former = broker.openProducer("keylane-" + topic + "-0")) {
            former.beginTransaction();
            former.send(new ProducerRecord<>(topic, "a")).get();
            former.send(new ProducerRecord<>(topic + "-progress", "keylane-" + topic + "-0", "\1"))
                    .get();
            former.commitTransaction();
        }
        broker.expireProducerStates(new TopicPartition(topic, 0));

        assertThat(sink.getDestination().inspectStream(topic, 0).overlap()).isEqualTo(StreamSnapshot.Overlap.SHARED);
    }

    @Test
    void knowsThatFormatVersion1WritesOtherTopicsOnlyIfNoRecordWasDeleted() throws Exception {
        broker.createTopic(topic + "-production", Map.of());
        storeProgressOfFormatVersion1(List.of(topic + "-production"));
        broker.produceRecords(List.of(new ProducerRecord<>(topic, "of another producer")));
        assertThat(sink.getDestination().inspectStream(topic, 0).overlap()).isEqualTo(StreamSnapshot.Overlap.NONE);

        broker.deleteRecords(new TopicPartition(topic, 0), -1);
        assertThat(sink.getDestination().inspectStream(topic, 0).overlap()).isEqualTo(StreamSnapshot.Overlap.UNKNOWN);
    }

    @Test
    void doesNotTakeFormatVersion1WithoutOutputForJobWithOtherTopics() throws Exception {
        storeProgressOfFormatVersion1(List.of());

        assertThat(sink.getDestination().inspectStream(topic, 0).overlap()).isEqualTo(StreamSnapshot.Overlap.NO_OUTPUT);
    }

    @KnownIssue("A sink without output leaves no trace in format version 1, so the job equals one without that sink.")
    @Test
    void failsToDetectSharedTopicOfFormatVersion1ThatHasOnlyOtherOutput() throws Exception {
        broker.createTopic(topic + "-other", Map.of());
        storeProgressOfFormatVersion1(List.of(topic + "-other"));

        StreamSnapshot.Overlap overlap =
                sink.getDestination().inspectStream(topic, 0).overlap();

        assertThatExceptionOfType(AssertionError.class)
                .isThrownBy(() -> assertThat(overlap).isNotEqualTo(StreamSnapshot.Overlap.NONE));
    }

    @Test
    void distinguishesFormerTopicUntilJobWritesItAgain() throws Exception {
        broker.createTopic(topic + "-next", Map.of());
        Destination next = openSink(createClusterBuilder(broker.getAddress()).build(), topic + "-next")
                .getDestination();
        try (StreamWriter writer = openStream(0)) {
            writer.startAttempt(new byte[] {7});
        }
        try (StreamWriter writer = next.openStream(topic, 0)) {
            writer.startAttempt(new byte[] {8});
        }
        assertThat(sink.getDestination().inspectStream(topic, 0).overlap()).isEqualTo(StreamSnapshot.Overlap.FORMER);
        assertThat(next.mergeWith(sink.getDestination()).inspectStream(topic, 0).overlap())
                .isEqualTo(StreamSnapshot.Overlap.SHARED);

        try (StreamWriter takeover = openStream(0)) {
            assertThat(takeover.readProgress()).containsExactly(8);
            takeover.publishRecords(consumer -> {}, new byte[] {9});
            takeover.finishStream();
            assertThat(sink.getDestination().inspectStream(topic, 0).overlap())
                    .isEqualTo(StreamSnapshot.Overlap.FORMER);
            assertThat(next.inspectStream(topic, 0).overlap()).isEqualTo(StreamSnapshot.Overlap.SHARED);

            takeover.startAttempt(new byte[] {10});
        }
        assertThat(sink.getDestination().inspectStream(topic, 0).overlap()).isEqualTo(StreamSnapshot.Overlap.SHARED);
        assertThat(next.inspectStream(topic, 0).overlap()).isEqualTo(StreamSnapshot.Overlap.FORMER);
    }

    @KnownIssue("Format version 2 lists a former topic exactly like a current one that has no position.")
    @Test
    void failsToDistinguishFormerTopicOfFormatVersion2() throws Exception {
        broker.createTopic(topic + "-next", Map.of());
        Destination next = openSink(createClusterBuilder(broker.getAddress()).build(), topic + "-next")
                .getDestination();
        // Without startAttempt, a writer adds its topics and marks none, as release 0.2.0 did.
        for (Destination destination : List.of(sink.getDestination(), next)) {
            try (StreamWriter writer = destination.openStream(topic, 0)) {
                writer.publishRecords(consumer -> {}, new byte[] {7});
            }
        }

        StreamSnapshot.Overlap overlap =
                sink.getDestination().inspectStream(topic, 0).overlap();

        assertThatExceptionOfType(AssertionError.class)
                .isThrownBy(() -> assertThat(overlap).isEqualTo(StreamSnapshot.Overlap.FORMER));
    }

    private void storeProgressOfFormatVersion1(List<String> outputTopics) throws Exception {
        try (var former = broker.openProducer("keylane-" + topic + "-0")) {
            former.beginTransaction();
            for (String outputTopic : outputTopics) {
                former.send(new ProducerRecord<>(outputTopic, "a")).get();
            }
            former.send(new ProducerRecord<>(topic + "-progress", "keylane-" + topic + "-0", "\1"))
                    .get();
            former.commitTransaction();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void publishesStoredRecordsOfPartitionThatRecreatedTopicLacks(boolean hasUserPartitioner) throws Exception {
        if (hasUserPartitioner) {
            sink = openSink(
                    createClusterBuilder(broker.getAddress())
                            .setProperty("partitioner.class", RoundRobinPartitioner.class.getName())
                            .build(),
                    topic);
        }
        try (StreamWriter writer = openStream(0)) {
            EncodedRecords records = consumer -> List.of(0, 3, 2).forEach(partition -> {
                ByteWriter stored = new ByteWriter();
                var record = new KafkaRecordWriter(topic.getBytes(UTF_8), stored);
                record.writeKey("key-" + partition);
                record.writeValue("value-" + partition);
                record.writePartition(partition);
                consumer.accept(new ByteReader(stored.toByteArray()));
            });
            writer.publishRecords(records, new byte[1]);

            assertVisibleOutput(writer, "value-0", "value-3", "value-2");
        }
    }

    @Test
    void sharesRecreatedTopicButNoTopicOfDiscardedProgress() throws Exception {
        broker.createTopic("reserved", Map.of());
        Destination shadow = openSink(createClusterBuilder(broker.getAddress()).build(), "reserved")
                .getDestination();
        try (StreamWriter reservation = shadow.openStream(topic, 0)) {
            reservation.publishRecords(consumer -> {}, new byte[] {7});
        }
        assertThat(sink.getDestination().inspectStream(topic, 0).overlap()).isEqualTo(StreamSnapshot.Overlap.NONE);
        try (StreamWriter writer = openStream(0)) {
            assertThat(writer.readProgress()).containsExactly(7);
            writer.discardProgress();
            writer.startAttempt(new byte[1]);
        }
        broker.recreateTopic(cluster, topic, 1);

        assertThat(shadow.inspectStream(topic, 0).overlap()).isEqualTo(StreamSnapshot.Overlap.NONE);
        assertThat(sink.getDestination().inspectStream(topic, 0).overlap()).isEqualTo(StreamSnapshot.Overlap.SHARED);
    }

    @ParameterizedTest
    @CsvSource({"missing, 60000", "inherited, 60000", "own, 123456"})
    void shortensMarkerRetentionUnlessProgressTopicHasItsOwn(String variant, String expectedMillis) throws Exception {
        String name = topic + "-" + variant;
        if (variant.equals("inherited")) {
            broker.createTopic(name, Map.of("cleanup.policy", "compact"));
        } else if (variant.equals("own")) {
            broker.createTopic(name, Map.of("cleanup.policy", "compact", "delete.retention.ms", "123456"));
        }
        openSink(
                KafkaCluster.builder(broker.getAddress()).setProgressTopic(name).build(), topic);
        // The broker applies changes in order.
        broker.createTopic(name + "-later", Map.of());

        Map<String, String> config = SharedClients.forProperties(cluster.getProperties())
                .runRequests("read settings", retries -> new ClusterAdmin(retries).describeTopicConfig(name));
        assertThat(config).containsEntry("delete.retention.ms", expectedMillis);
    }

    @Test
    void waitsForProgressTopicThatAppearsLate() throws Exception {
        var interception = broker.getProxy().holdNextRequest(ApiKeys.CREATE_TOPICS);
        var opening = CompletableFuture.runAsync(() -> openSink(
                KafkaCluster.builder(broker.getProxy().getAddress())
                        .setProgressTopic("late")
                        .build(),
                topic));
        RequestProxy.HeldRequest creation = interception.get();
        ByteBuffer frame = ByteBuffer.wrap(creation.frame());
        RequestHeader header = RequestHeader.parse(frame.position(Integer.BYTES));
        var result = new CreateTopicsResponseData();
        result.topics().add(new CreateTopicsResponseData.CreatableTopicResult().setName("late"));
        ByteBuffer response = RequestUtils.serialize(
                header.toResponseHeader().data(),
                header.toResponseHeader().headerVersion(),
                result,
                header.apiVersion());
        var output = new DataOutputStream(creation.client().getOutputStream());
        output.writeInt(response.remaining());
        output.write(Utils.toArray(response));

        assertThatThrownBy(() -> opening.get(3, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
        creation.deliverRequest();
        creation.client().close();
        opening.get();
    }

    @Test
    void waitsWhileOnlyFirstBrokerOfReplicatedClusterIsRegistered(@TempDir Path directory) throws Exception {
        var properties = Map.of("transaction.state.log.replication.factor", "2");
        try (TestBroker first = new TestBroker(directory.resolve("first"), null, properties)) {
            first.createTopic("unsafe", Map.of());
            var interception = first.getProxy().holdNextRequest(ApiKeys.FIND_COORDINATOR);
            var opening = CompletableFuture.runAsync(() ->
                    openSink(createClusterBuilder(first.getProxy().getAddress()).build(), "unsafe"));
            CompletableFuture.anyOf(interception, opening).get();
            assertThat(opening).isNotDone();

            try (TestBroker second = new TestBroker(directory.resolve("second"), first, properties)) {
                second.createTopic(new NewTopic("replicated", 1, (short) 2));
                interception.get().client().close();
                assertThatThrownBy(opening::get).hasMessageContaining("replicas=1");
            }
        }
    }

    @Test
    void cancelsOpeningSoThatItNeverFencesSuccessor() throws Exception {
        Destination proxied = openSink(
                        createClusterBuilder(broker.getProxy().getAddress()).build(), topic)
                .getDestination();
        var interception = broker.getProxy().holdNextRequest(ApiKeys.INIT_PRODUCER_ID);
        var cancellation = new CompletableFuture<Runnable>();
        var opening = CompletableFuture.supplyAsync(() -> proxied.openStream(topic, 0, cancellation::complete));
        RequestProxy.HeldRequest request = interception.get();
        cancellation.get().run();
        assertThatThrownBy(opening::get).hasCauseInstanceOf(KafkaException.class);
        try (StreamWriter current = openStream(0)) {
            request.client().close();
            assertVisibleOutput(current);
        }
    }

    @Test
    void refusesUnusableTopics() {
        broker.createTopic("compacted", Map.of("cleanup.policy", "compact"));
        assertThatThrownBy(() -> openSink(cluster, "compacted").encodeRecord("a", new ByteWriter()))
                .hasMessageContaining("must have a key");
        KafkaCluster deletedProgress = KafkaCluster.builder(broker.getAddress())
                .setProgressTopic(topic)
                .build();
        assertThatThrownBy(() -> openSink(deletedProgress, "compacted")).hasMessageContaining("expected compact");
        assertThatThrownBy(() -> openSink(cluster, "missing"))
                .isInstanceOf(ConnectorException.class)
                .hasMessageContaining("'missing' does not exist");
    }

    @Test
    void refusesUnsafeTopicOnSeveralBrokers(@TempDir Path directory) throws Exception {
        try (TestBroker first = new TestBroker(directory.resolve("first"), null);
                TestBroker second = new TestBroker(directory.resolve("second"), first)) {
            second.createTopic(new NewTopic("safe", 1, (short) 2).configs(Map.of("min.insync.replicas", "2")));
            second.createTopic(new NewTopic("unsafe", 1, (short) 2));
            KafkaCluster.Builder builder = createClusterBuilder(second.getAddress());
            openSink(builder.build(), "safe");
            assertThatThrownBy(() -> openSink(builder.build(), "unsafe"))
                    .isInstanceOf(ConnectorException.class)
                    .hasMessageContaining("min.insync.replicas=1");
            openSink(builder.setAllowsUnsafeTopics(true).build(), "unsafe");
            second.stopServer();
            assertThatThrownBy(() ->
                            openSink(createClusterBuilder(first.getAddress()).build(), "unsafe"))
                    .as("with one of two brokers running")
                    .hasMessageContaining("min.insync.replicas=1");
        }
    }

    private StreamWriter openStream(int streamIndex) {
        return sink.getDestination().openStream(topic, streamIndex);
    }

    private void publishValues(StreamWriter writer, int progress, String... values) {
        TestOutput.publishRecords(sink, writer, List.of(values), progress);
    }

    private void assertVisibleOutput(StreamWriter writer, String... expectedValues) throws InterruptedException {
        TestOutput.assertVisibleOutput(sink, writer, source, expectedValues);
    }
}
