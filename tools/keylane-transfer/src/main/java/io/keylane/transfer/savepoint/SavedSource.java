package io.keylane.transfer.savepoint;

import io.keylane.api.JobGraph;
import io.keylane.api.connector.PartitionBoundary;
import io.keylane.api.connector.Source;
import io.keylane.api.graph.Operation;
import io.keylane.protocol.SourcePosition;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What a savepoint has about one source. */
record SavedSource(
        String name,
        List<SourcePosition> positions,
        Map<Integer, OffsetFingerprint> fingerprints,
        List<Integer> formerPartitionCounts) {
    static List<SavedSource> listSources(SavepointManifest manifest) {
        return groupPositions(manifest.sourceOffsets()).entrySet().stream()
                .map(source -> new SavedSource(
                        source.getKey(),
                        source.getValue(),
                        Objects.requireNonNullElse(manifest.offsetFingerprints(), List.<OffsetFingerprint>of()).stream()
                                .filter(fingerprint -> fingerprint.source().equals(source.getKey()))
                                .collect(Collectors.toMap(OffsetFingerprint::partition, fingerprint -> fingerprint)),
                        Objects.requireNonNullElse(manifest.formerPartitionCounts(), Map.<String, List<Integer>>of())
                                .getOrDefault(source.getKey(), List.of())))
                .toList();
    }

    static Map<String, List<SourcePosition>> groupPositions(List<SourcePosition> positions) {
        return positions.stream()
                .collect(Collectors.groupingBy(SourcePosition::source, LinkedHashMap::new, Collectors.toList()));
    }

    static @Nullable Source<?> findSource(JobGraph graph, String name) {
        for (Operation.Read<?> read : graph.getOperations(Operation.Read.class)) {
            if (read.name().equals(name)) {
                return read.source();
            }
        }
        return null;
    }

    /**
     * Returns the lowest partition count whose increase may have a boundary in the original that a copy lacks, or null. The copy has
     * {@code partitionCount} partitions and {@code boundaries}.
     */
    @Nullable
    Integer findCountWithoutBoundary(int partitionCount, List<PartitionBoundary> boundaries) {
        NavigableSet<Integer> counts = new TreeSet<>(List.of(positions.size()));
        // Otherwise the original job merges those additions too.
        if (fingerprints.values().stream()
                .noneMatch(fingerprint -> Boolean.TRUE.equals(fingerprint.followsBoundaries()))) {
            counts.addAll(formerPartitionCounts);
        }
        for (PartitionBoundary boundary : boundaries) {
            if (counts.remove(boundary.getFormerPartitionCount()) && !boundary.endsHistory()) {
                counts.add(boundary.newPartitionCount());
            }
        }
        return counts.headSet(partitionCount, false).pollFirst();
    }
}
