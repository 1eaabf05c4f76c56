package io.keylane.api.serialization;

/** Converts non-null values to bytes and back. Equal keys must give equal bytes. Implementations are thread-safe. */
public interface Serializer<T> {
    void write(T value, ByteWriter writer);

    /** Reads a new value. The remaining bytes of {@code reader} are exactly those that {@link #write} produced. */
    T read(ByteReader reader);

    /** Names the byte format. A job whose state has another format than the stored state is refused at start. */
    String getFormat();

    /** Returns whether values cannot change, which lets the engine pass them on without a copy. */
    default boolean isImmutable() {
        return false;
    }

    default byte[] toBytes(T value) {
        ByteWriter writer = new ByteWriter();
        write(value, writer);
        return writer.toByteArray();
    }

    default T fromBytes(byte[] bytes) {
        return read(new ByteReader(bytes));
    }
}
