package io.keylane.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.api.connector.ConnectorException;
import io.keylane.api.connector.ExpiredRecordException;
import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.connector.RepeatedRecordsException;
import io.keylane.api.connector.Source;
import io.keylane.api.serialization.Serializers;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The mirror has the committed records of the test's topic, without its markers and aborted records. */
class OffsetFingerprintsTest extends BrokerFixture {
    private final long nowMillis = System.currentTimeMillis();

    @Test
    void findsEachOffsetAmongEqualRecordsAndUnorderedTimestamps() throws Exception {
        List<Long> offsets = new ArrayList<>();
        try (var producer = broker.openProducer(topic)) {
            for (var record : createRecords(topic, "equal")) {
                producer.beginTransaction();
                for (int count = 0; count < 4; count++) {
                    createRecords(topic, "aborted").forEach(aborted -> {
                        var unused = producer.send(aborted);
                    });
                }
                producer.flush();
                producer.abortTransaction();
                producer.beginTransaction();
                offsets.add(producer.send(record).get().offset());
                producer.commitTransaction();
            }
        }
        Source<String> mirror = createMirror("mirror", "equal", offsets.size());

        for (int index = 0; index < offsets.size(); index++) {
            assertThat(mirror.findOffset(0, computeFingerprint(offsets.get(index))))
                    .isEqualTo(index);
            assertThat(mirror.findOffset(0, computeFingerprint(offsets.get(index) + 1)))
                    .isEqualTo(index + 1);
            assertThat(mirror.findRecord(0, computeFingerprint(offsets.get(index) + 1)))
                    .isEqualTo(index);
        }
    }

    @Test
    void refusesLaggingOrDifferentMirrorAndExpiredRecords() throws Exception {
        long endOffset = broker.produceRecords(createRecords(topic, "equal")) + 1;
        String fingerprint = computeFingerprint(endOffset);

        for (var mirror : List.of(
                createMirror("empty", "equal", 0),
                createMirror("lagging", "equal", 5),
                createMirror("different", "other", 6))) {
            assertThatThrownBy(() -> mirror.findOffset(0, fingerprint))
                    .hasMessageContaining("lacks the savepoint's last 4 records");
        }
        broker.deleteRecords(new TopicPartition(topic, 0), endOffset);
        assertThatThrownBy(() -> source.findOffset(0, computeFingerprint(endOffset)))
                .hasMessageContaining("had expired");
    }

    @Test
    void reportsRecordAsExpiredOnlyIfMirrorBeginsAfterIt() throws Exception {
        List<ProducerRecord<String, String>> records = Stream.of(0, 1, 2)
                .map(millis -> new ProducerRecord<>(topic, 0, nowMillis + millis, "key", "value"))
                .toList();
        broker.produceRecords(records);
        String fingerprint = computeFingerprint(2);
        Source<String> mirror = createMirror(List.of(records.get(0), records.get(2)));

        assertThatThrownBy(() -> mirror.findRecord(0, fingerprint)).isExactlyInstanceOf(ConnectorException.class);
        for (long startOffset : List.of(1L, 2L)) {
            broker.deleteRecords(new TopicPartition(topic + "mirror", 0), startOffset);
            assertThatThrownBy(() -> mirror.findRecord(0, fingerprint)).isInstanceOf(ExpiredRecordException.class);
        }
    }

