package io.keylane.engine.cache;

import io.keylane.protocol.format.Entries;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Consecutive cache entries, which are evicted together.
 *
 * <pre>
 * entry: hash (4), body capacity (4), write epoch (8), shard and flags (4), body in the format of Entries
 * </pre>
 */
final class CachePage {
    static final int HEADER_BYTES = 20;
    static final int ALIGNMENT = 4;

    /** The index points to a newer version or copy. */
    static final int UNINDEXED = 1;

    /** A newer version of the same epoch exists, so this one is not staged. */
    static final int OVERWRITTEN = 2;

    private static final int FLAG_BITS = 2;
    private static final int CAPACITY_OFFSET = 4;
    private static final int EPOCH_OFFSET = 8;
    private static final int SHARD_OFFSET = 16;
    private static final VarHandle INT_VIEW =
            MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());
    static final VarHandle LONG_VIEW = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

    final int id;
    final byte[] bytes;

    /** The total size of all pages that were allocated before this one. */
    final long logPosition;

    /** The page stays until this epoch's checkpoint has completed. */
    long pinEpoch;

    int size;
    /** The entries without {@link #UNINDEXED}. */
    int indexedCount;

    CachePage(int id, byte[] bytes, long logPosition) {
        this.id = id;
        this.bytes = bytes;
        this.logPosition = logPosition;
    }

    /** Appends a header and reserves the body. Returns the entry's offset. */
    int appendEntry(int hash, int capacity, long epoch, int shard) {
        int offset = size;
        INT_VIEW.set(bytes, offset, hash);
        INT_VIEW.set(bytes, offset + CAPACITY_OFFSET, capacity);
        LONG_VIEW.set(bytes, offset + EPOCH_OFFSET, epoch);
        INT_VIEW.set(bytes, offset + SHARD_OFFSET, shard << FLAG_BITS);
        size += HEADER_BYTES + capacity;
        indexedCount++;
        return offset;
    }

    int getNextOffset(int offset) {
        return offset + HEADER_BYTES + getCapacity(offset);
    }

    int getHash(int offset) {
        return (int) INT_VIEW.get(bytes, offset);
    }

    int getCapacity(int offset) {
        return (int) INT_VIEW.get(bytes, offset + CAPACITY_OFFSET);
    }

    long getEpoch(int offset) {
        return (long) LONG_VIEW.get(bytes, offset + EPOCH_OFFSET);
    }

    int getShard(int offset) {
        return (int) INT_VIEW.get(bytes, offset + SHARD_OFFSET) >>> FLAG_BITS;
    }

    boolean hasFlag(int offset, int flag) {
        return ((int) INT_VIEW.get(bytes, offset + SHARD_OFFSET) & flag) != 0;
    }

    /** Marks an indexed entry as {@link #UNINDEXED}. */
    void unindexEntry(int offset, boolean isOverwritten) {
        int flags = isOverwritten ? UNINDEXED | OVERWRITTEN : UNINDEXED;
        INT_VIEW.set(bytes, offset + SHARD_OFFSET, (int) INT_VIEW.get(bytes, offset + SHARD_OFFSET) | flags);
        indexedCount--;
    }

    boolean hasKey(int offset, byte[] key, int keyOffset, int keyLength) {
        int start = Entries.getKeyOffset(bytes, offset + HEADER_BYTES);
        int end = start + Entries.getKeyLength(bytes, offset + HEADER_BYTES);
        return Arrays.equals(bytes, start, end, key, keyOffset, keyOffset + keyLength);
    }
}
