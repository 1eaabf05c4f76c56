package io.keylane.protocol;

import io.keylane.api.graph.Operation;
import io.keylane.api.serialization.FormatEvolution;
import io.keylane.api.serialization.KeyFormats;
import io.keylane.api.serialization.Serializer;
import io.keylane.api.state.MapState;
import io.keylane.api.state.State;
import io.keylane.protocol.format.StorageKeys;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Every state that a job has ever declared. The lists only grow; an index is the state id in storage keys.
 *
 * @param schemas the latest declaration of each state
 * @param valueFormats the {@code FormatHistory} of each state
 * @param layoutVersion the version of the job's storage keys, cells and key hash; release 0.1.0 stored version 1 as 0
 */
public record StateCatalog(List<StateSchema> schemas, List<List<String>> valueFormats, int layoutVersion) {
    public static final StateCatalog EMPTY = new StateCatalog(List.of());

    /** Creates the catalog of a job that has never changed. */
    public StateCatalog(List<StateSchema> schemas) {
        this(
                schemas,
                schemas.stream().map(schema -> List.of(schema.valueFormat())).toList(),
                StorageKeys.LAYOUT_VERSION);
    }

    /** Returns the id of a state, or of the operator's timers if {@code state} is empty. */
    public int getStateId(String operator, String state) {
        int stateId = findStateId(schemas, operator, state);
        if (stateId < 0) {
            throw new IllegalArgumentException(
                    "The catalog has no state='%s' of operator='%s'".formatted(state, operator));
        }
        return stateId;
    }

    public List<String> listOperators() {
        return schemas.stream().map(StateSchema::operator).distinct().toList();
    }

    /** Returns the operators that are not removed. */
    public List<String> listDeclaredOperators() {
        return selectStates(schemas).stream()
                .map(StateSchema::operator)
                .distinct()
                .toList();
    }

    /** Returns the watermark that reaches {@code operator} if the sources have {@code sourceWatermark}. */
    public long computeInputWatermark(String operator, long sourceWatermark) {
        OperatorTiming timing = findTiming(operator);
        return OperatorTiming.subtractDelay(sourceWatermark, timing == null ? 0 : timing.inputDelayMillis());
    }

    /** Returns the watermark up to which storage may reclaim the cells of all states, if those have expired up to {@code watermark}. */
    public long computeCellWatermark(long watermark) {
        return schemas.stream()
                .mapToLong(schema -> schema.resolveTtlHistory().toCellWatermark(watermark))
                .reduce(watermark, Math::min);
    }

    /** Returns null for an unknown operator, and for one that release 0.2.0 or earlier stored. */
    public @Nullable OperatorTiming findTiming(String operator) {
        int stateId = findStateId(schemas, operator, "");
        return stateId < 0 ? null : schemas.get(stateId).timing();
    }

    /** Returns the serializer that reads and writes the stored values of a state, given the declared one. */
    public <V> Serializer<V> bindSerializer(int stateId, Serializer<V> declared) {
        return declared.withFormatHistory(valueFormats.get(stateId));
    }

    /** Returns {@code operation} with the key serializer that finds its stored keys. */
    public <K, I, O> Operation.Process<K, I, O> bindKeySerializer(Operation.Process<K, I, O> operation) {
        String storedFormat = schemas.get(getStateId(operation.name(), "")).keyFormat();
        return new Operation.Process<>(
                operation.name(),
                operation.keySelector(),
                operation.keySerializer().withStoredKeyFormat(storedFormat),
                operation.recordSerializer(),
                operation.function(),
                operation.states(),
                operation.deadLetters());
    }

    /** Returns the serializer that finds the stored map keys of a state. */
    public <M> Serializer<M> bindMapKeySerializer(int stateId, MapState<M, ?> state) {
        return state.getKeySerializer().withStoredKeyFormat(schemas.get(stateId).mapKeyFormat());
    }

