package io.keylane.store.memtable;

import java.util.Arrays;
import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.protocol.format.EntryCursor;
import io.keylane.store.key.Keys;
import io.keylane.store.key.SortedCursor;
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

    /** An address in a partition, whose array is three quarters full on average. */
    private static final int ORDER_BYTES_PER_ENTRY = 6;

    private final EntryArena arena;
    private final HashIndex hashIndex;
    private final LazySortedIndex[] partitions = new LazySortedIndex[PARTITION_COUNT];
    private long entryCount;

    /** Consumes the results of prefetching loads, which the compiler would otherwise remove. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSink;

    public Memtable(ChunkPool pool) {
        arena = new EntryArena(pool);
        hashIndex = new HashIndex(arena);
        Arrays.setAll(partitions, index -> new LazySortedIndex(arena, this));
    }

    /** Copies {@code entries}, which {@code segment} has parsed. */
    public synchronized void appendSegment(byte[] entries, ParsedSegment segment) {
        hashIndex.ensureCapacity(segment.entryCount);
        // These independent loads overlap their cache misses, which the insertions would take one after another.
        long sum = 0;
        for (int index = 0; index < segment.entryCount; index++) {
            sum += hashIndex.prefetchSlot(segment.hashes[index]);
        }
        prefetchSink = sum;
        for (int index = 0, offset = 0; index < segment.entryCount; offset = segment.endOffsets[index++]) {
            int address = arena.appendEntry(entries, offset, segment.endOffsets[index] - offset);
            hashIndex.putAddress(segment.hashes[index], address);
            partitions[getPartition(segment.firstKeyBytes[index])].appendAddress(address);
        }
        entryCount += segment.entryCount;
    }

    /** Starts to load what {@link #readCell} needs into the CPU cache. The caller must consume the result. */
    public long prefetchKey(long hash) {
        return hashIndex.prefetchSlot(hash);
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

    /** Returns the number of distinct keys. For the appending thread, or after the last append. */
    public int getKeyCount() {
        return hashIndex.getKeyCount();
    }

    /** For the appending thread, or after the last append. */
    public long getMemoryBytes() {
        return FIXED_MEMORY_BYTES + arena.getAllocatedBytes() + hashIndex.getMemoryBytes() + ORDER_BYTES_PER_ENTRY * entryCount;
    }

    public void recycleMemory() {
        arena.recycleChunks();
    }

    private static int getPartition(int firstKeyByte) {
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
            nextIndex = LazySortedIndex.findFirstNotBelow(addresses, 0, addresses.length, address -> arena.compareKey(address, fromKey, 0, fromKey.length) < 0);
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
