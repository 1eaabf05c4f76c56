package io.keylane.api.serialization;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Converts non-null values to bytes and back. Equal keys must give equal bytes. Implementations are thread-safe. */
public interface Serializer<T> {
    void write(T value, ByteWriter writer);

    /** Reads a new value. The remaining bytes of {@code reader} are exactly those that {@link #write} produced. */
    T read(ByteReader reader);

    /** Names the byte format. A job that cannot read its stored state's formats is refused at start. */
    String getFormat();

    /** Names the format of state values, which may describe more than that of keys. Its changes form the history. */
    default String getValueFormat() {
        return getFormat();
    }

    /** Names the format of keys and map keys. It describes all that determines their bytes, and must never change. */
    default String getKeyFormat() {
        return getFormat();
    }

    /**
     * Returns the serializer that gives a key the bytes with which it is stored. The engine calls it.
     *
     * @param storedFormat is {@linkplain KeyFormats#areEquivalent equivalent} to {@link #getKeyFormat}
     */
    default Serializer<T> withStoredKeyFormat(String storedFormat) {
        return this;
    }

    /**
     * Returns the serializer for a state whose values may have any of {@code formats}. The engine calls it; only record
     * serializers and those with a {@link ResolvingFormat} support more than their own format.
     *
     * @param formats those of a {@link FormatHistory}, including {@link #getValueFormat}
     */
    default Serializer<T> withFormatHistory(List<String> formats) {
        if (!formats.equals(List.of(getValueFormat()))) {
            throw new IllegalArgumentException(
                    "A serializer of format='%s' cannot read formats=%s".formatted(getFormat(), formats));
        }
        return this;
    }

    /** Returns the class of the values if they are plain data that binds to JSON and back, otherwise null. */
    default @Nullable Class<T> getValueClass() {
        return null;
    }

    /** Returns whether values cannot change, which lets the engine pass them on without a copy. */
    default boolean isImmutable() {
        return false;
    }

    /**
     * Returns whether {@link #read} returns a value equal to the written one. If that is also {@linkplain #isImmutable immutable},
     * the engine may use the written object instead of reading its bytes.
     */
    default boolean isLossless() {
        return false;
    }

    /**
     * Is called when a job declares this serializer for keys or map keys.
     *
     * @throws IllegalArgumentException if equal values may give different bytes, which would split a key's state
     */
    default void checkUsableForKeys() {}

    default byte[] toBytes(T value) {
        ByteWriter writer = new ByteWriter();
        write(value, writer);
        return writer.toByteArray();
    }

    default T fromBytes(byte[] bytes) {
        return read(new ByteReader(bytes));
    }
}
