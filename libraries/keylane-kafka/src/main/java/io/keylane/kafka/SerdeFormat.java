package io.keylane.kafka;

import io.keylane.api.function.InvalidRecordException;
import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.serialization.Serializer;
import java.util.function.Predicate;
import org.apache.kafka.common.errors.SerializationException;
import org.apache.kafka.common.serialization.Deserializer;
import org.apache.kafka.common.serialization.Serde;

/** Lets a Kafka {@link Serde} serialize keys, state and keyed records. It must be thread-safe and need no headers. */
public final class SerdeFormat<T> implements Serializer<T> {
    private final String name;
    private final org.apache.kafka.common.serialization.Serializer<T> serializer;
    private final Deserializer<T> deserializer;
    private final Predicate<? super Exception> isInvalidRecord;

    private SerdeFormat(String name, Serde<T> serde, Predicate<? super Exception> isInvalidRecord) {
        this.name = name;
        this.serializer = serde.serializer();
        this.deserializer = serde.deserializer();
        this.isInvalidRecord = isInvalidRecord;
    }

    /**
     * Returns the format of a configured {@code serde}.
     *
     * @param name identifies the format of stored state, and is the topic that the serde receives
     */
    public static <T> SerdeFormat<T> forSerde(String name, Serde<T> serde) {
        return forSerde(name, serde, exception -> false);
    }

    /**
     * Like {@link #forSerde(String, Serde)}, for a job with dead letters.
     *
     * @param isInvalidRecord selects the exceptions of {@code serde} that are due to its input, and not to an outage. A null result
     *     counts as a {@link SerializationException}
     */
    public static <T> SerdeFormat<T> forSerde(
            String name, Serde<T> serde, Predicate<? super Exception> isInvalidRecord) {
        return new SerdeFormat<>(name, serde, isInvalidRecord);
    }

    @Override
    public void write(T value, ByteWriter writer) {
        byte[] bytes;
        try {
            bytes = serializer.serialize(name, value);
        } catch (Exception exception) {
            throw translateException(exception);
        }
        if (bytes == null) {
            throw new IllegalArgumentException("The serde name='%s' has serialized a value to null".formatted(name));
        }
        writer.writeBytes(bytes);
    }

    @Override
    public T read(ByteReader reader) {
        T value;
        try {
            value = deserializer.deserialize(name, reader.readBytes(reader.getRemainingBytes()));
        } catch (Exception exception) {
            throw translateException(exception);
        }
        if (value == null) {
            throw translateException(
                    new SerializationException("The serde name='%s' has deserialized bytes to null".formatted(name)));
        }
        return value;
    }

    @Override
    public String getFormat() {
        return "serde:" + name;
    }

    /** A serde in another JVM language may throw a checked exception. */
    private RuntimeException translateException(Exception exception) {
        if (isInvalidRecord.test(exception)) {
            return new InvalidRecordException(
                    "The serde name='%s' refused a value with %s"
                            .formatted(name, exception.getClass().getName()),
                    exception);
        }
        return exception instanceof RuntimeException unchecked ? unchecked : new SerializationException(exception);
    }
}
