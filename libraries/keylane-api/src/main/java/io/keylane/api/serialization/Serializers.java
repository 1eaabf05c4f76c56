package io.keylane.api.serialization;

import java.util.function.BiConsumer;
import java.util.function.Function;

/** The built-in serializers. Scalars have the same bytes as in Kafka's serializers, so keys hash alike in both. */
public final class Serializers {
    /** UTF-8 without a length. */
    public static final Serializer<String> STRING = new StringSerializer();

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
     * <p>A component may be a primitive or its box, a {@code String}, {@code BigDecimal}, {@code Instant} or {@code UUID}, an
     * enum, {@code byte[]}, {@code int[]}, {@code long[]}, {@code float[]}, {@code double[]}, a record, or a {@code List}, {@code Set}
     * or {@code Map} of these. Any reference may be null. The format names the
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

    /** A class of its own, so that the JIT can inline the most common serializer of keys. */
    private static final class StringSerializer implements Serializer<String> {
        @Override
        public void write(String value, ByteWriter writer) {
            writer.writeUtf8(value);
        }

        @Override
        public String read(ByteReader reader) {
            return reader.readValidUtf8(reader.getRemainingBytes());
        }

        @Override
        public String getFormat() {
            return "string";
        }

        @Override
        public boolean isImmutable() {
            return true;
        }

        @Override
        public boolean isLossless() {
            return true;
        }

        @Override
        public Class<String> getValueClass() {
            return String.class;
        }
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
            try {
                T value = decoder.apply(reader);
                ValueEncoding.checkEnd(reader, format);
                return value;
            } catch (MalformedBytesException exception) {
                throw exception.attachInput(reader.getArray());
            }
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