    /** Returns why a job with {@code declaredSchemas} cannot read the stored state, or null if it can. */
    public @Nullable String findConflict(List<StateSchema> declaredSchemas) {
        if (layoutVersion > StorageKeys.LAYOUT_VERSION) {
            return "The state has layoutVersion=%d, but this release reads only up to %d"
                    .formatted(layoutVersion, StorageKeys.LAYOUT_VERSION);
        }
        for (StateSchema declared : selectStates(declaredSchemas)) {
            int stateId = findStateId(schemas, declared.operator(), declared.state());
            String conflict = stateId < 0 ? null : findConflict(stateId, declared);
            if (conflict != null) {
                return "%s of operator='%s' has changed incompatibly: %s"
                        .formatted(
                                declared.state().isEmpty() ? "The key" : "state='" + declared.state() + "'",
                                declared.operator(),
                                conflict);
            }
        }
        return null;
    }

    /** Like {@link #findConflict(List)}, but also refuses to run a job that abandons state without a confirmation. */
    public @Nullable String findUpgradeConflict(List<StateSchema> declaredSchemas) {
        String conflict = findConflict(declaredSchemas);
        if (conflict != null) {
            return conflict;
        }
        List<StateSchema> states = selectStates(declaredSchemas);
        boolean addsState =
                states.stream().anyMatch(state -> findStateId(schemas, state.operator(), state.state()) < 0);
        List<String> names = schemas.stream()
                .filter(stored -> !stored.isRemoved() && findStateId(states, stored.operator(), stored.state()) < 0)
                // Without a full history, the state may have been removed long ago.
                .filter(stored -> stored.hasFullHistory() || addsState)
                .map(stored -> findStateId(states, stored.operator(), "") < 0
                        ? stored.operator()
                        : stored.operator() + "/" + stored.state())
                .filter(name -> !declaredSchemas.contains(StateSchema.confirmRemoval(name)))
                .distinct()
                .toList();
        return names.isEmpty()
                ? null
                : ("The job no longer declares %s, whose entries and timers it would lose. A renamed state or operator starts"
                                + " empty. Keep the name, or confirm the removal with worker.confirmed-removals=%s")
                        .formatted(names, String.join(",", names));
    }

    /** Like {@link #withSchemas(List, ToLongFunction)}, for a job without watermarks and for a tool that needs only formats. */
    public StateCatalog withSchemas(List<StateSchema> declaredSchemas) {
        return withSchemas(declaredSchemas, operator -> Long.MIN_VALUE);
    }

    /**
     * Returns this catalog with the new states, formats and TTLs of {@code declaredSchemas}, which must not conflict.
     *
     * @param expiryWatermarks the highest one of each operator
     */
    public StateCatalog withSchemas(List<StateSchema> declaredSchemas, ToLongFunction<String> expiryWatermarks) {
        List<StateSchema> newSchemas = new ArrayList<>(schemas);
        newSchemas.replaceAll(StateSchema::markRemoved);
        List<List<String>> newFormats = new ArrayList<>(valueFormats);
        for (StateSchema declared : selectStates(declaredSchemas)) {
            int stateId = findStateId(schemas, declared.operator(), declared.state());
            if (stateId < 0) {
                newSchemas.add(declared);
                newFormats.add(List.of(declared.valueFormat()));
            } else {
                StateSchema stored = schemas.get(stateId);
                newSchemas.set(
                        stateId,
                        declared.withKeyFormats(
                                        mergeKeyFormats(stored, declared, StateSchema::keyFormat),
                                        mergeKeyFormats(stored, declared, StateSchema::mapKeyFormat))
                                .continueTtlHistory(stored, expiryWatermarks.applyAsLong(stored.operator()))
                                .continueMissedInput(stored));
                newFormats.set(stateId, extendHistory(stateId, declared.valueFormat()));
            }
        }
        return new StateCatalog(List.copyOf(newSchemas), List.copyOf(newFormats), StorageKeys.LAYOUT_VERSION);
    }

    public StateCatalog mapSchemas(UnaryOperator<StateSchema> mapper) {
        return new StateCatalog(schemas.stream().map(mapper).toList(), valueFormats, layoutVersion);
    }

