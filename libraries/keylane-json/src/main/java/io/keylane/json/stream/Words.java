package io.keylane.json.stream;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Operations on 8 bytes of text as one little-endian word. A loop over the bytes would mispredict its exit. */
final class Words {
    static final long EIGHT_DIGITS = 100_000_000;

    private static final VarHandle VIEW = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long ONES = 0x0101010101010101L;
    private static final long HIGH_BITS = 0x8080808080808080L;
    static final long ZERO_DIGITS = '0' * ONES;

    private Words() {}

    static long readWord(byte[] bytes, int offset) {
        return (long) VIEW.get(bytes, offset);
    }

    static void writeWord(byte[] bytes, int offset, long word) {
        VIEW.set(bytes, offset, word);
    }

    /** Returns the number of bytes before the first quote, backslash, control character or non-ASCII byte. */
    static int countPlainBytes(long word) {
        // A borrow can only flag bytes after the first match.
        long matches = ((word ^ ('"' * ONES)) - ONES) | ((word ^ ('\\' * ONES)) - ONES) | (word - ' ' * ONES) | word;
        return Long.numberOfTrailingZeros(matches & HIGH_BITS) >>> 3;
    }

    /** Returns the number of bytes before the first that is not a decimal digit. */
    static int countDigits(long word) {
        return Long.numberOfTrailingZeros(((word + (0x7f - '9') * ONES) | (word - ZERO_DIGITS) | word) & HIGH_BITS)
                >>> 3;
    }

    /** Returns the value of the first {@code digitCount} bytes, 0 to 8, which are decimal digits. */
    static long parseDigits(long word, int digitCount) {
        int halfShift = (Long.BYTES - digitCount) * 4;
        long value = (word & (0x0f * ONES)) << halfShift << halfShift;
        value = ((value * (10 * 256 + 1)) >>> 8) & 0x00ff00ff00ff00ffL;
        value = ((value * (100 * 65536 + 1)) >>> 16) & 0x0000ffff0000ffffL;
        return (value * ((10_000L << 32) + 1)) >>> 32;
    }

    /** Returns the 8 digits of {@code value}, which is below {@link #EIGHT_DIGITS}, as bytes from 0 to 9. */
    static long splitDigits(int value) {
        long groups = (value / 10_000) | ((long) (value % 10_000) << 32);
        long hundreds = ((groups * 10_486) >>> 20) & 0x0000007f0000007fL;
        long pairs = hundreds | ((groups - 100 * hundreds) << 16);
        long tens = ((pairs * 103) >>> 10) & 0x000f000f000f000fL;
        return tens | ((pairs - 10 * tens) << 8);
    }
}
