package io.keylane.kafka;

import io.keylane.api.connector.ConnectorException;
import io.keylane.api.connector.ExpiredRecordException;
import io.keylane.api.connector.RepeatedRecordsException;
import io.keylane.api.connector.Source;
import io.keylane.kafka.client.LogScanner;
import io.keylane.kafka.client.OffsetQuery;
import io.keylane.kafka.client.RetryLoop;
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
import java.util.function.Function;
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
 * this timestamp. The count distinguishes equal records. If Kafka may have removed some of them, the count is 0 and the digest
 * is that of the last record, which must then be unique in a mirror.
 */
final class OffsetFingerprints implements AutoCloseable {
    /** No committed record has ever preceded the offset. */
    private static final String START = "start";

    /** How far before an offset the first copy of a later duplicate is searched. */
    private static final int DUPLICATE_LOOKBACK_OFFSETS = 100_000;

    private static final int FETCH_BYTES = 64 << 10;
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
    private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(60);

    private final KafkaConsumer<byte[], byte[]> consumer;
    private final SharedClients clients;
    private final TopicPartition partition;
    private Iterator<ConsumerRecord<byte[], byte[]>> fetchedRecords = Collections.emptyIterator();

    OffsetFingerprints(ClientProperties properties, TopicPartition partition) {
        this.partition = partition;
        clients = SharedClients.forProperties(properties);
        Map<String, Object> config = new HashMap<>(properties.createConsumerConfig());
        config.put(ConsumerConfig.CLIENT_ID_CONFIG, "keylane-fingerprint-" + partition);
        consumer = new KafkaConsumer<>(config);
        consumer.assign(List.of(partition));
    }

    String computeFingerprint(long offset) {
        long startOffset = getStartOffset();
        long endOffset = getEndOffset(OffsetQuery.Target.HIGH_WATERMARK);
        if (offset > endOffset) {
            throw new ConnectorException(
                    "%s ends at offset=%d, before offset=%d".formatted(partition, endOffset, offset));
        }
        ConsumerRecord<byte[], byte[]> last = findLastRecord(startOffset, offset);
        if (last == null && startOffset > 0) {
            return Source.EXPIRED_FINGERPRINT;
        } else if (!hasAllOffsets(last == null ? 0 : last.offset(), offset)) {
            throw new ConnectorException(
                    "Kafka has removed the last records before offset=%d of %s, as compaction does. Let the job catch up with the topic"
                            .formatted(offset, partition));
        } else if (last == null) {
            return START;
        }
        var digest = new RecordDigest(last.timestamp());
        long precedingOffset = Math.max(0, readRecords(digest, Long.MAX_VALUE, offset) - 1);
        return digest.recordCount > 0 && precedingOffset >= getStartOffset() && hasAllOffsets(precedingOffset, offset)
                ? digest.formatFingerprint(digest.recordCount)
                : formatSingleRecord(last);
    }

    long findOffset(String fingerprint) {
        long startOffset = getStartOffset();
        long endOffset = getEndOffset(OffsetQuery.Target.LAST_STABLE);
        if (fingerprint.equals(Source.EXPIRED_FINGERPRINT)) {
            throw new ConnectorException("its earlier records had expired when the savepoint was taken");
        } else if (fingerprint.equals(START) && startOffset > 0) {
            throw new ConnectorException("the job has read no record, but those of %s before offset=%d have expired"
                    .formatted(partition, startOffset));
        }
        long offset;
        try {
            offset = fingerprint.equals(START) ? 0 : findRecords(fingerprint, endOffset);
        } catch (AmbiguousFingerprintException exception) {
            throw new ConnectorException(String.valueOf(exception.getMessage()));
        }
        requireNoDuplicates(Math.max(startOffset, offset - DUPLICATE_LOOKBACK_OFFSETS), offset, endOffset);
        return offset;
    }

    long findRecord(String fingerprint) {
        if (fingerprint.equals(Source.EXPIRED_FINGERPRINT) || fingerprint.equals(START)) {
            throw new ConnectorException("fingerprint='%s' identifies no record".formatted(fingerprint));
        }
        long endOffset = getEndOffset(OffsetQuery.Target.LAST_STABLE);
        try {
            return findRecords(fingerprint, endOffset) - 1;
        } catch (AmbiguousFingerprintException exception) {
            return -1;
        } catch (ConnectorException exception) {
            long timestamp = Long.parseLong(fingerprint.split(":", 2)[0]);
            long startOffset = getStartOffset();
            seekOffset(startOffset);
            ConsumerRecord<byte[], byte[]> first = readRecord(endOffset);
            if (first == null || first.timestamp() > timestamp) {
                throw new ExpiredRecordException(
                        "%s. It begins after them, at offset=%d".formatted(exception.getMessage(), startOffset));
            }
            throw exception;
        }
    }

