package io.keylane.avro;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.serialization.JsonMapping;
import io.keylane.api.serialization.MalformedBytesException;
import io.keylane.api.serialization.ResolvingFormat;
import io.keylane.api.serialization.Serializer;
import java.util.List;
import java.util.function.Function;
import org.apache.avro.Schema;

/** Avro's bytes do not identify their schema, so a stored value starts with its index in the state's format history. */
final class AvroStateSerializer<T> implements Serializer<T>, JsonMapping<T> {
    private final AvroFormat<T> declared;
    private final int declaredIndex;
    private final List<Function<ByteReader, T>> decoders;

    AvroStateSerializer(AvroFormat<T> declared, List<String> formats) {
        this.declared = declared;
        this.declaredIndex = formats.indexOf(declared.getFormat());
        if (declaredIndex < 0) {
            throw new IllegalArgumentException("formats=%s lacks format='%s'".formatted(formats, declared.getFormat()));
        }
        this.decoders = formats.stream()
                .map(format -> declared.createDecoder(parseSchema(format)))
                .toList();
    }

    @Override
    public void write(T record, ByteWriter writer) {
        writer.writeVarLong(declaredIndex);
        declared.write(record, writer);
    }

    @Override
    public T read(ByteReader reader) {
        long index = reader.readVarLong();
        if (index < 0 || index >= decoders.size()) {
            throw new MalformedBytesException(
                    "Found schema index=%d, expected less than %d".formatted(index, decoders.size()));
        }
        return index == declaredIndex
                ? declared.read(reader)
                : decoders.get((int) index).apply(reader);
    }

    @Override
    public String getFormat() {
        return declared.getFormat();
    }

    @Override
    public String toJson(T record) {
        return declared.toJson(record);
    }

    @Override
    public T fromJson(String json) {
        return declared.fromJson(json);
    }

    private static Schema parseSchema(String format) {
        ResolvingFormat parsed = ResolvingFormat.parseFormat(format);
        if (parsed == null || !parsed.encoding().equals(AvroFormat.ENCODING)) {
            throw new IllegalArgumentException("format='%s' is not an Avro format".formatted(format));
        }
        return new Schema.Parser().parse(parsed.detail());
    }
}
