package io.keylane.store.memtable;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Iterator;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Recycles the arrays of memtables, which live too long for the young generation of the heap. Thread-safe. */
public final class ChunkPool {
    /** Each flush and each resize frees a table, and another memtable soon takes one of that size. */
    private static final int MAX_FREE_TABLE_COUNT = 256;

    /** Smaller tables are soon replaced, so they would fill the pool. */
    private static final int MIN_POOLED_TABLE_LENGTH = 512;

    private final Executor afterCurrentReads;
    private final int chunkBytes;
    private final Deque<byte[]> freeChunks = new ArrayDeque<>();
    private final Deque<long[]> freeTables = new ArrayDeque<>();
    private long freeBytes;
    private long maxFreeBytes;

    /**
     * @param chunkBytes a power of two
     * @param afterCurrentReads runs an action when no read that is in progress now can still access an array
     */
    public ChunkPool(int chunkBytes, Executor afterCurrentReads) {
        this.afterCurrentReads = afterCurrentReads;
        this.chunkBytes = chunkBytes;
    }

    /** Sets the memory that unused arrays may take, and drops those beyond it. */
    public synchronized void limitFreeBytes(long newMaxFreeBytes) {
        maxFreeBytes = Math.max(0, newMaxFreeBytes);
        dropExcessArrays();
    }

    private void dropExcessArrays() {
        while (freeBytes > maxFreeBytes || freeTables.size() > MAX_FREE_TABLE_COUNT) {
            boolean isTableNext = freeChunks.isEmpty() || freeTables.size() > MAX_FREE_TABLE_COUNT;
            freeBytes -= isTableNext ? (long) Long.BYTES * freeTables.removeLast().length : freeChunks.pop().length;
        }
    }

    int getChunkBytes() {
        return chunkBytes;
    }

    synchronized byte[] takeChunk() {
        if (freeChunks.isEmpty()) {
            return new byte[chunkBytes];
        }
        freeBytes -= chunkBytes;
        return freeChunks.pop();
    }

    synchronized void returnChunks(byte[][] chunks, int count) {
        for (int index = 0; index < count; index++) {
            if (chunks[index].length == chunkBytes) {
                freeChunks.push(chunks[index]);
                freeBytes += chunkBytes;
            }
        }
        dropExcessArrays();
    }

    /** Returns an array of zeros. */
    long[] takeTable(int length) {
        long[] table = length < MIN_POOLED_TABLE_LENGTH ? null : removeFreeTable(length);
        if (table == null) {
            return new long[length];
        }
        Arrays.fill(table, 0);
        return table;
    }

    private synchronized long @Nullable [] removeFreeTable(int length) {
        for (Iterator<long[]> tables = freeTables.iterator(); tables.hasNext(); ) {
            long[] table = tables.next();
            if (table.length == length) {
                tables.remove();
                freeBytes -= (long) Long.BYTES * length;
                return table;
            }
        }
        return null;
    }

    void returnTableAfterCurrentReads(long[] table) {
        afterCurrentReads.execute(() -> returnTable(table));
    }

    synchronized void returnTable(long[] table) {
        if (table.length < MIN_POOLED_TABLE_LENGTH) {
            return;
        }
        freeTables.push(table);
        freeBytes += (long) Long.BYTES * table.length;
        dropExcessArrays();
    }
}
