package io.keylane.store.memtable;

import java.util.ArrayDeque;
import java.util.Deque;
/** Recycles the arrays of memtables, which live too long for the young generation of the heap. Thread-safe. */
public final class ChunkPool {
    private final int chunkBytes;
    private final long maxFreeCount;
    private final Deque<byte[]> freeChunks = new ArrayDeque<>();

    /** {@code chunkBytes} is a power of two. */
    public ChunkPool(int chunkBytes, long maxFreeBytes) {
        this.chunkBytes = chunkBytes;
        maxFreeCount = maxFreeBytes / chunkBytes;
    }

    int getChunkBytes() {
        return chunkBytes;
    }

    synchronized byte[] takeChunk() {
        return freeChunks.isEmpty() ? new byte[chunkBytes] : freeChunks.pop();
    }

    synchronized void returnChunk(byte[] chunk) {
        if (chunk.length == chunkBytes && freeChunks.size() < maxFreeCount) {
            freeChunks.push(chunk);
        }
    }
}