    @Test
    void refusesOffsetWhoseLastRecordsWereCompacted() throws Exception {
        String name = topic + "compacted";
        broker.createTopic(
                name, Map.of("cleanup.policy", "compact", "min.cleanable.dirty.ratio", "0", "segment.ms", "600000"));
        source = KafkaSource.builder(cluster, name).build();
        List<String> keys = List.of("a", "first", "b", "a", "b");
        broker.produceRecords(keys.stream()
                .map(key -> new ProducerRecord<>(name, 0, nowMillis - 1_200_000, key, "value"))
                .toList());
        Source<String> mirror = createMirror(keys.stream()
                .map(key -> new ProducerRecord<>(topic, 0, nowMillis - 1_200_000, key, "value"))
                .toList());
        String fingerprint = computeFingerprint(2);
        // A timestamp beyond segment.ms closes the segment.
        broker.produceRecords(List.of(new ProducerRecord<>(name, 0, nowMillis, "last", "value")));
        while (computeFingerprint(2).equals(fingerprint)) {
            Thread.sleep(100);
        }

        assertThat(mirror.findOffset(0, computeFingerprint(2))).isEqualTo(2);
        for (long offset : List.of(1L, 3L)) {
            assertThatThrownBy(() -> computeFingerprint(offset)).hasMessageContaining("as compaction does");
        }
        assertThatThrownBy(() -> mirror.findOffset(0, computeFingerprint(5))).hasMessageContaining("last record twice");
        assertThat(mirror.findRecord(0, computeFingerprint(5))).isEqualTo(-1);
    }

    @Test
    void reportsRecordAsAmbiguousUntilMirrorHasLostAllWithItsTimestamp() throws Exception {
        List<ProducerRecord<String, String>> records = Stream.of(1, 1, 2)
                .map(millis -> new ProducerRecord<>(topic, 0, nowMillis + millis, "key", "value"))
                .toList();
        broker.produceRecords(records);
        Source<String> mirror = createMirror(records);
        String fingerprint = computeFingerprint(2);

        broker.deleteRecords(new TopicPartition(topic + "mirror", 0), 1);
        assertThat(mirror.findRecord(0, fingerprint)).isEqualTo(-1);
        broker.deleteRecords(new TopicPartition(topic + "mirror", 0), 2);
        assertThatThrownBy(() -> mirror.findRecord(0, fingerprint)).hasMessageContaining("lacks the savepoint's last");
    }

    @Test
    void findsOffsetAfterRetentionHasRemovedRecordsWithItsTimestamp() throws Exception {
        List<ProducerRecord<String, String>> records = Stream.of("a", "b", "c", "d")
                .map(key -> new ProducerRecord<>(topic, 0, nowMillis, key, "value"))
                .toList();
        broker.produceRecords(records);
        broker.deleteRecords(new TopicPartition(topic, 0), 1);

        assertThat(createMirror(records).findOffset(0, computeFingerprint(3))).isEqualTo(3);
    }

    @Test
    void refusesStartOfMirrorWithExpiredRecords() throws Exception {
        Source<String> mirror = createMirror(createSequence(0, 5));
        broker.deleteRecords(new TopicPartition(topic + "mirror", 0), 1);

        assertThatThrownBy(() -> mirror.findOffset(0, computeFingerprint(0))).hasMessageContaining("have expired");
    }

    /** The savepoint is at offset 60. The mirror writes up to {@code restartOffset}, and then from one offset to another again. */
    @ParameterizedTest
    @CsvSource({"70, 50, 80, true", "70, 65, 80, true", "70, 10, 20, true", "60, 58, 80, true", "50, 40, 80, false"})
    void refusesOnlyDuplicatesThatJobWouldRead(int restartOffset, int firstOffset, int endOffset, boolean isRefused)
            throws Exception {
        broker.produceRecords(createSequence(0, 60));
        String fingerprint = computeFingerprint(60);
        Source<String> mirror = createMirror(Stream.concat(
                        createSequence(0, restartOffset).stream(), createSequence(firstOffset, endOffset).stream())
                .toList());

        if (isRefused) {
            assertThatThrownBy(() -> mirror.findOffset(0, fingerprint))
                    .hasMessageContainingAll("position at offset=60", "repeats a sequence");
        } else {
            assertThat(mirror.findOffset(0, fingerprint)).isEqualTo(70);
        }
    }

