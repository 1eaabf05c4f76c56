package io.keylane.kafka;

import io.keylane.api.connector.StreamWriter;
import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import java.util.List;

/** Encodes and publishes records as a task and its publisher do. */
final class TestOutput {
    private TestOutput() {}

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
}
