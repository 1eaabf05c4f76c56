package io.keylane.protocol;

import io.keylane.api.serialization.FormatEvolution;
import io.keylane.api.serialization.Serializer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Every state that a job has ever declared. The lists only grow; an index is the state id in storage keys.
 *
 * @param schemas the latest declaration of each state
 * @param valueFormats the formats that each state's values may have, in the order of their first use
 */
public record StateCatalog(List<StateSchema> schemas, List<List<String>> valueFormats) {
    public static final StateCatalog EMPTY = new StateCatalog(List.of());

    /** Creates the catalog of a job that has never changed. */
    public StateCatalog(List<StateSchema> schemas) {
        this(
                schemas,
                schemas.stream().map(schema -> List.of(schema.valueFormat())).toList());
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

    /** Returns the serializer that reads and writes the stored values of a state, given the declared one. */
    public <V> Serializer<V> bindSerializer(int stateId, Serializer<V> declared) {
        return declared.withFormatHistory(valueFormats.get(stateId));
    }

    /** Returns why a job with {@code declaredSchemas} cannot read the stored state, or null if it can. */
    public @Nullable String findConflict(List<StateSchema> declaredSchemas) {
        for (StateSchema declared : declaredSchemas) {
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

    /** Returns this catalog with the new states and formats of {@code declaredSchemas}, which must not conflict. */
    public StateCatalog withSchemas(List<StateSchema> declaredSchemas) {
        List<StateSchema> newSchemas = new ArrayList<>(schemas);
        List<List<String>> newFormats = new ArrayList<>(valueFormats);
        for (StateSchema declared : declaredSchemas) {
            int stateId = findStateId(newSchemas, declared.operator(), declared.state());
            if (stateId < 0) {
                newSchemas.add(declared);
                newFormats.add(List.of(declared.valueFormat()));
            } else {
                newSchemas.set(stateId, declared);
                newFormats.set(
                        stateId,
                        Stream.concat(newFormats.get(stateId).stream(), Stream.of(declared.valueFormat()))
                                .distinct()
                                .toList());
            }
        }
        return new StateCatalog(List.copyOf(newSchemas), List.copyOf(newFormats));
    }

    private @Nullable String findConflict(int stateId, StateSchema declared) {
        StateSchema stored = schemas.get(stateId);
        if (stored.kind() != declared.kind()) {
            return describeChange("kind", stored.kind(), declared.kind());
        } else if (!stored.keyFormat().equals(declared.keyFormat())) {
            return describeChange("keyFormat", stored.keyFormat(), declared.keyFormat());
        } else if (!stored.mapKeyFormat().equals(declared.mapKeyFormat())) {
            return describeChange("mapKeyFormat", stored.mapKeyFormat(), declared.mapKeyFormat());
        }
        return valueFormats.get(stateId).stream()
                .map(format -> FormatEvolution.findConflict(format, declared.valueFormat()))
                .filter(Objects::nonNull)
                .findFirst()
                .orElseGet(() -> FormatEvolution.findRenamedField(stored.valueFormat(), declared.valueFormat()));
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
