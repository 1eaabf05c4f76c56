package io.keylane.kafka;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;

/**
 * Finds the next record of a key in each partition. Keys are 64-bit hashes; a collision makes two keys wait for each other.
 *
 * <p>It consists of hash tables of a fixed size, so that no call copies one. Each is as large as the others together, and is dropped
 * when all its records are passed. Only those of the minimum size, at most two, are on the heap. Not thread-safe.
 */
final class KeyIndex implements AutoCloseable {
    record Location(int partition, long offset, long timestamp) {}

    private final Path directory;
    private final IntToLongFunction getStartOffset;
    private final List<Segment> segments = new ArrayList<>();

    /** {@code getStartOffset} returns the offset below which the records of a partition are passed. It never decreases. */
    KeyIndex(Path directory, IntToLongFunction getStartOffset) {
        this.directory = directory;
        this.getStartOffset = getStartOffset;
    }

    /** The offsets of a partition must ascend. A new table holds at least {@code minCapacity} records. */
    void addRecord(byte[] key, Location location, long minCapacity) {
        if (segments.isEmpty() || segments.get(segments.size() - 1).isFull()) {
            removePassedSegments();
            long capacity =
                    segments.stream().mapToLong(segment -> segment.capacity).sum();
            segments.add(new Segment(Math.max(minCapacity, capacity), capacity <= minCapacity));
        }
        segments.get(segments.size() - 1).addRecord(KeyPlacement.computeLongHash(key), location);
    }

    /** Returns the first record of {@code key} that is not passed, by partition. */
    Map<Integer, Location> findNextRecords(byte[] key) {
        removePassedSegments();
        Map<Integer, Location> locationsByPartition = new HashMap<>();
        if (!segments.isEmpty()) {
            long hash = KeyPlacement.computeLongHash(key);
            segments.forEach(segment -> segment.findNextRecords(hash, locationsByPartition));
        }
        return locationsByPartition;
    }

    @Override
    public void close() {
        segments.forEach(segment -> segment.storage.close());
        segments.clear();
    }

    private void removePassedSegments() {
        for (int index = segments.size() - 1; index >= 0; index--) {
            if (segments.get(index).isFull() && segments.get(index).isPassed()) {
                segments.remove(index).storage.close();
            }
        }
    }

    /**
     * Slots with linear probing, one for each key and partition, followed by their linked lists of entries. A slot has the hash, the
     * partition, and the storage indexes of its first and last entry. An entry has the offset, the timestamp and the index of the next
     * one. The index 0 stands for none.
     */
    private final class Segment {
        private static final int SLOT_LENGTH = 4;
        private static final int HASH = 0;
        private static final int PARTITION = 1;
        private static final int FIRST_ENTRY = 2;
        private static final int LAST_ENTRY = 3;

        private static final int ENTRY_LENGTH = 3;
        private static final int OFFSET = 0;
        private static final int TIMESTAMP = 1;
        private static final int NEXT_ENTRY = 2;

        final long capacity;
        final IndexStorage storage;
        private final long slotCount;
        private final Map<Integer, Long> lastOffsetsByPartition = new HashMap<>();
        private final long[] slot = new long[SLOT_LENGTH];
        private final long[] entry = new long[ENTRY_LENGTH];
        private long recordCount;

        Segment(long capacity, boolean isOnHeap) {
            this.capacity = capacity;
            slotCount = 2 * capacity;
            long length = slotCount * SLOT_LENGTH + capacity * ENTRY_LENGTH;
            storage = isOnHeap ? new IndexStorage.InMemory(length) : new IndexStorage.InFile(directory, length);
        }

        boolean isFull() {
            return recordCount == capacity;
        }

        boolean isPassed() {
            var lastOffsets = lastOffsetsByPartition.entrySet().iterator();
            while (lastOffsets.hasNext()) {
                Map.Entry<Integer, Long> last = lastOffsets.next();
                if (last.getValue() >= getStartOffset.applyAsLong(last.getKey())) {
                    return false;
                }
                lastOffsets.remove();
            }
            return true;
        }

        void addRecord(long hash, Location location) {
            long entryIndex = slotCount * SLOT_LENGTH + recordCount++ * ENTRY_LENGTH;
            storage.writeValues(entryIndex, location.offset, location.timestamp, 0);
            lastOffsetsByPartition.put(location.partition, location.offset);
            long probeCount = 0;
            while (readSlot(hash, probeCount) && (slot[HASH] != hash || slot[PARTITION] != location.partition)) {
                probeCount++;
            }
            boolean isListEmpty = slot[FIRST_ENTRY] == 0;
            if (!isListEmpty) {
                storage.writeValues(slot[LAST_ENTRY] + NEXT_ENTRY, entryIndex);
            }
            storage.writeValues(
                    getSlotIndex(hash, probeCount),
                    hash,
                    location.partition,
                    isListEmpty ? entryIndex : slot[FIRST_ENTRY],
                    entryIndex);
        }

        /** Adds the partitions that {@code locationsByPartition} lacks, and unlinks passed entries. */
        void findNextRecords(long hash, Map<Integer, Location> locationsByPartition) {
            for (long probeCount = 0; readSlot(hash, probeCount); probeCount++) {
                int partition = (int) slot[PARTITION];
                if (slot[HASH] != hash || locationsByPartition.containsKey(partition)) {
                    continue;
                }
                long entryIndex = slot[FIRST_ENTRY];
                while (entryIndex != 0) {
                    storage.readValues(entryIndex, entry);
                    if (entry[OFFSET] >= getStartOffset.applyAsLong(partition)) {
                        locationsByPartition.put(partition, new Location(partition, entry[OFFSET], entry[TIMESTAMP]));
                        break;
                    }
                    entryIndex = entry[NEXT_ENTRY];
                }
                if (entryIndex != slot[FIRST_ENTRY]) {
                    storage.writeValues(getSlotIndex(hash, probeCount) + FIRST_ENTRY, entryIndex);
                }
            }
        }

        /** Returns whether the slot is in use. */
        private boolean readSlot(long hash, long probeCount) {
            storage.readValues(getSlotIndex(hash, probeCount), slot);
            return slot[LAST_ENTRY] != 0;
        }

        private long getSlotIndex(long hash, long probeCount) {
            return (Math.floorMod(hash, slotCount) + probeCount) % slotCount * SLOT_LENGTH;
        }
    }
}
