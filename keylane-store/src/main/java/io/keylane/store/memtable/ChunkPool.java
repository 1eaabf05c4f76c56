package io.keylane.store.memtable;

import java.util.ArrayDeque;
import java.util.Deque;

/** Recycles the arrays of memtables, which live too long for the young generation of the heap. Thread-safe. */
public final class ChunkPool {
    private final int chunkBytes;
    private final Deque<byte[]> freeChunks = new ArrayDeque<>();
    private long maxFreeBytes;

    /** {@code chunkBytes} is a power of two. */
    public ChunkPool(int chunkBytes) {
        this.chunkBytes = chunkBytes;
    }

    /** Sets the memory that unused chunks may take, and drops those beyond it. */
    public synchronized void limitFreeBytes(long newMaxFreeBytes) {
        maxFreeBytes = Math.max(0, newMaxFreeBytes);
        while ((long) freeChunks.size() * chunkBytes > maxFreeBytes) {
            freeChunks.pop();
        }
    }

    int getChunkBytes() {
        return chunkBytes;
    }

    synchronized byte[] takeChunk() {
        return freeChunks.isEmpty() ? new byte[chunkBytes] : freeChunks.pop();
    }

    synchronized void returnChunk(byte[] chunk) {
        if (chunk.length == chunkBytes && (freeChunks.size() + 1L) * chunkBytes <= maxFreeBytes) {
            freeChunks.push(chunk);
        }
    }
}
