package io.keylane.kafka;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.serialization.Serializer;
import org.apache.kafka.common.errors.SerializationException;
import org.apache.kafka.common.serialization.Deserializer;
import org.apache.kafka.common.serialization.Serde;

/** Lets a Kafka {@link Serde} serialize keys, state and keyed records. It must be thread-safe and need no headers. */
public final class SerdeFormat<T> implements Serializer<T> {
    private final String name;
    private final org.apache.kafka.common.serialization.Serializer<T> serializer;
    private final Deserializer<T> deserializer;

    private SerdeFormat(String name, Serde<T> serde) {
        this.name = name;
        this.serializer = serde.serializer();
        this.deserializer = serde.deserializer();
    }

    /**
     * Returns the format of a configured {@code serde}.
     *
     * @param name identifies the format of stored state, and is the topic that the serde receives
     */
    public static <T> SerdeFormat<T> forSerde(String name, Serde<T> serde) {
        return new SerdeFormat<>(name, serde);
    }

    @Override
    public void write(T value, ByteWriter writer) {
        byte[] bytes = serializer.serialize(name, value);
        if (bytes == null) {
            throw new IllegalArgumentException("The serde name='%s' has serialized a value to null".formatted(name));
        }
        writer.writeBytes(bytes);
    }

    @Override
    public T read(ByteReader reader) {
        T value = deserializer.deserialize(name, reader.readBytes(reader.getRemainingBytes()));
        if (value == null) {
            throw new SerializationException("The serde name='%s' has deserialized bytes to null".formatted(name));
        }
        return value;
    }

    @Override
    public String getFormat() {
        return "serde:" + name;
    }
}
