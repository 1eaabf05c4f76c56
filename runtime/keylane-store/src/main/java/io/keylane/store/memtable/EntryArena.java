package io.keylane.store.memtable;

import io.keylane.protocol.format.Entries;
import io.keylane.store.key.Keys;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * Append-only memory for entries. They keep the format of a segment, so that one copy and one checksum update append
 * many. An entry's address is its chunk index and offset, and grows. One thread appends; another may read an entry once
 * its address has been safely published.
 *
 * <pre>
 * chunk: offset of the end (4 bytes), {@link Entries entries}
 * </pre>
 *
 * An entry that exceeds a pooled chunk fills an array of its own.
 */
final class EntryArena {
    /** The address of no entry. */
    static final int ABSENT = 0;

    private static final VarHandle INT_VIEW =
            MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());
    private static final int CHUNK_HEADER_BYTES = Integer.BYTES;
    private static final int CACHE_LINE_BYTES = 64;

    private final ChunkPool pool;
    private final int offsetBits;

    /** Of all entries as they were appended. */
    private final CRC32C checksum = new CRC32C();

    private volatile byte[][] chunks = new byte[8][];
    private volatile int lastAddress = ABSENT;
    private byte[] lastChunk = Keys.EMPTY;
    private int lastChunkBytes;
    private int endOffset;
    private int chunkCount;
    private long allocatedBytes;

    EntryArena(ChunkPool pool) {
        this.pool = pool;
        offsetBits = Integer.numberOfTrailingZeros(pool.getChunkBytes());
    }

    /** Copies {@code entries}, and stores their addresses in {@code segment}, which has parsed them. */
    void appendEntries(byte[] entries, ParsedSegment segment) {
        int[] endOffsets = segment.endOffsets;
        int[] addresses = segment.addresses;
        for (int index = 0, offset = 0; index < segment.entryCount; ) {
            if (endOffsets[index] - offset > lastChunkBytes - endOffset) {
                startChunk(endOffsets[index] - offset);
            }
            int start = offset;
            int maxEnd = start + lastChunkBytes - endOffset;
            int addressOffset = ((chunkCount - 1) << offsetBits) + endOffset - start;
            for (; index < segment.entryCount && endOffsets[index] <= maxEnd; offset = endOffsets[index++]) {
                addresses[index] = offset + addressOffset;
            }
            System.arraycopy(entries, start, lastChunk, endOffset, offset - start);
            endOffset += offset - start;
        }
        if (segment.entryCount > 0) {
            checksum.update(entries);
            lastAddress = addresses[segment.entryCount - 1];
        }
    }

    private void startChunk(int entryBytes) {
        if (chunkCount > Integer.MAX_VALUE >>> offsetBits) {
            throw new IllegalStateException("A memtable with chunkCount=%d has no free address".formatted(chunkCount));
        }
        if (chunkCount > 0) {
            INT_VIEW.set(lastChunk, 0, endOffset);
        }
        int requiredBytes = CHUNK_HEADER_BYTES + entryBytes;
        lastChunk = requiredBytes > pool.getChunkBytes() ? new byte[requiredBytes] : pool.takeChunk();
        lastChunkBytes = lastChunk.length;
        endOffset = CHUNK_HEADER_BYTES;
        byte[][] newChunks = chunkCount < chunks.length ? chunks : Arrays.copyOf(chunks, 2 * chunkCount);
        newChunks[chunkCount++] = lastChunk;
        chunks = newChunks;
        allocatedBytes += lastChunkBytes;
    }

    /** Returns the published address of the last entry, or {@link #ABSENT}. */
    int getLastAddress() {
        return lastAddress;
    }

    /**
     * Adds the addresses in {@code (afterAddress, throughAddress]} to the lists of their {@link KeyOrder#getPartition
     * partitions}, and loads those entries into the CPU cache. The caller must consume the result.
     */
    long listAddresses(int afterAddress, int throughAddress, IntArrayList[] addressesByPartition) {
        long sum = 0;
        int lastIndex = throughAddress >>> offsetBits;
        for (int index = afterAddress >>> offsetBits; index <= lastIndex; index++) {
            byte[] chunk = chunks[index];
            int baseAddress = index << offsetBits;
            int offset = afterAddress > baseAddress
                    ? Entries.findEntryEnd(chunk, getOffset(afterAddress))
                    : CHUNK_HEADER_BYTES;
            int end = index == lastIndex ? getOffset(throughAddress) + 1 : (int) INT_VIEW.get(chunk, 0);
            sum += Keys.prefetchRange(chunk, offset, Math.min(end, 1 << offsetBits));
            for (; offset < end; offset = Entries.findEntryEnd(chunk, offset)) {
                int partition = KeyOrder.getPartition(
                        chunk, Entries.getKeyOffset(chunk, offset), Entries.getKeyLength(chunk, offset));
                addressesByPartition[partition].add(baseAddress | offset);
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

    /** Compares the key of the entry with the given key. */
    int compareKey(int address, byte[] key, int offset, int length) {
        byte[] chunk = getChunk(address);
        int entryOffset = getOffset(address);
        return Keys.compareKeys(
                chunk,
                Entries.getKeyOffset(chunk, entryOffset),
                Entries.getKeyLength(chunk, entryOffset),
                key,
                offset,
                length);
    }

    int compareEntries(int leftAddress, int rightAddress) {
        byte[] chunk = getChunk(rightAddress);
        int entryOffset = getOffset(rightAddress);
        return compareKey(
                leftAddress, chunk, Entries.getKeyOffset(chunk, entryOffset), Entries.getKeyLength(chunk, entryOffset));
    }

    /** Returns the {@link Keys#readWord word} of the entry's key that starts at byte {@code depth}. */
    long readKeyWord(int address, int depth) {
        byte[] chunk = getChunk(address);
        int entryOffset = getOffset(address);
        int keyOffset = Entries.getKeyOffset(chunk, entryOffset);
        return Keys.readWord(chunk, keyOffset + depth, keyOffset + Entries.getKeyLength(chunk, entryOffset));
    }

    /** Loads the start of the entry into the CPU cache. The caller must consume the result. */
    long prefetchEntry(int address) {
        byte[] chunk = getChunk(address);
        int offset = getOffset(address);
        return (long) chunk[offset] + chunk[Math.min(chunk.length - 1, offset + CACHE_LINE_BYTES - 1)];
    }

    /** For the appending thread, which must consume the result. */
    long prefetchTail() {
        return checksum.getValue() + (endOffset < lastChunkBytes ? lastChunk[endOffset] : 0);
    }

    /** Returns whether no entry has changed since it was appended. Must follow the last append. */
    boolean isIntact() {
        CRC32C actualChecksum = new CRC32C();
        for (int index = 0; index < chunkCount; index++) {
            byte[] chunk = chunks[index];
            int end = index == chunkCount - 1 ? endOffset : (int) INT_VIEW.get(chunk, 0);
            actualChecksum.update(chunk, CHUNK_HEADER_BYTES, end - CHUNK_HEADER_BYTES);
        }
        return actualChecksum.getValue() == checksum.getValue();
    }

    long getAllocatedBytes() {
        return allocatedBytes;
    }

    /** No thread may use the arena afterwards. */
    void recycleChunks() {
        pool.returnChunks(chunks, chunkCount);
    }
}
