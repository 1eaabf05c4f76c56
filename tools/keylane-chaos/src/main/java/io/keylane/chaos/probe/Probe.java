package io.keylane.chaos.probe;

import java.nio.charset.StandardCharsets;
import java.util.SplittableRandom;
import java.util.zip.CRC32C;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** An input record. In Kafka, its value is the text {@code OPERATION ARGUMENT}. */
public record Probe(String key, Operation operation, int argument) {
    /** Each one emits the key's record count and the checksum of its value. */
    public enum Operation {
        /** Stores {@code argument} random bytes. */
        WRITE,
        READ,
        /** Makes an external call that takes {@code argument} ms. */
        CALL,
        /** Computes for {@code argument} ms. */
        COMPUTE,
        /** Removes the key's state. */
        CLEAR,
        /** Throws, outside the scope of dead letters. */
        FAIL
    }

    /** The key of the result is null if that of {@code record} is. */
    @SuppressWarnings("NullAway") // A null key is one of the injected faults.
    static Probe decodeRecord(ConsumerRecord<byte[], byte[]> record) {
        String[] words = new String(record.value(), StandardCharsets.UTF_8).split(" ", 2);
        return new Probe(
                record.key() == null ? null : new String(record.key(), StandardCharsets.UTF_8),
                Operation.valueOf(words[0]),
                Integer.parseInt(words[1]));
    }

    /** Returns what {@link Operation#WRITE} stores. */
    byte[] generateValue() {
        byte[] value = new byte[argument];
        new SplittableRandom(key.hashCode()).nextBytes(value);
        return value;
    }

    /** {@code value} is null unless the operation has read one. */
    static String formatResult(long recordCount, byte @Nullable [] value) {
        CRC32C checksum = new CRC32C();
        if (value != null) {
            checksum.update(value);
        }
        return recordCount + " " + checksum.getValue();
    }
}
