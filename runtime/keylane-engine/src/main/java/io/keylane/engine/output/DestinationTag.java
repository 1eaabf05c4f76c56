package io.keylane.engine.output;

import io.keylane.api.JobGraph;
import io.keylane.api.connector.Destination;
import io.keylane.api.connector.Sink;
import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import java.util.List;

/**
 * Selects one destination's records in the outboxes of an attempt. If the job has several destinations, each record starts with the
 * variable-width {@code index} of its own. A stream's progress stores the tag, because a later version of the job may have other indexes.
 */
public record DestinationTag(int index, int destinationCount) {
    static final DestinationTag SINGLE = new DestinationTag(0, 1);

    /** Returns a sink whose records start with the tag of {@code sink}, for encoding only. */
    public static <T> Sink<T> tagSink(JobGraph graph, Sink<T> sink) {
        List<Destination> destinations = graph.getDestinations();
        if (destinations.size() == 1) {
            return sink;
        }
        int index = destinations.indexOf(sink.getDestination());
        if (index < 0) {
            throw new IllegalArgumentException("getDestination of sink=%s must return equal destinations"
                    .formatted(sink.getClass().getName()));
        }
        return new Sink<>() {
            @Override
            public Destination getDestination() {
                return sink.getDestination();
            }

            @Override
            public void open() {
                sink.open();
            }

            @Override
            public void encodeRecord(T record, ByteWriter writer) {
                writer.writeVarLong(index);
                sink.encodeRecord(record, writer);
            }
        };
    }

    /** Consumes the tag of {@code record}, and returns whether it is this one. */
    boolean matchRecord(ByteReader record) {
        return destinationCount == 1 || record.readVarInt() == index;
    }
}
