package io.keylane.transfer.state;

import io.keylane.api.Limits;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.State;
import io.keylane.protocol.EventTimeState;
import io.keylane.protocol.StateSchema;
import io.keylane.protocol.format.Entries;
import io.keylane.protocol.format.KeyGroups;
import io.keylane.protocol.format.StorageKeys;
import io.keylane.protocol.format.TaggedExpiry;
import io.keylane.transfer.editor.ShardEntries;
import io.keylane.transfer.state.JsonLine.Field;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Converts the lines of an export to stored entries. Each thread has its own. */
public final class EntryParser {
    /** A position is {@code epoch * 2^27 + counter}, so lower ones precede all that an imported job appends. */
    private static final long MAX_LIST_LENGTH = 1 << 27;

    private final Map<String, Map<String, StateFormat>> formatsByOperator = new LinkedHashMap<>();
    private final long[] keyGroupWatermarks;
    private final EventTimeState eventTime;
    private final boolean isExported;
    private final BitSet omittedStateIds;
    private final ByteWriter keyWriter = new ByteWriter();
    private final ByteWriter valueWriter = new ByteWriter();

    /**
     * If {@code isExported}, each expiry came from the TTL of the exported job, so the declared TTL replaces it. The entries
     * of {@code omittedStateIds} are checked, but not stored.
     */
    public EntryParser(
            List<StateFormat> formats,
            long[] keyGroupWatermarks,
            EventTimeState eventTime,
            boolean isExported,
            BitSet omittedStateIds) {
        this.eventTime = eventTime;
        this.isExported = isExported;
        this.keyGroupWatermarks = keyGroupWatermarks;
        this.omittedStateIds = omittedStateIds;
        formats.forEach(format -> formatsByOperator
                .computeIfAbsent(format.schema().operator(), operator -> new LinkedHashMap<>())
                .put(format.schema().state(), format));
    }

    /**
     * Adds the entry of {@code line}, and returns its hash, or {@link EntryChecksum#NO_HASH} if it belongs to a state that the exported job had removed.
     *
     * @throws IllegalArgumentException with the cause, but no key or value
     */
    public long parseEntry(JsonLine line, ShardEntries entries) {
        if (line.hasField(Field.IS_REMOVED) && line.readBoolean(Field.IS_REMOVED)) {
            return EntryChecksum.NO_HASH;
        }
        boolean isTimer = line.hasField(Field.TIMER) || line.hasField(Field.PROCESSING_TIMER);
        StateFormat format = findFormat(line.readString(Field.OPERATOR), isTimer ? null : line.readString(Field.STATE));
        byte[] key = serializeKey(line, Field.KEY, format.key());
        int shard = KeyGroups.getKeyGroup(key, keyGroupWatermarks.length);
        keyWriter.truncate(0);
        valueWriter.truncate(0);
        long expiry = State.NO_EXPIRY;
        if (isTimer) {
            writeTimerKey(line, format, key, getWatermark(format, shard));
        } else {
            writeStateKey(line, format, key);
            expiry = writeValue(line, format.value(), Objects.requireNonNull(format.state()));
        }
        line.requireNoOtherField();
        if (!omittedStateIds.get(format.stateId())) {
            ByteWriter writer = entries.getWriter(shard);
            Entries.writeKey(writer, keyWriter.getArray(), 0, keyWriter.getSize());
            Entries.writeCell(
                    writer, valueWriter.getArray(), 0, valueWriter.getSize(), TaggedExpiry.encodeUntaggedField(expiry));
        }
        return EntryChecksum.hashEntry(format.schema(), StorageKeys.decodeKey(keyWriter.toByteArray()));
    }

    private long getWatermark(StateFormat format, int keyGroup) {
        return eventTime.getEffectiveWatermark(format.schema().operator(), keyGroup, keyGroupWatermarks);
    }

