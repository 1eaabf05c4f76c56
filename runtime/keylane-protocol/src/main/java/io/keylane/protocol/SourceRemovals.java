package io.keylane.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rule of upgrades, restores and imports: each stored position continues, unless the removal of its source is confirmed. */
public final class SourceRemovals {
    private SourceRemovals() {}

    /**
     * Returns why a version with {@code sourceNames} and {@code declaredSchemas} may not continue from {@code storedPositions}, or null.
     * An ended partition has nothing to continue, and a state without its backfill stays incomplete.
     */
    public static @Nullable String findConflict(
            List<SourcePosition> storedPositions,
            StateCatalog storedCatalog,
            List<String> sourceNames,
            List<StateSchema> declaredSchemas) {
        List<String> names = storedPositions.stream()
                .filter(position -> !position.isRemoved() && !position.hasEnded())
                .map(SourcePosition::source)
                .distinct()
                .filter(source -> !sourceNames.contains(source)
                        && !StateSchema.isBackfillSource(storedCatalog.schemas(), source)
                        && !declaredSchemas.contains(StateSchema.confirmRemoval(source)))
                .toList();
        return names.isEmpty()
                ? null
                : ("The job no longer has the sources %s, whose further records it would miss. A renamed source loses its offsets, and a"
                                + " topic pattern matches only topics with the permission Describe. Restore each source, or confirm"
                                + " the removal with worker.confirmed-removals=%s")
                        .formatted(names, String.join(",", names));
    }
}
