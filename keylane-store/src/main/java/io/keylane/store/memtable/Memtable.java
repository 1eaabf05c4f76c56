package io.keylane.store.memtable;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.protocol.format.EntryCursor;
import io.keylane.store.key.Keys;
import io.keylane.store.key.SortedCursor;
import java.util.Arrays;

/**
 * The entries that one shard received since its last flush, with a hash index for lookups. The key order is computed
 * only on demand, separately for each first key byte, so a scan of timers or of one state sorts nothing else.
 *
 * <p>One thread at a time appends. Any thread may read concurrently, until {@link #recycleMemory}.
 */
public final class Memtable {
    /** First key bytes from this number minus one on share the last partition. */
    private static final int PARTITION_COUNT = 8;

    private static final int FIXED_MEMORY_BYTES = 640;

    private final EntryArena arena;
    private final HashIndex hashIndex;
    private final AppendOrder appendOrder = new AppendOrder();
    private final LazySortedIndex[] partitions = new LazySortedIndex[PARTITION_COUNT];
    private final Size expectedSize;

    /** Consumes the results of prefetching loads, which the compiler would otherwise remove. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSink;

    /** The number of distinct keys, and of entries. */
    public record Size(int keyCount, int entryCount) {
        public static final Size ZERO = new Size(0, 0);
    }

    /** The first entry allocates the indexes for somewhat more than {@code expectedSize}, because growing is costly. */
    public Memtable(ChunkPool pool, Size expectedSize) {
        this.expectedSize = expectedSize;
        arena = new EntryArena(pool);
        hashIndex = new HashIndex(arena);
        Arrays.setAll(partitions, index -> new LazySortedIndex(arena, appendOrder, index));
    }

    /** Copies {@code entries}, which {@code segment} has parsed. */
    public void appendSegment(byte[] entries, ParsedSegment segment) {
        int count = segment.entryCount;
        if (count > 0 && appendOrder.getPublishedCount() == 0) {
            hashIndex.ensureCapacity(expectedSize.keyCount() + expectedSize.keyCount() / 4);
            appendOrder.ensureCapacity(expectedSize.entryCount() + expectedSize.entryCount() / 4);
        }
        hashIndex.ensureCapacity(count);
        appendOrder.ensureCapacity(count);
        prefetchSink = prefetchKeys(segment.hashes, count);
        arena.appendEntries(entries, segment.endOffsets, count, segment.addresses);
        for (int index = 0; index < count; index++) {
            hashIndex.putAddress(segment.hashes[index], segment.addresses[index]);
        }
        appendOrder.appendEntries(segment.addresses, segment.partitions, count);
    }

    /** These independent loads overlap their cache misses, which the insertions would take one after another. */
    private long prefetchKeys(long[] hashes, int count) {
        long sum = 0;
        for (int index = 0; index < count; index++) {
            sum += hashIndex.prefetchSlot(hashes[index]);
        }
        for (int index = 0; index < count; index++) {
            sum += hashIndex.prefetchEntry(hashes[index]);
        }
        return sum;
    }

    /** Loads all entries into the CPU cache in address order, before a flush reads them in key order. */
    public void prefetchAllEntries() {
        prefetchSink = arena.prefetchChunks();
    }

    /** The first of two steps that load what {@link #readCell} needs. The caller must consume the result. */
    public long prefetchSlot(long hash) {
        return hashIndex.prefetchSlot(hash);
    }

    /** The second step. */
    public long prefetchEntry(long hash) {
        return hashIndex.prefetchEntry(hash);
    }

    /** Appends the key's cell, which may be a tombstone, and returns whether there is one. */
    public boolean readCell(long hash, byte[] key, int offset, int length, ByteWriter cells) {
        int address = hashIndex.findAddress(hash, key, offset, length);
        if (address == HashIndex.ABSENT) {
            return false;
        }
        ByteReader reader = arena.openEntry(address, new ByteReader(Keys.EMPTY));
        EntryCursor entry = new EntryCursor();
        entry.readEntry(reader);
        cells.writeBytes(reader.getArray(), entry.getCellOffset(), entry.getCellLength());
        return true;
    }

    /** Returns the entries from {@code fromKey} on. Those from {@code toKey} on, unless it is empty, may be omitted. */
    public SortedCursor openCursor(byte[] fromKey, byte[] toKey) {
        int lastPartition = PARTITION_COUNT - 1;
        if (toKey.length > 0) {
            boolean isPartitionStart = toKey.length == 1 && toKey[0] != 0;
            lastPartition = getPartition(isPartitionStart ? toKey[0] - 1 : toKey[0]);
        }
        return new Cursor(fromKey, lastPartition);
    }

    /** For the appending thread, or after the last append. */
    public Size getSize() {
        return new Size(hashIndex.getKeyCount(), appendOrder.getPublishedCount());
    }

    /** Includes the key order, as if all partitions were sorted. For the appending thread, or after the last append. */
    public long getMemoryBytes() {
        return FIXED_MEMORY_BYTES
                + arena.getAllocatedBytes()
                + hashIndex.getMemoryBytes()
                + appendOrder.getMemoryBytes()
                + (long) Integer.BYTES * hashIndex.getKeyCount();
    }

    public void recycleMemory() {
        arena.recycleChunks();
    }

    static int getPartition(int firstKeyByte) {
        return Math.min(firstKeyByte & 0xff, PARTITION_COUNT - 1);
    }

    private final class Cursor extends SortedCursor {
        private final ByteReader reader = new ByteReader(Keys.EMPTY);
        private final EntryCursor entry = new EntryCursor();
        private final int lastPartition;
        private int partition;
        private int[] addresses;
        private int nextIndex;

        Cursor(byte[] fromKey, int lastPartition) {
            this.lastPartition = lastPartition;
            partition = fromKey.length == 0 ? 0 : getPartition(fromKey[0]);
            addresses = partitions[partition].getSortedAddresses();
            nextIndex = LazySortedIndex.findFirstNotBelow(
                    addresses,
                    0,
                    addresses.length,
                    address -> arena.compareKey(address, fromKey, 0, fromKey.length) < 0);
        }

        @Override
        public long getExpiry() {
            return entry.getExpiry();
        }

        @Override
        public boolean advance() {
            while (nextIndex == addresses.length) {
                if (partition >= lastPartition) {
                    return false;
                }
                addresses = partitions[++partition].getSortedAddresses();
                nextIndex = 0;
            }
            entry.readEntry(arena.openEntry(addresses[nextIndex++], reader));
            keyArray = reader.getArray();
            keyOffset = entry.getKeyOffset();
            keyLength = entry.getKeyLength();
            cellArray = keyArray;
            cellOffset = entry.getCellOffset();
            cellLength = entry.getCellLength();
            return true;
        }
    }
}
