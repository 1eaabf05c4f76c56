package io.keylane.store.key;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Operations on keys, which are array ranges in unsigned lexicographic order. */
public final class Keys {
    /** The number of key bytes in a word. */
    public static final int WORD_KEY_BYTES = 7;

    public static final byte[] EMPTY = {};

    private static final VarHandle LONG_VIEW = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private static final int CACHE_LINE_BYTES = 64;

    private Keys() {}

    /**
     * Returns the first 7 bytes of {@code [offset, end)}, padded with zeros, followed by min(length, 8). The unsigned
     * order of two different words is the order of their keys. Equal words mean equal keys unless {@link #hasTail}.
     */
    public static long readWord(byte[] array, int offset, int end) {
        int length = end - offset;
        if (length > WORD_KEY_BYTES) {
            return ((long) LONG_VIEW.get(array, offset) & ~0xffL) | Long.BYTES;
        }
        return readPaddedLong(array, offset, length) | length;
    }

    /** Returns whether the key of {@code word} has more than {@link #WORD_KEY_BYTES} bytes. */
    public static boolean hasTail(long word) {
        return (word & Long.BYTES) != 0;
    }

    /** Returns the first {@code length} bytes, fewer than 8, in the high bytes of the result. */
    static long readPaddedLong(byte[] array, int offset, int length) {
        if (offset <= array.length - Long.BYTES) {
            return (long) LONG_VIEW.get(array, offset) & ~(-1L >>> (length * Byte.SIZE));
        }
        long result = 0;
        for (int index = 0; index < length; index++) {
            result |= (array[offset + index] & 0xffL) << (Long.SIZE - Byte.SIZE * (index + 1));
        }
        return result;
    }

    static long readLong(byte[] array, int offset) {
        return (long) LONG_VIEW.get(array, offset);
    }

    /**
     * Loads {@code [start, end)} into the CPU cache. The loads are independent, so their misses overlap, unlike those of a
     * parser or of stores. The caller must consume the result.
     */
    public static int prefetchRange(byte[] array, int start, int end) {
        int sum = 0;
        for (int offset = start; offset < end; offset += CACHE_LINE_BYTES) {
            sum += array[offset];
        }
        return sum;
    }

    /** Keys are short, so this loop is faster than {@link Arrays#mismatch}. */
    public static int getCommonPrefixLength(
            byte[] left, int leftOffset, int leftLength, byte[] right, int rightOffset, int rightLength) {
        int length = Math.min(leftLength, rightLength);
        // A load may pass the end of a key, but not of its array.
        int lastLoadIndex = Math.min(left.length - leftOffset, right.length - rightOffset) - Long.BYTES;
        int index = 0;
        for (; index < length && index <= lastLoadIndex; index += Long.BYTES) {
            long difference = readLong(left, leftOffset + index) ^ readLong(right, rightOffset + index);
            if (difference != 0) {
                return Math.min(length, index + (Long.numberOfLeadingZeros(difference) >>> 3));
            }
        }
        while (index < length && left[leftOffset + index] == right[rightOffset + index]) {
            index++;
        }
        return Math.min(length, index);
    }

    public static int compareKeys(
            byte[] left, int leftOffset, int leftLength, byte[] right, int rightOffset, int rightLength) {
        int index = getCommonPrefixLength(left, leftOffset, leftLength, right, rightOffset, rightLength);
        return index == Math.min(leftLength, rightLength)
                ? leftLength - rightLength
                : Byte.compareUnsigned(left[leftOffset + index], right[rightOffset + index]);
    }
}
