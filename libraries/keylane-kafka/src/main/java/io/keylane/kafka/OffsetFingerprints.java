package io.keylane.kafka;

import io.keylane.api.connector.ConnectorException;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndTimestamp;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Identifies an offset of one partition by the committed records before it, which a mirror has at other offsets. Methods block.
 *
 * <p>A fingerprint is {@code TIMESTAMP:COUNT:DIGEST}: the timestamp of the last such record, and the number and SHA-256 of all that have
 * this timestamp. The count distinguishes equal records.
 */
final class OffsetFingerprints implements AutoCloseable {
    /** No committed record has ever preceded the offset. */
    private static final String START = "start";

    /** Retention has removed all records before the offset. */
    private static final String EXPIRED = "expired";

    private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
    private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(60);

    private final KafkaConsumer<byte[], byte[]> consumer;
    private final TopicPartition partition;
    private Iterator<ConsumerRecord<byte[], byte[]>> fetchedRecords = Collections.emptyIterator();

    OffsetFingerprints(ClientProperties properties, TopicPartition partition) {
        this.partition = partition;
        Map<String, Object> config = new HashMap<>(properties.createConsumerConfig());
        config.put(ConsumerConfig.CLIENT_ID_CONFIG, "keylane-fingerprint-" + partition);
        consumer = new KafkaConsumer<>(config);
        consumer.assign(List.of(partition));
    }

    String computeFingerprint(long offset) {
        long startOffset = Objects.requireNonNull(
                consumer.beginningOffsets(List.of(partition)).get(partition));
        ConsumerRecord<byte[], byte[]> last = findLastRecord(startOffset, offset);
        if (last == null) {
            return startOffset == 0 ? START : EXPIRED;
        }
        var digest = new RecordDigest(last.timestamp());
        readRecords(digest, Long.MAX_VALUE, offset);
        return digest.formatFingerprint();
    }

    long findOffset(String fingerprint) {
        if (fingerprint.equals(EXPIRED)) {
            throw new ConnectorException("its earlier records had expired when the savepoint was taken");
        } else if (fingerprint.equals(START)) {
            return 0;
        }
        String[] fields = fingerprint.split(":", 3);
        var digest = new RecordDigest(Long.parseLong(fields[0]));
        readRecords(
                digest,
                Long.parseLong(fields[1]),
                Objects.requireNonNull(consumer.endOffsets(List.of(partition)).get(partition)));
        if (!digest.formatFingerprint().equals(fingerprint)) {
            throw new ConnectorException(
                    ("topic '%s' lacks the savepoint's last %s records, which have the timestamp %s."
                                    + " It is behind the savepoint, or is no mirror with the same partitions, timestamps, keys and values")
                            .formatted(partition.topic(), fields[1], Instant.ofEpochMilli(digest.timestamp)));
        }
        return digest.nextOffset;
    }

    /** Any number of markers and aborted records may precede {@code endOffset}. */
    private @Nullable ConsumerRecord<byte[], byte[]> findLastRecord(long startOffset, long endOffset) {
        ConsumerRecord<byte[], byte[]> last = null;
        for (long windowEnd = endOffset, length = 16;
                last == null && windowEnd > startOffset;
                windowEnd -= length, length *= 4) {
            seekOffset(Math.max(startOffset, windowEnd - length));
            for (var record = readRecord(windowEnd); record != null; record = readRecord(windowEnd)) {
                last = record;
            }
        }
        return last;
    }

    /** Adds the first {@code maxCount} records below {@code endOffset} that have the timestamp of {@code digest}. */
    private void readRecords(RecordDigest digest, long maxCount, long endOffset) {
        OffsetAndTimestamp first = consumer.offsetsForTimes(Map.of(partition, Math.max(0, digest.timestamp)))
                .get(partition);
        if (first == null) {
            return;
        }
        seekOffset(first.offset());
        ConsumerRecord<byte[], byte[]> record;
        while (digest.recordCount < maxCount && (record = readRecord(endOffset)) != null) {
            if (record.timestamp() == digest.timestamp) {
                digest.addRecord(record);
            }
        }
    }

    private void seekOffset(long offset) {
        consumer.seek(partition, offset);
        fetchedRecords = Collections.emptyIterator();
    }

    /** Returns null at {@code endOffset}. */
    private @Nullable ConsumerRecord<byte[], byte[]> readRecord(long endOffset) {
        long progressNanos = System.nanoTime();
        while (!fetchedRecords.hasNext()) {
            long position = consumer.position(partition);
            if (position >= endOffset) {
                return null;
            } else if (System.nanoTime() - progressNanos > PROGRESS_TIMEOUT.toNanos()) {
                throw new ConnectorException("Kafka returned no record of %s at offset=%d within %d s"
                        .formatted(partition, position, PROGRESS_TIMEOUT.toSeconds()));
            }
            fetchedRecords = consumer.poll(POLL_TIMEOUT).iterator();
            progressNanos = consumer.position(partition) > position ? System.nanoTime() : progressNanos;
        }
        ConsumerRecord<byte[], byte[]> record = fetchedRecords.next();
        return record.offset() < endOffset ? record : null;
    }

    @Override
    public void close() {
        consumer.close();
    }

    /** Omits the headers, to which some mirrors add their own. */
    private static final class RecordDigest {
        final long timestamp;
        final MessageDigest digest;
        long recordCount;
        long nextOffset;

        RecordDigest(long timestamp) {
            this.timestamp = timestamp;
            try {
                digest = MessageDigest.getInstance("SHA-256");
            } catch (GeneralSecurityException exception) {
                throw new IllegalStateException("The JVM lacks SHA-256", exception);
            }
        }

        void addRecord(ConsumerRecord<byte[], byte[]> record) {
            addField(record.key());
            addField(record.value());
            recordCount++;
            nextOffset = record.offset() + 1;
        }

        private void addField(byte @Nullable [] field) {
            digest.update(ByteBuffer.allocate(Integer.BYTES).putInt(0, field == null ? -1 : field.length));
            if (field != null) {
                digest.update(field);
            }
        }

        /** Retention may remove the records between two reads, and a count of 0 would match any partition. */
        String formatFingerprint() {
            return recordCount == 0
                    ? EXPIRED
                    : timestamp + ":" + recordCount + ":" + HexFormat.of().formatHex(digest.digest());
        }
    }
}
