package io.keylane.transfer.load;

import io.keylane.node.StartupException;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.SourceRemovals;
import io.keylane.protocol.StateCatalog;
import io.keylane.protocol.StateSchema;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Checks the offsets of imported state against the partitions that the job's sources have now. */
final class ImportedOffsetValidator {
    private ImportedOffsetValidator() {}

    /**
     * Returns {@code imported} with all identities. Offsets that name their identity come from a checkpoint, so a
     * partition or source that they lack is newer than the state. Otherwise it was forgotten, and reading it from its
     * start would apply records twice.
     */
    static List<SourcePosition> alignPositions(
            List<SourcePosition> imported,
            List<SourcePosition> discovered,
            StateCatalog catalog,
            List<StateSchema> declaredSchemas) {
        Map<String, SourcePosition> found = new LinkedHashMap<>();
        discovered.forEach(position -> found.put(describePartition(position), position));
        boolean isFromCheckpoint = !imported.isEmpty()
                && imported.stream().noneMatch(position -> position.identity().isEmpty());
        // Such a source stays removed, and the job's first attempt starts it anew.
        Set<String> reusedNames = discovered.stream()
                .map(SourcePosition::source)
                .distinct()
                .filter(source ->
                        isFromCheckpoint && SourceRemovals.isNameReused(source, imported, discovered, declaredSchemas))
                .collect(Collectors.toSet());
        found.values().removeIf(position -> reusedNames.contains(position.source()));
        Set<String> sources =
                found.values().stream().map(SourcePosition::source).collect(Collectors.toSet());
        List<SourcePosition> missing = imported.stream()
                .filter(position -> isFromCheckpoint && !sources.contains(position.source()))
                .toList();
        for (SourcePosition added : discovered) {
            SourcePosition renamed = SourceRemovals.findRenamedPosition(missing, catalog, added, declaredSchemas);
            if (renamed != null && SourcePosition.countPartitions(imported, added.source()) == 0) {
                throw new StartupException("The state's " + SourceRemovals.describeRename(renamed, added));
            }
        }
        Map<String, SourcePosition> aligned = new LinkedHashMap<>();
        for (SourcePosition position : imported) {
            String name = describePartition(position);
            SourcePosition current = found.get(name);
            // A checkpoint keeps the offsets of removed sources.
            boolean isRemovedSource = isFromCheckpoint && !sources.contains(position.source());
            if (current == null && !isRemovedSource) {
                throw new StartupException(
                        "The state has an offset for %s, which the job's input lacks; its sources are %s"
                                .formatted(name, sources));
            }
            String identity = current == null || position.matchesIdentity(current.identity())
                    ? position.identity()
                    : current.identity();
            if (!position.identity().isEmpty() && !position.identity().equals(identity)) {
                throw new StartupException(
                        "The offset of %s belongs to identity='%s', but the job's input has identity='%s'. To restore a savepoint on a mirror of its input, pass --translate-offsets or --source-offsets"
                                .formatted(name, position.identity(), identity));
            } else if (position.hasEnded() && !position.identity().equals(identity)) {
                throw new StartupException(
                        ("The offset of %s has no identity, so the job's input may have further records, but its watermark marks"
                                        + " the partition as ended. Remove its watermark")
                                .formatted(name));
            }
            if (aligned.put(name, position.withIdentity(identity)) != null) {
                throw new StartupException("The state has two offsets for " + name);
            }
        }
        if (isFromCheckpoint && imported.stream().noneMatch(position -> sources.contains(position.source()))) {
            throw new StartupException("The state has no offset for any of the job's sources " + sources);
        }
        found.keySet().removeAll(aligned.keySet());
        if (!isFromCheckpoint && !found.isEmpty()) {
            throw new StartupException(
                    "source_offsets lacks " + found.keySet().iterator().next());
        }
        return List.copyOf(aligned.values());
    }

    private static String describePartition(SourcePosition position) {
        return "partition=%d of source='%s'".formatted(position.partition(), position.source());
    }
}
