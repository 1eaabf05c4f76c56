package io.keylane.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.api.broadcast.BroadcastSource;
import io.keylane.api.broadcast.BroadcastUpdate;
import io.keylane.api.connector.ConnectorException;
import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.serialization.Serializer;
import io.keylane.api.serialization.Serializers;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.Deserializer;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;

class KafkaBroadcastSourceTest extends BrokerFixture {
    record Unchecked(long amount) {}

    record Limit(long amount) {
        Limit {
            if (amount < 0) {
                throw new IllegalStateException("amount=%d must not be negative".formatted(amount));
            }
        }
    }

    @Test
    void namesSettingsThatDefaultTopicLacks() {
        assertThatThrownBy(createSource(topic)::discoverHistoryMillis)
                .isExactlyInstanceOf(ConnectorException.class)
                .hasMessageEndingWith(
                        "Set message.timestamp.type=LogAppendTime,cleanup.policy=compact,min.compaction.lag.ms=604800000");
    }

    @Test
    void hasHistoryOfCompactionLag() {
        broker.createTopic(
                "compacted",
                Map.of(
                        "message.timestamp.type",
                        "LogAppendTime",
                        "cleanup.policy",
                        "compact",
                        "min.compaction.lag.ms",
                        "3600000"));

        assertThat(createSource("compacted").discoverHistoryMillis()).isEqualTo(3_600_000);
    }

    @Test
    void hasUnlimitedHistoryUntilRecordsAreDeleted() throws Exception {
        broker.createTopic("retained", Map.of("message.timestamp.type", "LogAppendTime", "retention.ms", "-1"));
        broker.produceRecords(List.of(new ProducerRecord<>("retained", "key", "value")));
        assertThat(createSource("retained").discoverHistoryMillis()).isEqualTo(BroadcastSource.UNLIMITED_HISTORY);

        broker.deleteRecords(new TopicPartition("retained", 0), 1);

        assertThatThrownBy(createSource("retained")::discoverHistoryMillis)
                .hasMessageContaining("has deleted its first records");
    }

    @Test
    void decodesValuesTombstonesAndInvalidRecords() {
        byte[] key = "clé".getBytes(UTF_8);
        int variant = Utils.murmur2(key);

        assertThat(decodeRecord(key, Serializers.LONG.toBytes(7L)))
                .isEqualTo(new BroadcastUpdate<>("clé", 7L, -1, null, variant, true));
        assertThat(decodeRecord(key, null)).isEqualTo(new BroadcastUpdate<>("clé", null, -1, null, variant, true));
        assertThat(decodeRecord(key, new byte[3]).key()).isEqualTo("clé");
        assertThat(decodeRecord(key, new byte[3]).failure()).isNotNull();
        assertThat(decodeRecord(null, new byte[8]).failure()).hasMessage("The record has no key");
    }

    @Test
    void ignoresRecordThatConstructorRefuses() {
        byte[] value = Serializers.forRecord(Unchecked.class).toBytes(new Unchecked(-1));

        var update = KafkaBroadcastSource.create(cluster, topic, Serializers.STRING, Serializers.forRecord(Limit.class))
                .decodeUpdate(new ConsumerRecord<>(topic, 0, 0, new byte[] {'k'}, value));

        assertThat(update.failure()).isNotNull();
    }

    @Test
    void repeatsRecordUnlessSerdeDeclaresItInvalid() {
        var record = new ConsumerRecord<>(topic, 0, 0, new byte[] {'k'}, new byte[3]);
        var undeclared = KafkaBroadcastSource.create(
                cluster, topic, Serializers.STRING, SerdeFormat.forSerde(topic, Serdes.Long()));
        var declared = KafkaBroadcastSource.create(
                cluster, topic, Serializers.STRING, SerdeFormat.forSerde(topic, Serdes.Long(), exception -> true));

        assertThatThrownBy(() -> undeclared.decodeUpdate(record)).isInstanceOf(RuntimeException.class);
        assertThat(declared.decodeUpdate(record).failure()).isNotNull();
    }

