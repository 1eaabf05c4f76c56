package io.keylane.engine.cache;

import io.keylane.api.Limits;
import io.keylane.protocol.format.Entries;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Consecutive cache entries of one {@link StateLog}, which are evicted together.
 *
 * <pre>
 * entry: write epoch, shard, body length if it is short, and flags (8), body capacity (4), body in the format of Entries
 * </pre>
 */
final class CachePage {
    static final int HEADER_BYTES = 12;
    static final int ALIGNMENT = 4;

    /** The index points to a newer version or copy. */
    static final int UNINDEXED = 1;

    /** A newer version of the same epoch exists, so this one is not staged. */
    static final int OVERWRITTEN = 2;

    private static final int LENGTH_SHIFT = 2;
    private static final int LENGTH_BITS = 10;

    /** A body of this length or more is parsed for its length. */
    private static final int LONG_LENGTH = (1 << LENGTH_BITS) - 1;

    private static final int SHARD_SHIFT = LENGTH_SHIFT + LENGTH_BITS;
    private static final int EPOCH_SHIFT = SHARD_SHIFT + Integer.numberOfTrailingZeros(Limits.MAX_KEY_GROUP_COUNT);
    private static final long MAX_EPOCH = Long.MAX_VALUE >> EPOCH_SHIFT;
    private static final int CAPACITY_OFFSET = 8;
    private static final int SHORT_KEY_WORDS = 5;
    private static final VarHandle INT_VIEW =
            MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());
    static final VarHandle LONG_VIEW = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

    final int id;
    final byte[] bytes;
    final StateLog log;

    /** The total size of this page and all earlier ones of {@code log}. */
    final long endPosition;

    /** The page stays until this epoch's checkpoint has completed. */
    long pinEpoch;

    int size;

    /** The entries without {@link #UNINDEXED}. */
    int indexedCount;

    CachePage(int id, byte[] bytes, StateLog log, long endPosition) {
        this.id = id;
        this.bytes = bytes;
        this.log = log;
        this.endPosition = endPosition;
    }

    /** Reserves an entry, and returns its offset. {@link #writeEntry} must follow. */
    int reserveEntry(int capacity) {
        int offset = size;
        INT_VIEW.set(bytes, offset + CAPACITY_OFFSET, capacity);
        size += HEADER_BYTES + capacity;
        indexedCount++;
        return offset;
    }

    /** Makes the entry the indexed version that {@code epoch} has written. */
    void writeEntry(int offset, long epoch, int shard, byte[] body, int bodyOffset, int length) {
        if (shard >= Limits.MAX_KEY_GROUP_COUNT || epoch > MAX_EPOCH) {
            throw new IllegalArgumentException("shard=%d must be below %d, and epoch=%d at most %d"
                    .formatted(shard, Limits.MAX_KEY_GROUP_COUNT, epoch, MAX_EPOCH));
        }
        long version = (epoch << EPOCH_SHIFT)
                | ((long) shard << SHARD_SHIFT)
                | ((long) Math.min(length, LONG_LENGTH) << LENGTH_SHIFT);
        LONG_VIEW.set(bytes, offset, version);
        System.arraycopy(body, bodyOffset, bytes, offset + HEADER_BYTES, length);
    }

    int getNextOffset(int offset) {
        return offset + HEADER_BYTES + getCapacity(offset);
    }

    int getCapacity(int offset) {
        return (int) INT_VIEW.get(bytes, offset + CAPACITY_OFFSET);
    }

    int getBodyLength(int offset) {
        int length = ((int) getVersion(offset) >>> LENGTH_SHIFT) & LONG_LENGTH;
        return length < LONG_LENGTH
                ? length
                : Entries.findEntryEnd(bytes, offset + HEADER_BYTES) - offset - HEADER_BYTES;
    }

    long getEpoch(int offset) {
        return getVersion(offset) >> EPOCH_SHIFT;
    }

    int getShard(int offset) {
        return ((int) getVersion(offset) >>> SHARD_SHIFT) & (Limits.MAX_KEY_GROUP_COUNT - 1);
    }

    boolean hasFlag(int offset, int flag) {
        return (getVersion(offset) & flag) != 0;
    }

    /** Marks an indexed entry as {@link #UNINDEXED}. */
    void unindexEntry(int offset, boolean isOverwritten) {
        LONG_VIEW.set(bytes, offset, getVersion(offset) | (isOverwritten ? UNINDEXED | OVERWRITTEN : UNINDEXED));
        indexedCount--;
    }

    boolean hasKey(int offset, byte[] key, int keyOffset, int keyLength) {
        int bodyOffset = offset + HEADER_BYTES;
        if (keyLength >= Long.BYTES && keyLength <= SHORT_KEY_WORDS * Long.BYTES && bytes[bodyOffset] == keyLength) {
            // Overlapping words need no branch on the length.
            long difference = 0;
            for (int word = 0; word < SHORT_KEY_WORDS; word++) {
                int position = Math.min(word * Long.BYTES, keyLength - Long.BYTES);
                difference |= (long) LONG_VIEW.get(bytes, bodyOffset + 1 + position)
                        ^ (long) LONG_VIEW.get(key, keyOffset + position);
            }
            return difference == 0;
        }
        int start = Entries.getKeyOffset(bytes, bodyOffset);
        int end = start + Entries.getKeyLength(bytes, bodyOffset);
        return Arrays.equals(bytes, start, end, key, keyOffset, keyOffset + keyLength);
    }

    private long getVersion(int offset) {
        return (long) LONG_VIEW.get(bytes, offset);
    }
}
