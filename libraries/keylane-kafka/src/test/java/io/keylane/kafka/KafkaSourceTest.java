package io.keylane.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.keylane.api.connector.ConnectorException;
import io.keylane.api.connector.ConnectorUnavailableException;
import io.keylane.api.connector.OffsetRange;
import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.serialization.Serializers;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KafkaSourceTest extends BrokerFixture {
    @Test
    void advancesOverAbortedRecordsAndMarkers() throws Exception {
        produceTransaction(true, "a", "b", "c");
        produceTransaction(false, "aborted");
        produceTransaction(true, "d");
        produceTransaction(false, "aborted");
        try (TestReader reader = openReader()) {
            reader.pollUntil(() -> reader.nextOffset == 10);
            assertThat(reader.readThrough("d")).containsExactly("a", "b", "c", "d");
        }
    }

    @ParameterizedTest
    @CsvSource({"1, ''", "2, b", "4, bc", "5, bc", "7, bcd"})
    void readsFromStartOffsetToEndOffset(long endOffset, String expectedValues) throws Exception {
        produceTransaction(true, "a", "b", "c");
        produceTransaction(false, "aborted");
        produceTransaction(true, "d", "e");
        KafkaSource source = KafkaSource.builder(cluster, topic)
                .startAtOffsets(Map.of(0, 1L))
                .endAtOffsets(Map.of(0, endOffset))
                .build();
        try (TestReader reader = new TestReader(source, source.discoverPartitions())) {
            reader.isBounded = true;
            reader.pollUntil(() -> !reader.endedPartitions.isEmpty());
            assertThat(reader.readAvailableRecords()).isEmpty();
            assertThat(reader.records.stream()
                            .map(record -> Character.toString(record.value()[0]))
                            .collect(Collectors.joining()))
                    .isEqualTo(expectedValues);
            assertThat(reader.endedPartitions).containsExactly(0);
            assertThat(Math.max(1, reader.nextOffset)).isEqualTo(endOffset);
        }
    }

    @Test
    void refusesOffsetsThatDoNotMatchPartitions() {
        assertThatThrownBy(KafkaSource.builder(cluster, topic)
                        .startAtOffsets(Map.of(1, 0L))
                        .build()::discoverPartitions)
                .hasMessageContaining("partitionCount=1");
        assertThat(KafkaSource.builder(cluster, topic)
                        .endAtOffsets(Map.of())
                        .build()
                        .discoverPartitions())
                .map(PartitionOffset::getEndOffset)
                .containsExactly(OffsetRange.UNDECLARED_END);
    }

    @Test
    void resumesAtStoredLatestOffset() throws Exception {
        produceTransaction(true, "old");
        try (TestReader reader = openReader()) {
            reader.pollUntil(() -> reader.nextOffset == 2);
        }
        KafkaSource latest = KafkaSource.builder(cluster, topic).startAtLatest().build();
        List<PartitionOffset> checkpointed = latest.discoverPartitions();
        produceTransaction(true, "new");
        try (TestReader reader = new TestReader(latest, checkpointed)) {
            assertThat(reader.readThrough("new")).containsExactly("new");
        }
    }

    @Test
    void declaresRangeThatIsIndependentOfStartPosition() throws Exception {
        broker.produceRecords(Collections.nCopies(3, new ProducerRecord<>(topic, "key", "value")));
        broker.deleteRecords(new TopicPartition(topic, 0), 1);
        KafkaSource.Builder builder = KafkaSource.builder(cluster, topic).startAtLatest();
        assertThat(builder.build().discoverPartitions())
                .extracting(PartitionOffset::offset, PartitionOffset::range)
                .containsExactly(tuple(3L, new OffsetRange(1, OffsetRange.NO_END)));
        assertThat(builder.startAtOffsets(Map.of(0, 2L))
                        .endAtOffsets(Map.of(0, 7L))
                        .build()
                        .discoverPartitions())
                .extracting(PartitionOffset::offset, PartitionOffset::range)
                .containsExactly(tuple(2L, new OffsetRange(2, 7)));
    }

    @Test
    void readsBacklogLargerThanQueue() throws Exception {
        String[] values = produceBacklog();
        try (TestReader reader = openReader()) {
            assertThat(reader.readThrough(values[59]).equals(List.of(values))).isTrue();
        }
    }

    @Test
    void followsEndOffsetWhileQueueIsFull() throws Exception {
        String[] values = produceBacklog();
        try (TestReader reader = openReader()) {
            reader.awaitEndOffset(values.length + 1);
            produceBacklog();
            reader.awaitEndOffset(2L * (values.length + 1));
            reader.pollUntil(() -> reader.nextOffset == 2L * (values.length + 1));
            assertThat(reader.records).hasSize(2 * values.length);
        }
    }

    @Test
    void stopsWhenOffsetsWereDeleted() throws Exception {
        List<PartitionOffset> checkpointed = source.discoverPartitions();
        produceTransaction(true, "a", "b");
        var deletion = Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(1));
        try (AdminSession session = broker.openAdmin()) {
            session.sendRequest(admin -> admin.deleteRecords(deletion).all());
        }
        try (TestReader reader = new TestReader(source, checkpointed)) {
            assertReaderStops(reader, "no longer has the next offsets");
        }
    }

    @Test
    void stopsWhenTopicWasRecreatedBeforeRestore() throws Exception {
        List<PartitionOffset> checkpointed = source.discoverPartitions();
        recreateTopic();
        try (TestReader reader = new TestReader(source, checkpointed)) {
            assertReaderStops(reader, "was recreated");
            assertThat(reader.records).isEmpty();
        }
    }

    @Test
    void stopsWhenTopicIsRecreatedWhileReading() throws Exception {
        produceTransaction(true, "a");
        try (TestReader reader = openReader()) {
            reader.readThrough("a");
            recreateTopic();
            assertReaderStops(reader, topic);
            assertThat(reader.records).hasSize(1);
        }
    }

    @Test
    void continuesAfterBrokerRestart() throws Exception {
        produceTransaction(true, "a");
        List<PartitionOffset> start = source.discoverPartitions();
        try (TestReader running = new TestReader(source, start)) {
            running.readThrough("a");
            assertThat(TestReader.awaitAnswer(running.requestEndOffset(0))).isPositive();
            broker.stopServer();
            LongSupplier requestDuringOutage = running.requestEndOffset(0);
            Thread.sleep(200);
            assertThat(requestDuringOutage.getAsLong()).isEqualTo(Long.MAX_VALUE);
            try (TestReader openedDuringOutage = new TestReader(source, start)) {
                broker.startServer();
                produceTransaction(true, "b");
                assertThat(running.readThrough("b")).containsExactly("a", "b");
                assertThat(openedDuringOutage.readThrough("b")).containsExactly("a", "b");
                assertThat(TestReader.awaitAnswer(requestDuringOutage)).isPositive();
            }
        }
    }

    @Test
    void startsAtTimestampOrAtEnd() throws Exception {
        try (var producer = broker.openProducer(topic);
                TestReader reader = openReader()) {
            producer.beginTransaction();
            producer.send(new ProducerRecord<>(topic, 0, 1000L, "", "old")).get();
            producer.send(new ProducerRecord<>(topic, 0, 3000L, "", "new")).get();
            producer.commitTransaction();
            reader.pollUntil(() -> reader.nextOffset == 3);
        }
        KafkaSource.Builder builder = KafkaSource.builder(cluster, topic);
        assertThat(builder.startAtTimestamp(Instant.ofEpochMilli(2000)).build().discoverPartitions())
                .extracting(PartitionOffset::offset)
                .containsExactly(1L);
        assertThat(builder.startAtTimestamp(Instant.parse("2999-01-01T00:00:00Z"))
                        .build()
                        .discoverPartitions())
                .extracting(PartitionOffset::offset)
                .containsExactly(3L);
    }

    @ParameterizedTest
    @CsvSource({", keylane-job", "payments-lag, payments-lag"})
    void showsOffsetsInConsumerGroupWithoutReadingThem(String groupId, String expectedGroupId) throws Exception {
        if (groupId != null) {
            source = KafkaSource.builder(cluster, topic)
                    .setConsumerGroup(groupId)
                    .build();
        }
        produceTransaction(true, "a", "b");
        source.decodeValues(Serializers.STRING).commitOffsets("job", List.of(new PartitionOffset(0, "", 2)));
        try (AdminSession session = broker.openAdmin()) {
            var offsets = session.sendRequest(
                    admin -> admin.listConsumerGroupOffsets(expectedGroupId).partitionsToOffsetAndMetadata());
            assertThat(offsets.get(new TopicPartition(topic, 0)).offset()).isEqualTo(2);
        }
        assertThat(source.discoverPartitions())
                .extracting(PartitionOffset::offset)
                .containsExactly(0L);
    }

    @Test
    void refusesBlankConsumerGroup() {
        assertThatThrownBy(() -> KafkaSource.builder(cluster, topic).setConsumerGroup(" "))
                .hasMessageContaining("groupId must not be empty");
    }

    @Test
    void confirmsNoIdlenessBehindOpenTransaction() throws Exception {
        topic += "-two";
        broker.createTopic(new NewTopic(topic, 2, (short) 1));
        source = KafkaSource.builder(cluster, topic).build();
        try (var producer = broker.openProducer(topic)) {
            producer.beginTransaction();
            producer.send(new ProducerRecord<>(topic, 0, null, "open")).get();
            try (TestReader reader = openReader()) {
                while (reader.getResponseCount(1) < 2) {
                    Thread.sleep(10);
                }
                assertThat(reader.getResponseCount(0)).isZero();
            }
        }
    }

    @Test
    void hasUnreadInputOnceTransactionOpensInSilentPartition() throws Exception {
        try (TestReader reader = openReader();
                var producer = broker.openProducer(topic)) {
            while (reader.getResponseCount(0) == 0 || reader.hasUnreadInput(0)) {
                Thread.sleep(10);
            }
            producer.beginTransaction();
            producer.send(new ProducerRecord<>(topic, 0, null, "open")).get();
            reader.awaitEndOffset(1);
            producer.commitTransaction();
            reader.pollUntil(() -> reader.nextOffset == 2);
            while (reader.hasUnreadInput(0)) {
                Thread.sleep(10);
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"2000, 2", "4000, 3"})
    void startsAtTimestampBehindOpenTransaction(long startMillis, long expectedOffset) throws Exception {
        try (var producer = broker.openProducer(topic)) {
            producer.beginTransaction();
            producer.send(new ProducerRecord<>(topic, 0, 1000L, "", "open")).get();
            broker.produceRecords(List.of(
                    new ProducerRecord<>(topic, 0, 1000L, "", "old"),
                    new ProducerRecord<>(topic, 0, 3000L, "", "new")));

            assertThat(KafkaSource.builder(cluster, topic)
                            .startAtTimestamp(Instant.ofEpochMilli(startMillis))
                            .build()
                            .discoverPartitions())
                    .extracting(PartitionOffset::offset)
                    .containsExactly(expectedOffset);
        }
    }

    /** The log has offsets 0 to 2 of the first leader epoch, and offset 3 of a later one than {@code unknownGeneration} names. */
    @Test
    void resumesFromUnknownLeaderEpochOnlyIfLogHasNoOtherBatchBeforeOffset() throws Exception {
        topic += "-compacted";
        broker.createTopic(
                topic,
                Map.of("cleanup.policy", "compact,delete", "min.cleanable.dirty.ratio", "0", "segment.ms", "600000"));
        source = KafkaSource.builder(cluster, topic).build();
        for (String key : List.of("a", "b", "c")) {
            broker.produceRecords(List.of(new ProducerRecord<>(topic, key, "old-" + key)));
        }
        broker.stopServer();
        broker.startServer();
        broker.produceRecords(List.of(new ProducerRecord<>(topic, "c", "new-c")));
        int unknownGeneration = 2;
        var position = List.of(
                new PartitionOffset(0, source.discoverPartitions().get(0).identity(), 3, unknownGeneration));
        try (TestReader reader = new TestReader(source, position)) {
            assertReaderStops(reader, "no longer has the next offsets");
        }

        // An idempotent producer's last batch is retained, even without records.
        broker.expireProducerStates(new TopicPartition(topic, 0));
        broker.produceRecords(
                List.of(new ProducerRecord<>(topic, 0, System.currentTimeMillis() + 1_800_000, "d", "roll")));
        for (boolean isCompacted = false; !isCompacted; ) {
            try (TestReader reader = openReader()) {
                isCompacted = !reader.readThrough("roll").contains("old-c");
            }
        }
        try (TestReader reader = new TestReader(source, position)) {
            assertThat(reader.readThrough("roll")).containsExactly("new-c", "roll");
        }
        broker.deleteRecords(new TopicPartition(topic, 0), 3);
        try (TestReader reader = new TestReader(source, position)) {
            assertThat(reader.readThrough("roll")).containsExactly("new-c", "roll");
        }
    }

    @Test
    void endsPollAfterLargeRecord() throws Exception {
        String value = "x".repeat(600_000);
        produceTransaction(true, value, value, value, value, value, value);
        try (TestReader reader = openReader()) {
            while (reader.records.size() < 6) {
                assertThat(reader.readAvailableRecords().size()).isLessThanOrEqualTo(2);
                Thread.sleep(10);
            }
        }
    }

    @Test
    void endsPollWhenOutputIsFull() throws Exception {
        produceTransaction(true, "a", "b", "c");
        List<PartitionOffset> starts = source.discoverPartitions();
        try (var reader = new TestReader(source.decodeRecords(record -> record), starts)) {
            assertThat(reader.findLargestPollOfFullOutput(3)).isEqualTo(1);
        }
    }

    @Test
    void sendsFewRequestsWhileQuotaRefusesFetches() throws Exception {
        produceTransaction(true, "x".repeat(500_000));
        var quota = new ClientQuotaAlteration(
                new ClientQuotaEntity(Map.of(ClientQuotaEntity.CLIENT_ID, "throttled")),
                List.of(new ClientQuotaAlteration.Op("consumer_byte_rate", 100.0)));
        try (AdminSession session = broker.openAdmin()) {
            session.sendRequest(admin -> admin.alterClientQuotas(List.of(quota)).all());
        }
        cluster = createClusterBuilder(broker.getProxy().getAddress())
                .setProperty("client.id", "throttled")
                .build();
        source = KafkaSource.builder(cluster, topic).build();
        try (TestReader reader = openReader()) {
            // Metadata rounds remain: 2 per second. Confirmations would add 5.
            int requestCount;
            do {
                int formerCount = broker.getProxy().getRequestCount();
                Thread.sleep(1000);
                requestCount = broker.getProxy().getRequestCount() - formerCount;
            } while (requestCount > 3);
            assertThat(source.describeOutage()).isEmpty();
            reader.awaitEndOffset(2);
        }
    }

    @Test
    void namesMissingTopic() {
        assertThatThrownBy(KafkaSource.builder(cluster, "missing").build()::discoverPartitions)
                .isInstanceOf(ConnectorException.class)
                .hasMessageContaining("'missing' does not exist");
    }

    @Test
    void namesUnreachableBroker() {
        broker.stopServer();
        try {
            assertThatThrownBy(source::discoverPartitions)
                    .isInstanceOf(ConnectorUnavailableException.class)
                    .hasMessageContainingAll(broker.getAddress(), "no broker answered");
            assertThat(source.describeOutage()).isEqualTo("Kafka at " + broker.getAddress() + " is unreachable");
        } finally {
            broker.startServer();
        }
    }

    @Test
    void reportsAddedPartitionBeforeLaterRecords() throws Exception {
        produceTransaction(true, "a");
        var alignment = new AddedPartitionTest.ManualAlignment(List.of(1));
        try (var reader = new TestReader(source, source.discoverPartitions(), alignment)) {
            reader.readThrough("a");
            broker.setPartitionCount(topic, 2);
            try (var producer = broker.openProducer("other")) {
                producer.beginTransaction();
                producer.send(new ProducerRecord<>(topic, 1, null, "unread")).get();
                producer.send(new ProducerRecord<>(topic, 0, null, "b")).get();
                producer.commitTransaction();
            }
            reader.pollUntil(() -> alignment.hasAddedPartitions);

            assertThat(reader.records).noneMatch(record -> record.value()[0] == 'b');
        }
    }

    @Test
    void refusesReaderOfWrapperThatOmitsAlignment() {
        List<PartitionOffset> starts = source.discoverPartitions();

        assertThatThrownBy(() -> source.openReader(starts, () -> {}))
                .isInstanceOf(ConnectorException.class)
                .hasMessageContaining("must forward discoverKeyMovement");
    }

    @Test
    void servesOtherReadersWhileOneIsFullOrHasFailed() throws Exception {
        topic += "-shared";
        broker.createTopic(new NewTopic(topic, 3, (short) 1));
        source = KafkaSource.builder(cluster, topic).build();
        List<PartitionOffset> starts = source.discoverPartitions();
        String[] backlog = produceBacklog();
        var beyondEnd = new PartitionOffset(2, starts.get(2).identity(), 100);
        try (TestReader full = new TestReader(source, starts.subList(0, 1));
                TestReader failed = new TestReader(source, List.of(beyondEnd));
                var producer = broker.openProducer("other")) {
            assertReaderStops(failed, "no longer has the next offsets");
            List<String> expected = new ArrayList<>();
            while (expected.size() < backlog.length) {
                expected.add("value-" + expected.size());
                producer.beginTransaction();
                producer.send(new ProducerRecord<>(topic, 1, null, expected.get(expected.size() - 1)))
                        .get();
                producer.commitTransaction();
                try (TestReader reopened = new TestReader(source, starts.subList(1, 2))) {
                    assertThat(reopened.readThrough(expected.get(expected.size() - 1)))
                            .isEqualTo(expected);
                }
            }
            assertThat(Thread.getAllStackTraces().keySet())
                    .filteredOn(thread -> thread.getName().equals("kafka-fetcher-" + topic))
                    .hasSize(1);
            assertThat(full.readThrough(backlog[backlog.length - 1]).equals(List.of(backlog)))
                    .isTrue();
        }
    }

    /** Writes more bytes to partition 0 than a reader queues. */
    private String[] produceBacklog() throws ExecutionException, InterruptedException {
        String[] values = IntStream.range(0, 60)
                .mapToObj(index -> index + "x".repeat(500_000))
                .toArray(String[]::new);
        produceTransaction(true, values);
        return values;
    }

    private static void assertReaderStops(TestReader reader, String expectedMessage) {
        assertThatThrownBy(() -> reader.pollUntil(() -> false))
                .isInstanceOf(ConnectorException.class)
                .hasMessageContaining(expectedMessage);
    }

    private void recreateTopic() throws ExecutionException, InterruptedException {
        try (AdminSession session = broker.openAdmin()) {
            session.sendRequest(admin -> admin.deleteTopics(List.of(topic)).all());
        }
        broker.createTopic(topic, Map.of());
        produceTransaction(true, "w", "x", "y", "z");
    }

    private void produceTransaction(boolean isCommitted, String... values)
            throws ExecutionException, InterruptedException {
        try (var producer = broker.openProducer(topic)) {
            producer.beginTransaction();
            for (String value : values) {
                producer.send(new ProducerRecord<>(topic, 0, null, value)).get();
            }
            if (isCommitted) {
                producer.commitTransaction();
            } else {
                producer.abortTransaction();
            }
        }
    }
}
