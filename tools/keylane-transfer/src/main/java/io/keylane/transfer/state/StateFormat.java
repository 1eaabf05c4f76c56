package io.keylane.transfer.state;

import io.keylane.api.JobGraph;
import io.keylane.api.graph.Operation;
import io.keylane.api.serialization.FormatEvolution;
import io.keylane.api.serialization.KeyFormats;
import io.keylane.api.serialization.Serializer;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.MapState;
import io.keylane.api.state.State;
import io.keylane.engine.worker.ReleasedSchemas;
import io.keylane.node.StartupException;
import io.keylane.protocol.JobWatermarks;
import io.keylane.protocol.OperatorConnections;
import io.keylane.protocol.PinnedCheckpoint;
import io.keylane.protocol.SourceRemovals;
import io.keylane.protocol.StateCatalog;
import io.keylane.protocol.StateSchema;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * How the entries of one state, or the timers of one operator, convert to JSON.
 *
 * @param state null for timers, and for a state that the job no longer declares
 * @param isDeclared whether the job still has the state; otherwise what cannot be decoded is Base64
 */
public record StateFormat(
        int stateId,
        StateSchema schema,
        boolean isDeclared,
        @Nullable State<?> state,
        ValueJson<?> key,
        ValueJson<?> mapKey,
        ValueJson<?> value) {
    private static final ValueJson<byte[]> BYTES = new ValueJson<>(Serializers.BYTES);

    /** Returns the format of each state id. The job may be any version that can read the stored state. */
    public static List<StateFormat> listFormats(JobGraph graph, StateCatalog stored) {
        StateCatalog catalog = extendCatalog(stored, StateSchema.describeGraph(graph));
        return IntStream.range(0, catalog.schemas().size())
                .mapToObj(stateId -> createFormat(graph, catalog, stateId))
                .toList();
    }

    /**
     * Returns the format of the keys of {@code operator} in {@code stored}, or null if that has no such operator. The job
     * need not be able to read the values.
     */
    public static @Nullable ValueJson<?> findKeyFormat(JobGraph graph, StateCatalog stored, String operator) {
        if (stored.schemas().stream().noneMatch(schema -> schema.operator().equals(operator))) {
            return null;
        }
        List<StateSchema> timers = StateSchema.describeGraph(graph).stream()
                .filter(schema -> schema.operator().equals(operator) && schema.kind() == StateSchema.Kind.TIMERS)
                .toList();
        String conflict = stored.findConflict(timers);
        if (conflict != null) {
            throw new StartupException("The job cannot read the stored keys: " + conflict);
        }
        StateCatalog catalog = stored.withSchemas(timers);
        return IntStream.range(0, catalog.schemas().size())
                .filter(stateId -> catalog.schemas().get(stateId).operator().equals(operator))
                .mapToObj(stateId -> createFormat(graph, catalog, stateId).key())
                .findFirst()
                .orElseThrow();
    }

    /** Like {@link #findKeyFormat}, for the map keys of the state with {@code stateId}. */
    public static ValueJson<?> getMapKeyFormat(JobGraph graph, StateCatalog stored, int stateId) {
        StateSchema schema = stored.schemas().get(stateId);
        for (Operation.Process<?, ?, ?> process : graph.getOperations(Operation.Process.class)) {
            for (State<?> state : process.states()) {
                if (process.name().equals(schema.operator())
                        && state.getName().equals(schema.state())
                        && state instanceof MapState<?, ?> map) {
                    Serializer<?> serializer = stored.bindMapKeySerializer(stateId, map);
                    if (!KeyFormats.areEquivalent(schema.mapKeyFormat(), serializer.getKeyFormat())) {
                        throw new StartupException("The job cannot read the stored map keys of '%s/%s'"
                                .formatted(schema.operator(), schema.state()));
                    }
                    return new ValueJson<>(serializer);
                }
            }
        }
        return selectUndeclaredKeyFormat(schema.mapKeyFormat());
    }

    private static ValueJson<?> selectUndeclaredKeyFormat(String storedFormat) {
        return storedFormat.equals(Serializers.STRING.getFormat()) ? new ValueJson<>(Serializers.STRING) : BYTES;
    }

    /** Returns the format of one state, whatever the job does with the others. Refuses a job whose fields differ from the stored ones. */
    public static StateFormat getCompleteFormat(JobGraph graph, StateCatalog stored, int stateId) {
        StateSchema schema = stored.schemas().get(stateId);
        List<StateSchema> declared = StateSchema.describeGraph(graph).stream()
                .filter(candidate -> candidate.operator().equals(schema.operator())
                        && (candidate.state().isEmpty() || candidate.state().equals(schema.state())))
                .toList();
        StateFormat format = createFormat(graph, extendCatalog(stored, declared), stateId);
        format.requireAllFields(schema);
        format.requireNoOtherField(schema);
        return format;
    }

    private static StateCatalog extendCatalog(StateCatalog stored, List<StateSchema> declared) {
        String conflict = stored.findConflict(declared);
        if (conflict != null) {
            throw new StartupException("The job cannot read the stored state: " + conflict);
        }
        return stored.withSchemas(declared);
    }

    String getName() {
        return schema.operator() + "/" + schema.state();
    }

    boolean hasBase64Values() {
        return state != null && value.isBase64();
    }

    StateFormat preferAnnotations() {
        return new StateFormat(
                stateId,
                schema,
                isDeclared,
                state,
                key.preferAnnotations(),
                mapKey.preferAnnotations(),
                value.preferAnnotations());
    }

    StateFormat withBase64Format(String exportedFormat) {
        String conflict = FormatEvolution.findConflict(exportedFormat, schema.valueFormat());
        conflict = conflict != null ? conflict : FormatEvolution.findRenamedField(exportedFormat, schema.valueFormat());
        if (conflict != null) {
            throw new StartupException("The job cannot read the values of '%s' in the header's base64_formats: %s"
                    .formatted(getName(), conflict));
        }
        return new StateFormat(stateId, schema, isDeclared, state, key, mapKey, value.withBase64Format(exportedFormat));
    }

    /** Refuses a version of the job that would omit a state or field of the version that completed the checkpoint. */
    static void requireAllFields(List<StateFormat> formats, StateCatalog stored) {
        for (int stateId = 0; stateId < stored.schemas().size(); stateId++) {
            formats.get(stateId).requireAllFields(stored.schemas().get(stateId));
        }
    }

    private void requireAllFields(StateSchema stored) {
        String field = FormatEvolution.findMissingField(stored.valueFormat(), schema.valueFormat());
        boolean isStateMissing = !isDeclared && !stored.isRemoved() && stored.hasFullHistory();
        if (isStateMissing || field != null) {
            throw new StartupException(
                    ("The job's classes lack %s'%s', which the checkpoint has. Pass the version that last ran as"
                                    + " --class-path")
                            .formatted(
                                    isStateMissing ? "" : "field='%s' of ".formatted(field),
                                    stored.state().isEmpty() ? stored.operator() : getName()));
        }
    }

    /**
     * Refuses a version of the job that would show a default value for a field that the checkpoint does not have. A field that a release
     * has added to a built-in state is null until it is known.
     */
    void requireNoOtherField(StateSchema stored) {
        String field = FormatEvolution.findMissingField(schema.valueFormat(), stored.valueFormat());
        if (field != null && !ReleasedSchemas.hasReleasedFormat(stored)) {
            throw new StartupException(
                    "The job's classes have field='%s' of '%s', which the checkpoint lacks. Pass the version that last ran as --class-path"
                            .formatted(field, getName()));
        }
    }

    /** Refuses a version of the job that the coordinators would refuse. */
    public static void checkUpgrade(JobGraph graph, PinnedCheckpoint checkpoint) {
        StateCatalog stored = checkpoint.catalog();
        listFormats(graph, stored);
        List<StateSchema> declared = StateSchema.describeGraph(graph);
        String conflict = stored.findUpgradeConflict(declared);
        if (conflict == null) {
            conflict = SourceRemovals.findConflict(checkpoint.positions(), stored, graph.listSourceNames(), declared);
        }
        if (conflict != null) {
            throw new StartupException(conflict + " (with --dir, the option --confirm-removal)");
        }
        var watermarks =
                new JobWatermarks(checkpoint.positions(), checkpoint.keyGroupWatermarks(), checkpoint.eventTime());
        conflict = new OperatorConnections(stored, watermarks).findConflict(graph);
        if (conflict != null) {
            throw new StartupException(conflict);
        }
    }

    /** Returns the formats of one operator, its timers first. */
    public static List<StateFormat> selectOperator(List<StateFormat> formats, String operator) {
        List<StateFormat> selected = formats.stream()
                .filter(format -> format.schema.operator().equals(operator))
                .toList();
        if (selected.isEmpty()) {
            throw new StartupException("The job has no keyed operator '%s'; it has %s"
                    .formatted(
                            operator,
                            formats.stream()
                                    .map(format -> format.schema.operator())
                                    .distinct()
                                    .toList()));
        }
        return selected;
    }

    private static StateFormat createFormat(JobGraph graph, StateCatalog catalog, int stateId) {
        StateSchema schema = catalog.schemas().get(stateId);
        for (Operation.Process<?, ?, ?> process : graph.getOperations(Operation.Process.class)) {
            if (process.name().equals(schema.operator())) {
                ValueJson<?> key =
                        new ValueJson<>(catalog.bindKeySerializer(process).keySerializer());
                for (State<?> state : process.states()) {
                    if (state.getName().equals(schema.state())) {
                        ValueJson<?> mapKey = state instanceof MapState<?, ?> map
                                ? new ValueJson<>(catalog.bindMapKeySerializer(stateId, map))
                                : BYTES;
                        ValueJson<?> value = ValueJson.forState(catalog, stateId, state.getValueSerializer());
                        return new StateFormat(stateId, schema, true, state, key, mapKey, value);
                    }
                }
                return new StateFormat(
                        stateId, schema, schema.kind() == StateSchema.Kind.TIMERS, null, key, BYTES, BYTES);
            }
        }
        ValueJson<?> key = selectUndeclaredKeyFormat(schema.keyFormat());
        return new StateFormat(stateId, schema, false, null, key, BYTES, BYTES);
    }
}
