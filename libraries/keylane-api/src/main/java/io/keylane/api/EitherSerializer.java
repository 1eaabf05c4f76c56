package io.keylane.api;

import io.keylane.api.function.Either;
import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.serialization.CompositeFormat;
import io.keylane.api.serialization.FormatEvolution;
import io.keylane.api.serialization.ResolvingFormat;
import io.keylane.api.serialization.Serializer;
import java.util.List;

/** Writes one byte for the input, then the record. */
record EitherSerializer<A, B>(Serializer<A> first, Serializer<B> second) implements Serializer<Either<A, B>> {
    @Override
    public void write(Either<A, B> value, ByteWriter writer) {
        if (value instanceof Either.First<A, B> record) {
            writer.writeByte(0);
            first.write(record.value(), writer);
        } else {
            writer.writeByte(1);
            second.write(((Either.Second<A, B>) value).value(), writer);
        }
    }

    @Override
    public Either<A, B> read(ByteReader reader) {
        return reader.readByte() == 0
                ? new Either.First<>(first.read(reader))
                : new Either.Second<>(second.read(reader));
    }

    @Override
    public String getFormat() {
        return "either(%s,%s)".formatted(first.getFormat(), second.getFormat());
    }

    @Override
    public String getValueFormat() {
        List<String> valueFormats = List.of(first.getValueFormat(), second.getValueFormat());
        return valueFormats.equals(List.of(first.getFormat(), second.getFormat()))
                ? getFormat()
                : new CompositeFormat(getFormat(), valueFormats).toFormat();
    }

    /** The records have no format index, so the declared serializers read those of all {@code formats}. */
    @Override
    public Serializer<Either<A, B>> withFormatHistory(List<String> formats) {
        for (String format : formats) {
            String conflict = FormatEvolution.findConflict(format, getValueFormat());
            if (conflict != null) {
                throw new IllegalArgumentException(conflict);
            }
        }
        return new EitherSerializer<>(bindJsonSerializer(first), bindJsonSerializer(second));
    }

    /** Stored JSON is exempt from the checks of input. Its first format has no prefix, so the bytes stay the same. */
    private static <T> Serializer<T> bindJsonSerializer(Serializer<T> serializer) {
        ResolvingFormat format = ResolvingFormat.parseFormat(serializer.getFormat());
        return format != null && format.encoding().equals("json")
                ? serializer.withFormatHistory(List.of(serializer.getValueFormat()))
                : serializer;
    }

    @Override
    public boolean isImmutable() {
        return first.isImmutable() && second.isImmutable();
    }
}
