package io.keylane.kafka.publish;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.kafka.client.LogScanner;
import io.keylane.kafka.client.RetryLoop;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * One stream's records in partition 0 of the progress topic. Their key is the stream's transactional id. It reads uncommitted batches and
 * their markers, so the open transactions of other streams do not delay it.
 *
 * <p>Compaction removes aborted records. A takeover that must abort a record whose output may be committed first stores a
 * <b>replacement</b> outside any transaction. Its key is the transactional id, {@code @} and the offset of the replaced record, and its
 * value is that record's producer id and epoch, followed by a progress record. It is valid until the stream has a record at a higher offset.
 */
final class ProgressLog {
    private static final long INITIAL_RANGE_LENGTH = 128;
    private static final int RANGE_GROWTH_FACTOR = 8;

    private static final String REPLACEMENT_SEPARATOR = "@";

    /** A progress record, with the producer of its transaction. {@code value} is empty if the record was deleted. */
    record Entry(
            byte[] value,
            long offset,
            long timestamp,
            long producerId,
            int producerEpoch,
            @Nullable TransactionMarker marker) {
        boolean isCommitted() {
            return marker != null && marker.isCommit();
        }

        /** A marker with a later epoch belongs to a later transaction, since Kafka has omitted that of this one. */
        boolean isAborted() {
            return marker != null
                    && marker.type() == TransactionMarker.Type.ABORT
                    && marker.producerEpoch() == producerEpoch + 1;
        }
    }

    private final TopicPartition partition;
    private final String transactionalId;

    ProgressLog(String topic, String transactionalId) {
        this.partition = new TopicPartition(topic, 0);
        this.transactionalId = transactionalId;
    }

    TopicPartition getPartition() {
        return partition;
    }

    OutputRecord createRecord(ProgressRecord record) {
        return createRecord(transactionalId, record.encodeRecord());
    }

    OutputRecord createReplacement(Entry entry, ProgressRecord record) {
        ByteWriter value = new ByteWriter();
        value.writeLong(entry.producerId);
        value.writeInt(entry.producerEpoch);
        value.writeBytes(record.encodeRecord());
        return createRecord(transactionalId + REPLACEMENT_SEPARATOR + entry.offset, value.toByteArray());
    }

    static OutputRecord createRecord(String keyText, byte[] value) {
        byte[] key = Utils.utf8(keyText);
        OutputRecord record = new OutputRecord();
        record.resetRecord(ByteBuffer.allocate(key.length + value.length)
                .put(key)
                .put(value)
                .array());
        record.setKey(0, key.length);
        record.setValue(key.length, value.length);
        return record;
    }

    /**
     * Returns the last record below the confirmed {@code endOffset}, except aborted ones of version 1, or null. It reads growing
     * ranges from the end, so that the time does not depend on the uncompacted size.
     */
    @Nullable
    Entry findLastEntry(RetryLoop retries, long endOffset) {
        Map<Long, TransactionMarker> nextMarkers = new HashMap<>();
        List<Entry> candidates = new ArrayList<>();
        long end = endOffset;
        for (long length = INITIAL_RANGE_LENGTH; end > 0; length *= RANGE_GROWTH_FACTOR) {
            long start = Math.max(0, end - length);
            Entry entry = findLastEntry(retries, start, end, nextMarkers, candidates);
            if (entry != null) {
                candidates.add(entry);
                break;
            }
            end = start;
        }
        return selectLastEntry(candidates);
    }

    /** Of equal offsets it returns the first, which is the replacement. */
    private static @Nullable Entry selectLastEntry(List<Entry> candidates) {
        return candidates.stream()
                .reduce((first, second) -> second.offset > first.offset ? second : first)
                .orElse(null);
    }

    /**
     * Searches one range, in memory that does not depend on its number of markers. Adds the stream's replacements to {@code
     * replacements}.
     *
     * @param nextMarkers each producer's first marker from {@code endOffset} on; afterwards from {@code startOffset} on
     */
    private @Nullable Entry findLastEntry(
            RetryLoop retries,
            long startOffset,
            long endOffset,
            Map<Long, TransactionMarker> nextMarkers,
            List<Entry> replacements) {
        Map<Long, TransactionMarker> firstMarkers = new HashMap<>();
        Map<Long, Entry> openEntries = new HashMap<>();
        ArrayDeque<Entry> lastEntry = new ArrayDeque<>();
        BiConsumer<Entry, @Nullable TransactionMarker> closeEntry = (entry, marker) -> {
            if ((marker == null || marker.isCommit() || !ProgressRecord.isVersion1(entry.value))
                    && (lastEntry.isEmpty() || entry.offset > lastEntry.getFirst().offset)) {
                lastEntry.clear();
                lastEntry.add(new Entry(
                        entry.value, entry.offset, entry.timestamp, entry.producerId, entry.producerEpoch, marker));
            }
        };
        String replacementPrefix = transactionalId + REPLACEMENT_SEPARATOR;
        LogScanner.scanBatches(retries, partition, startOffset, endOffset, batch -> {
            if (batch.isControlBatch()) {
                firstMarkers.computeIfAbsent(batch.producerId(), unused -> TransactionMarker.parseBatch(batch));
                Entry entry = openEntries.remove(batch.producerId());
                if (entry != null) {
                    closeEntry.accept(entry, TransactionMarker.parseBatch(batch));
                }
                return true;
            }
            for (var record : batch) {
                String key = record.hasKey() ? Utils.utf8(record.key()) : "";
                if (key.equals(transactionalId)) {
                    byte[] value = record.hasValue() ? Utils.toArray(record.value()) : new byte[0];
                    openEntries.put(
                            batch.producerId(),
                            new Entry(
                                    value,
                                    batch.baseOffset(),
                                    batch.maxTimestamp(),
                                    batch.producerId(),
                                    batch.producerEpoch(),
                                    null));
                } else if (key.startsWith(replacementPrefix) && record.hasValue()) {
                    var value = new ByteReader(Utils.toArray(record.value()));
                    long producerId = value.readLong();
                    int producerEpoch = value.readInt();
                    long offset = Long.parseLong(key.substring(replacementPrefix.length()));
                    replacements.add(new Entry(
                            value.readBytes(value.getRemainingBytes()),
                            offset,
                            record.timestamp(),
                            producerId,
                            producerEpoch,
                            null));
                }
            }
            return true;
        });
        openEntries.forEach((producerId, entry) -> closeEntry.accept(entry, nextMarkers.get(producerId)));
        nextMarkers.putAll(firstMarkers);
        return lastEntry.peekFirst();
    }
}
