package io.keylane.cli.transfer;

import io.keylane.engine.edit.ShardEntries;
import io.keylane.protocol.EventTimeState;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.StateCatalog;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Provides the entries of an import in a fixed sequence of batches, so that an interrupted import can continue. */
public interface ImportSource extends Closeable {
    /** A batch ends with the first block that reaches this size. */
    int BATCH_BYTES = 16 << 20;

    /**
     * The entries of one epoch.
     *
     * @param progress identifies the position after them, and all input before it
     * @param fraction the part of the input that has been read
     */
    record Batch(ShardEntries entries, String progress, double fraction, long inputBytes) {}

    /** Returns the position of each partition. An identity may be empty. */
    List<SourcePosition> getPositions();

    StateCatalog getCatalog();

    /** Returns 0 if the cluster may choose. */
    int getKeyGroupCount();

    long[] getWatermarks(int keyGroupCount);

    /** Returns null if the source has only the watermarks of its key groups. */
    @Nullable
    EventTimeState getEventTime();

    /**
     * Moves to the position after an earlier batch, or to the start if {@code progress} is empty. Returns false if that
     * batch came from other input.
     */
    boolean seekProgress(String progress, int keyGroupCount) throws IOException;

    /** Returns null at the end. Malformed input throws a {@code StartupException} that names its location. */
    @Nullable
    Batch readBatch() throws IOException;
}
