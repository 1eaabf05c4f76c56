package io.keylane.api.serialization;

import io.keylane.api.function.InvalidRecordException;
import java.io.OutputStream;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Objects;

/** A growing byte buffer. Fixed-width numbers are big-endian; variable-width numbers are LEB128. Not thread-safe. */
public final class ByteWriter {
    static final VarHandle INT_VIEW = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    static final VarHandle LONG_VIEW = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private static final int MAX_VAR_LONG_BYTES = 10;
    private static final int MAX_CAPACITY = Integer.MAX_VALUE - 8;

    /** From this size on, the array grows by half, and the small fields that follow one large write do not grow it again. */
    private static final int LARGE_CAPACITY = 4 << 20;

    private static final long LARGE_SPARE_BYTES = 256 << 10;

    private byte[] array;
    private int size;

    public ByteWriter() {
        this(64);
    }

    public ByteWriter(int initialCapacity) {
        array = new byte[initialCapacity];
    }

    public void writeByte(int value) {
        ensureCapacity(1);
        array[size++] = (byte) value;
    }

    public void writeInt(int value) {
        ensureCapacity(Integer.BYTES);
        INT_VIEW.set(array, size, value);
        size += Integer.BYTES;
    }

    public void writeLong(long value) {
        ensureCapacity(Long.BYTES);
        LONG_VIEW.set(array, size, value);
        size += Long.BYTES;
    }

    /** Writes an unsigned number in 1 to 10 bytes. */
    public void writeVarLong(long value) {
        // Most are lengths below 128, for which a predicted branch is faster than encoding a word.
        if (value >>> 7 == 0) {
            writeByte((int) value);
        } else {
            writeVarLongWord(value);
        }
    }

    private void writeVarLongWord(long value) {
        ensureCapacity(MAX_VAR_LONG_BYTES);
        if (value >>> 56 != 0) {
            writeVarLongBytes(value);
        } else {
            size += VarLongs.writeWord(array, size, value);
        }
    }

    /** Changes no byte after the number. */
    private void writeVarLongBytes(long value) {
        byte[] target = array;
        int position = size;
        while ((value & ~0x7fL) != 0) {
            target[position++] = (byte) (value | 0x80);
            value >>>= 7;
        }
        target[position] = (byte) value;
        size = position + 1;
    }

    /** Writes a signed number in 1 to 10 bytes, with zigzag encoding. */
    public void writeSignedVarLong(long value) {
        writeVarLongWord((value << 1) ^ (value >> 63));
    }

    public void writeBytes(byte[] bytes) {
        writeBytes(bytes, 0, bytes.length);
    }

    public void writeBytes(byte[] bytes, int offset, int length) {
        ensureCapacity(length);
        System.arraycopy(bytes, offset, array, size, length);
        size += length;
    }

    /** Writes the length, then the bytes. */
    public void writeSizedBytes(byte[] bytes, int offset, int length) {
        writeVarLong(length);
        writeBytes(bytes, offset, length);
    }

    /** Writes the length in bytes, then the UTF-8 bytes. */
    public void writeString(String value) {
        int start = beginSized();
        writeUtf8(value);
        endSized(start);
    }

    /**
     * Writes the UTF-8 bytes without a length.
     *
     * @throws IllegalArgumentException if {@code value} has an unpaired surrogate, which would not read back equal
     */
    public void writeUtf8(String value) {
        int length = value.length();
        ensureCapacity(length);
        byte[] target = array;
        int start = size;
        for (int index = 0; index < length; index++) {
            char character = value.charAt(index);
            if (character >= 0x80) {
                writeNonAscii(value);
                return;
            }
            target[start + index] = (byte) character;
        }
        size = start + length;
    }

    private void writeNonAscii(String value) {
        if (value.codePoints().anyMatch(codePoint -> Character.getType(codePoint) == Character.SURROGATE)) {
            throw new InvalidRecordException("A string with an unpaired surrogate cannot be encoded as UTF-8");
        }
        writeBytes(value.getBytes(StandardCharsets.UTF_8));
    }

    /** Starts a length-prefixed section whose length is not yet known. Returns the argument for {@link #endSized}. */
    public int beginSized() {
        writeByte(0);
        return size;
    }

    /** Like {@link #beginSized}, but the section is not moved if it has 128 to 16,383 bytes. {@link #endLongSized} ends it. */
    public int beginLongSized() {
        ensureCapacity(2);
        size += 2;
        return size;
    }

    /** Like {@link #endSized}, for the result of {@link #beginLongSized}. Both give the same bytes. */
    public int endLongSized(int start) {
        int length = size - start;
        if (length < 0x80 || length >= 0x4000) {
            return moveSized(start, 2);
        }
        array[start - 2] = (byte) (length | 0x80);
        array[start - 1] = (byte) (length >>> 7);
        return length;
    }

    /** Writes the length prefix of the section that starts at {@code start}, and returns that length. */
    public int endSized(int start) {
        int length = size - start;
        if (length < 0x80) {
            array[start - 1] = (byte) length;
            return length;
        }
        return moveSized(start, 1);
    }

    /** Ends a section whose length prefix does not have the size {@code reservedByteCount}. */
    private int moveSized(int start, int reservedByteCount) {
        int length = size - start;
        int extraByteCount = (31 - Integer.numberOfLeadingZeros(length | 1)) / 7 + 1 - reservedByteCount;
        ensureCapacity(MAX_VAR_LONG_BYTES);
        System.arraycopy(array, start, array, start + extraByteCount, length);
        size = start - reservedByteCount;
        writeVarLongBytes(length);
        size += length;
        return length;
    }

    public int getSize() {
        return size;
    }

    /** Discards the bytes from {@code newSize} on. */
    public void truncate(int newSize) {
        size = Objects.checkIndex(newSize, size + 1);
    }

    /** Returns the backing array, which is valid until the next write. */
    public byte[] getArray() {
        return array;
    }

    public byte[] toByteArray() {
        return Arrays.copyOf(array, size);
    }

    /** Returns a stream that appends to this buffer, for libraries that write to streams. Closing it has no effect. */
    public OutputStream asOutputStream() {
        return new OutputStream() {
            @Override
            public void write(int value) {
                writeByte(value);
            }

            @Override
            public void write(byte[] bytes, int offset, int length) {
                writeBytes(bytes, offset, length);
            }
        };
    }

    private void ensureCapacity(int additionalBytes) {
        if (additionalBytes > array.length - size) {
            growArray(additionalBytes);
        }
    }

    /** A separate method, so that the compiled code of the callers stays small enough to be inlined. */
    private void growArray(int additionalBytes) {
        int requiredCapacity = Math.addExact(size, additionalBytes);
        long capacity = requiredCapacity < LARGE_CAPACITY
                ? 2L * array.length
                : Math.max(array.length * 3L / 2, requiredCapacity + LARGE_SPARE_BYTES);
        array = Arrays.copyOf(array, Math.max(requiredCapacity, (int) Math.min(MAX_CAPACITY, capacity)));
    }
}