    @Test
    void refusesCompactedTopicWithoutFirstRecords() throws Exception {
        broker.createTopic(
                "truncated",
                Map.of(
                        "message.timestamp.type",
                        "LogAppendTime",
                        "cleanup.policy",
                        "compact,delete",
                        "retention.ms",
                        "-1",
                        "min.compaction.lag.ms",
                        "3600000"));
        broker.produceRecords(List.of(new ProducerRecord<>("truncated", "key", "value")));
        broker.deleteRecords(new TopicPartition("truncated", 0), 1);

        assertThatThrownBy(createSource("truncated")::discoverHistoryMillis)
                .hasMessageContaining("has deleted its first records");
    }

    @Test
    void refusesTopicThatDropsTombstonesAtOnce() {
        broker.createTopic(
                "hasty",
                Map.of(
                        "message.timestamp.type",
                        "LogAppendTime",
                        "cleanup.policy",
                        "compact",
                        "delete.retention.ms",
                        "0",
                        "min.compaction.lag.ms",
                        "3600000"));

        assertThatThrownBy(createSource("hasty")::discoverHistoryMillis)
                .hasMessageEndingWith("Set delete.retention.ms=86400000");
    }

    @Test
    void confirmsNoEndOffsetDuringAppend() throws Exception {
        broker.produceRecords(List.of(new ProducerRecord<>(topic, "key", "value")));
        try (TestReader reader = openReader()) {
            assertThat(TestReader.awaitAnswer(reader.requestEndOffsetAfterAppends(0)))
                    .isOne();
            LongSupplier request;
            synchronized (broker.getLogLock(new TopicPartition(topic, 0))) {
                request = reader.requestEndOffsetAfterAppends(0);
                Thread.sleep(1000);
                assertThat(request.getAsLong()).isEqualTo(Long.MAX_VALUE);
            }
            assertThat(TestReader.awaitAnswer(request)).isOne();
        }
    }

    @Test
    void ignoresRecordForCheckedExceptionOrStackOverflow() {
        for (Throwable thrown : List.of(new IOException("invalid"), new StackOverflowError())) {
            assertThat(decodeValue(new ThrowingFormat(thrown)).failure()).hasCause(thrown);
            assertThat(decodeValue(createSerdeFormat((name, bytes) -> throwUnchecked(thrown)))
                            .failure())
                    .hasCause(thrown);
        }
        assertThatThrownBy(() -> decodeValue(new ThrowingFormat(new OutOfMemoryError())))
                .isInstanceOf(OutOfMemoryError.class);
    }

    @Test
    void ignoresRecordThatSerdeReadsAsNull() {
        assertThat(decodeValue(createSerdeFormat((name, bytes) -> null)).failure())
                .isNotNull();
    }

    private record ThrowingFormat(Throwable thrown) implements Serializer<Long> {
        @Override
        public void write(Long value, ByteWriter writer) {
            throwUnchecked(thrown);
        }

        @Override
        public Long read(ByteReader reader) {
            return throwUnchecked(thrown);
        }

        @Override
        public String getFormat() {
            return "throwing";
        }
    }

    @SuppressWarnings("unchecked") // Other JVM languages throw checked exceptions without declaring them.
    private static <E extends Throwable> Long throwUnchecked(Throwable thrown) throws E {
        throw (E) thrown;
    }

    private Serializer<Long> createSerdeFormat(Deserializer<Long> deserializer) {
        return SerdeFormat.forSerde(
                topic, Serdes.serdeFrom(Serdes.Long().serializer(), deserializer), exception -> true);
    }

    private BroadcastUpdate<String, Long> decodeValue(Serializer<Long> format) {
        return KafkaBroadcastSource.create(cluster, topic, Serializers.STRING, format)
                .decodeUpdate(new ConsumerRecord<>(topic, 0, 0, new byte[] {'k'}, new byte[0]));
    }

    private BroadcastUpdate<String, Long> decodeRecord(byte[] key, byte[] value) {
        return createSource(topic).decodeUpdate(new ConsumerRecord<>(topic, 0, 0, key, value));
    }

    private KafkaBroadcastSource<String, Long> createSource(String name) {
        return KafkaBroadcastSource.create(cluster, name, Serializers.STRING, Serializers.LONG);
    }
}
