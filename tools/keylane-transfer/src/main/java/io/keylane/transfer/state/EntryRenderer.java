package io.keylane.transfer.state;

import com.fasterxml.jackson.core.JsonGenerator;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.State;
import io.keylane.protocol.StateCatalog;
import io.keylane.protocol.StateSchema;
import io.keylane.protocol.format.StorageKeys;
import java.io.IOException;

/** Writes entries as JSON objects. {@link EntryParser} is its inverse. */
final class EntryRenderer {
    private EntryRenderer() {}

    /** The expiry follows {@code stored}, because {@code format} may come from a job version or arguments with another TTL. */
    static void writeEntry(StateEntry entry, StateFormat format, StateCatalog stored, JsonGenerator generator)
            throws IOException {
        StorageKeys.DecodedKey key = entry.key();
        generator.writeStartObject();
        generator.writeStringField("operator", format.schema().operator());
        format.key().writeField(generator, "key", key.key());
        if (key.isTimer()) {
            generator.writeNumberField(key.isProcessingTimer() ? "processing_timer" : "timer", key.timeMillis());
            generator.writeStringField("tag", Serializers.STRING.fromBytes(key.suffix()));
        } else {
            generator.writeStringField("state", format.schema().state());
            if (format.schema().kind() == StateSchema.Kind.MAP) {
                format.mapKey().writeField(generator, "map_key", key.suffix());
            } else if (format.schema().kind() == StateSchema.Kind.LIST) {
                generator.writeNumberField("index", Serializers.LONG.fromBytes(key.suffix()));
            }
            format.value().writeField(generator, "value", entry.value());
            if (entry.expiry() != State.NO_EXPIRY) {
                generator.writeNumberField(
                        "expiry",
                        stored.schemas().get(key.stateId()).resolveTtlHistory().fromCellExpiry(entry.expiry()));
            }
        }
        if (!format.isDeclared()) {
            generator.writeBooleanField("is_removed", true);
        }
        generator.writeEndObject();
    }
}
