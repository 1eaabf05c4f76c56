package io.keylane.kafka.publish;

import io.keylane.kafka.client.LogScanner;
import io.keylane.kafka.client.RetryLoop;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * One stream's records in partition 0 of the progress topic. Their key is the stream's transactional id. It reads uncommitted batches and
 * their markers, so the open transactions of other streams do not delay it.
 */
final class ProgressLog {
    private static final long INITIAL_RANGE_LENGTH = 128;
    private static final int RANGE_GROWTH_FACTOR = 8;

    /** The marker that has ended a transaction. */
    record Marker(int producerEpoch, boolean isCommit) {}

    /** A progress record, with the producer of its transaction. {@code value} is empty if the record was deleted. */
    record Entry(
            byte[] value,
            long producerId,
            int producerEpoch,
            @Nullable Marker marker) {
        boolean isCommitted() {
            return marker != null && marker.isCommit;
        }
    }

    private final TopicPartition partition;
    private final byte[] key;

    ProgressLog(String topic, String transactionalId) {
        this.partition = new TopicPartition(topic, 0);
        this.key = transactionalId.getBytes(StandardCharsets.UTF_8);
    }

    TopicPartition getPartition() {
        return partition;
    }

    OutputRecord createRecord(byte[] value) {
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
        Map<Long, Marker> nextMarkers = new HashMap<>();
        long end = endOffset;
        for (long length = INITIAL_RANGE_LENGTH; end > 0; length *= RANGE_GROWTH_FACTOR) {
            long start = Math.max(0, end - length);
            for (Entry entry : readBackwards(retries, start, end)) {
                if (entry.marker != null) {
                    nextMarkers.put(entry.producerId, entry.marker);
                    continue;
                }
                Marker marker = nextMarkers.get(entry.producerId);
                if (marker == null || marker.isCommit || !ProgressRecord.isVersion1(entry.value)) {
                    return new Entry(entry.value, entry.producerId, entry.producerEpoch, marker);
                }
            }
            end = start;
        }
        return null;
    }

    /** Returns an entry without a value for each marker, and one without a marker for each of the stream's records. */
    private ArrayDeque<Entry> readBackwards(RetryLoop retries, long startOffset, long endOffset) {
        ArrayDeque<Entry> entries = new ArrayDeque<>();
        ByteBuffer expectedKey = ByteBuffer.wrap(key);
        byte[] empty = {};
        LogScanner.scanBatches(retries, partition, startOffset, endOffset, batch -> {
            if (batch.isControlBatch()) {
                var marker = new Marker(batch.producerEpoch(), LogScanner.isMarker(batch, ControlRecordType.COMMIT));
                entries.addFirst(new Entry(empty, batch.producerId(), batch.producerEpoch(), marker));
            } else {
                for (var record : batch) {
                    if (expectedKey.equals(record.key())) {
                        byte[] value = record.hasValue() ? Utils.toArray(record.value()) : empty;
                        entries.addFirst(new Entry(value, batch.producerId(), batch.producerEpoch(), null));
                    }
                }
            }
            return true;
        });
        return entries;
    }
}
