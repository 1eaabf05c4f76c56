package io.keylane.api.serialization;

import io.keylane.api.function.InvalidRecordException;
import java.lang.invoke.MethodHandle;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;

/**
 * The byte format of record components. {@link CodecCompiler} looks these methods up by name.
 *
 * <p>Integers are zigzag varints. A reference starts with a varint that is 0 for null and otherwise its <i>header</i>
 * plus 1. The header is the length of a string, array or collection, the ordinal of an enum constant, the component
 * count of a record (see {@link RecordSerializer} for the outermost one), 0 for a box or a UUID, the length of a
 * decimal's unscaled value, or the nanoseconds of an instant.
 *
 * <p>Every value takes at least one byte, so the remaining input bounds each length before anything is allocated.
 */
final class ValueEncoding {
    private ValueEncoding() {}

    static void checkEnd(ByteReader reader, String format) {
        if (reader.getRemainingBytes() != 0) {
            throw MalformedBytesException.createForFormat(
                    "Found remainingBytes=%d after a value of format=%s, expected 0"
                            .formatted(reader.getRemainingBytes(), format));
        }
    }

    static void writeBoolean(boolean value, ByteWriter writer) {
        writer.writeByte(value ? 1 : 0);
    }

    static boolean readBoolean(ByteReader reader) {
        return checkRange(reader.readByte(), 0, 1) == 1;
    }

    static void writeByte(byte value, ByteWriter writer) {
        writer.writeByte(value);
    }

    static byte readByte(ByteReader reader) {
        return reader.readByte();
    }

    static void writeShort(short value, ByteWriter writer) {
        writer.writeSignedVarLong(value);
    }

    static short readShort(ByteReader reader) {
        return (short) checkRange(reader.readSignedVarLong(), Short.MIN_VALUE, Short.MAX_VALUE);
    }

    static void writeChar(char value, ByteWriter writer) {
        writer.writeVarLong(value);
    }

    static char readChar(ByteReader reader) {
        return (char) checkRange(reader.readVarLong(), Character.MIN_VALUE, Character.MAX_VALUE);
    }

    static void writeInt(int value, ByteWriter writer) {
        writer.writeSignedVarLong(value);
    }

    static int readInt(ByteReader reader) {
        return (int) checkRange(reader.readSignedVarLong(), Integer.MIN_VALUE, Integer.MAX_VALUE);
    }

    static void writeLong(long value, ByteWriter writer) {
        writer.writeSignedVarLong(value);
    }

    static long readLong(ByteReader reader) {
        return reader.readSignedVarLong();
    }

    static void writeFloat(float value, ByteWriter writer) {
        writer.writeInt(Float.floatToIntBits(value));
    }

    static float readFloat(ByteReader reader) {
        return Float.intBitsToFloat(reader.readInt());
    }

    static void writeDouble(double value, ByteWriter writer) {
        writer.writeLong(Double.doubleToLongBits(value));
    }

    static double readDouble(ByteReader reader) {
        return Double.longBitsToDouble(reader.readLong());
    }

    static void writeHeader(int header, ByteWriter writer) {
        writer.writeVarLong(header + 1L);
    }

    /** Returns -1 for null. */
    static int readHeader(ByteReader reader) {
        return reader.readVarInt() - 1;
    }

    static void checkHeader(int expectedHeader, String path, int header) {
        if (header != expectedHeader) {
            throw MalformedBytesException.createForFormat(
                    "Found header=%d for %s, expected %d".formatted(header, path, expectedHeader));
        }
    }

    static boolean isNull(Object value) {
        return value == null;
    }

    static boolean isNullHeader(int header) {
        return header < 0;
    }

    @SuppressWarnings("DoNotCallSuggester") // It is the null branch of a method handle.
    static void rejectNullValue(String path) {
        throw new InvalidRecordException(path + " is null, but its type is not @Nullable");
    }

    @SuppressWarnings("DoNotCallSuggester") // It is the null branch of a method handle.
    static Object rejectNullHeader(String path) {
        throw MalformedBytesException.createForFormat("Decoded null for " + path + ", whose type is not @Nullable");
    }

    static void writeString(String value, ByteWriter writer) {
        // Assumes ASCII, and otherwise writes again with the length that is then known.
        int headerStart = writer.getSize();
        writeHeader(value.length(), writer);
        int start = writer.getSize();
        writer.writeUtf8(value);
        int byteCount = writer.getSize() - start;
        if (byteCount != value.length()) {
            writer.truncate(headerStart);
            writeHeader(byteCount, writer);
            writer.writeUtf8(value);
        }
    }

    static String readString(int length, ByteReader reader) {
        return reader.readValidUtf8(length);
    }

    static void writeEnum(Enum<?> value, ByteWriter writer) {
        writeHeader(value.ordinal(), writer);
    }

    static Object readEnum(Object[] constants, int ordinal) {
        return constants[(int) checkRange(ordinal, 0, constants.length - 1L)];
    }

    static void writeByteArray(byte[] values, ByteWriter writer) {
        writeHeader(values.length, writer);
        writer.writeBytes(values);
    }

    static byte[] readByteArray(int length, ByteReader reader) {
        return reader.readBytes(length);
    }

    static void writeIntArray(int[] values, ByteWriter writer) {
        writeHeader(values.length, writer);
        for (int value : values) {
            writeInt(value, writer);
        }
    }

    static int[] readIntArray(int length, ByteReader reader) {
        int[] values = new int[checkLength(length, reader)];
        for (int index = 0; index < length; index++) {
            values[index] = readInt(reader);
        }
        return values;
    }

    static void writeLongArray(long[] values, ByteWriter writer) {
        writeHeader(values.length, writer);
        for (long value : values) {
            writeLong(value, writer);
        }
    }