    /** {@code state} is null for the operator's timers. */
    private StateFormat findFormat(String operator, @Nullable String state) {
        Map<String, StateFormat> formats = formatsByOperator.get(operator);
        if (formats == null) {
            throw new IllegalArgumentException(
                    "operator='%s' must be one of %s".formatted(operator, formatsByOperator.keySet()));
        }
        StateFormat format = formats.get(state == null ? "" : state);
        if (format == null || "".equals(state)) {
            throw new IllegalArgumentException("state='%s' of operator='%s' must be one of %s"
                    .formatted(
                            state,
                            operator,
                            formats.keySet().stream()
                                    .filter(name -> !name.isEmpty())
                                    .toList()));
        }
        return format;
    }

    private void writeTimerKey(JsonLine line, StateFormat format, byte[] key, long watermark) {
        if (line.hasField(Field.TIMER)) {
            long timeMillis = line.readLong(Field.TIMER);
            if (timeMillis <= watermark) {
                throw new IllegalArgumentException(
                        "timer=%d would never fire: it must be above the header's watermark=%d"
                                .formatted(timeMillis, watermark));
            }
            StorageKeys.writeTimerPrefix(keyWriter, timeMillis, format.stateId(), key);
        } else {
            StorageKeys.writeProcessingTimerPrefix(
                    keyWriter, line.readLong(Field.PROCESSING_TIMER), format.stateId(), key);
        }
        byte[] tag = Serializers.STRING.toBytes(line.hasField(Field.TAG) ? line.readString(Field.TAG) : "");
        checkSize(Field.TAG, tag.length, Limits.MAX_KEY_BYTES);
        keyWriter.writeBytes(tag);
    }

    private void writeStateKey(JsonLine line, StateFormat format, byte[] key) {
        StorageKeys.writeStatePrefix(keyWriter, format.stateId(), key);
        if (format.schema().kind() == StateSchema.Kind.MAP) {
            keyWriter.writeBytes(serializeKey(line, Field.MAP_KEY, format.mapKey()));
        } else if (format.schema().kind() == StateSchema.Kind.LIST) {
            long index = line.readLong(Field.INDEX);
            if (index < 0 || index >= MAX_LIST_LENGTH) {
                throw new IllegalArgumentException(
                        "index=%d must be between 0 and %d".formatted(index, MAX_LIST_LENGTH - 1));
            }
            keyWriter.writeLong(index);
        }
    }

    /** Returns the expiry. */
    @SuppressWarnings("unchecked") // The format's serializer is that of the state.
    private <V> long writeValue(JsonLine line, ValueJson<V> json, State<?> state) {
        V value = line.readValue(Field.VALUE, json);
        json.getSerializer().write(value, valueWriter);
        checkSize(Field.VALUE, valueWriter.getSize(), Limits.MAX_VALUE_BYTES);
        if (isExported && state.hasDeferredExpiry() && !line.hasField(Field.EXPIRY)) {
            // The export has its timer.
            return State.NO_EXPIRY;
        }
        long declaredExpiry = ((State<V>) state).computeExpiry(value);
        long lineExpiry = line.hasField(Field.EXPIRY) ? line.readLong(Field.EXPIRY) : declaredExpiry;
        return isExported ? declaredExpiry : lineExpiry;
    }

    private <K> byte[] serializeKey(JsonLine line, Field field, ValueJson<K> json) {
        byte[] storedKey = isExported ? line.findStoredKey(field, json) : null;
        byte[] bytes = storedKey != null ? storedKey : json.getSerializer().toBytes(line.readValue(field, json));
        checkSize(field, bytes.length, Limits.MAX_KEY_BYTES);
        return bytes;
    }

    private static void checkSize(Field field, int byteCount, int maxByteCount) {
        if (byteCount > maxByteCount) {
            throw new IllegalArgumentException(
                    "%s has %d bytes, above the limit of %d".formatted(field.jsonName, byteCount, maxByteCount));
        }
    }
}
