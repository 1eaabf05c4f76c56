package io.keylane.engine.model;

import io.keylane.api.connector.Destination;
import io.keylane.api.connector.Sink;
import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** A sink that only encodes. */
public record EncodingSink<T>(Destination destination, BiConsumer<T, ByteWriter> encoder) implements Sink<T> {
    /** For tests that read the outboxes and never publish them. */
    public static final Destination NO_DESTINATION = (jobInstanceId, streamIndex) -> {
        throw new UnsupportedOperationException("The test has no destination");
    };

    /** Decodes each record of a task's outbox. */
    public static <T> List<T> decodeOutbox(byte[] outbox, Function<ByteReader, T> decoder) {
        List<T> records = new ArrayList<>();
        for (ByteReader reader = new ByteReader(outbox); reader.getRemainingBytes() > 0; ) {
            records.add(decoder.apply(new ByteReader(reader.readSizedBytes())));
        }
        return records;
    }

    @Override
    public Destination getDestination() {
        return destination;
    }

    @Override
    public void open() {}

    @Override
    public void encodeRecord(T record, ByteWriter writer) {
        encoder.accept(record, writer);
    }
}
