package io.keylane.kafka;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collection;
import java.util.function.IntToLongFunction;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * What a {@link RecordMerger} knows about the keyed records beyond its windows. One scan finds their {@link TimestampBounds}. A second one
 * adds those to a {@link KeyIndex} that the bounds do not rule out, so the index grows with the disorder of the timestamps, not with the
 * backlog. Not thread-safe.
 */
final class BacklogIndex implements AutoCloseable {
    enum Pass {
        TIMESTAMPS,
        KEYS
    }

    /** The ranges to scan, by partition. Most may be empty. */
    record ScanRequest(Pass pass, long[] startOffsets, long[] endOffsets) {
        boolean includesPartition(int partition) {
            return startOffsets[partition] < endOffsets[partition];
        }
    }

    /** With these divisors, the bounds take a quarter of {@code capacityBytes}, and the index on the heap two thirds. */
    private static final int BYTES_PER_RANGE = 192;

    private static final int BYTES_PER_INDEXED_RECORD = 256;
    private static final int MIN_RANGE_COUNT = 16;

    private final IntToLongFunction getWindowEndOffset;
    private final KeyIndex keys;
    private final TimestampBounds[] bounds;
    private final long[] indexedOffsets;
    private final long[] boundedOffsets;
    private long capacityBytes;

    BacklogIndex(int partitionCount, IntToLongFunction getWindowEndOffset, long capacityBytes, Path directory) {
        this.getWindowEndOffset = getWindowEndOffset;
        this.capacityBytes = capacityBytes;
        keys = new KeyIndex(directory, getWindowEndOffset);
        bounds = new TimestampBounds[partitionCount];
        indexedOffsets = new long[partitionCount];
        boundedOffsets = new long[partitionCount];
    }

    void setCapacityBytes(long newCapacityBytes) {
        capacityBytes = newCapacityBytes;
    }

    /** Returns the offset below which {@code pass} needs no record of {@code partition}. */
    long getScannedOffset(Pass pass, int partition) {
        long indexedOffset = Math.max(indexedOffsets[partition], getWindowEndOffset.applyAsLong(partition));
        return pass == Pass.KEYS ? indexedOffset : Math.max(indexedOffset, boundedOffsets[partition]);
    }

    /** {@code record} must not skip any from the scanned offset on. */
    void addRecord(Pass pass, ConsumerRecord<byte[], byte[]> record) {
        int partition = record.partition();
        if (record.key() != null && record.offset() >= getScannedOffset(pass, partition)) {
            if (pass == Pass.KEYS) {
                keys.addRecord(
                        record.key(),
                        new KeyIndex.Location(partition, record.offset(), record.timestamp()),
                        Math.max(1, capacityBytes / BYTES_PER_INDEXED_RECORD));
            } else {
                getBounds(partition).addRecord(record.offset(), record.timestamp());
            }
        }
        advanceOffset(pass, partition, record.offset() + 1);
    }

    /** Declares that {@code pass} has added all records of {@code partition} below {@code nextOffset}. */
    void advanceOffset(Pass pass, int partition, long nextOffset) {
        long[] offsets = pass == Pass.KEYS ? indexedOffsets : boundedOffsets;
        offsets[partition] = Math.max(offsets[partition], nextOffset);
    }

    /** Returns the offset that the index must reach to have all records up to {@code timestamp} whose bounds are known. */
    long findEndOffset(int partition, long timestamp) {
        return getBounds(partition).findEndOffset(getScannedOffset(Pass.KEYS, partition), timestamp);
    }

    ScanRequest createRequest(Pass pass, long[] endOffsets) {
        long[] startOffsets = new long[endOffsets.length];
        Arrays.setAll(startOffsets, partition -> getScannedOffset(pass, partition));
        return new ScanRequest(pass, startOffsets, endOffsets);
    }

    /** Returns the first indexed record of {@code key} beyond each window. */
    Collection<KeyIndex.Location> findNextRecords(byte[] key) {
        return keys.findNextRecords(key).values();
    }

    @Override
    public void close() {
        keys.close();
    }

    /** They are created late, when the open readers have divided the process's budget. */
    private TimestampBounds getBounds(int partition) {
        if (bounds[partition] == null) {
            bounds[partition] = new TimestampBounds(
                    (int) Math.max(MIN_RANGE_COUNT, capacityBytes / BYTES_PER_RANGE / bounds.length));
        }
        return bounds[partition];
    }
}
