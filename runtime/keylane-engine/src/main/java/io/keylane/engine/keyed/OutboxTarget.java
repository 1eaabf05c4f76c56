package io.keylane.engine.keyed;

import io.keylane.api.function.UnattributedException;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.engine.flow.PendingBytes;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Tells the sinks of a task which buffer belongs to the record or timer that is running. */
public final class OutboxTarget {
    /** A third of the heap size of a pending record. The limit allows for three copies of the output. */
    private static final int ROUTED_OVERHEAD_BYTES = PendingBytes.RECORD_OVERHEAD_BYTES / 3;

    final ActiveCall activeCallback = new ActiveCall();

    private final long maxOutputBytes;
    private final ByteWriter emptyWriter = new ByteWriter(0);
    private ByteWriter sourceWriter = emptyWriter;
    /** The size of the buffer before the running record. */
    private int startSize;

    private long routedBytes;
    private long totalRoutedBytes;

    /** {@code maxOutputBytes} limits the output of one record. */
    public OutboxTarget(long maxOutputBytes) {
        this.maxOutputBytes = maxOutputBytes;
    }

    /** Sets the buffer for the records of sources, until the next callback. */
    public void setWriter(ByteWriter outboxWriter) {
        if (sourceWriter != outboxWriter) {
            sourceWriter = outboxWriter;
        }
    }

    void beginCallback(Invocation invocation, WriteSet writeSet) {
        // The collector can then free the outbox of a staged epoch.
        setWriter(emptyWriter);
        activeCallback.beginCall(invocation, writeSet);
        startSize = 0;
        routedBytes = 0;
    }

    public void beginSourceRecord() {
        startSize = sourceWriter.getSize();
        routedBytes = 0;
    }

    /** Counts a record that the running source record has sent to a keyed operator. */
    public void addRoutedRecord(int serializedBytes) {
        routedBytes += ROUTED_OVERHEAD_BYTES + serializedBytes;
        totalRoutedBytes += PendingBytes.countRecords(1, serializedBytes);
        checkOutputMemory();
    }

    /** Returns the {@link PendingBytes} of all records that the task's sources have sent to keyed operators. */
    public long getTotalRoutedBytes() {
        return totalRoutedBytes;
    }

    /** Returns the record or timer whose callback is running. */
    public Invocation getInvocation() {
        return Objects.requireNonNull(findInvocation());
    }

    /** Like {@link #getInvocation}, but returns null while a source's record is running. */
    public @Nullable Invocation findInvocation() {
        return activeCallback.findInvocation();
    }

    /** Appends {@code record} in the outbox format, or nothing if it is refused. */
    public <T> void writeRecord(BiConsumer<T, ByteWriter> encoder, T record) {
        ByteWriter writer = getWriter();
        int oldSize = writer.getSize();
        int start = writer.beginLongSized();
        try {
            encoder.accept(record, writer);
            SizeLimits.checkValueSize("output record", writer.endLongSized(start));
        } catch (Throwable exception) {
            writer.truncate(oldSize);
            throw exception;
        }
        if (findInvocation() == null && writer.getSize() > SizeLimits.MAX_OUTPUT_BYTES) {
            throw new UnattributedException(new IllegalStateException(
                    "The records of one task and checkpoint emit outputBytes=%d, above the limit of %d"
                            .formatted(writer.getSize(), SizeLimits.MAX_OUTPUT_BYTES)));
        }
        checkOutputMemory();
    }

    private void checkOutputMemory() {
        SizeLimits.checkOutputMemory(getWriter().getSize() - startSize + routedBytes, maxOutputBytes);
    }

    private ByteWriter getWriter() {
        WriteSet writeSet = activeCallback.findWriteSet();
        return writeSet == null ? sourceWriter : writeSet.output;
    }
}
