package io.keylane.protocol.tagged;

import java.io.IOException;
import java.lang.reflect.Type;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Set;
import java.util.function.IntToLongFunction;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.WireFormat;

/** Encodes numbers ({@code sint32}, {@code sint64}, {@code double}), booleans, strings and packed arrays. */
@SuppressWarnings("ImmutableEnumChecker") // The default arrays are empty.
enum ScalarCodec implements ValueCodec {
    BOOLEAN(boolean.class, WireFormat.WIRETYPE_VARINT, false),
    INT(int.class, WireFormat.WIRETYPE_VARINT, 0),
    LONG(long.class, WireFormat.WIRETYPE_VARINT, 0L),
    DOUBLE(double.class, WireFormat.WIRETYPE_FIXED64, 0.0),
    STRING(String.class, WireFormat.WIRETYPE_LENGTH_DELIMITED, ""),
    BYTES(byte[].class, WireFormat.WIRETYPE_LENGTH_DELIMITED, new byte[0]),
    INTS(int[].class, WireFormat.WIRETYPE_LENGTH_DELIMITED, new int[0]),
    LONGS(long[].class, WireFormat.WIRETYPE_LENGTH_DELIMITED, new long[0]);

    private final Class<?> valueClass;
    private final int wireType;
    private final Object defaultValue;

    ScalarCodec(Class<?> valueClass, int wireType, Object defaultValue) {
        this.valueClass = valueClass;
        this.wireType = wireType;
        this.defaultValue = defaultValue;
    }

    /** A box has the codec of its primitive. */
    static ScalarCodec getCodec(Type type) {
        for (ScalarCodec codec : values()) {
            if (type.equals(codec.valueClass) || type.equals(codec.defaultValue.getClass())) {
                return codec;
            }
        }
        throw new IllegalArgumentException("type=%s has no tagged encoding".formatted(type.getTypeName()));
    }

    @Override
    public int getWireType() {
        return wireType;
    }

    @Override
    public Object getDefaultValue() {
        return defaultValue;
    }

    @Override
    public void writeField(int fieldNumber, Object value, CodedOutputStream output) throws IOException {
        output.writeTag(fieldNumber, wireType);
        switch (this) {
            case BOOLEAN -> output.writeBoolNoTag((Boolean) value);
            case INT -> output.writeSInt32NoTag((Integer) value);
            case LONG -> output.writeSInt64NoTag((Long) value);
            case DOUBLE -> output.writeDoubleNoTag((Double) value);
            case STRING -> output.writeByteArrayNoTag(((String) value).getBytes(StandardCharsets.UTF_8));
            case BYTES -> output.writeByteArrayNoTag((byte[]) value);
            case INTS -> writePacked(((int[]) value).length, index -> ((int[]) value)[index], output);
            case LONGS -> writePacked(((long[]) value).length, index -> ((long[]) value)[index], output);
        }
    }

    @Override
    public Object readValue(FieldReader reader) throws IOException {
        CodedInputStream input = reader.getInput();
        return switch (this) {
            case BOOLEAN -> input.readBool();
            case INT -> input.readSInt32();
            case LONG -> input.readSInt64();
            case DOUBLE -> input.readDouble();
            case STRING -> input.readString();
            case BYTES -> input.readByteArray();
            case INTS -> convertToInts(readPacked(input));
            case LONGS -> readPacked(input);
        };
    }

    @Override
    public String describeType(Set<String> layout) {
        return valueClass.getSimpleName();
    }

    private static void writePacked(int count, IntToLongFunction elements, CodedOutputStream output)
            throws IOException {
        int byteCount = 0;
        for (int index = 0; index < count; index++) {
            byteCount += CodedOutputStream.computeSInt64SizeNoTag(elements.applyAsLong(index));
        }
        output.writeUInt32NoTag(byteCount);
        for (int index = 0; index < count; index++) {
            output.writeSInt64NoTag(elements.applyAsLong(index));
        }
    }

    private static long[] readPacked(CodedInputStream input) throws IOException {
        int outerLimit = input.pushLimit(input.readRawVarint32());
        long[] elements = new long[16];
        int count = 0;
        while (!input.isAtEnd()) {
            if (count == elements.length) {
                elements = Arrays.copyOf(elements, 2 * count);
            }
            elements[count++] = input.readSInt64();
        }
        input.popLimit(outerLimit);
        return Arrays.copyOf(elements, count);
    }

    private static int[] convertToInts(long[] elements) {
        int[] converted = new int[elements.length];
        Arrays.setAll(converted, index -> (int) elements[index]);
        return converted;
    }
}
