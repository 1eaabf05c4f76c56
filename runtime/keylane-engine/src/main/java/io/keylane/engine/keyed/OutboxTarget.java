package io.keylane.engine.keyed;

import io.keylane.api.serialization.ByteWriter;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Tells the sinks of a task which buffer belongs to the record or timer that is running. */
public final class OutboxTarget {
    private ByteWriter writer = new ByteWriter(0);
    private @Nullable Invocation invocation;

    public void setWriter(ByteWriter outboxWriter) {
        if (writer != outboxWriter) {
            writer = outboxWriter;
        }
        invocation = null;
    }

    void setInvocation(Invocation runningInvocation) {
        invocation = runningInvocation;
    }

    /** Returns the record or timer whose callback is running. */
    public Invocation getInvocation() {
        return Objects.requireNonNull(invocation);
    }

    /** Like {@link #getInvocation}, but returns null while a source's record is running. */
    public @Nullable Invocation findInvocation() {
        return invocation;
    }

    /** Appends {@code record} in the outbox format, or nothing if it is refused. */
    public <T> void writeRecord(BiConsumer<T, ByteWriter> encoder, T record) {
        int oldSize = writer.getSize();
        int start = writer.beginSized();
        try {
            encoder.accept(record, writer);
            SizeLimits.checkValueSize("output record", writer.endSized(start));
        } catch (Throwable exception) {
            writer.truncate(oldSize);
            throw exception;
        }
    }
}
