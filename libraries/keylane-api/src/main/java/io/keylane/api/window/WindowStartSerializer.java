package io.keylane.api.window;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.serialization.Serializer;

/**
 * Writes the start of a window so that later windows sort first. The format names the windows' parameters, so a job
 * that changes them is refused instead of misreading its stored windows.
 */
record WindowStartSerializer(String parameters) implements Serializer<Long> {
    @Override
    public void write(Long startMillis, ByteWriter writer) {
        writer.writeLong(startMillis ^ Long.MAX_VALUE);
    }

    @Override
    public Long read(ByteReader reader) {
        return reader.readLong() ^ Long.MAX_VALUE;
    }

    @Override
    public String getFormat() {
        return "window-start(" + parameters + ")";
    }

    @Override
    public boolean isLossless() {
        return true;
    }

    @Override
    public boolean isImmutable() {
        return true;
    }
}
