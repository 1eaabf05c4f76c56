package io.keylane.store.memtable;

import io.keylane.store.key.Keys;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Comparator;
import java.util.zip.CRC32C;

/**
 * Append-only memory for entries. Each partition has its own chunks, so that a sort finds its entries close together.
 * An entry's address is its chunk index and offset, and grows within a partition. One thread appends; another may read
 * an entry once its address has been safely published.
 *
 * <pre>
 * chunk: partition, offset of the end (4 bytes each), entries
 * entry: link (4 bytes), key length, cell length (2 bytes each), key, cell
 * </pre>
 *
 * An entry that exceeds a pooled chunk fills an array of its own, and has its inverted key length instead of the two
 * lengths. The link belongs to the {@link HashIndex}.
 */
final class EntryArena {
    static final int PARTITION_COUNT = 8;

    /** The address of no entry. */
    static final int ABSENT = 0;

    private static final VarHandle INT_VIEW =
            MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());
    private static final VarHandle ADDRESS = MethodHandles.arrayElementVarHandle(int[].class);
    private static final int CHUNK_HEADER_BYTES = 2 * Integer.BYTES;
    private static final int ENTRY_HEADER_BYTES = 2 * Integer.BYTES;
    private static final int CACHE_LINE_BYTES = 64;

    private static final int NEW_CHUNK_PREFETCH_BYTES = 1024;

    private final ChunkPool pool;
    private final int offsetBits;
    private final int lastPartition;

    /** For each partition, the address of its last entry, and then the offset at which that entry ends. */
    private final int[] tails = new int[2 * PARTITION_COUNT];

    /** For each partition, the checksum of all its entries as they were appended. */
    private final CRC32C[] checksums;

    private volatile byte[][] chunks = new byte[8][];
    private int chunkCount;
    private long allocatedBytes;

    /** Consumes the results of prefetching loads, which the compiler would otherwise remove. */
    @SuppressWarnings("UnusedVariable")
    private int prefetchSink;

    EntryArena(ChunkPool pool, int partitionCount) {
        this.pool = pool;
        lastPartition = partitionCount - 1;
        offsetBits = Integer.numberOfTrailingZeros(pool.getChunkBytes());
        checksums = createChecksums(partitionCount);
    }

    private static CRC32C[] createChecksums(int partitionCount) {
        CRC32C[] emptyChecksums = new CRC32C[partitionCount];
        Arrays.setAll(emptyChecksums, partition -> new CRC32C());
        return emptyChecksums;
    }

    int getPartition(int firstKeyByte) {
        return Math.min(firstKeyByte & 0xff, lastPartition);
    }

    /** Copies a key and the cell that follows it in {@code source}, and returns their address. */
    int appendEntry(byte[] source, int keyOffset, int keyLength, int cellLength, int link) {
        int partition = keyLength == 0 ? 0 : getPartition(source[keyOffset]);
        int entryBytes = ENTRY_HEADER_BYTES + keyLength + cellLength;
        int lengths = keyLength << Short.SIZE | cellLength;
        int chunkIndex = tails[2 * partition] >>> offsetBits;
        int offset = tails[2 * partition + 1];
        if (offset == 0 || offset + entryBytes > 1 << offsetBits) {
            chunkIndex = startChunk(partition, entryBytes);
            offset = CHUNK_HEADER_BYTES;
            lengths = offset + entryBytes > 1 << offsetBits ? ~keyLength : lengths;
        }
        byte[] chunk = chunks[chunkIndex];
        INT_VIEW.set(chunk, offset, link);
        INT_VIEW.set(chunk, offset + Integer.BYTES, lengths);
        Keys.copyWithOverrun(source, keyOffset, chunk, offset + ENTRY_HEADER_BYTES, keyLength + cellLength);
        checksums[partition].update(chunk, offset, entryBytes);
        int address = chunkIndex << offsetBits | offset;
        tails[2 * partition + 1] = offset + entryBytes;
        ADDRESS.setRelease(tails, 2 * partition, address);
        return address;
    }

    /** Ends the partition's current chunk, and returns the index of a new one. */
    private int startChunk(int partition, int entryBytes) {
        if (chunkCount > Integer.MAX_VALUE >>> offsetBits) {
            throw new IllegalStateException("A memtable with chunkCount=%d has no free address".formatted(chunkCount));
        }
        if (tails[2 * partition] != ABSENT) {
            INT_VIEW.set(getChunk(tails[2 * partition]), Integer.BYTES, tails[2 * partition + 1]);
        }
        int requiredBytes = CHUNK_HEADER_BYTES + entryBytes;
        byte[] chunk = requiredBytes > pool.getChunkBytes() ? new byte[requiredBytes] : pool.takeChunk();
        prefetchSink = Keys.prefetchRange(chunk, 0, Math.min(chunk.length, NEW_CHUNK_PREFETCH_BYTES));
        INT_VIEW.set(chunk, 0, partition);
        byte[][] newChunks = chunkCount < chunks.length ? chunks : Arrays.copyOf(chunks, 2 * chunkCount);
        newChunks[chunkCount] = chunk;
        chunks = newChunks;
        allocatedBytes += chunk.length;
        return chunkCount++;
    }

    /** Returns the published address of the partition's last entry, or {@link #ABSENT}. */
    int getLastAddress(int partition) {
        return (int) ADDRESS.getAcquire(tails, 2 * partition);
    }

    /**
     * Adds the addresses of the partition's entries in {@code (afterAddress, lastAddress]} in ascending order, and loads
     * those entries into the CPU cache. The caller must consume the result.
     */
    long listAddresses(int partition, int afterAddress, int lastAddress, IntArrayList addresses) {
        long sum = 0;
        int lastIndex = lastAddress >>> offsetBits;
        for (int index = afterAddress >>> offsetBits; index <= lastIndex; index++) {
            byte[] chunk = chunks[index];
            if ((int) INT_VIEW.get(chunk, 0) != partition) {
                continue;
            }
            int baseAddress = index << offsetBits;
            int offset = afterAddress > baseAddress ? getEndOffset(chunk, getOffset(afterAddress)) : CHUNK_HEADER_BYTES;
            int end = index == lastIndex ? getOffset(lastAddress) + 1 : (int) INT_VIEW.get(chunk, Integer.BYTES);
            sum += Keys.prefetchRange(chunk, offset, Math.min(end, 1 << offsetBits));
            for (; offset < end; offset = getEndOffset(chunk, offset)) {
                addresses.add(baseAddress | offset);
            }
        }
        return sum;
    }

    byte[] getChunk(int address) {
        return chunks[address >>> offsetBits];
    }

    int getOffset(int address) {
        return address & ((1 << offsetBits) - 1);
    }

    static int getLink(byte[] chunk, int entryOffset) {
        return (int) INT_VIEW.get(chunk, entryOffset);
    }

    static int getKeyOffset(int entryOffset) {
        return entryOffset + ENTRY_HEADER_BYTES;
    }

    static int getKeyLength(byte[] chunk, int entryOffset) {
        int lengths = (int) INT_VIEW.get(chunk, entryOffset + Integer.BYTES);
        return lengths < 0 ? ~lengths : lengths >>> Short.SIZE;
    }

    /** Returns the offset at which the entry's cell ends. */
    static int getEndOffset(byte[] chunk, int entryOffset) {
        int lengths = (int) INT_VIEW.get(chunk, entryOffset + Integer.BYTES);
        return lengths < 0 ? chunk.length : getKeyOffset(entryOffset) + (lengths >>> Short.SIZE) + (char) lengths;
    }

    /** Compares the key of the entry with the given key. */
    int compareKey(int address, byte[] key, int offset, int length) {
        byte[] chunk = getChunk(address);
        int entryOffset = getOffset(address);
        return Keys.compareKeys(
                chunk, getKeyOffset(entryOffset), getKeyLength(chunk, entryOffset), key, offset, length);
    }

    int compareEntries(int leftAddress, int rightAddress) {
        byte[] chunk = getChunk(rightAddress);
        int entryOffset = getOffset(rightAddress);
        return compareKey(leftAddress, chunk, getKeyOffset(entryOffset), getKeyLength(chunk, entryOffset));
    }

    /** Returns the {@link Keys#readWord word} of the entry's key that starts at byte {@code depth}. */
    long readKeyWord(int address, int depth) {
        byte[] chunk = getChunk(address);
        int entryOffset = getOffset(address);
        int keyOffset = getKeyOffset(entryOffset);
        return Keys.readWord(chunk, keyOffset + depth, keyOffset + getKeyLength(chunk, entryOffset));
    }

    /** Loads the start of the entry into the CPU cache. The caller must consume the result. */
    long prefetchEntry(int address) {
        byte[] chunk = getChunk(address);
        int offset = getOffset(address);
        return (long) chunk[offset] + chunk[Math.min(chunk.length - 1, offset + CACHE_LINE_BYTES - 1)];
    }

    /** For the appending thread, which must consume the result. */
    long prefetchTails() {
        return (long) tails[0] + tails[tails.length - 1] + chunks.length;
    }

    /** For the appending thread, which must consume the result. */
    long prefetchAppendPositions(int[] partitionBytes) {
        long sum = 0;
        int byteCount = 0;
        for (int partition = PARTITION_COUNT - 1; partition >= 0; partition--) {
            byteCount = partitionBytes[partition] + (partition >= lastPartition ? byteCount : 0);
            if (byteCount > 0 && tails[2 * partition] != ABSENT) {
                byte[] chunk = getChunk(tails[2 * partition]);
                int offset = tails[2 * partition + 1];
                sum += Keys.prefetchRange(
                        chunk, offset, Math.min(chunk.length, offset + byteCount + 2 * CACHE_LINE_BYTES));
            }
        }
        return sum;
    }

    /** For the appending thread, which must consume the result. */
    long prefetchChunkHeaders() {
        long sum = 0;
        for (int index = 0; index < tails.length; index += 2) {
            sum += tails[index] == ABSENT ? 0 : getChunk(tails[index]).length;
        }
        return sum;
    }

    /** Returns whether no entry has changed since it was appended. Must follow the last append. */
    boolean isIntact() {
        CRC32C[] actualChecksums = createChecksums(checksums.length);
        for (int index = 0; index < chunkCount; index++) {
            byte[] chunk = chunks[index];
            int partition = (int) INT_VIEW.get(chunk, 0);
            boolean isLastChunk = index == tails[2 * partition] >>> offsetBits;
            int end = isLastChunk ? tails[2 * partition + 1] : (int) INT_VIEW.get(chunk, Integer.BYTES);
            actualChecksums[partition].update(chunk, CHUNK_HEADER_BYTES, end - CHUNK_HEADER_BYTES);
        }
        return Arrays.equals(checksums, actualChecksums, Comparator.comparingLong(CRC32C::getValue));
    }

    long getAllocatedBytes() {
        return allocatedBytes;
    }

    /** No thread may use the arena afterwards. */
    void recycleChunks() {
        pool.returnChunks(chunks, chunkCount);
    }
}
