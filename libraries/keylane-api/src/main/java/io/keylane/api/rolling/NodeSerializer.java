package io.keylane.api.rolling;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.serialization.Serializer;
import java.util.List;

/** Writes the spans of a tree node. */
record NodeSerializer(RollingState<?> owner) implements Serializer<List<Span>> {
    @Override
    public void write(List<Span> spans, ByteWriter writer) {
        Span.writeSpans(spans, writer);
    }

    @Override
    public List<Span> read(ByteReader stored) {
        return Span.readSpans(new ByteReader(stored.readBytes(stored.getRemainingBytes())));
    }

    @Override
    public String getFormat() {
        return "rolling-node-1(" + owner.features.getFormat() + ")";
    }
}
