package io.keylane.transfer.state;

import io.keylane.api.state.State;
import io.keylane.protocol.StateSchema;
import io.keylane.transfer.state.JsonLine.Field;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Finds the TTLs of the rolling states in an export of release 0.4.0. Its header lacks them, but the expiry of each head shows its state's. */
public final class ExportedTtls {
    /** The shortest TTL, which stands for an unknown one. */
    private static final long MIN_TTL_MILLIS = 1;

    private final Map<List<String>, StateFormat> pendingFormats = new HashMap<>();
    private final Map<List<String>, Long> ttlMillisByState = new HashMap<>();

    public ExportedTtls(ExportHeader header, List<StateFormat> formats) {
        formats.stream()
                .filter(format -> ExportedRollingStates.lacksExpiredTime(header, format.schema()))
                .forEach(format -> pendingFormats.put(listNames(format.schema()), format));
    }

    public boolean needsLines() {
        return !pendingFormats.isEmpty();
    }

    /** @throws IllegalArgumentException if {@code line} is invalid */
    public void addLine(JsonLine line) {
        if (!line.hasField(Field.STATE) || !line.hasField(Field.EXPIRY) || line.hasField(Field.IS_REMOVED)) {
            return;
        }
        List<String> names = List.of(line.readString(Field.OPERATOR), line.readString(Field.STATE));
        StateFormat format = pendingFormats.remove(names);
        if (format != null) {
            long addedMillis = computeExpiry(line, format.value(), Objects.requireNonNull(format.state()))
                    - line.readLong(Field.EXPIRY);
            ttlMillisByState.put(names, Math.max(MIN_TTL_MILLIS, format.schema().ttlMillis() - addedMillis));
        }
    }

    /** Without a line, all entries may have expired. */
    long getTtlMillis(StateSchema schema) {
        return ttlMillisByState.getOrDefault(listNames(schema), MIN_TTL_MILLIS);
    }

    @SuppressWarnings("unchecked") // The format's serializer is that of the state.
    private static <V> long computeExpiry(JsonLine line, ValueJson<V> json, State<?> state) {
        return ((State<V>) state).computeExpiry(line.readValue(Field.VALUE, json));
    }

    private static List<String> listNames(StateSchema schema) {
        return List.of(schema.operator(), schema.state());
    }
}
