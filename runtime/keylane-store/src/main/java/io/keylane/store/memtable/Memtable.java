package io.keylane.store.memtable;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.protocol.format.Entries;
import io.keylane.store.LargeCells;
import io.keylane.store.key.Keys;
import io.keylane.store.key.SortedCursor;
import java.util.Arrays;

/**
 * The entries that one shard received since its last flush, with a hash index. The key order is computed only for a
 * scan or the flush, and separately for each first key byte, so a scan of timers or of one state sorts nothing else.
 *
 * <p>One thread at a time appends. Any thread may read concurrently, until {@link #recycleMemory}.
 */
public final class Memtable {
    private static final int FIXED_MEMORY_BYTES = 640;

    private final EntryArena arena;
    private final HashIndex hashIndex;
    private final KeyOrder keyOrder;
    private int entryCount;
    private volatile long reclaimedExpiry = Long.MIN_VALUE;

    /** Consumes the results of prefetching loads, which the compiler would otherwise remove. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSink;

    /** The hash index starts at about a quarter of the size for {@code expectedEntryCount}, which saves memory while it fills. */
    public Memtable(ChunkPool pool, int expectedEntryCount) {
        arena = new EntryArena(pool);
        hashIndex = new HashIndex(pool, expectedEntryCount / 2);
        keyOrder = new KeyOrder(arena, hashIndex);
    }

    /** Copies {@code entries}, which {@code segment} has parsed. */
    public void appendSegment(byte[] entries, ParsedSegment segment) {
        entryCount += segment.entryCount;
        // These independent loads overlap their cache misses, which the insertions would take one after another.
        long sum = 0;
        for (int index = 0; index < segment.entryCount; index++) {
            sum += hashIndex.prefetchSlots(segment.hashes[index]);
        }
        segment.prefetchSink = sum;
        arena.appendEntries(entries, segment);
        hashIndex.addEntries(segment.hashes, segment.addresses, segment.entryCount);
    }

    /** Returns the shard's watermark at the seal. It applies to these entries and to all older ones. */
    public long getReclaimedExpiry() {
        return reclaimedExpiry;
    }

    public void setReclaimedExpiry(long watermark) {
        reclaimedExpiry = watermark;
    }

    /** Loads what {@link #appendSegment} needs, with {@link #prefetchIndexHeader}. The caller must consume the result. */
    public long prefetchTail() {
        return arena.prefetchTail();
    }

    /** The first of three steps that load what {@link #readCell} needs. The caller must consume the result. */
    public long prefetchIndexHeader() {
        return hashIndex.prefetchHeader();
    }

    /** The second step. */
    public long prefetchSlot(long hash) {
        return hashIndex.prefetchSlots(hash);
    }

    /** The third step. */
    public long prefetchEntry(long hash) {
        int address = hashIndex.findNewestEntry(hash);
        return address == EntryArena.ABSENT ? 0 : arena.prefetchEntry(address);
    }

    /** Appends the key's cell, which may be a tombstone, and returns whether there is one. */
    public boolean readCell(long hash, byte[] key, int offset, int length, ByteWriter cells, boolean abbreviates) {
        for (int address = hashIndex.findNewestEntry(hash); address != EntryArena.ABSENT; ) {
            byte[] chunk = arena.getChunk(address);
            int entryOffset = arena.getOffset(address);
            int keyOffset = Entries.getKeyOffset(chunk, entryOffset);
            if (Entries.getKeyLength(chunk, entryOffset) == length
                    && Keys.getCommonPrefixLength(chunk, keyOffset, length, key, offset, length) == length) {
                int cellOffset = keyOffset + length;
                LargeCells.appendCell(
                        cells, chunk, cellOffset, Entries.findEntryEnd(chunk, entryOffset) - cellOffset, abbreviates);
                return true;
            }
            address = hashIndex.findOlderEntry(address);
        }
        return false;
    }

