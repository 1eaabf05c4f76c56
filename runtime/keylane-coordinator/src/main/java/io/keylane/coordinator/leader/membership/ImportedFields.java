package io.keylane.coordinator.leader.membership;

import io.keylane.api.serialization.FormatEvolution;
import io.keylane.protocol.StateCatalog;
import io.keylane.protocol.StateSchema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds imported values that a worker would discard, because it runs another version than the import was meant for. */
final class ImportedFields {
    private ImportedFields() {}

    /**
     * Names a state or field of {@code imported} that the worker lacks, or returns null. A worker with all that
     * {@code commandSchemas} has is accepted: a savepoint may be restored for an earlier version.
     */
    static @Nullable String findDiscardedField(
            StateCatalog imported, List<StateSchema> commandSchemas, List<StateSchema> workerSchemas) {
        for (StateSchema stored : imported.schemas()) {
            String commandFormat = findValueFormat(commandSchemas, stored);
            if (stored.isRemoved() || commandFormat == null) {
                continue;
            }
            String name = stored.state().isEmpty()
                    ? "operator='%s'".formatted(stored.operator())
                    : "state='%s' of operator='%s'".formatted(stored.state(), stored.operator());
            String workerFormat = findValueFormat(workerSchemas, stored);
            if (workerFormat == null) {
                return name;
            }
            String field = FormatEvolution.findMissingField(stored.valueFormat(), workerFormat);
            if (field != null && FormatEvolution.findMissingField(commandFormat, workerFormat) != null) {
                return "field='%s' of %s".formatted(field, name);
            }
        }
        return null;
    }

    private static @Nullable String findValueFormat(List<StateSchema> schemas, StateSchema state) {
        return schemas.stream()
                .filter(schema -> !schema.isRemoved()
                        && schema.operator().equals(state.operator())
                        && schema.state().equals(state.state()))
                .map(StateSchema::valueFormat)
                .findFirst()
                .orElse(null);
    }
}
