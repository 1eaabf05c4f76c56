package io.keylane.engine.keyed;

import io.keylane.api.connector.Sink;
import io.keylane.api.serialization.ByteWriter;

/** Tells the sinks of a task which buffer belongs to the record or timer that is running. */
public final class OutboxTarget {
    private ByteWriter writer = new ByteWriter(0);

    public void setWriter(ByteWriter outboxWriter) {
        writer = outboxWriter;
    }

    /** Appends {@code record} in the outbox format, or nothing if it is refused. */
    public <T> void writeRecord(Sink<T> sink, T record) {
        int oldSize = writer.getSize();
        int start = writer.beginSized();
        try {
            sink.encodeRecord(record, writer);
            SizeLimits.checkValueSize("output record", writer.endSized(start));
        } catch (RuntimeException | Error exception) {
            writer.truncate(oldSize);
            throw exception;
        }
    }
}
