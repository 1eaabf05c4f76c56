package io.keylane.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.api.connector.ConnectorException;
import io.keylane.api.connector.StreamWriter;
import io.keylane.kafka.client.LogScanner;
import io.keylane.testsupport.KnownIssue;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.AbortTransactionSpec;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sequences of several faults: transactions with different outcomes in their partitions, crashed takeovers and compaction. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class RepeatedTakeoverTest extends BrokerFixture {
    private KafkaCluster proxiedCluster;
    private KafkaSink<String> sink;
    private TopicPartition progressPartition;

    @BeforeEach
    void openSink() {
        progressPartition = new TopicPartition(topic + "-progress", 0);
        broker.createTopic(
                progressPartition.topic(),
                Map.of("cleanup.policy", "compact", "min.cleanable.dirty.ratio", "0", "segment.ms", "600000"));
        proxiedCluster = createClusterBuilder(broker.getProxy().getAddress()).build();
        sink = TestOutput.openSink(proxiedCluster, topic);
        try (StreamWriter writer = openStream()) {
            writer.startAttempt(new byte[1]);
        }
    }

    @Test
    void publishesOnceAfterAbortedSwitchToSequencesWasCompacted() throws Exception {
        broker.changeConfig(
                new ConfigResource(ConfigResource.Type.TOPIC, topic), "message.timestamp.before.max.ms", "300000");
        sink.discoverPartitionCounts();
        crashBeforeCommit(writer -> writer.startAttempt(new byte[1]));
        try (StreamWriter takeover = openStream()) {
            publishValue(takeover);
        }
        compactProgress();

        try (StreamWriter takeover = openStream()) {
            assertThat(takeover.readProgress()).containsExactly(0);
            publishValue(takeover);
            TestOutput.assertVisibleOutput(sink, takeover, source, "a");
        }
    }

    @Test
    void keepsProgressOfCommittedOutputAfterItsAbortedRecordWasCompacted() throws Exception {
        commitExceptIn(progressPartition, this::publishValue);
        try (StreamWriter takeover = openStream()) {
            assertThat(takeover.readProgress()).containsExactly(1);
        }
        compactProgress();

        try (StreamWriter takeover = openStream()) {
            assertThat(takeover.readProgress()).containsExactly(1);
            TestOutput.assertVisibleOutput(sink, takeover, source, "a");
        }
        try (StreamWriter takeover = openStream()) {
            assertThat(takeover.readProgress()).as("after a later record").containsExactly(99);
        }
    }

    @Test
    void stopsIfPartitionWithoutStoredPositionHasOutputAfterLastProgressRecord() throws Exception {
        commitExceptIn(progressPartition, this::publishValue);
        compactProgress();

        try (StreamWriter takeover = openStream()) {
            assertThatThrownBy(takeover::readProgress)
                    .isInstanceOf(ConnectorException.class)
                    .hasMessageContaining("has later output");
        }
    }

    @Test
    void republishesRecordsThatWereAbortedWhileCommitWasRepeated() throws Exception {
        try (StreamWriter former = openStream()) {
            var interception = broker.getProxy().holdNextRequest(ApiKeys.END_TXN);
            var publication = CompletableFuture.runAsync(() -> publishValue(former));
            RequestProxy.HeldRequest commit = interception.get();
            writeAbortMarker(new TopicPartition(topic, 0), 1, 0);
            commit.client().close();
            assertThatThrownBy(publication::get).hasMessageContaining("aborted a committed transaction");
        }
        // A real abort comes from a later coordinator. That epoch would have fenced the test's only one before its
        // commit.
        writeAbortMarker(new TopicPartition(topic, 0), 0, 1000);

        try (StreamWriter takeover = openStream()) {
            assertThat(takeover.readProgress()).containsExactly(0);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void distributesRecordsOfFormatVersion1AsFormerWriterDid(boolean hasKeys) throws Exception {
        addPartitions(sink, 2);
        try (StreamWriter writer = openStream()) {
            writer.startAttempt(new byte[1]);
        }
        List<String> values = IntStream.range(0, 40)
                .mapToObj(index -> index + " ".repeat(17_000))
                .toList();
        Consumer<StreamWriter> publication = writer -> writer.publishRecords(
                consumer -> values.forEach(value ->
                        consumer.accept(TestOutput.encodeVersion1(topic, hasKeys ? value.strip() : null, value))),
                new byte[] {1});
        commitExceptIn(new TopicPartition(topic, 0), publication);
        writeAbortMarker(new TopicPartition(topic, 0), 1, 0);
        addPartitions(sink, 3);

        try (StreamWriter takeover = openStream();
                TestReader reader = openReader()) {
            assertThat(takeover.readProgress()).containsExactly(0);
            publication.accept(takeover);
            reader.pollUntil(() -> reader.records.size() >= values.size());
            assertThat(reader.records)
                    .map(record -> new String(record.value(), UTF_8).strip())
                    .containsExactlyInAnyOrderElementsOf(
                            values.stream().map(String::strip).toList());
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void publishesToRecreatedTopicUnlessTransactionHasCommitted(boolean isCommitted) throws Exception {
        endTransaction(isCommitted);
        broker.recreateTopic(proxiedCluster, topic, 1);

        assertProgressAtEachTakeover(isCommitted ? 1 : 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repeatsTransactionInRecreatedTopicUnlessItsMarkersWereSeen(boolean isDeletedBeforeCommit) throws Exception {
        if (isDeletedBeforeCommit) {
            RequestProxy.HeldRequest commit = crashBeforeCommit(this::publishValue);
            broker.recreateTopic(proxiedCluster, topic, 1);
            commit.deliverRequest();
        } else {
            try (StreamWriter writer = openStream()) {
                publishValue(writer);
            }
            broker.recreateTopic(proxiedCluster, topic, 1);
        }
        int expectedProgress = isDeletedBeforeCommit ? 0 : 1;
        try (StreamWriter takeover = openStream()) {
            takeover.setReplayCheck(progress -> progress[0] == 0);
            assertThat(takeover.readProgress()).containsExactly(expectedProgress);
        }

        assertProgressAtEachTakeover(expectedProgress);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ignoresAbortOfNextTransactionAfterMarkerWasDeleted(boolean isCommitted) throws Exception {
        endTransaction(isCommitted);
        deleteOutput();
        try (var next = broker.openProducer("keylane-" + topic + "-0")) {
            next.beginTransaction();
            next.send(new ProducerRecord<>(topic, "without a progress record")).get();

            assertProgressAtEachTakeover(isCommitted ? 1 : 0);
        }
    }

    @KnownIssue("The marker of Kafka 4.0.0, two epochs later, may also belong to the next transaction.")
    @Test
    void failsToContinueAfterAbortThatRaisedEpochTwiceAndOutputWasDeleted() throws Exception {
        crashBeforeCommit(this::publishValue);
        writeAbortMarker(progressPartition, 2, 0);
        writeAbortMarker(new TopicPartition(topic, 0), 2, 0);
        try (AdminSession session = broker.openAdmin()) {
            broker.setProducerEpoch(
                    "keylane-" + topic + "-0",
                    session.describeProducers(progressPartition).get(0).producerEpoch() - 1);
        }
        openStream().close();
        deleteOutput();
        broker.expireProducerStates(new TopicPartition(topic, 0));

        assertThatExceptionOfType(AssertionError.class)
                .isThrownBy(() ->
                        assertThatCode(() -> assertProgressAtEachTakeover(0)).doesNotThrowAnyException())
                .withMessageContaining("Cannot tell");
    }

    @Test
    void remembersUncommittedPartitionAfterItsMarkerWasDeleted() throws Exception {
        commitExceptIn(new TopicPartition(topic, 0), this::publishValue);
        writeAbortMarker(new TopicPartition(topic, 0), 0, 1000);
        assertProgressAtEachTakeover(0);
        deleteOutput();
        broker.expireProducerStates(new TopicPartition(topic, 0));

        assertProgressAtEachTakeover(0);
    }

    @Test
    void stopsIfMarkerWasDeletedAndOthersDisagree() throws Exception {
        sink = KafkaSink.create(proxiedCluster, topic, (text, writer) -> writer.writeKey(text));
        sink.open();
        addPartitions(sink, 2);
        sink.setPartitionCounts(sink.discoverPartitionCounts());
        commitExceptIn(
                progressPartition, writer -> TestOutput.publishRecords(sink, writer, List.of("a", "b", "c", "d"), 1));
        deleteOutput();
        broker.expireProducerStates(new TopicPartition(topic, 0));

        for (int count = 0; count < 2; count++) {
            try (StreamWriter takeover = openStream()) {
                assertThatThrownBy(takeover::readProgress)
                        .isInstanceOf(ConnectorException.class)
                        .hasMessageContaining("Cannot tell");
            }
        }
    }

    @Test
    void limitsTransactionsAfterAbortAndDoublesLimitWhileTheyAreFast() throws Exception {
        endTransaction(false);

        try (StreamWriter takeover = openStream()) {
            assertThat(takeover.readProgress()).containsExactly(0);
            assertThat(takeover.getMaxPublicationBytes()).isEqualTo(16 << 10);
            TestOutput.publishRecords(sink, takeover, List.of("a".repeat(16 << 10)), 1);
            assertThat(takeover.getMaxPublicationBytes()).isBetween(32L << 10, 33L << 10);
        }
        try (StreamWriter takeover = openStream()) {
            assertThat(takeover.readProgress()).containsExactly(1);
            assertThat(takeover.getMaxPublicationBytes()).isEqualTo(256 << 10);
        }
    }

    /** An omitted marker can be written only under the producer id of its transaction. */
    @ParameterizedTest
    @ValueSource(ints = {70, 3, 1})
    void leavesEpochsForTakeoversAfterEachTransactionOfProducerId(int remainingEpochCount) throws Exception {
        broker.awaitCommit("keylane-" + topic + "-0");
        broker.setProducerEpoch("keylane-" + topic + "-0", Short.MAX_VALUE - remainingEpochCount);
        String[] values = IntStream.range(0, 12).mapToObj(Integer::toString).toArray(String[]::new);
        try (StreamWriter writer = openStream()) {
            for (String value : values) {
                TestOutput.publishRecords(sink, writer, List.of(value), 1);
            }
        }

        assertThat(countBatches(
                        new TopicPartition(topic, 0),
                        2L * values.length,
                        batch -> batch.producerEpoch() > Short.MAX_VALUE - 64))
                .isZero();
        try (StreamWriter takeover = openStream()) {
            assertThat(takeover.readProgress()).containsExactly(1);
            TestOutput.assertVisibleOutput(sink, takeover, source, values);
        }
    }

    /** It runs last, because the restart raises the coordinator epoch of the other tests' markers. */
    @Test
    @Order(Integer.MAX_VALUE)
    void continuesOnReplicaWhoseProducerStatePrecedesCompactedTransaction() throws Exception {
        var partition = new TopicPartition(topic + "-compacted", 0);
        broker.createTopic(
                partition.topic(),
                Map.of(
                        "cleanup.policy", "compact",
                        "min.cleanable.dirty.ratio", "0",
                        "delete.retention.ms", "0",
                        "segment.ms", "1"));
        sink = KafkaSink.create(proxiedCluster, partition.topic(), (text, writer) -> {
            writer.writeKey(text);
            writer.writeValue(text.equals("removed") ? null : text.getBytes(UTF_8));
        });
        sink.open();
        try (StreamWriter former = openStream();
                StreamWriter running = sink.getDestination().openStream(topic, 1)) {
            TestOutput.publishRecords(sink, former, List.of("first"), 1);
            TestOutput.publishRecords(sink, running, List.of("second"), 1);
            TestOutput.publishRecords(sink, former, List.of("removed"), 2);
            TestOutput.publishRecords(sink, running, List.of("removed"), 2);
            long endOffset;
            do {
                endOffset = broker.produceRecords(List.of(new ProducerRecord<>(partition.topic(), "other", "")));
            } while (countBatches(partition, endOffset, batch -> LogScanner.isMarker(batch, ControlRecordType.COMMIT))
                    > 2);
            broker.rebuildProducerStates(partition);

            TestOutput.publishRecords(sink, running, List.of("third"), 3);
        }
        try (StreamWriter takeover = openStream()) {
            assertThat(takeover.readProgress()).containsExactly(2);
            TestOutput.publishRecords(sink, takeover, List.of("last"), 3);
        }
        assertProgressAtEachTakeover(3);
    }

    /** Leaves a transaction with a marker in each partition. */
    private void endTransaction(boolean isCommitted) throws Exception {
        RequestProxy.HeldRequest commit = crashBeforeCommit(this::publishValue);
        if (isCommitted) {
            commit.deliverRequest();
        }
        openStream().close();
    }

    private void deleteOutput() {
        broker.deleteRecords(new TopicPartition(topic, 0), -1);
    }

    private void assertProgressAtEachTakeover(int expectedProgress) {
        for (int count = 0; count < 2; count++) {
            try (StreamWriter takeover = openStream()) {
                assertThat(takeover.readProgress()).containsExactly(expectedProgress);
            }
        }
    }

    private StreamWriter openStream() {
        return sink.getDestination().openStream(topic, 0);
    }

    private void publishValue(StreamWriter writer) {
        TestOutput.publishRecords(sink, writer, List.of("a"), 1);
    }

    /** Returns the first commit request of {@code action}, which the broker has not received. */
    private RequestProxy.HeldRequest crashBeforeCommit(Consumer<StreamWriter> action) throws Exception {
        StreamWriter writer = openStream();
        var interception = broker.getProxy().holdNextRequest(ApiKeys.END_TXN);
        var call = CompletableFuture.runAsync(() -> action.accept(writer));
        RequestProxy.HeldRequest commit = interception.get();
        writer.close();
        assertThatThrownBy(call::get).hasCauseInstanceOf(KafkaException.class);
        return commit;
    }

    private void commitExceptIn(TopicPartition abortedPartition, Consumer<StreamWriter> action) throws Exception {
        RequestProxy.HeldRequest commit = crashBeforeCommit(action);
        writeAbortMarker(abortedPartition, 1, 0);
        commit.deliverRequest();
        broker.awaitCommit("keylane-" + topic + "-0");
    }

    private void writeAbortMarker(TopicPartition partition, int epochIncrement, int coordinatorEpoch) {
        try (AdminSession session = broker.openAdmin()) {
            var state = session.describeProducers(partition).get(0);
            var marker = new AbortTransactionSpec(
                    partition, state.producerId(), (short) (state.producerEpoch() + epochIncrement), coordinatorEpoch);
            session.sendRequest(admin -> admin.abortTransaction(marker).all());
        }
    }

    /** Returns once the stream has one record left. A timestamp that exceeds {@code segment.ms} closes the active segment. */
    private void compactProgress() throws Exception {
        long timestamp = System.currentTimeMillis() + Duration.ofMinutes(30).toMillis();
        long endOffset = broker.produceRecords(
                List.of(new ProducerRecord<>(progressPartition.topic(), 0, timestamp, "roll", "")));
        Predicate<RecordBatch> isProgressRecord =
                batch -> batch.isTransactional() && !batch.isControlBatch() && batch.countOrNull() > 0;
        while (countBatches(progressPartition, endOffset, isProgressRecord) != 1) {
            Thread.sleep(20);
        }
    }

    private int countBatches(TopicPartition partition, long endOffset, Predicate<RecordBatch> filter) {
        return SharedClients.forProperties(cluster.getProperties()).runRequests("count batches", retries -> {
            AtomicInteger batchCount = new AtomicInteger();
            retries.getClient().watchTopic(partition.topic());
            LogScanner.scanBatches(retries, partition, 0, endOffset, batch -> {
                batchCount.addAndGet(filter.test(batch) ? 1 : 0);
                return true;
            });
            return batchCount.get();
        });
    }
}
