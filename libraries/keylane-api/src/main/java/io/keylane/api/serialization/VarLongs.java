package io.keylane.api.serialization;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** LEB128 numbers of up to 8 bytes, as one little-endian word. A loop over their bytes would mispredict its exit. */
public final class VarLongs {
    private static final VarHandle WORD_VIEW =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long CONTINUATION_BITS = 0x8080808080808080L;

    private VarLongs() {}

    /** Returns the 8 bytes from {@code offset} on. */
    public static long readWord(byte[] bytes, int offset) {
        return (long) WORD_VIEW.get(bytes, offset);
    }

    /** Returns the length of the number that starts {@code word}, or 9 if it is longer than the word. */
    public static int countBytes(long word) {
        return (Long.numberOfTrailingZeros(~word & CONTINUATION_BITS) >>> 3) + 1;
    }

    /** Returns the number of bytes of {@code word} before the first with its highest bit set. */
    static int countAsciiBytes(long word) {
        return Long.numberOfTrailingZeros(word & CONTINUATION_BITS) >>> 3;
    }

    /** Returns the number that starts {@code word}, which must end within it. */
    public static long decodeWord(long word) {
        long endBits = ~word & CONTINUATION_BITS;
        long bits = word & (endBits ^ (endBits - 1));
        bits = (bits & 0x007f007f007f007fL) | ((bits & 0x7f007f007f007f00L) >>> 1);
        bits = (bits & 0x00003fff00003fffL) | ((bits & 0x3fff00003fff0000L) >>> 2);
        return (bits & 0x000000000fffffffL) | ((bits & 0x0fffffff00000000L) >>> 4);
    }

    /** Overwrites 8 bytes, and returns how many of them hold {@code value}, which has at most 56 bits. */
    static int writeWord(byte[] bytes, int offset, long value) {
        int lastIndex = ((63 - Long.numberOfLeadingZeros(value | 1)) * 37) >>> 8; // Divides by 7.
        long word = (value & 0x000000000fffffffL) | ((value & 0x00fffffff0000000L) << 4);
        word = (word & 0x00003fff00003fffL) | ((word & 0x0fffc0000fffc000L) << 2);
        word = (word & 0x007f007f007f007fL) | ((word & 0x3f803f803f803f80L) << 1);
        WORD_VIEW.set(bytes, offset, word | (CONTINUATION_BITS & ~(-1L << (Byte.SIZE * lastIndex))));
        return lastIndex + 1;
    }
}