    /** Returns what the state with the names of {@code schema} has missed, or null if it is unknown or removed. */
    public @Nullable MissedInput findMissedInput(StateSchema schema) {
        int stateId = findStateId(schemas, schema.operator(), schema.state());
        return stateId < 0 || schemas.get(stateId).isRemoved()
                ? null
                : schemas.get(stateId).resolveMissedInput();
    }

    /** Returns the backfills of the states that are not removed. */
    public List<MissedInput.Backfill> listBackfills() {
        return selectStates(schemas).stream()
                .flatMap(schema -> Stream.ofNullable(schema.missedInput()))
                .flatMap(missed -> Stream.ofNullable(missed.backfill()))
                .toList();
    }

    private List<String> extendHistory(int stateId, String declaredFormat) {
        StateSchema stored = schemas.get(stateId);
        List<String> formats = new ArrayList<>(valueFormats.get(stateId));
        // Release 0.1.0 listed no new format for a changed JSON subtype, so a single one may stand for several.
        if (!stored.hasFullHistory()
                && (formats.size() > 1 || stored.valueFormat().startsWith("resolving:json "))) {
            formats.addAll(Collections.nCopies(2, stored.valueFormat()));
        }
        if (!declaredFormat.equals(stored.valueFormat())) {
            formats.add(declaredFormat);
        }
        return List.copyOf(formats);
    }

    private static List<StateSchema> selectStates(List<StateSchema> declaredSchemas) {
        return declaredSchemas.stream().filter(schema -> !schema.isRemoved()).toList();
    }

    private static String mergeKeyFormats(
            StateSchema stored, StateSchema declared, Function<StateSchema, String> format) {
        String merged = KeyFormats.mergeFormats(format.apply(stored), format.apply(declared));
        return stored.hasFullHistory() ? merged : KeyFormats.withFirstReleaseBytes(merged);
    }

    private static boolean hasSameFormat(
            StateSchema stored, StateSchema declared, Function<StateSchema, String> format) {
        return KeyFormats.areEquivalent(format.apply(stored), format.apply(declared))
                || (!stored.hasFullHistory()
                        && FormatEvolution.equalsWithoutSubtypes(format.apply(stored), format.apply(declared)));
    }

    private @Nullable String findConflict(int stateId, StateSchema declared) {
        StateSchema stored = schemas.get(stateId);
        if (stored.kind() != declared.kind()) {
            return describeChange("kind", stored.kind(), declared.kind());
        } else if (!hasSameFormat(stored, declared, StateSchema::keyFormat)) {
            return describeChange("keyFormat", stored.keyFormat(), declared.keyFormat());
        } else if (!hasSameFormat(stored, declared, StateSchema::mapKeyFormat)) {
            return describeChange("mapKeyFormat", stored.mapKeyFormat(), declared.mapKeyFormat());
        } else if (!stored.acceptsTtl(declared.ttlMillis())) {
            return describeChange("ttl", describeTtl(stored), describeTtl(declared))
                    + ". Export and import the state to apply that to its entries";
        }
        MissedInput missed = declared.missedInput();
        String backfillConflict = missed == null ? null : missed.findConflict(stored.missedInput());
        if (backfillConflict != null) {
            return backfillConflict;
        }
        return valueFormats.get(stateId).stream()
                .map(format -> FormatEvolution.findConflict(format, declared.valueFormat()))
                .filter(Objects::nonNull)
                .findFirst()
                .orElseGet(() -> FormatEvolution.findRenamedField(stored.valueFormat(), declared.valueFormat()));
    }

    private static String describeTtl(StateSchema schema) {
        return schema.ttlMillis() == State.NO_EXPIRY ? "none" : schema.ttlMillis() + " ms";
    }

    private static String describeChange(String property, Object stored, Object declared) {
        return "it is stored with %1$s='%2$s', but declared with %1$s='%3$s'".formatted(property, stored, declared);
    }

    private static int findStateId(List<StateSchema> schemas, String operator, String state) {
        for (int stateId = 0; stateId < schemas.size(); stateId++) {
            if (schemas.get(stateId).operator().equals(operator)
                    && schemas.get(stateId).state().equals(state)) {
                return stateId;
            }
        }
        return -1;
    }
}
