package io.keylane.engine.worker;

import io.keylane.api.JobGraph;
import io.keylane.api.broadcast.BroadcastState;
import io.keylane.api.connector.PartitionOffset;
import io.keylane.protocol.StateSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The states that the built-in operators declared in release 0.4.0, whose fingerprints cover them. */
public final class ReleasedSchemas {
    private static final String EXTENT_FORMAT = "record(recordCount:long,minTimeMillis:long,maxTimeMillis:long)";
    private static final Map<String, String> VALUE_FORMATS_BY_STATE = Map.of(
            "ordering-sequence", "record(nextNumber:long,maxTimeMillis:long)",
            "first-extent", EXTENT_FORMAT,
            "second-extent", EXTENT_FORMAT);
    private static final Set<String> ADDED_STATE_NAMES = Set.of("tested-records", "pane-progress");

    private ReleasedSchemas() {}

    /** Returns whether {@code stored} is a built-in state to which a later release has added a field. */
    public static boolean hasReleasedFormat(StateSchema stored) {
        return stored.valueFormat().equals(VALUE_FORMATS_BY_STATE.get(stored.state()));
    }

    /** Release 0.4.0 declared each broadcast source as further shared arguments. It blocks. */
    static List<String> addBroadcastArguments(List<String> sharedArguments, JobGraph graph) {
        List<String> arguments = new ArrayList<>(sharedArguments);
        for (BroadcastState<?, ?> state : graph.getBroadcastStates()) {
            arguments.add(
                    "broadcast %s %d".formatted(state.name(), state.source().getActivationDelayMillis()));
            state.source().getRecords().discoverPartitions().stream()
                    .map(PartitionOffset::identity)
                    .distinct()
                    .forEach(arguments::add);
        }
        return List.copyOf(arguments);
    }

    public static List<StateSchema> convertSchemas(List<StateSchema> schemas) {
        return schemas.stream()
                .filter(schema -> !ADDED_STATE_NAMES.contains(schema.state()))
                .map(schema -> new StateSchema(
                        schema.operator(),
                        schema.state(),
                        schema.kind(),
                        schema.keyFormat(),
                        schema.mapKeyFormat(),
                        VALUE_FORMATS_BY_STATE.getOrDefault(schema.state(), schema.valueFormat()),
                        schema.ttlMillis(),
                        schema.isRemoved(),
                        schema.timing()))
                .toList();
    }
}
