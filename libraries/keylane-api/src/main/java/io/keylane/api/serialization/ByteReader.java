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
        long value = readByte();
        return value >= 0 ? value : readVarLongWord();
    }

    /** Decodes the number whose first byte was read. */
    private long readVarLongWord() {
        int start = position - 1;
        long word = start + Long.BYTES <= array.length ? VarLongs.readWord(array, start) : -1;
        int length = VarLongs.countBytes(word);
        if (length > Long.BYTES || length > limit - start) {
            return readVarLongBytes();
        }
        position = start + length;
        return VarLongs.decodeWord(word);
    }

    private long readVarLongBytes() {
        long value = array[position - 1] & 0x7f;
        for (int shift = 7; shift < Long.SIZE; shift += 7) {
            byte next = readByte();
            value |= (next & 0x7fL) << shift;
            if (next >= 0) {
                return value;
            }
        }
        throw new MalformedBytesException("Variable-width number is longer than 10 bytes at position=" + position);
    }

    /** Reads an unsigned variable-width number that must fit a non-negative int. */
    public int readVarInt() {
        long value = readVarLong();
        if (value >>> 31 != 0) {
            throw new MalformedBytesException("Expected a non-negative 32-bit number before position=" + position);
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

    /** Skips {@code length} bytes and returns the index of the first of them in {@link #getArray}. */
    public int skipBytes(int length) {
        int offset = position;
        if (length < 0 || length > limit - offset) {
            throw createRangeException(length);
        }
        position = offset + length;
        return offset;
    }

    private MalformedBytesException createRangeException(int length) {
        return new MalformedBytesException(
                "Cannot read length=%d bytes: remainingBytes=%d".formatted(length, getRemainingBytes()));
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
