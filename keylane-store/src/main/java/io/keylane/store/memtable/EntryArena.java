package io.keylane.store.memtable;

import io.keylane.api.serialization.ByteReader;
import io.keylane.store.key.Keys;
import java.util.Arrays;

/**
 * Append-only memory for entries. An entry's address is its chunk index and offset. A large entry has its own chunk.
 * One thread appends; another may read an entry once its address has been safely published.
 */
final class EntryArena {
    private static final int CACHE_LINE_BYTES = 64;

    private final ChunkPool pool;
    private final int offsetBits;
    private volatile byte[][] chunks = new byte[8][];
    private int chunkCount;
    private int nextAddress;
    private int remainingBytes;
    private long allocatedBytes;

    EntryArena(ChunkPool pool) {
        this.pool = pool;
        offsetBits = Integer.numberOfTrailingZeros(pool.getChunkBytes());
    }

    /** Copies consecutive entries that end at {@code endOffsets}, and adds their addresses to {@code descriptors}. */
    void appendEntries(byte[] source, int[] endOffsets, int count, long[] descriptors) {
        for (int index = 0, offset = 0; index < count; ) {
            int length = endOffsets[index] - offset;
            if (length > remainingBytes && length > pool.getChunkBytes() / 4) {
                descriptors[index] += addChunk(Arrays.copyOfRange(source, offset, offset + length));
                offset = endOffsets[index++];
                continue;
            }
            if (length > remainingBytes) {
                nextAddress = addChunk(pool.takeChunk());
                remainingBytes = pool.getChunkBytes();
            }
            int start = offset;
            for (; index < count && endOffsets[index] - start <= remainingBytes; offset = endOffsets[index++]) {
                descriptors[index] += nextAddress + offset - start;
            }
            System.arraycopy(source, start, getChunk(nextAddress), getOffset(nextAddress), offset - start);
            nextAddress += offset - start;
            remainingBytes -= offset - start;
        }
    }

    private int addChunk(byte[] chunk) {
        byte[][] newChunks = chunkCount < chunks.length ? chunks : Arrays.copyOf(chunks, 2 * chunkCount);
        newChunks[chunkCount] = chunk;
        chunks = newChunks;
        allocatedBytes += chunk.length;
        return Math.multiplyExact(chunkCount++, pool.getChunkBytes());
    }

    byte[] getChunk(int address) {
        return chunks[address >>> offsetBits];
    }

    int getOffset(int address) {
        return address & ((1 << offsetBits) - 1);
    }

    /** Points {@code reader} at the entry. */
    ByteReader openEntry(int address, ByteReader reader) {
        byte[] chunk = getChunk(address);
        int offset = getOffset(address);
        return reader.reset(chunk, offset, chunk.length - offset);
    }

    /** Compares the key of the entry with the given key. */
    int compareKey(int address, byte[] key, int offset, int length) {
        byte[] chunk = getChunk(address);
        int entryOffset = getOffset(address);
        int keyLength = readKeyLength(chunk, entryOffset);
        return Keys.compareKeys(chunk, getKeyOffset(chunk, entryOffset), keyLength, key, offset, length);
    }

    int compareEntries(int leftAddress, int rightAddress) {
        byte[] chunk = getChunk(rightAddress);
        int entryOffset = getOffset(rightAddress);
        return compareKey(leftAddress, chunk, getKeyOffset(chunk, entryOffset), readKeyLength(chunk, entryOffset));
    }

    /** Returns the {@link Keys#readWord word} of the entry's key that starts at byte {@code depth}. */
    long readKeyWord(int address, int depth) {
        byte[] chunk = getChunk(address);
        int entryOffset = getOffset(address);
        int keyOffset = getKeyOffset(chunk, entryOffset);
        return Keys.readWord(chunk, keyOffset + depth, keyOffset + readKeyLength(chunk, entryOffset));
    }

    private static int readKeyLength(byte[] chunk, int entryOffset) {
        int firstByte = chunk[entryOffset];
        return firstByte >= 0 ? firstByte : new ByteReader(chunk, entryOffset, chunk.length - entryOffset).readVarInt();
    }

    private static int getKeyOffset(byte[] chunk, int entryOffset) {
        int position = entryOffset;
        while (chunk[position] < 0) {
            position++;
        }
        return position + 1;
    }

    /** Loads the start of the entry into the CPU cache. The caller must consume the result. */
    long prefetchEntry(int address) {
        byte[] chunk = getChunk(address);
        return (long) chunk[getOffset(address)]
                + chunk[Math.min(chunk.length - 1, getOffset(address) + CACHE_LINE_BYTES)];
    }

    /** The caller must consume the result. */
    long prefetchAppendPosition() {
        return remainingBytes == 0 ? 0 : prefetchEntry(nextAddress);
    }

    /** Loads the entries at {@code addresses[start..end)}. The caller must consume the result. */
    long prefetchEntries(int[] addresses, int start, int end) {
        long sum = 0;
        for (int index = start; index < end; index++) {
            sum += prefetchEntry(addresses[index]);
        }
        return sum;
    }

    /** The caller must consume the result. */
    long prefetchChunks() {
        long sum = 0;
        for (int index = 0; index < chunkCount; index++) {
            byte[] chunk = chunks[index];
            for (int offset = 0; offset < Math.min(chunk.length, pool.getChunkBytes()); offset += CACHE_LINE_BYTES) {
                sum += chunk[offset];
            }
        }
        return sum;
    }

    long getAllocatedBytes() {
        return allocatedBytes;
    }

    /** No thread may use the arena afterwards. */
    void recycleChunks() {
        for (int index = 0; index < chunkCount; index++) {
            pool.returnChunk(chunks[index]);
        }
    }
}
