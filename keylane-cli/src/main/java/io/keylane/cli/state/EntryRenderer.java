package io.keylane.cli.state;

import com.fasterxml.jackson.core.JsonGenerator;
import io.keylane.api.JobGraph;
import io.keylane.api.graph.Operation;
import io.keylane.api.serialization.Serializer;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.MapState;
import io.keylane.api.state.State;
import io.keylane.node.StartupException;
import io.keylane.protocol.StateCatalog;
import io.keylane.protocol.StateSchema;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Writes entries as JSON objects, through the job's serializers. State that the job no longer declares is Base64. */
final class EntryRenderer {
    private record StateFormat(StateSchema schema, Serializer<?> key, Serializer<?> mapKey, Serializer<?> value) {}

    private final List<StateFormat> formatsByStateId = new ArrayList<>();

    EntryRenderer(JobGraph graph, StateCatalog catalog) {
        catalog.schemas().forEach(schema -> formatsByStateId.add(findFormat(graph, schema)));
    }

    Serializer<?> getKeySerializer(int stateId) {
        return formatsByStateId.get(stateId).key();
    }

    void writeEntry(StateEntry entry, JsonGenerator generator) throws IOException {
        StateFormat format = formatsByStateId.get(entry.key().stateId());
        generator.writeStartObject();
        generator.writeStringField("operator", format.schema().operator());
        generator.writePOJOField("key", format.key().fromBytes(entry.key().key()));
        if (entry.key().isTimer()) {
            generator.writeNumberField("timer", entry.key().timeMillis());
            generator.writeStringField(
                    "tag", Serializers.STRING.fromBytes(entry.key().suffix()));
        } else {
            generator.writeStringField("state", format.schema().state());
            if (format.schema().kind() == StateSchema.Kind.MAP) {
                generator.writePOJOField(
                        "map_key", format.mapKey().fromBytes(entry.key().suffix()));
            }
            generator.writePOJOField("value", format.value().fromBytes(entry.value()));
            if (entry.expiry() != State.NO_EXPIRY) {
                generator.writeNumberField("expiry", entry.expiry());
            }
        }
        generator.writeEndObject();
    }

    private static StateFormat findFormat(JobGraph graph, StateSchema schema) {
        Serializer<?> key = Serializers.BYTES;
        Serializer<?> mapKey = Serializers.BYTES;
        Serializer<?> value = Serializers.BYTES;
        for (Operation.Process<?, ?, ?> process : graph.getOperations(Operation.Process.class)) {
            if (!process.name().equals(schema.operator())) {
                continue;
            }
            key = requireFormat(schema, process.keySerializer(), schema.keyFormat());
            for (State<?> state : process.states()) {
                if (state.getName().equals(schema.state())) {
                    value = requireFormat(schema, state.getValueSerializer(), schema.valueFormat());
                    if (state instanceof MapState<?, ?> map) {
                        mapKey = requireFormat(schema, map.getKeySerializer(), schema.mapKeyFormat());
                    }
                }
            }
        }
        return new StateFormat(schema, key, mapKey, value);
    }

    private static Serializer<?> requireFormat(StateSchema schema, Serializer<?> serializer, String storedFormat) {
        if (!serializer.getFormat().equals(storedFormat)) {
            throw new StartupException("operator='%s' state='%s' is stored with format=%s, but the job has format=%s"
                    .formatted(schema.operator(), schema.state(), storedFormat, serializer.getFormat()));
        }
        return serializer;
    }
}
