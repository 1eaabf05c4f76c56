package io.keylane.kafka;

import io.keylane.kafka.client.RecordCursor;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** The next records of one partition of a {@link RecordMerger}, in offset order. */
final class MergeWindow {
    /** The default {@code delivery.timeout.ms}: a correct timestamp is at most this much earlier than those before it in its partition. */
    private static final long MAX_APPEND_DELAY_MILLIS = 120_000;

    /** Why a timestamp that is ahead of most others in its window counts all the same. */
    enum Trust {
        NONE,

        /** A default partitioner has moved the key to this partition. */
        IF_DEFAULT_PARTITIONER,

        /** The record was written during the merge, or to an added partition. */
        ALWAYS
    }

    /** {@code sampleIndex} is that of the first sample of end offsets that covers the record. */
    record Entry(
            ConsumerRecord<byte[], byte[]> record,
            @Nullable ByteBuffer key,
            long sampleIndex,
            Trust trust,
            long largeRecordBytes) {
        /** Returns whether a delay of a record with {@code earlierTimestamp} is the likelier cause of their order than this timestamp. */
        boolean isTrusted(boolean hasOnlyDefaultPartitioners, long earlierTimestamp) {
            return (trust == Trust.ALWAYS || (trust == Trust.IF_DEFAULT_PARTITIONER && hasOnlyDefaultPartitioners))
                    && record.timestamp() - MAX_APPEND_DELAY_MILLIS <= earlierTimestamp;
        }
    }

    /** All records below this offset were added. */
    long nextOffset;

    /** The first sample that has an offset which was not added, or else the next sample. */
    long sampleIndex;

    private long capacityBytes;
    private final ArrayDeque<Entry> entries = new ArrayDeque<>();
    private long byteCount;

    /** Additional capacity, until the first entry is removed. */
    private long extensionBytes;

    private long medianTimestamp;

    /** The number of additions and removals after which {@code medianTimestamp} is computed again. */
    private long medianValidityCount;

    MergeWindow(long startOffset, long capacityBytes) {
        nextOffset = startOffset;
        this.capacityBytes = capacityBytes;
    }

    void setCapacityBytes(long newCapacityBytes) {
        capacityBytes = newCapacityBytes;
    }

    boolean isFull() {
        return byteCount >= capacityBytes + extensionBytes;
    }

    /** Returns the size beyond {@code capacityBytes} that the window has or may reach. */
    long getExcessBytes() {
        return Math.max(extensionBytes, byteCount - capacityBytes);
    }

    boolean isExtended() {
        return extensionBytes > 0;
    }

    void setExtensionBytes(long newExtensionBytes) {
        extensionBytes = newExtensionBytes;
        medianValidityCount = 0;
    }

    @Nullable
    Entry peekEntry() {
        return entries.peekFirst();
    }

    void addEntry(Entry entry) {
        entries.addLast(entry);
        byteCount += RecordCursor.estimateBytes(entry.record);
        medianValidityCount--;
    }

    Entry removeEntry() {
        Entry entry = entries.removeFirst();
        byteCount -= RecordCursor.estimateBytes(entry.record);
        medianValidityCount--;
        extensionBytes = 0;
        return entry;
    }

    /**
     * Returns the time by which the window, which must not be empty, is merged: the timestamp of its first record. A full window has
     * unknown records behind it, so a future timestamp must not delay it. But a correct one is also ahead of the records that an
     * outage has delayed, so a trusted one counts.
     */
    long getOrderTimestamp(boolean hasOnlyDefaultPartitioners) {
        Entry head = entries.getFirst();
        long timestamp = head.record.timestamp();
        if (!isFull() || timestamp <= getMedianTimestamp()) {
            return timestamp;
        }
        return head.isTrusted(hasOnlyDefaultPartitioners, medianTimestamp) ? timestamp : medianTimestamp;
    }

    /** Returns whether a record beyond the window may have been acknowledged before {@code timestamp}, if all clocks are correct. */
    boolean mayHideEarlierRecord(long timestamp) {
        return isFull() && entries.getLast().record.timestamp() <= timestamp;
    }

    /** The window must not be empty. */
    long getMedianTimestamp() {
        if (medianValidityCount <= 0) {
            medianTimestamp = entries.stream()
                    .mapToLong(entry -> entry.record.timestamp())
                    .sorted()
                    .toArray()[entries.size() / 2];
            medianValidityCount = 1L + entries.size() / 4;
        }
        return medianTimestamp;
    }
}