    /** The savepoint is at offset 6. The mirror writes up to {@code restartOffset}, and then the record at {@code repeatedOffset} again. */
    @ParameterizedTest
    @CsvSource({
        "RESTARTED, 6, 5, true",
        "RESTARTED, 9, 8, true",
        "RESTARTED, 9, 2, true",
        "NOT_IDEMPOTENT, 9, 8, true",
        "IDEMPOTENT, 9, 8, false",
        "TRANSACTIONAL, 9, 8, false"
    })
    void refusesSingleRepeatedRecordOnlyIfProducerMayHaveResumed(
            MirrorProducer kind, int restartOffset, int repeatedOffset, boolean isRefused) throws Exception {
        broker.produceRecords(createSequence(0, 6));
        String fingerprint = computeFingerprint(6);
        Source<String> mirror = createMirror(List.of());
        List<ProducerRecord<String, String>> written = copyRecords(createSequence(0, restartOffset));
        List<ProducerRecord<String, String>> repeated = List.of(written.get(repeatedOffset));
        switch (kind) {
            case RESTARTED -> {
                broker.produceRecords(written);
                broker.produceRecords(repeated);
            }
            case IDEMPOTENT, NOT_IDEMPOTENT -> {
                try (var producer = broker.openPlainProducer(kind == MirrorProducer.IDEMPOTENT)) {
                    sendRecords(producer, written);
                    sendRecords(producer, repeated);
                }
            }
            case TRANSACTIONAL -> {
                for (var records : List.of(written, repeated)) {
                    try (var producer = broker.openProducer(topic)) {
                        producer.beginTransaction();
                        sendRecords(producer, records);
                        producer.commitTransaction();
                    }
                }
            }
        }

        if (isRefused) {
            assertThatExceptionOfType(RepeatedRecordsException.class)
                    .isThrownBy(() -> mirror.findOffset(0, fingerprint))
                    .withMessageContaining("records at offset=" + restartOffset)
                    .returns(6L, RepeatedRecordsException::getFoundOffset);
        } else {
            assertThat(mirror.findOffset(0, fingerprint)).isEqualTo(6);
        }
    }

    private enum MirrorProducer {
        RESTARTED,
        NOT_IDEMPOTENT,
        IDEMPOTENT,
        TRANSACTIONAL
    }

    private static void sendRecords(
            KafkaProducer<String, String> producer, List<ProducerRecord<String, String>> records) throws Exception {
        for (var record : records) {
            producer.send(record).get();
        }
    }

    private List<ProducerRecord<String, String>> copyRecords(List<ProducerRecord<String, String>> records) {
        return records.stream()
                .map(record ->
                        new ProducerRecord<>(topic + "mirror", 0, record.timestamp(), record.key(), record.value()))
                .toList();
    }

    private List<ProducerRecord<String, String>> createSequence(int firstIndex, int endIndex) {
        return IntStream.range(firstIndex, endIndex)
                .mapToObj(index -> new ProducerRecord<>(topic, 0, nowMillis + index, "key", "value"))
                .toList();
    }

    private Source<String> createMirror(List<ProducerRecord<String, String>> records) throws Exception {
        String name = topic + "mirror";
        broker.createTopic(name, Map.of());
        broker.produceRecords(copyRecords(records));
        return KafkaSource.builder(cluster, name).build().decodeValues(Serializers.STRING);
    }

    private String computeFingerprint(long offset) {
        return source.decodeValues(Serializers.STRING)
                .computeFingerprint(
                        new PartitionOffset(0, source.listPartitions().get(0).identity(), offset))
                .orElseThrow();
    }

    private Source<String> createMirror(String suffix, String value, int recordCount) throws Exception {
        broker.createTopic(topic + suffix, Map.of());
        broker.produceRecords(createRecords(topic + suffix, value).subList(0, recordCount));
        return KafkaSource.builder(cluster, topic + suffix).build().decodeValues(Serializers.STRING);
    }

    private List<ProducerRecord<String, String>> createRecords(String topicName, String value) {
        return Stream.of(5, 5, 9, 1, 5, 5)
                .map(millis -> new ProducerRecord<>(topicName, 0, nowMillis + millis, "key", value))
                .toList();
    }
}
