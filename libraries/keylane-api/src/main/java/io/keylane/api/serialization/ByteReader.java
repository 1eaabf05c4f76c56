package io.keylane.api.serialization;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Objects;

/**
 * Reads what {@link ByteWriter} wrote from a range of an array. Reading past the range throws
 * {@link MalformedBytesException}. Not thread-safe.
 */
public final class ByteReader {
    private byte[] array;
    private int position;
    private int limit;

    public ByteReader(byte[] array) {
        this(array, 0, array.length);
    }

    public ByteReader(byte[] array, int offset, int length) {
        this.array = array;
        reset(array, offset, length);
    }

    /** Points this reader at another range, and returns it. */
    public ByteReader reset(byte[] newArray, int offset, int length) {
        if (array != newArray) {
            // Storing a reference can cost a memory fence.
            array = newArray;
        }
        position = Objects.checkFromIndexSize(offset, length, newArray.length);
        limit = offset + length;
        return this;
    }

    public byte readByte() {
        return array[skipBytes(1)];
    }

    public int readInt() {
        return (int) ByteWriter.INT_VIEW.get(array, skipBytes(Integer.BYTES));
    }

    public long readLong() {
        return (long) ByteWriter.LONG_VIEW.get(array, skipBytes(Long.BYTES));
    }

    public long readVarLong() {
        int start = position;
        if (start > array.length - Long.BYTES) {
            return readVarLongBytes();
        }
        long word = VarLongs.readWord(array, start);
        int length = VarLongs.countBytes(word);
        if (length > Math.min(Long.BYTES, limit - start)) {
            return readVarLongBytes();
        }
        position = start + length;
        return VarLongs.decodeWord(word);
    }

    private long readVarLongBytes() {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE; shift += 7) {
            byte next = readByte();
            value |= (next & 0x7fL) << shift;
            if (next >= 0) {
                return value;
            }
        }
        throw createError("Variable-width number is longer than 10 bytes at position=" + position);
    }

    /** Reads an unsigned variable-width number that must fit a non-negative int. */
    public int readVarInt() {
        // Most are lengths below 128, for which a predicted branch is faster than decoding a word.
        int start = position;
        if (start < limit && array[start] >= 0) {
            position = start + 1;
            return array[start];
        }
        return readLargeVarInt();
    }

    private int readLargeVarInt() {
        long value = readVarLong();
        if (value >>> 31 != 0) {
            throw createError("Expected a non-negative 32-bit number before position=" + position);
        }
        return (int) value;
    }

    public long readSignedVarLong() {
        long value = readVarLong();
        return (value >>> 1) ^ -(value & 1);
    }

    public byte[] readBytes(int length) {
        int offset = skipBytes(length);
        return Arrays.copyOfRange(array, offset, offset + length);
    }

    public byte[] readSizedBytes() {
        return readBytes(readVarInt());
    }

    public String readString() {
        return readUtf8(readVarInt());
    }

    public String readUtf8(int length) {
        return new String(array, skipBytes(length), length, StandardCharsets.UTF_8);
    }

    /** Like {@link #readUtf8}, but refuses malformed bytes, whose replacement would make different keys equal. */
    @SuppressWarnings("deprecation") // That constructor is correct for ASCII, and small enough to be inlined.
    String readValidUtf8(int length) {
        int start = skipBytes(length);
        return isShortAscii(start, length) ? new String(array, 0, start, length) : decodeValidUtf8(start, length);
    }

    private boolean isShortAscii(int start, int length) {
        if (start > array.length - 2 * Long.BYTES) {
            return false;
        }
        int count = VarLongs.countAsciiBytes(VarLongs.readWord(array, start));
        // Adds the second word's count only if the first is 8.
        count += VarLongs.countAsciiBytes(VarLongs.readWord(array, start + Long.BYTES)) & -(count >>> 3);
        return length <= count;
    }

    private String decodeValidUtf8(int start, int length) {
        String text = new String(array, start, length, StandardCharsets.UTF_8);
        if (text.indexOf('\uFFFD') >= 0) {
            byte[] encoded = text.getBytes(StandardCharsets.UTF_8);
            if (!Arrays.equals(encoded, 0, encoded.length, array, start, start + length)) {
                throw createError("the bytes are not valid UTF-8");
            }
        }
        return text;
    }

    /** Skips {@code length} bytes and returns the index of the first of them in {@link #getArray}. */
    public int skipBytes(int length) {
        int offset = position;
        if (length < 0 || length > limit - offset) {
            throw createRangeException(length);
        }
        position = offset + length;
        return offset;
    }

    private MalformedBytesException createError(String message) {
        return MalformedBytesException.createForFormat(message).attachInput(array);
    }

    private MalformedBytesException createRangeException(int length) {
        return createError("Cannot read length=%d bytes: remainingBytes=%d".formatted(length, getRemainingBytes()));
    }

    public int getRemainingBytes() {
        return limit - position;
    }

    /** Returns the index of the next byte in {@link #getArray}. */
    public int getPosition() {
        return position;
    }

    public byte[] getArray() {
        return array;
    }
}
