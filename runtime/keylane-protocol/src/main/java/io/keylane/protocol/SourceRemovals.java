package io.keylane.protocol;

import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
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

    /**
     * Returns one of {@code missingPositions}, whose sources a version lacks, that the new source of {@code added} would read again; or null.
     * A backfill shares the input of its live source.
     */
    public static @Nullable SourcePosition findRenamedPosition(
            List<SourcePosition> missingPositions,
            StateCatalog storedCatalog,
            SourcePosition added,
            List<StateSchema> declaredSchemas) {
        return missingPositions.stream()
                .filter(position -> position.identity().equals(added.identity())
                        && !StateSchema.isBackfillSource(declaredSchemas, added.source())
                        && !StateSchema.isBackfillSource(storedCatalog.schemas(), position.source())
                        && !declaredSchemas.contains(StateSchema.confirmRemoval(position.source())))
                .findFirst()
                .orElse(null);
    }

    /** Returns whether a version confirms that the input of {@code foundPositions} takes the name of the removed {@code source}. */
    public static boolean isNameReused(
            String source,
            Collection<SourcePosition> storedPositions,
            Collection<SourcePosition> foundPositions,
            List<StateSchema> declaredSchemas) {
        Set<String> identities = foundPositions.stream()
                .filter(position -> position.source().equals(source))
                .map(SourcePosition::identity)
                .collect(Collectors.toSet());
        List<SourcePosition> stored = storedPositions.stream()
                .filter(position -> position.source().equals(source))
                .toList();
        return declaredSchemas.contains(StateSchema.confirmRemoval(source))
                && !identities.isEmpty()
                && !identities.contains("")
                && stored.stream().anyMatch(SourcePosition::isRemoved)
                && stored.stream().noneMatch(position -> identities.contains(position.identity()));
    }

    public static String describeRename(SourcePosition stored, SourcePosition added) {
        return ("source='%1$s' seems to be renamed to '%2$s', which would lose its offsets. Keep the name, or"
                        + " confirm the removal with worker.confirmed-removals=%1$s")
                .formatted(stored.source(), added.source());
    }
}
