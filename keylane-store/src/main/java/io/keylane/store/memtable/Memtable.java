package io.keylane.store.memtable;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.protocol.format.EntryCursor;
import io.keylane.store.key.Keys;
import io.keylane.store.key.SortedCursor;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The entries that one shard received since its last flush. Both indexes are built only on demand:
 *
 * <ul>
 *   <li>A lookup searches the hashes of all entries, until these searches have cost as much as a hash index would. A
 *       replica that gets only hedged reads thus builds none.
 *   <li>The key order is computed separately for each first key byte, so a scan of timers or of one state sorts nothing
 *       else.
 * </ul>
 *
 * <p>One thread at a time appends. Any thread may read concurrently, until {@link #recycleMemory}.
 */
public final class Memtable {
    /** First key bytes from this number minus one on share the last partition. */
    private static final int PARTITION_COUNT = AppendOrder.PARTITION_COUNT;

    /** The number of hashes that a search compares in the time that indexing one entry takes. */
    private static final int INDEXING_COST = 64;

    /** Bounds the time of one search. */
    private static final int MAX_UNINDEXED_ENTRY_COUNT = 1 << 15;

    private static final int PREFETCH_ENTRY_COUNT = 64;
    private static final int FIXED_MEMORY_BYTES = 640;

    private final EntryArena arena;
    private final AppendOrder appendOrder = new AppendOrder();
    private final LazySortedIndex[] partitions = new LazySortedIndex[PARTITION_COUNT];
    private final Size expectedSize;
    private volatile @Nullable HashIndex hashIndex;

    /** A hint for the appending thread, so races are harmless. */
    private long searchedHashCount;

    /** Consumes the results of prefetching loads, which the compiler would otherwise remove. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSink;

    /** The number of hashes in the hash index, which is 0 without one, and of entries. */
    public record Size(int hashCount, int entryCount) {
        public static final Size ZERO = new Size(0, 0);
    }

    /** Arrays are allocated for somewhat more than {@code expectedSize}, because growing is costly. */
    public Memtable(ChunkPool pool, Size expectedSize) {
        this.expectedSize = expectedSize;
        arena = new EntryArena(pool);
        Arrays.setAll(partitions, index -> new LazySortedIndex(arena, appendOrder, index));
    }

    /** Copies {@code entries}, which {@code segment} has parsed. */
    public void appendSegment(byte[] entries, ParsedSegment segment) {
        int count = segment.entryCount;
        if (count > 0 && appendOrder.getPublishedCount() == 0) {
            appendOrder.ensureCapacity(expectedSize.entryCount() + expectedSize.entryCount() / 4);
        }
        appendOrder.ensureCapacity(count);
        arena.appendEntries(entries, segment.endOffsets, count, segment.descriptors);
        appendOrder.appendEntries(segment.descriptors, count);
        HashIndex index = hashIndex;
        int totalCount = appendOrder.getPublishedCount();
        if (index != null) {
            index.addEntries(segment.descriptors, count);
        } else if (searchedHashCount > (long) INDEXING_COST * totalCount || totalCount > MAX_UNINDEXED_ENTRY_COUNT) {
            index = new HashIndex();
            index.ensureCapacity(expectedSize.hashCount() + expectedSize.hashCount() / 4);
            index.addEntries(appendOrder.getDescriptors(), totalCount);
            hashIndex = index;
        }
    }

    /** For the appending thread, which must consume the result. */
    public long prefetchAppendPosition() {
        return arena.prefetchAppendPosition();
    }

    /** Loads all entries into the CPU cache in address order, before a flush reads them in key order. */
    public void prefetchAllEntries() {
        prefetchSink = arena.prefetchChunks();
    }

    /** The first of three steps that load what {@link #readCell} needs. The caller must consume the result. */
    public long prefetchIndexHeader() {
        HashIndex index = hashIndex;
        return index == null ? 0 : index.getMemoryBytes();
    }

    /** The second step. */
    public long prefetchSlot(long hash) {
        HashIndex index = hashIndex;
        return index == null ? 0 : index.prefetchSlot(hash);
    }

    /** The third step. */
    public long prefetchEntry(long hash) {
        HashIndex index = hashIndex;
        int address = index == null ? HashIndex.ABSENT : index.findAddress(hash);
        return address == HashIndex.ABSENT ? 0 : arena.prefetchEntry(address);
    }

    /** Appends the key's cell, which may be a tombstone, and returns whether there is one. */
    public boolean readCell(long hash, byte[] key, int offset, int length, ByteWriter cells) {
        int address = findAddress(hash, key, offset, length);
        if (address == HashIndex.ABSENT) {
            return false;
        }
        ByteReader reader = arena.openEntry(address, new ByteReader(Keys.EMPTY));
        EntryCursor entry = new EntryCursor();
        entry.readEntry(reader);
        cells.writeBytes(reader.getArray(), entry.getCellOffset(), entry.getCellLength());
        return true;
    }

    private int findAddress(long hash, byte[] key, int offset, int length) {
        HashIndex index = hashIndex;
        if (index != null) {
            int address = index.findAddress(hash);
            if (address == HashIndex.ABSENT || arena.compareKey(address, key, offset, length) == 0) {
                return address;
            }
        }
        // There is no index, or another key has the same hash bits.
        int entryCount = appendOrder.getPublishedCount();
        long[] descriptors = appendOrder.getDescriptors();
        int match = entryCount;
        do {
            match = AppendOrder.findLastMatch(descriptors, match, hash);
        } while (match >= 0 && arena.compareKey((int) descriptors[match], key, offset, length) != 0);
        searchedHashCount += entryCount - match;
        return match < 0 ? HashIndex.ABSENT : (int) descriptors[match];
    }

    /** Sorts all entries, and returns the number of distinct keys. */
    public int countKeys() {
        return Arrays.stream(partitions)
                .mapToInt(partition -> partition.getSortedAddresses().length)
                .sum();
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
        HashIndex index = hashIndex;
        return new Size(index == null ? 0 : index.getHashCount(), appendOrder.getPublishedCount());
    }

    /** Includes the key order, as if all partitions were sorted. For the appending thread, or after the last append. */
    public long getMemoryBytes() {
        HashIndex index = hashIndex;
        return FIXED_MEMORY_BYTES
                + arena.getAllocatedBytes()
                + (index == null ? 0 : index.getMemoryBytes())
                + appendOrder.getMemoryBytes()
                + (long) Integer.BYTES * appendOrder.getPublishedCount();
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
            if (nextIndex % PREFETCH_ENTRY_COUNT == 0) {
                prefetchSink = arena.prefetchEntries(
                        addresses, nextIndex, Math.min(addresses.length, nextIndex + PREFETCH_ENTRY_COUNT));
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
