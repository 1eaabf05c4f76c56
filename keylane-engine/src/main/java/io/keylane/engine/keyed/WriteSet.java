package io.keylane.engine.keyed;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.protocol.format.EntryCursor;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The effects of one invocation, until they are applied together. */
final class WriteSet {
    record TimerChange(byte[] timerKey, boolean isSet) {}

    /** Puts and deletes in the format of {@code Entries}. */
    final ByteWriter entries = new ByteWriter();

    final List<TimerChange> timerChanges = new ArrayList<>();

    /** Output in the outbox format. */
    final ByteWriter output = new ByteWriter();

    /** The cells of the first {@code indexedBytes} of {@code entries}; built only if a callback reads. */
    private final Map<ByteBuffer, byte[]> cellsByKey = new HashMap<>();

    private int indexedBytes;

    /** Returns the last cell that was written for {@code key}, or null. */
    byte @Nullable [] findCell(byte[] key) {
        byte[] bytes = entries.getArray();
        EntryCursor entry = new EntryCursor();
        ByteReader reader = new ByteReader(bytes, indexedBytes, entries.getSize() - indexedBytes);
        while (reader.getRemainingBytes() > 0) {
            entry.readEntry(reader);
            cellsByKey.put(
                    ByteBuffer.wrap(Arrays.copyOfRange(bytes, entry.getKeyOffset(), entry.getCellOffset())),
                    Arrays.copyOfRange(bytes, entry.getCellOffset(), reader.getPosition()));
        }
        indexedBytes = entries.getSize();
        return cellsByKey.get(ByteBuffer.wrap(key));
    }

    void clear() {
        entries.truncate(0);
        output.truncate(0);
        timerChanges.clear();
        if (indexedBytes > 0) {
            cellsByKey.clear();
            indexedBytes = 0;
        }
    }
}