    /** Returns the offset after the records of {@code fingerprint}. */
    private long findRecords(String fingerprint, long endOffset) throws AmbiguousFingerprintException {
        String[] fields = fingerprint.split(":", 3);
        long timestamp = Long.parseLong(fields[0]);
        long recordCount = Long.parseLong(fields[1]);
        long offset = -1;
        boolean hasTimestamp = false;
        if (recordCount == 0) {
            offset = findUniqueRecord(fingerprint, timestamp, endOffset);
        } else {
            var digest = new RecordDigest(timestamp);
            readRecords(digest, recordCount, endOffset);
            hasTimestamp = digest.recordCount > 0;
            if (digest.formatFingerprint(digest.recordCount).equals(fingerprint)) {
                offset = digest.nextOffset;
            }
        }
        if (offset < 0) {
            String message = ("topic '%s' lacks the savepoint's last %d records, which have the timestamp %s."
                            + " It is behind the savepoint, or is no mirror with the same partitions, timestamps, keys and values")
                    .formatted(partition.topic(), Math.max(1, recordCount), Instant.ofEpochMilli(timestamp));
            if (hasTimestamp) {
                throw new AmbiguousFingerprintException(message);
            }
            throw new ConnectorException(message);
        }
        return offset;
    }

    /** Returns the offset after that record, or -1. */
    private long findUniqueRecord(String fingerprint, long timestamp, long endOffset)
            throws AmbiguousFingerprintException {
        long offset = -1;
        seekTimestamp(timestamp, endOffset);
        for (var record = readRecord(endOffset); record != null; record = readRecord(endOffset)) {
            if (record.timestamp() == timestamp && formatSingleRecord(record).equals(fingerprint)) {
                if (offset >= 0) {
                    throw new AmbiguousFingerprintException(
                            "%s has the savepoint's last record twice, before offset=%d and offset=%d"
                                    .formatted(partition, offset, record.offset() + 1));
                }
                offset = record.offset() + 1;
            }
        }
        return offset;
    }

    private void requireNoDuplicates(long firstOffset, long offset, long endOffset) {
        var resumptions = new ProducerResumptions(partition, endOffset, scanner -> runRequests(scanner::advanceRanges));
        var detector = new DuplicateDetector(endOffset - firstOffset, offset, resumptions);
        seekOffset(firstOffset);
        for (var record = readRecord(endOffset); record != null; record = readRecord(endOffset)) {
            if (detector.addRecord(record)) {
                throw new RepeatedRecordsException(
                        ("%s has the savepoint's position at offset=%d, but repeats a sequence of one or more records at offset=%d, as a mirror"
                                        + " without exactly-once delivery does. Unless the original has these duplicates too, the job would apply them twice")
                                .formatted(partition, offset, record.offset()),
                        offset);
            }
        }
    }

    /** Returns whether each offset of the range still has a marker or a record, committed or not. */
    private boolean hasAllOffsets(long firstOffset, long endOffset) {
        long[] nextOffset = {firstOffset};
        var scanner = new LogScanner(FETCH_BYTES);
        scanner.addRange(partition, firstOffset, endOffset, batch -> {
            if (batch.isControlBatch()) {
                nextOffset[0] += batch.baseOffset() == nextOffset[0] ? 1 : 0;
            } else {
                batch.forEach(record -> nextOffset[0] += record.offset() == nextOffset[0] ? 1 : 0);
            }
            return nextOffset[0] >= batch.nextOffset();
        });
        for (boolean isUnfinished = true; isUnfinished; ) {
            isUnfinished = runRequests(scanner::advanceRanges);
        }
        return nextOffset[0] >= endOffset;
    }

    private long getStartOffset() {
        return Objects.requireNonNull(
                consumer.beginningOffsets(List.of(partition)).get(partition));
    }

    private long getEndOffset(OffsetQuery.Target target) {
        return Objects.requireNonNull(
                runRequests(retries -> OffsetQuery.listOffsets(retries, List.of(partition), target))
                        .get(partition));
    }

    private <T> T runRequests(Function<RetryLoop, T> requests) {
        return clients.runRequests("read " + partition, retries -> {
            retries.getClient().watchTopic(partition.topic());
            return requests.apply(retries);
        });
    }

    private static String formatSingleRecord(ConsumerRecord<byte[], byte[]> record) {
        var digest = new RecordDigest(record.timestamp());
        digest.addRecord(record);
        return digest.formatFingerprint(0);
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

    /**
     * Adds the first {@code maxCount} records below {@code endOffset} that have the timestamp of {@code digest}. Returns the offset at which
     * the search began.
     */
    private long readRecords(RecordDigest digest, long maxCount, long endOffset) {
        long firstOffset = seekTimestamp(digest.timestamp, endOffset);
        ConsumerRecord<byte[], byte[]> record;
        while (digest.recordCount < maxCount && (record = readRecord(endOffset)) != null) {
            if (record.timestamp() == digest.timestamp) {
                digest.addRecord(record);
            }
        }
        return firstOffset;
    }

    /** Moves to the first record with at least {@code timestamp}, or else to {@code endOffset}, and returns that offset. */
    private long seekTimestamp(long timestamp, long endOffset) {
        OffsetAndTimestamp first = consumer.offsetsForTimes(Map.of(partition, Math.max(0, timestamp)))
                .get(partition);
        long offset = first == null ? endOffset : first.offset();
        seekOffset(offset);
        return offset;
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

    /** The partition may have the fingerprint's last record: it has a duplicate, or differs in other records with its timestamp. */
    private static final class AmbiguousFingerprintException extends Exception {
        private static final long serialVersionUID = 1;

        AmbiguousFingerprintException(String message) {
            super(message);
        }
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

        String formatFingerprint(long count) {
            return timestamp + ":" + count + ":" + HexFormat.of().formatHex(digest.digest());
        }
    }
}
