package io.keylane.api;

import io.keylane.api.function.Either;
import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.serialization.CompositeFormat;
import io.keylane.api.serialization.FormatEvolution;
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
        return new CompositeFormat(getFormat(), List.of(first.getValueFormat(), second.getValueFormat()), true)
                .toFormat();
    }

    @Override
    public Serializer<Either<A, B>> withFormatHistory(List<String> formats) {
        for (String format : formats) {
            String conflict = FormatEvolution.findConflict(format, getValueFormat());
            if (conflict != null) {
                throw new IllegalArgumentException(conflict);
            }
        }
        return new StoredEitherSerializer<>(this, formats);
    }

    @Override
    public boolean isLossless() {
        return first.isLossless() && second.isLossless();
    }

    @Override
    public boolean isImmutable() {
        return first.isImmutable() && second.isImmutable();
    }
}
