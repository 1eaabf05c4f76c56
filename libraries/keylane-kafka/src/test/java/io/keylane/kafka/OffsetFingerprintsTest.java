package io.keylane.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.connector.Source;
import io.keylane.api.serialization.Serializers;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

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
