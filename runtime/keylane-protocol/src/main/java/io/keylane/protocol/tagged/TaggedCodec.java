package io.keylane.protocol.tagged;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.serialization.MalformedBytesException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.zip.CRC32C;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;

/**
 * Converts a record, or a sealed hierarchy of records, to the Protocol Buffers wire format and back. The Java types are
 * the schema. It uses the relocated library of Ratis, which cannot conflict with a job's own. Thread-safe.
 *
 * <p>Components are numbered from 1, and enum constants from 0. These changes keep existing bytes readable:
 *
 * <ul>
 *   <li>Append a component. If absent, it is zero, false, empty, the first enum constant, its {@link DefaultValue}, or
 *       null if it is nullable. An appended record must be nullable.
 *   <li>Remove a component of a message, and give the next one its {@link FieldNumber}.
 *   <li>Append an enum constant, or add a record to a sealed hierarchy. Earlier releases refuse such a value.
 * </ul>
 */
public final class TaggedCodec<T> {
    /** The field that holds the whole value. */
    public static final int ROOT_FIELD_NUMBER = 1;

    private static final int MAX_FIELD_NUMBER = (1 << 29) - 1;

    /** Longer arrays bypass the buffer. */
    private static final int BUFFER_BYTES = 128;

    private final Class<T> type;
    private final ValueCodec codec;
    private final boolean skipsUnknownFields;

    private TaggedCodec(Class<T> type, boolean skipsUnknownFields) {
        this.type = type;
        this.codec = ValueCodec.createCodec(type);
        this.skipsUnknownFields = skipsUnknownFields;
    }

    /** Creates a codec that skips the fields of later releases. */
    public static <T> TaggedCodec<T> createForMessages(Class<T> type) {
        return new TaggedCodec<>(type, true);
    }

    /**
     * Creates a codec that refuses unknown fields, because the next write would lose them. A later release's values stay
     * readable for as long as its new fields have their defaults.
     */
    public static <T> TaggedCodec<T> createForStorage(Class<T> type) {
        return new TaggedCodec<>(type, false);
    }

    /** Returns the field number of a sealed hierarchy's record, given its name within its package. */
    public static int computeMemberNumber(String typeName) {
        CRC32C checksum = new CRC32C();
        checksum.update(typeName.getBytes(StandardCharsets.UTF_8));
        return (int) (checksum.getValue() % MAX_FIELD_NUMBER) + 1;
    }

    public void writeValue(T value, ByteWriter writer) {
        CodedOutputStream output = CodedOutputStream.newInstance(writer.asOutputStream(), BUFFER_BYTES);
        try {
            codec.writeField(ROOT_FIELD_NUMBER, value, output);
            output.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /**
     * Reads all remaining bytes of {@code reader} as one value, which shares no array with it.
     *
     * @throws MalformedBytesException if they are not a value of this type
     */
    public T readValue(ByteReader reader) {
        int length = reader.getRemainingBytes();
        CodedInputStream input = CodedInputStream.newInstance(reader.getArray(), reader.skipBytes(length), length);
        FieldReader fields = new FieldReader(input, skipsUnknownFields);
        try {
            fields.readTag();
            T value = type.cast(fields.readField(ROOT_FIELD_NUMBER, codec));
            if (!input.isAtEnd()) {
                throw new MalformedBytesException("Found remainingBytes=%d after a %s, expected 0"
                        .formatted(length - input.getTotalBytesRead(), type.getSimpleName()));
            }
            return value;
        } catch (IOException e) {
            throw new MalformedBytesException(
                    "Cannot decode a %s: %s".formatted(type.getSimpleName(), e.getMessage()), e);
        }
    }

    public byte[] toBytes(T value) {
        ByteWriter writer = new ByteWriter();
        writeValue(value, writer);
        return writer.toByteArray();
    }

    public T fromBytes(byte[] bytes) {
        return readValue(new ByteReader(bytes));
    }

    /** Returns one line per field, enum constant and member of a hierarchy: its type, its number and its definition. */
    public SortedSet<String> describeLayout() {
        SortedSet<String> layout = new TreeSet<>();
        codec.describeType(layout);
        return layout;
    }
}
