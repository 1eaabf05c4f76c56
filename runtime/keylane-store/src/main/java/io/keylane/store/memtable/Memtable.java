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

    private final ChunkPool pool;
    private final EntryArena arena;
    private volatile long[] buckets;
    private final LazySortedIndex[] partitions = new LazySortedIndex[EntryArena.PARTITION_COUNT];
    private int entryCount;
    private volatile long reclaimedExpiry = Long.MIN_VALUE;

    /** Consumes the results of prefetching loads, which the compiler would otherwise remove. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSink;

    /**
     * @param expectedEntryCount sizes the hash index, because growing makes its chains longer
     * @param isPartitioned false makes appends cheaper, and has a scan or flush sort all keys together
     */
    public Memtable(ChunkPool pool, int expectedEntryCount, boolean isPartitioned) {
        this.pool = pool;
        arena = new EntryArena(pool, isPartitioned ? EntryArena.PARTITION_COUNT : 1);
        buckets = pool.takeTable(HashIndex.planBucketCount(expectedEntryCount));
        Arrays.setAll(partitions, index -> new LazySortedIndex(arena, index));
    }

    /** Copies {@code entries}, which {@code segment} has parsed. */
    public void appendSegment(byte[] entries, ParsedSegment segment) {
        int count = segment.entryCount;
        long[] hashes = segment.hashes;
        entryCount += count;
        long[] table = HashIndex.ensureCapacity(buckets, entryCount);
        if (table != buckets) {
            buckets = table;
        }
        // These independent loads overlap their cache misses, which the insertions would take one after another.
        long sum = arena.prefetchAppendPositions(segment.partitionBytes);
        for (int index = 0; index < count; index++) {
            sum += HashIndex.getChainHead(table, hashes[index]);
        }
        segment.prefetchSink = sum;
        for (int index = 0, offset = 0; index < count; offset = segment.endOffsets[index++]) {
            int keyOffset = Entries.getKeyOffset(entries, offset);
            int keyLength = Entries.getKeyLength(entries, offset);
            int cellLength = segment.endOffsets[index] - keyOffset - keyLength;
            int link = HashIndex.getChainHead(table, hashes[index]);
            HashIndex.addEntry(
                    table, hashes[index], arena.appendEntry(entries, keyOffset, keyLength, cellLength, link));
        }
    }

    /** Returns the shard's watermark at the seal. It applies to these entries and to all older ones. */
    public long getReclaimedExpiry() {
        return reclaimedExpiry;
    }

    public void setReclaimedExpiry(long watermark) {
        reclaimedExpiry = watermark;
    }

    /** The first of two steps that load what {@link #appendSegment} needs. The caller must consume the result. */
    public long prefetchTails() {
        return arena.prefetchTails() + buckets.length;
    }

    /** The second step. */
    public long prefetchChunkHeaders() {
        return arena.prefetchChunkHeaders();
    }

    /** The first of three steps that load what {@link #readCell} needs. The caller must consume the result. */
    public long prefetchIndexHeader() {
        return buckets.length;
    }

    /** The second step. */
    public long prefetchSlot(long hash) {
        return HashIndex.getChainHead(buckets, hash);
    }

    /** The third step. */
    public long prefetchEntry(long hash) {
        int address = HashIndex.findChain(buckets, hash);
        return address == EntryArena.ABSENT ? 0 : arena.prefetchEntry(address);
    }

    /** Appends the key's cell, which may be a tombstone, and returns whether there is one. */
    public boolean readCell(long hash, byte[] key, int offset, int length, ByteWriter cells, boolean abbreviates) {
        for (int address = HashIndex.findChain(buckets, hash); address != EntryArena.ABSENT; ) {
            byte[] chunk = arena.getChunk(address);
            int entryOffset = arena.getOffset(address);
            int keyOffset = EntryArena.getKeyOffset(entryOffset);
            if (EntryArena.getKeyLength(chunk, entryOffset) == length
                    && Keys.getCommonPrefixLength(chunk, keyOffset, length, key, offset, length) == length) {
                int cellOffset = keyOffset + length;
                LargeCells.appendCell(
                        cells,
                        chunk,
                        cellOffset,
                        EntryArena.getEndOffset(chunk, entryOffset) - cellOffset,
                        abbreviates);
                return true;
            }
            address = EntryArena.getLink(chunk, entryOffset);
        }
        return false;
    }

    /** Returns the entries from {@code fromKey} on. Those from {@code toKey} on, unless it is empty, may be omitted. */
    public SortedCursor openCursor(byte[] fromKey, byte[] toKey) {
        int lastPartition = EntryArena.PARTITION_COUNT - 1;
        if (toKey.length > 0) {
            boolean isPartitionStart = toKey.length == 1 && toKey[0] != 0;
            lastPartition = arena.getPartition(isPartitionStart ? toKey[0] - 1 : toKey[0]);
        }
        return new Cursor(fromKey, lastPartition);
    }

    /** Returns the key that is {@code distance} entries below {@code toKey} in the partition of {@code minKey}, or else {@code minKey}. */
    public byte[] findEarlierKey(byte[] minKey, byte[] toKey, int distance) {
        int[] addresses = partitions[minKey.length == 0 ? 0 : arena.getPartition(minKey[0])].getSortedAddresses();
        int index = LazySortedIndex.findFirstNotBelow(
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
        int keyOffset = EntryArena.getKeyOffset(entryOffset);
        return Arrays.copyOfRange(chunk, keyOffset, keyOffset + EntryArena.getKeyLength(chunk, entryOffset));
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
                + (long) Long.BYTES * buckets.length
                + (long) Integer.BYTES * entryCount;
    }

    public void recycleMemory() {
        arena.recycleChunks();
        pool.returnTable(buckets);
    }

    private final class Cursor extends SortedCursor {
        private static final int PREFETCH_ENTRY_COUNT = 32;

        private final int lastPartition;
        private int partition;
        private int[] addresses;
        private int nextIndex;

        Cursor(byte[] fromKey, int lastPartition) {
            this.lastPartition = lastPartition;
            partition = fromKey.length == 0 ? 0 : arena.getPartition(fromKey[0]);
            addresses = partitions[partition].getSortedAddresses();
            nextIndex = LazySortedIndex.findFirstNotBelow(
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
                addresses = partitions[++partition].getSortedAddresses();
                nextIndex = 0;
            }
            if (nextIndex % PREFETCH_ENTRY_COUNT == 0) {
                prefetchEntries();
            }
            int address = addresses[nextIndex++];
            byte[] chunk = arena.getChunk(address);
            int entryOffset = arena.getOffset(address);
            keyArray = chunk;
            keyOffset = EntryArena.getKeyOffset(entryOffset);
            keyLength = EntryArena.getKeyLength(chunk, entryOffset);
            cellArray = chunk;
            cellOffset = keyOffset + keyLength;
            cellLength = EntryArena.getEndOffset(chunk, entryOffset) - cellOffset;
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
