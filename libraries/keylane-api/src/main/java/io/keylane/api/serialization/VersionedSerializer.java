package io.keylane.api.serialization;

import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Prefixes each stored value with its index in a {@link FormatHistory}, for formats whose bytes do not identify it. */
public final class VersionedSerializer<T> implements Serializer<T> {
    /** The encoding of the index. */
    public enum Prefix {
        /** A variable-width number. */
        INDEX,
        /** Nothing for index 0, otherwise a zero byte and the number. No value may start with a zero byte. */
        OPTIONAL_INDEX
    }

    private final Serializer<T> declared;
    private final int declaredIndex;
    private final Prefix prefix;
    private final List<Function<ByteReader, T>> decoders;

    /** {@code decoderFactory} returns the function that reads the values of an index. */
    public VersionedSerializer(
            Serializer<T> declared,
            FormatHistory history,
            Prefix prefix,
            IntFunction<Function<ByteReader, T>> decoderFactory) {
        this.declared = declared;
        this.declaredIndex = history.declaredIndex();
        this.prefix = prefix;
        this.decoders = IntStream.range(0, history.formats().size())
                .mapToObj(decoderFactory)
                .toList();
    }

    @Override
    public void write(T value, ByteWriter writer) {
        if (prefix == Prefix.INDEX) {
            writer.writeVarLong(declaredIndex);
        } else if (declaredIndex > 0) {
            writer.writeByte(0);
            writer.writeVarLong(declaredIndex);
        }
        declared.write(value, writer);
    }

    @Override
    public T read(ByteReader reader) {
        int index = readIndex(reader);
        if (index >= decoders.size()) {
            throw MalformedBytesException.createForFormat(
                    "Found format index=%d, expected less than %d".formatted(index, decoders.size()));
        }
        return decoders.get(index).apply(reader);
    }

    /** Returns the function that reads a value of format {@code index} that has no prefix. */
    public Function<ByteReader, T> getDecoder(int index) {
        return decoders.get(index);
    }

    @Override
    public String getFormat() {
        return declared.getFormat();
    }

    private int readIndex(ByteReader reader) {
        if (prefix == Prefix.OPTIONAL_INDEX) {
            if (reader.getRemainingBytes() == 0 || reader.getArray()[reader.getPosition()] != 0) {
                return 0;
            }
            reader.skipBytes(1);
        }
        return reader.readVarInt();
    }
}
