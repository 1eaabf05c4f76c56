package io.keylane.kafka;

import io.keylane.api.connector.PartitionOffset;
import io.keylane.kafka.client.FetchedRecords;
import io.keylane.kafka.client.RecordCursor;
import java.util.ArrayDeque;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/**
 * The fetched records of one partition that are not in its {@link MergeWindow} yet. Kafka returns whole batches, so no request bounds
 * their size. The reader therefore evicts responses, and fetches them again.
 *
 * <p>Thread ownership: the task's thread.
 */
final class MergeBuffer implements AutoCloseable {
    /** An estimate for a cursor and its decompressor. */
    private static final int CURSOR_BYTES = 128 << 10;

    private static final int RESPONSE_OVERHEAD_BYTES = 1024;

    /** They precede the undecoded records of {@code responses}. */
    private final ArrayDeque<ConsumerRecord<byte[], byte[]>> decodedRecords = new ArrayDeque<>();

    private final ArrayDeque<FetchedRecords> responses = new ArrayDeque<>();
    private long decodedCapacityBytes;
    private long decodedBytes;
    private long responseBytes;

    /** Reads the first response. */
    private @Nullable RecordCursor cursor;

    /** The position after the decoded records, and the leader epoch of the batch before it, or -1. */
    private long decodedOffset;

    private int decodedLeaderEpoch;

    /** The position after the last response. */
    private long fetchedOffset;

    /** Set by an eviction, until there is capacity for the records that it has dropped. */
    private boolean isFetchPaused;

    MergeBuffer(PartitionOffset start, long decodedCapacityBytes) {
        this.decodedCapacityBytes = decodedCapacityBytes;
        decodedOffset = start.offset();
        decodedLeaderEpoch = start.generation() - 1;
        fetchedOffset = start.offset();
    }

    void setDecodedCapacityBytes(long capacityBytes) {
        decodedCapacityBytes = capacityBytes;
    }

    /** Ignores a response that does not contain {@code fetchedOffset}: it was requested before an eviction, or repeats one that was. */
    void addResponse(FetchedRecords response) {
        if (response.getStartOffset() <= fetchedOffset && fetchedOffset < response.getNextOffset()) {
            response.copyBatches();
            responses.add(response);
            responseBytes += response.getByteCount() + RESPONSE_OVERHEAD_BYTES;
            fetchedOffset = response.getNextOffset();
        }
    }

    /**
     * Returns the next record, or null if all records below {@link #getDecodedOffset} were removed and no other is available. A response
     * that ends after {@code maxOffset} is not decoded, because a record that the window cannot take would stay outside all bounds.
     */
    @Nullable
    ConsumerRecord<byte[], byte[]> peekRecord(long maxOffset) {
        if (decodedRecords.isEmpty() && !decodeRecord(Long.MAX_VALUE, maxOffset)) {
            isFetchPaused = false;
        }
        return decodedRecords.peekFirst();
    }

    /** Drops all records. Fetches must resume at {@code offset}; {@code leaderEpoch} is that of the batch before it. */
    void rewindOffset(long offset, int leaderEpoch) {
        close();
        responses.clear();
        responseBytes = 0;
        decodedRecords.clear();
        decodedBytes = 0;
        decodedOffset = offset;
        decodedLeaderEpoch = leaderEpoch;
        fetchedOffset = offset;
        isFetchPaused = false;
    }

    void removeRecord() {
        decodedBytes -= RecordCursor.estimateBytes(decodedRecords.removeFirst());
        isFetchPaused &= decodedBytes > decodedCapacityBytes / 2;
    }

    /** Decodes up to {@code decodedCapacityBytes} and drops all responses. Returns whether fetches must resume at {@link #getDecodedOffset}. */
    boolean evictResponses() {
        boolean hasCapacity = true;
        while (hasCapacity) {
            hasCapacity = decodeRecord(decodedCapacityBytes - decodedBytes, Long.MAX_VALUE);
        }
        close();
        responses.clear();
        responseBytes = 0;
        isFetchPaused = decodedOffset < fetchedOffset;
        fetchedOffset = decodedOffset;
        return isFetchPaused;
    }

    /** Returns whether the partition should be fetched, if it may keep {@code shareBytes} of responses. */
    boolean needsFetch(long shareBytes) {
        return !isFetchPaused && responseBytes < shareBytes;
    }

    /** Returns the memory that an eviction frees. */
    long getRetainedBytes() {
        return responseBytes + (cursor == null ? 0 : CURSOR_BYTES);
    }

    long getDecodedOffset() {
        return decodedOffset;
    }

    int getDecodedLeaderEpoch() {
        return decodedLeaderEpoch;
    }

    @Override
    public void close() {
        if (cursor != null) {
            cursor.close();
            cursor = null;
        }
    }

    /** Returns false if there is no record, or if it exceeds {@code maxBytes}. The cursor has then passed it, so an eviction must follow. */
    private boolean decodeRecord(long maxBytes, long maxOffset) {
        while (!responses.isEmpty() && responses.getFirst().getNextOffset() <= maxOffset) {
            if (cursor == null) {
                cursor = new RecordCursor();
                cursor.openRecords(responses.getFirst());
            }
            ConsumerRecord<byte[], byte[]> record = cursor.readRecord();
            if (record == null) {
                closeResponse();
            } else if (record.offset() >= decodedOffset) {
                long byteCount = RecordCursor.estimateBytes(record);
                if (byteCount > maxBytes) {
                    return false;
                }
                decodedRecords.add(record);
                decodedBytes += byteCount;
                decodedOffset = record.offset() + 1;
                decodedLeaderEpoch = record.leaderEpoch().orElse(-1);
                return true;
            }
        }
        return false;
    }

    private void closeResponse() {
        FetchedRecords response = responses.removeFirst();
        responseBytes -= response.getByteCount() + RESPONSE_OVERHEAD_BYTES;
        decodedOffset = response.getNextOffset();
        decodedLeaderEpoch = response.getLastLeaderEpoch();
        close();
    }
}
