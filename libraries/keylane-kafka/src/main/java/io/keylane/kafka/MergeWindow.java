package io.keylane.kafka;

import io.keylane.kafka.client.RecordCursor;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** The next records of one partition of a {@link RecordMerger}, in offset order. */
final class MergeWindow {
    /** {@code sampleIndex} is that of the first sample of end offsets that covers the record, and {@code sampleEpochMillis} its time. */
    record Entry(
            ConsumerRecord<byte[], byte[]> record,
            @Nullable ByteBuffer key,
            long sampleIndex,
            long sampleEpochMillis,
            long largeRecordBytes) {}

    /** All records below this offset were added. */
    long nextOffset;

    /** The first sample that has an offset which was not added, or else the next sample. */
    long sampleIndex;

    private long capacityBytes;
    private final ArrayDeque<Entry> entries = new ArrayDeque<>();
    private long byteCount;

    MergeWindow(long startOffset, long capacityBytes) {
        nextOffset = startOffset;
        this.capacityBytes = capacityBytes;
    }

    void setCapacityBytes(long newCapacityBytes) {
        capacityBytes = newCapacityBytes;
    }

    boolean isFull() {
        return byteCount >= capacityBytes;
    }

    @Nullable
    Entry peekEntry() {
        return entries.peekFirst();
    }

    void addEntry(Entry entry) {
        entries.addLast(entry);
        byteCount += RecordCursor.estimateBytes(entry.record);
    }

    void removeEntry() {
        byteCount -= RecordCursor.estimateBytes(entries.removeFirst().record);
    }
}
