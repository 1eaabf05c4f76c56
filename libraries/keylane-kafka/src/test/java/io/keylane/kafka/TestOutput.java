package io.keylane.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.connector.StreamWriter;
import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import java.util.List;
import java.util.Map;

/** Encodes and publishes records as a task and its publisher do. */
final class TestOutput {
    /** Lets a topic be published without transactions. */
    static final Map<String, String> SEQUENCE_CONFIG = Map.of("message.timestamp.before.max.ms", "300000");

    private TestOutput() {}

    static KafkaSink<String> openSink(KafkaCluster cluster, String topic) {
        KafkaSink<String> sink = KafkaSink.create(cluster, topic, (text, writer) -> writer.writeValue(text));
        sink.open();
        return sink;
    }

    /** Publishes a last value, and checks that exactly {@code expectedValues} are visible before it. */
    static void assertVisibleOutput(
            KafkaSink<String> sink, StreamWriter writer, KafkaSource source, String... expectedValues)
            throws InterruptedException {
        publishRecords(sink, writer, List.of("last"), 99);
        try (TestReader reader = new TestReader(source, source.discoverPartitions())) {
            List<String> values = reader.readThrough("last");
            assertThat(values.subList(0, values.size() - 1)).containsExactly(expectedValues);
        }
    }

    static <T> void publishRecords(KafkaSink<T> sink, StreamWriter writer, List<T> records) {
        publishRecords(sink, writer, records, 0);
    }

    static <T> void publishRecords(KafkaSink<T> sink, StreamWriter writer, List<T> records, int progress) {
        writer.publishRecords(
                consumer -> records.forEach(record -> {
                    ByteWriter bytes = new ByteWriter();
                    sink.encodeRecord(record, bytes);
                    consumer.accept(new ByteReader(bytes.toByteArray()));
                }),
                new byte[] {(byte) progress});
    }

    /** Returns a stored record that names no partition. {@code key} may be null. */
    static ByteReader encodeVersion1(String topic, String key, String value) {
        ByteWriter stored = new ByteWriter();
        stored.writeByte(1);
        stored.writeString(topic);
        if (key != null) {
            stored.writeByte(KafkaRecordWriter.KEY_TAG);
            stored.writeString(key);
        }
        stored.writeByte(KafkaRecordWriter.VALUE_TAG);
        stored.writeString(value);
        return new ByteReader(stored.toByteArray());
    }
}
