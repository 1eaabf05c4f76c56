package io.keylane.api.serialization;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** The built-in serializers. Scalars have the same bytes as in Kafka's serializers, so keys hash alike in both. */
public final class Serializers {
    /** UTF-8 without a length. */
    public static final Serializer<String> STRING = new ScalarSerializer<>(
            "string", String.class, true, (value, writer) -> writer.writeUtf8(value), Serializers::readValidUtf8);

    public static final Serializer<Long> LONG = new ScalarSerializer<>(
            "long", Long.class, true, (value, writer) -> writer.writeLong(value), ByteReader::readLong);

    public static final Serializer<Integer> INTEGER = new ScalarSerializer<>(
            "int", Integer.class, true, (value, writer) -> writer.writeInt(value), ByteReader::readInt);

    public static final Serializer<Double> DOUBLE =
            new ScalarSerializer<>("double", Double.class, true, ValueEncoding::writeDouble, ValueEncoding::readDouble);

    public static final Serializer<Boolean> BOOLEAN = new ScalarSerializer<>(
            "boolean", Boolean.class, true, ValueEncoding::writeBoolean, ValueEncoding::readBoolean);

    /** The bytes without a length. */
    public static final Serializer<byte[]> BYTES = new ScalarSerializer<>(
            "bytes",
            byte[].class,
            false,
            (value, writer) -> writer.writeBytes(value),
            reader -> reader.readBytes(reader.getRemainingBytes()));

    private Serializers() {}

    /**
     * Derives a serializer from a record's components. This is slow: keep the result in a constant.
     *
     * <p>A component may be a primitive or its box, a {@code String}, an enum, {@code byte[]}, {@code int[]}, {@code
     * long[]}, a record, or a {@code List} or {@code Map} of these. Any reference may be null. The format names the
     * components, their types and enum constants, but no classes.
     *
     * @throws IllegalArgumentException if a component has another type, or if the record contains its own type
     */
    public static <T extends Record> Serializer<T> forRecord(Class<T> recordClass) {
        return new RecordSerializer<>(recordClass, CodecCompiler.compileRoot(recordClass, false));
    }

    /**
     * Like {@link #forRecord}, but only types annotated with {@link org.jspecify.annotations.Nullable} may be null.
     * Another null fails a write with {@link IllegalArgumentException} and a read with {@link MalformedBytesException}.
     */
    public static <T extends Record> Serializer<T> forStrictRecord(Class<T> recordClass) {
        return new RecordSerializer<>(recordClass, CodecCompiler.compileRoot(recordClass, true));
    }

    /** Replacing malformed bytes would make different keys equal. */
    private static String readValidUtf8(ByteReader reader) {
        return readValidUtf8(reader.getRemainingBytes(), reader);
    }

    static String readValidUtf8(int length, ByteReader reader) {
        int start = reader.getPosition();
        String text = reader.readUtf8(length);
        if (text.indexOf('\uFFFD') >= 0) {
            byte[] encoded = text.getBytes(UTF_8);
            if (!Arrays.equals(encoded, 0, encoded.length, reader.getArray(), start, reader.getPosition())) {
                throw new MalformedBytesException("the bytes are not valid UTF-8");
            }
        }
        return text;
    }

    private record ScalarSerializer<T>(
            String format,
            Class<T> valueClass,
            boolean isImmutable,
            BiConsumer<T, ByteWriter> encoder,
            Function<ByteReader, T> decoder)
            implements Serializer<T> {
        @Override
        public void write(T value, ByteWriter writer) {
            encoder.accept(value, writer);
        }

        @Override
        public T read(ByteReader reader) {
            T value = decoder.apply(reader);
            ValueEncoding.checkEnd(reader, format);
            return value;
        }

        @Override
        public String getFormat() {
            return format;
        }

        @Override
        public boolean isLossless() {
            return true;
        }

        @Override
        public Class<T> getValueClass() {
            return valueClass;
        }
    }
}
