package io.keylane.api.rolling;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * The partials of all features, for a key's records from {@code minTime} to {@code maxTime}. Both times have a record.
 *
 * @param nodeId the tree node that divides the span, or {@link NodeIds#NONE}
 */
@SuppressWarnings("ArrayRecordComponent") // Spans are never compared.
record Span(long minTime, long maxTime, long nodeId, byte[] array, int offset, int length) {
    static Span create(long minTime, long maxTime, long nodeId, ByteWriter partials) {
        return new Span(minTime, maxTime, nodeId, partials.getArray(), 0, partials.getSize());
    }

    static Span getLast(List<Span> spans) {
        return spans.get(spans.size() - 1);
    }

    /** Returns whether no window boundary can divide the span. */
    boolean isPoint() {
        return minTime == maxTime;
    }

    /** Writes spans in ascending order. The lowest bit of the length marks a span that has more than a point's fields. */
    static void writeSpans(List<Span> spans, ByteWriter writer) {
        writer.writeVarLong(spans.size());
        long previousTime = 0;
        for (Span span : spans) {
            boolean isExtended = !span.isPoint() || span.nodeId != NodeIds.NONE;
            writer.writeVarLong(span.minTime - previousTime);
            writer.writeVarLong(2L * span.length + (isExtended ? 1 : 0));
            if (isExtended) {
                writer.writeVarLong(span.maxTime - span.minTime);
                writer.writeVarLong(span.nodeId);
            }
            writer.writeBytes(span.array, span.offset, span.length);
            previousTime = span.maxTime;
        }
    }

    /** The spans share the array of {@code reader}. */
    static List<Span> readSpans(ByteReader reader) {
        int spanCount = reader.readVarInt();
        List<Span> spans = new ArrayList<>(Math.min(spanCount, reader.getRemainingBytes()) + 1);
        long maxTime = 0;
        for (int index = 0; index < spanCount; index++) {
            long minTime = maxTime + reader.readVarLong();
            int header = reader.readVarInt();
            boolean isExtended = header % 2 == 1;
            maxTime = isExtended ? minTime + reader.readVarLong() : minTime;
            long nodeId = isExtended ? reader.readVarLong() : NodeIds.NONE;
            spans.add(new Span(minTime, maxTime, nodeId, reader.getArray(), reader.skipBytes(header / 2), header / 2));
        }
        return spans;
    }
}
