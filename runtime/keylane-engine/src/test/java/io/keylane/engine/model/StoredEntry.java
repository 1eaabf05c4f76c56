package io.keylane.engine.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.State;
import io.keylane.protocol.StateCatalog;
import io.keylane.protocol.StateSchema;
import io.keylane.protocol.format.EntryCursor;
import io.keylane.protocol.format.StorageKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A value, map entry or timer of {@link ProgramJob}.
 *
 * @param state empty for a timer
 * @param suffix the map key, the position in a list, or the tag
 * @param timeMillis the expiry time of a value, or the time of a timer
 */
public record StoredEntry(String operator, String key, String state, String suffix, String value, long timeMillis) {
    static final String PROCESSING_TIMER = "processing-timer";

    /** Decodes a scan page. */
    public static List<StoredEntry> decodeEntries(byte[] entries, StateCatalog catalog) {
        List<StoredEntry> decoded = new ArrayList<>();
        EntryCursor cursor = new EntryCursor();
        for (ByteReader reader = new ByteReader(entries); reader.getRemainingBytes() > 0; ) {
            cursor.readEntry(reader);
            byte[] storageKey = Arrays.copyOfRange(entries, cursor.getKeyOffset(), cursor.getCellOffset());
            if (StorageKeys.isInternal(storageKey)) {
                continue;
            }
            StorageKeys.DecodedKey key = StorageKeys.decodeKey(storageKey);
            StateSchema schema = catalog.schemas().get(key.stateId());
            decoded.add(new StoredEntry(
                    schema.operator(),
                    new String(key.key(), UTF_8),
                    key.isProcessingTimer() ? PROCESSING_TIMER : schema.state(),
                    schema.kind() == StateSchema.Kind.LIST
                            ? formatPosition(Serializers.LONG.fromBytes(key.suffix()))
                            : new String(key.suffix(), UTF_8),
                    new String(entries, cursor.getValueOffset(), cursor.getValueLength(), UTF_8),
                    key.isTimer() ? key.timeMillis() : cursor.getExpiry()));
        }
        return decoded;
    }

    /** Returns text that sorts like the position of a list element. */
    static String formatPosition(long position) {
        return Long.toHexString(position | 1L << 62);
    }

    /** Returns {@code entries} with the elements of each list numbered from 0, because the engine chooses positions. */
    static Set<StoredEntry> renumberLists(Stream<StoredEntry> entries) {
        Map<List<String>, Integer> lengths = new HashMap<>();
        Set<StoredEntry> result = new HashSet<>();
        List<StoredEntry> elements = new ArrayList<>();
        entries.forEach(entry -> (entry.state.endsWith(CollectionProgram.LIST_SUFFIX) ? elements : result).add(entry));
        elements.sort(Comparator.comparing(StoredEntry::suffix));
        for (StoredEntry entry : elements) {
            int index = lengths.merge(List.of(entry.operator, entry.key, entry.state), 1, Integer::sum) - 1;
            result.add(new StoredEntry(
                    entry.operator, entry.key, entry.state, formatPosition(index), entry.value, entry.timeMillis));
        }
        return result;
    }

    boolean isExpired(long watermark) {
        return !state.isEmpty()
                && !state.equals(PROCESSING_TIMER)
                && timeMillis != State.NO_EXPIRY
                && timeMillis <= watermark;
    }
}
