package io.keylane.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.api.connector.ConnectorException;
import io.keylane.api.connector.ReaderAlignment;
import io.keylane.api.connector.Source;
import io.keylane.api.connector.SourceOutput;
import io.keylane.api.connector.SourceReader;
import io.keylane.api.connector.StreamWriter;
import io.keylane.api.function.InvalidRecordException;
import io.keylane.api.function.SideOutput;
import io.keylane.api.function.UnattributedException;
import io.keylane.api.graph.DeadLetterPolicy;
import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.serialization.CodecException;
import io.keylane.api.serialization.Serializers;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.errors.SerializationException;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.serialization.Serde;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class KafkaFormatsTest extends BrokerFixture {
    private final List<Long> rejectedOffsets = new ArrayList<>();
    private final List<Object> rejectedInputs = new ArrayList<>();
    private @Nullable DeadLetterPolicy deadLetters;

    @Test
    void writesAndReadsValuesOfAFormatAndSkipsTombstones() throws Exception {
        publishRecords(KafkaSink.create(cluster, topic, (record, writer) -> writer.writeKey("tombstone")), "");
        publishRecords(
                KafkaSink.create(cluster, topic, Object::toString, Serializers.STRING, Serializers.LONG), 7L, 8L);

        assertThat(readRecords(source.decodeValues(Serializers.LONG), 2)).containsExactly(7L, 8L);
        assertThat(readRecords(source.decodeValues(Serdes.Long()), 2)).containsExactly(7L, 8L);
        Serde<Long> withDefault =
                Serdes.serdeFrom(Serdes.Long().serializer(), (name, bytes) -> bytes == null ? -1L : bytes.length);
        assertThat(readRecords(source.decodeValues(withDefault), 2)).containsExactly(8L, 8L);
        assertThat(readRecords(source.decodeRecords(record -> Serializers.STRING.fromBytes(record.key())), 3))
                .containsExactly("tombstone", "7", "8");
    }

    @Test
    void passesHeadersToAndFromASerde() throws Exception {
        Serde<String> serde = Serdes.serdeFrom(
                new StringSerializer() {
                    @Override
                    public byte[] serialize(String topicName, Headers headers, String value) {
                        headers.add("topic", topicName.getBytes(UTF_8));
                        return serialize(topicName, value);
                    }
                },
                new StringDeserializer() {
                    @Override
                    public String deserialize(String topicName, Headers headers, byte[] bytes) {
                        return deserialize(topicName, bytes) + " in "
                                + new String(headers.lastHeader("topic").value(), UTF_8);
                    }
                });
        publishRecords(KafkaSink.create(cluster, topic, String::length, Serdes.Integer(), serde), "a");

        assertThat(readRecords(source.decodeValues(serde), 1)).containsExactly("a in " + topic);
    }

    @Test
    void locatesARecordThatCannotBeDecoded() {
        publishRecords(
                KafkaSink.create(cluster, topic, text -> text, Serializers.STRING, Serializers.STRING),
                "12345678",
                "1");
        String location = "topic='%s', partition=0, offset=1".formatted(topic);

        assertThatThrownBy(() -> readRecords(source.decodeValues(Serializers.LONG), 2))
                .isInstanceOf(ConnectorException.class)
                .hasMessageContaining(location);
        assertThatThrownBy(() -> readRecords(source.decodeValues(Serdes.Long()), 2))
                .isInstanceOf(IllegalStateException.class)
                .hasMessageContaining(location);
    }

    @Test
    void passesOnUndeclaredExceptionOfDecoder() {
        publishRecords(KafkaSink.create(cluster, topic, text -> text, Serializers.STRING, Serializers.STRING), "1");

        for (RuntimeException outage : List.of(
                new UncheckedIOException(new ConnectException("Injected")),
                new SerializationException("Cannot fetch the schema", new IOException("Status 503")),
                new IllegalArgumentException("Unknown schema id"))) {
            assertThatThrownBy(() -> readRecords(
                            source.decodeRecords(record -> {
                                throw outage;
                            }),
                            1))
                    .isInstanceOf(CodecException.class)
                    .hasCause(outage);
        }
    }

    @Test
    void rejectsUndecodableRecordButNotOneWhoseDecoderCannotReachAService() throws InterruptedException {
        publishRecords(
                KafkaSink.create(cluster, topic, text -> text, Serializers.STRING, Serializers.STRING),
                "#1234",
                "#12345678");
        deadLetters = new DeadLetterPolicy(new SideOutput<>("letters"), exception -> false);
        List<KafkaDecoder<Long>> decoders = List.of(
                record -> Serializers.LONG.read(new ByteReader(record.value(), 1, record.value().length - 1)),
                record -> Serializers.LONG.fromBytes(Arrays.copyOfRange(record.value(), 1, record.value().length)),
                record -> {
                    Arrays.fill(record.value(), (byte) 0);
                    return Serializers.LONG.read(new ByteReader(record.value(), 1, record.value().length - 1));
                });
        for (KafkaDecoder<Long> decoder : decoders) {
            assertThat(readRecords(source.decodeRecords(decoder), 1)).hasSize(1);
        }
        assertThat(rejectedOffsets).containsExactly(0L, 0L, 0L);

        List<Supplier<Long>> outages = List.of(
                () -> Serializers.LONG.fromBytes("<html>".getBytes(UTF_8)),
                () -> Serializers.LONG.fromBytes(new byte[0]),
                () -> {
                    throw new UncheckedIOException(new ConnectException("Injected"));
                },
                () -> {
                    throw new SerializationException("Cannot fetch the schema", new IOException("Status 503"));
                },
                () -> {
                    throw new SerializationException(
                            "Cannot fetch the schema", new IllegalStateException("No registry"));
                });
        for (Supplier<Long> outage : outages) {
            assertThatThrownBy(() ->
                            readRecords(source.decodeRecords(record -> record.offset() == 0 ? outage.get() : 0L), 1))
                    .isInstanceOf(CodecException.class);
        }
        assertThat(rejectedOffsets).hasSize(decoders.size());
    }

    @Test
    void locatesRecordWhoseDecoderThrowsAnError() {
        publishRecords(KafkaSink.create(cluster, topic, text -> text, Serializers.STRING, Serializers.STRING), "a");

        assertThatThrownBy(() -> readRecords(
                        source.decodeRecords(record -> {
                            throw new StackOverflowError();
                        }),
                        1))
                .isInstanceOf(ConnectorException.class)
                .hasMessageContaining("partition=0, offset=0: java.lang.StackOverflowError")
                .hasCauseInstanceOf(UnattributedException.class);
    }

    @Test
    void rejectsRecordWithoutChangesOfItsDecoder() throws InterruptedException {
        publishRecords(
                KafkaSink.create(cluster, topic, text -> text, Serializers.STRING, Serializers.STRING), "a", "b");
        deadLetters = new DeadLetterPolicy(new SideOutput<>("letters"), exception -> false);

        readRecords(
                source.decodeRecords(record -> {
                    record.key()[0] = 'x';
                    record.value()[0] = 'x';
                    record.headers().add("decoded", null);
                    if (record.offset() == 0) {
                        throw new InvalidRecordException("Injected");
                    }
                    return record;
                }),
                1);

        var rejected = (ConsumerRecord<?, ?>) rejectedInputs.get(0);
        assertThat((byte[]) rejected.key()).asString(UTF_8).isEqualTo("a");
        assertThat((byte[]) rejected.value()).asString(UTF_8).isEqualTo("a");
        assertThat(rejected.headers().lastHeader("decoded")).isNull();
    }

    @Test
    void adaptsASerdeForKeysAndState() {
        SerdeFormat<Long> format = SerdeFormat.forSerde("totals", Serdes.Long());

        assertThat(format.toBytes(5L)).isEqualTo(Serializers.LONG.toBytes(5L));
        assertThat(format.fromBytes(format.toBytes(5L))).isEqualTo(5L);
        assertThat(format.getFormat()).isEqualTo("serde:totals");
    }

    @Test
    void translatesOnlySelectedExceptionsOfSerde() {
        SerdeFormat<Long> format =
                SerdeFormat.forSerde("totals", Serdes.Long(), SerializationException.class::isInstance);

        assertThatThrownBy(() -> format.fromBytes(new byte[1])).isInstanceOf(InvalidRecordException.class);
        assertThatThrownBy(() -> SerdeFormat.forSerde("totals", Serdes.Long()).fromBytes(new byte[1]))
                .isInstanceOf(SerializationException.class);
    }

    @SafeVarargs
    private <T> void publishRecords(KafkaSink<T> sink, T... records) {
        sink.open();
        List<byte[]> encodedRecords = new ArrayList<>();
        for (T record : records) {
            ByteWriter bytes = new ByteWriter();
            sink.encodeRecord(record, bytes);
            encodedRecords.add(bytes.toByteArray());
        }
        try (StreamWriter writer = sink.getDestination().openStream(topic, 0)) {
            writer.readProgress();
            writer.publishRecords(
                    consumer -> encodedRecords.stream().map(ByteReader::new).forEach(consumer), new byte[1]);
        }
    }

    private <T> List<T> readRecords(Source<T> typedSource, int recordCount) throws InterruptedException {
        List<T> records = new ArrayList<>();
        SourceOutput<T> output = new SourceOutput<>() {
            @Override
            public void emitRecord(int partition, long offset, T record) {
                records.add(record);
            }

            @Override
            public void rejectRecord(int partition, long offset, Object input, RuntimeException failure) {
                if (deadLetters == null || !deadLetters.acceptsRejection(failure, () -> input)) {
                    throw failure;
                }
                rejectedOffsets.add(offset);
                rejectedInputs.add(input);
            }

            @Override
            public void advanceOffset(int partition, long nextOffset) {}

            @Override
            public void advanceWatermark(int partition, long watermarkMillis) {}

            @Override
            public void endPartition(int partition) {}
        };
        Semaphore wakeUps = new Semaphore(0);
        typedSource.setAlignment(ReaderAlignment.UNORDERED);
        try (SourceReader<T> reader = typedSource.openReader(typedSource.discoverPartitions(), wakeUps::release)) {
            while (records.size() < recordCount) {
                if (reader.pollRecords(output, 1) == 0) {
                    wakeUps.acquire();
                }
            }
        }
        return records;
    }
}
