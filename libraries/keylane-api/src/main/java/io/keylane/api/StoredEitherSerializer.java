package io.keylane.api;

import io.keylane.api.function.Either;
import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.serialization.CompositeFormat;
import io.keylane.api.serialization.MalformedBytesException;
import io.keylane.api.serialization.ResolvingFormat;
import io.keylane.api.serialization.Serializer;
import io.keylane.api.serialization.VersionedSerializer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * Stores a record of connected streams: the byte 2 or 3 for its input, then the record as a state value, with its format
 * index. Releases up to 0.3.0 stored the byte 0 or 1, and no index.
 */
final class StoredEitherSerializer<A, B> implements Serializer<Either<A, B>> {
    private static final byte UNINDEXED_FIRST = 0;
    private static final byte UNINDEXED_SECOND = 1;
    private static final byte FIRST = 2;
    private static final byte SECOND = 3;

    private record Input<T>(Serializer<T> serializer, Function<ByteReader, T> unindexedDecoder) {}

    private final EitherSerializer<A, B> declared;
    private final Input<A> first;
    private final Input<B> second;

    StoredEitherSerializer(EitherSerializer<A, B> declared, List<String> formats) {
        this.declared = declared;
        first = bindInput(declared.first(), 0, formats);
        second = bindInput(declared.second(), 1, formats);
    }

    /** A value without an index is read as one of the last version that stored none. */
    private static <T> Input<T> bindInput(Serializer<T> serializer, int inputIndex, List<String> formats) {
        List<String> history = new ArrayList<>();
        int lastUnindexedIndex = 0;
        for (String format : formats) {
            // Releases before 0.3.0 did not describe the inputs, so their values have the first described format.
            CompositeFormat composite = CompositeFormat.parseFormat(format);
            if (composite != null) {
                String inputFormat = composite.partFormats().get(inputIndex);
                if (history.isEmpty() || !history.get(history.size() - 1).equals(inputFormat)) {
                    history.add(inputFormat);
                }
                lastUnindexedIndex = composite.isIndexed() ? lastUnindexedIndex : history.size() - 1;
            }
        }
        Serializer<T> bound = serializer.withFormatHistory(history);
        return new Input<>(
                bound,
                bound instanceof VersionedSerializer<T> versioned
                        ? versioned.getDecoder(lastUnindexedIndex)
                        : bindJsonWrapper(serializer)::read);
    }

    /** Stored JSON is exempt from the checks of input, also behind a job's wrapper. Its first format has no prefix. */
    private static <T> Serializer<T> bindJsonWrapper(Serializer<T> serializer) {
        ResolvingFormat format = ResolvingFormat.parseFormat(serializer.getFormat());
        return format != null && format.encoding().equals("json")
                ? serializer.withFormatHistory(List.of(serializer.getValueFormat()))
                : serializer;
    }

    @Override
    public void write(Either<A, B> value, ByteWriter writer) {
        if (value instanceof Either.First<A, B> record) {
            writer.writeByte(FIRST);
            first.serializer().write(record.value(), writer);
        } else {
            writer.writeByte(SECOND);
            second.serializer().write(((Either.Second<A, B>) value).value(), writer);
        }
    }

    @Override
    public Either<A, B> read(ByteReader reader) {
        byte header = reader.readByte();
        return switch (header) {
            case UNINDEXED_FIRST -> new Either.First<>(first.unindexedDecoder().apply(reader));
            case UNINDEXED_SECOND ->
                new Either.Second<>(second.unindexedDecoder().apply(reader));
            case FIRST -> new Either.First<>(first.serializer().read(reader));
            case SECOND -> new Either.Second<>(second.serializer().read(reader));
            default ->
                throw MalformedBytesException.createForFormat(
                        "Found header=%d, expected 0 to %d".formatted(header, SECOND));
        };
    }

    @Override
    public String getFormat() {
        return declared.getFormat();
    }

    @Override
    public boolean isLossless() {
        return declared.isLossless();
    }

    @Override
    public boolean isImmutable() {
        return declared.isImmutable();
    }
}
