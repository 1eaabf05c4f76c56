package io.keylane.api.serialization;

import java.util.List;

/**
 * For a state whose values add fixed fields to the contents of another serializer. The state's name identifies those fields, so the
 * format is that of the contents, which can evolve as usual.
 */
public interface WrapperSerializer<T, C> extends Serializer<T> {
    Serializer<C> contentSerializer();

    Serializer<T> withContentSerializer(Serializer<C> serializer);

    /** Writes {@code content} with its length. */
    default void writeContent(C content, ByteWriter writer) {
        int start = writer.beginSized();
        contentSerializer().write(content, writer);
        writer.endSized(start);
    }

    default C readContent(ByteReader reader) {
        int length = reader.readVarInt();
        return contentSerializer().read(new ByteReader(reader.getArray(), reader.skipBytes(length), length));
    }

    @Override
    default String getFormat() {
        return contentSerializer().getFormat();
    }

    @Override
    default String getValueFormat() {
        return contentSerializer().getValueFormat();
    }

    @Override
    default Serializer<T> withFormatHistory(List<String> formats) {
        return withContentSerializer(contentSerializer().withFormatHistory(formats));
    }
}