    /** Returns the entries from {@code fromKey} on. Those from {@code toKey} on, unless it is empty, may be omitted. */
    public SortedCursor openCursor(byte[] fromKey, byte[] toKey) {
        int lastPartition = KeyOrder.PARTITION_COUNT - 1;
        if (toKey.length > 0) {
            boolean isPartitionStart = toKey.length == 1 && toKey[0] != 0;
            lastPartition = Math.min(lastPartition, (toKey[0] & 0xff) - (isPartitionStart ? 1 : 0));
        }
        return new Cursor(fromKey, lastPartition);
    }

    /** Returns the key that is {@code distance} entries below {@code toKey} in the partition of {@code minKey}, or else {@code minKey}. */
    public byte[] findEarlierKey(byte[] minKey, byte[] toKey, int distance) {
        int[] addresses = keyOrder.getSortedAddresses(KeyOrder.getPartition(minKey, 0, minKey.length));
        int index = KeyOrder.findFirstNotBelow(
                        addresses,
                        0,
                        addresses.length,
                        address -> arena.compareKey(address, toKey, 0, toKey.length) < 0)
                - distance;
        if (index < 0) {
            return minKey;
        }
        byte[] chunk = arena.getChunk(addresses[index]);
        int entryOffset = arena.getOffset(addresses[index]);
        int keyOffset = Entries.getKeyOffset(chunk, entryOffset);
        return Arrays.copyOfRange(chunk, keyOffset, keyOffset + Entries.getKeyLength(chunk, entryOffset));
    }

    /** Returns whether no entry has changed in memory since it was appended. Must follow the last append. */
    public boolean isIntact() {
        return arena.isIntact();
    }

    /** Counts each version of a key. For the appending thread, or after the last append. */
    public int getEntryCount() {
        return entryCount;
    }

    /** Includes the key order, as if all partitions were sorted. For the appending thread, or after the last append. */
    public long getMemoryBytes() {
        return FIXED_MEMORY_BYTES
                + arena.getAllocatedBytes()
                + hashIndex.getAllocatedBytes()
                + (long) Integer.BYTES * entryCount;
    }

    public void recycleMemory() {
        arena.recycleChunks();
        hashIndex.recycleTables();
    }

    private final class Cursor extends SortedCursor {
        private static final int PREFETCH_ENTRY_COUNT = 32;

        private final int lastPartition;
        private int partition;
        private int[] addresses;
        private int nextIndex;

        Cursor(byte[] fromKey, int lastPartition) {
            this.lastPartition = lastPartition;
            partition = KeyOrder.getPartition(fromKey, 0, fromKey.length);
            addresses = keyOrder.getSortedAddresses(partition);
            nextIndex = KeyOrder.findFirstNotBelow(
                    addresses,
                    0,
                    addresses.length,
                    address -> arena.compareKey(address, fromKey, 0, fromKey.length) < 0);
        }

        @Override
        public boolean advance() {
            while (nextIndex == addresses.length) {
                if (partition >= lastPartition) {
                    return false;
                }
                addresses = keyOrder.getSortedAddresses(++partition);
                nextIndex = 0;
            }
            if (nextIndex % PREFETCH_ENTRY_COUNT == 0) {
                prefetchEntries();
            }
            int address = addresses[nextIndex++];
            byte[] chunk = arena.getChunk(address);
            int entryOffset = arena.getOffset(address);
            keyArray = chunk;
            keyOffset = Entries.getKeyOffset(chunk, entryOffset);
            keyLength = Entries.getKeyLength(chunk, entryOffset);
            cellArray = chunk;
            cellOffset = keyOffset + keyLength;
            cellLength = Entries.findEntryEnd(chunk, entryOffset) - cellOffset;
            return true;
        }

        private void prefetchEntries() {
            long sum = 0;
            for (int index = nextIndex; index < Math.min(addresses.length, nextIndex + PREFETCH_ENTRY_COUNT); index++) {
                sum += arena.prefetchEntry(addresses[index]);
            }
            prefetchSink = sum;
        }
    }
}