    static long[] readLongArray(int length, ByteReader reader) {
        long[] values = new long[checkLength(length, reader)];
        for (int index = 0; index < length; index++) {
            values[index] = readLong(reader);
        }
        return values;
    }

    static void writeFloatArray(float[] values, ByteWriter writer) {
        writeHeader(values.length, writer);
        for (float value : values) {
            writeFloat(value, writer);
        }
    }

    static float[] readFloatArray(int length, ByteReader reader) {
        float[] values = new float[checkLength(length, reader)];
        for (int index = 0; index < length; index++) {
            values[index] = readFloat(reader);
        }
        return values;
    }

    static void writeDoubleArray(double[] values, ByteWriter writer) {
        writeHeader(values.length, writer);
        for (double value : values) {
            writeDouble(value, writer);
        }
    }

    static double[] readDoubleArray(int length, ByteReader reader) {
        double[] values = new double[checkLength(length, reader)];
        for (int index = 0; index < length; index++) {
            values[index] = readDouble(reader);
        }
        return values;
    }

    static void writeDecimal(BigDecimal value, ByteWriter writer) {
        writeByteArray(value.unscaledValue().toByteArray(), writer);
        writeInt(value.scale(), writer);
    }

    static BigDecimal readDecimal(int length, ByteReader reader) {
        int offset = reader.skipBytes((int) checkRange(length, 1, Integer.MAX_VALUE));
        return new BigDecimal(new BigInteger(reader.getArray(), offset, length), readInt(reader));
    }

    static void writeInstant(Instant value, ByteWriter writer) {
        writeHeader(value.getNano(), writer);
        writeLong(value.getEpochSecond(), writer);
    }

    static Instant readInstant(int nanos, ByteReader reader) {
        return Instant.ofEpochSecond(
                checkRange(readLong(reader), Instant.MIN.getEpochSecond(), Instant.MAX.getEpochSecond()),
                checkRange(nanos, 0, 999_999_999));
    }

    static void writeUuid(UUID value, ByteWriter writer) {
        writeHeader(0, writer);
        writer.writeLong(value.getMostSignificantBits());
        writer.writeLong(value.getLeastSignificantBits());
    }

    static UUID readUuid(int header, ByteReader reader) {
        checkHeader(0, "a UUID", header);
        return new UUID(reader.readLong(), reader.readLong());
    }

    static void writeList(MethodHandle elementEncoder, List<?> elements, ByteWriter writer) throws Throwable {
        writeHeader(elements.size(), writer);
        for (Object element : elements) {
            elementEncoder.invokeExact(element, writer);
        }
    }

    static List<Object> readList(MethodHandle elementDecoder, int size, ByteReader reader) throws Throwable {
        List<Object> elements = new ArrayList<>(checkLength(size, reader));
        for (int index = 0; index < size; index++) {
            elements.add((Object) elementDecoder.invokeExact(reader));
        }
        return elements;
    }

    /** Orders the elements by their bytes, so that equal sets give equal bytes. */
    static void writeSet(MethodHandle elementEncoder, Set<?> set, ByteWriter writer) throws Throwable {
        writeHeader(set.size(), writer);
        int start = writer.getSize();
        List<byte[]> elements = new ArrayList<>(set.size());
        for (Object element : set) {
            elementEncoder.invokeExact(element, writer);
            elements.add(removeSuffix(start, writer));
        }
        writeSorted(elements, writer);
    }

    static Set<Object> readSet(MethodHandle elementDecoder, int size, ByteReader reader) throws Throwable {
        return new LinkedHashSet<>(readList(elementDecoder, size, reader));
    }

    /** Orders the entries by their bytes, so that equal maps give equal bytes. */
    static void writeMap(MethodHandle keyEncoder, MethodHandle valueEncoder, Map<?, ?> map, ByteWriter writer)
            throws Throwable {
        writeHeader(map.size(), writer);
        int start = writer.getSize();
        List<byte[]> entries = new ArrayList<>(map.size());
        for (Map.Entry<?, ?> entry : map.entrySet()) {
            keyEncoder.invokeExact((Object) entry.getKey(), writer);
            valueEncoder.invokeExact((Object) entry.getValue(), writer);
            entries.add(removeSuffix(start, writer));
        }
        writeSorted(entries, writer);
    }

    private static byte[] removeSuffix(int start, ByteWriter writer) {
        byte[] suffix = Arrays.copyOfRange(writer.getArray(), start, writer.getSize());
        writer.truncate(start);
        return suffix;
    }

    private static void writeSorted(List<byte[]> values, ByteWriter writer) {
        values.sort(Arrays::compareUnsigned);
        values.forEach(writer::writeBytes);
    }

    static Map<Object, Object> readMap(MethodHandle keyDecoder, MethodHandle valueDecoder, int size, ByteReader reader)
            throws Throwable {
        Map<Object, Object> map = new LinkedHashMap<>();
        for (int index = 0; index < size; index++) {
            map.put((Object) keyDecoder.invokeExact(reader), (Object) valueDecoder.invokeExact(reader));
        }
        return map;
    }

    private static int checkLength(int length, ByteReader reader) {
        if (length > reader.getRemainingBytes()) {
            throw MalformedBytesException.createForFormat(
                    "Decoded length=%d exceeds remainingBytes=%d".formatted(length, reader.getRemainingBytes()));
        }
        return length;
    }

    private static long checkRange(long value, long minimum, long maximum) {
        if (value < minimum || value > maximum) {
            throw MalformedBytesException.createForFormat(
                    "A decoded number is outside of [%d, %d]".formatted(minimum, maximum));
        }
        return value;
    }
}
