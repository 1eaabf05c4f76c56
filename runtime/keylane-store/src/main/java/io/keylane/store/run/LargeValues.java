package io.keylane.store.run;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;

/**
 * The entries of a run that its {@link KeySample} prefers for their size.
 *
 * @param removedBytes estimates the large values of older runs that this run's tombstones and much smaller values hide
 */
public record LargeValues(long entryCount, long dataBytes, long removedBytes) {
    /** Also describes the runs of release 0.4.0 and earlier. */
    public static final LargeValues NONE = new LargeValues(0, 0, 0);

    void writeTo(ByteWriter writer) {
        writer.writeVarLong(entryCount);
        writer.writeVarLong(dataBytes);
        writer.writeVarLong(removedBytes);
    }

    static LargeValues readFrom(ByteReader reader) {
        return new LargeValues(reader.readVarLong(), reader.readVarLong(), reader.readVarLong());
    }
}
