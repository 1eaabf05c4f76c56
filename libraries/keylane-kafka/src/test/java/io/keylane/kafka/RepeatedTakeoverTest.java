package io.keylane.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.api.connector.ConnectorException;
import io.keylane.api.connector.StreamWriter;
import io.keylane.kafka.client.LogScanner;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.AbortTransactionSpec;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sequences of several faults: transactions with different outcomes in their partitions, crashed takeovers and compaction. */
class RepeatedTakeoverTest extends BrokerFixture {
    private KafkaSink<String> sink;
    private TopicPartition progressPartition;

    @BeforeEach
    void openSink() {
        progressPartition = new TopicPartition(topic + "-progress", 0);
        broker.createTopic(
                progressPartition.topic(),
                Map.of("cleanup.policy", "compact", "min.cleanable.dirty.ratio", "0", "segment.ms", "600000"));
        sink = TestOutput.openSink(
                createClusterBuilder(broker.getProxy().getAddress()).build(), topic);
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
        var clients = SharedClients.forProperties(cluster.getProperties());
        AtomicInteger recordCount = new AtomicInteger();
        while (recordCount.getAndSet(0) != 1) {
            Thread.sleep(20);
            clients.runRequests("count progress records", retries -> {
                retries.getClient().watchTopic(progressPartition.topic());
                LogScanner.scanBatches(retries, progressPartition, 0, endOffset, batch -> {
                    if (batch.isTransactional() && !batch.isControlBatch()) {
                        recordCount.addAndGet(batch.countOrNull());
                    }
                    return true;
                });
                return recordCount;
            });
        }
    }
}
