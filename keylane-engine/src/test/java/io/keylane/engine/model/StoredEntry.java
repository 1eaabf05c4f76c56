package io.keylane.engine.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.state.State;
import io.keylane.protocol.StateCatalog;
import io.keylane.protocol.StateSchema;
import io.keylane.protocol.format.EntryCursor;
import io.keylane.protocol.format.StorageKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A value, map entry or timer of {@link ProgramJob}.
 *
 * @param state empty for a timer
 * @param suffix the map key or the tag
 * @param timeMillis the expiry time of a value, or the time of a timer
 */
public record StoredEntry(String operator, String key, String state, String suffix, String value, long timeMillis) {
    /** Decodes a scan page. */
    public static List<StoredEntry> decodeEntries(byte[] entries, StateCatalog catalog) {
        List<StoredEntry> decoded = new ArrayList<>();
        EntryCursor cursor = new EntryCursor();
        for (ByteReader reader = new ByteReader(entries); reader.getRemainingBytes() > 0; ) {
            cursor.readEntry(reader);
            StorageKeys.DecodedKey key = StorageKeys.decodeKey(
                    Arrays.copyOfRange(entries, cursor.getKeyOffset(), cursor.getKeyOffset() + cursor.getKeyLength()));
            StateSchema schema = catalog.schemas().get(key.stateId());
            decoded.add(new StoredEntry(
                    schema.operator(),
                    new String(key.key(), UTF_8),
                    schema.state(),
                    new String(key.suffix(), UTF_8),
                    new String(entries, cursor.getValueOffset(), cursor.getValueLength(), UTF_8),
                    key.isTimer() ? key.timeMillis() : cursor.getExpiry()));
        }
        return decoded;
    }

    boolean isExpired(long watermark) {
        return !state.isEmpty() && timeMillis != State.NO_EXPIRY && timeMillis <= watermark;
    }
}
