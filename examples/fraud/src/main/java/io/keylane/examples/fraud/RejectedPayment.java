package io.keylane.examples.fraud;

import io.keylane.kafka.KafkaRecordWriter;
import java.util.Arrays;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** An input record that is not a valid payment. */
record RejectedPayment(ConsumerRecord<byte[], byte[]> source, String reason) {
    /** A key and a value of this size together fit Kafka's default {@code max.message.bytes}. */
    private static final int MAX_PART_BYTES = 256 << 10;

    void encodeRecord(KafkaRecordWriter writer) {
        writer.writeKey(truncateBytes(source.key()));
        writer.writeValue(truncateBytes(source.value()));
        writer.addHeader("source-partition", Integer.toString(source.partition()));
        writer.addHeader("source-offset", Long.toString(source.offset()));
        writer.addHeader("reason", reason);
        long keySize = getSize(source.key());
        long valueSize = getSize(source.value());
        if (Math.max(keySize, valueSize) > MAX_PART_BYTES) {
            writer.addHeader("original-size", Long.toString(keySize + valueSize));
        }
    }

    private static byte @Nullable [] truncateBytes(byte @Nullable [] bytes) {
        return bytes != null && bytes.length > MAX_PART_BYTES ? Arrays.copyOf(bytes, MAX_PART_BYTES) : bytes;
    }

    private static int getSize(byte @Nullable [] bytes) {
        return bytes == null ? 0 : bytes.length;
    }
}
