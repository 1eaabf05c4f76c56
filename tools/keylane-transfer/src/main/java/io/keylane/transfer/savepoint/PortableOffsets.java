package io.keylane.transfer.savepoint;

import io.keylane.api.JobGraph;
import io.keylane.api.connector.ConnectorException;
import io.keylane.api.connector.KeyMovement;
import io.keylane.api.connector.OffsetRange;
import io.keylane.api.connector.PartitionBoundary;
import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.connector.ReplaySource;
import io.keylane.api.connector.Source;
import io.keylane.node.StartupException;
import io.keylane.protocol.AlignmentPlan;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.StateCatalog;
import io.keylane.transfer.session.Futures;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/** Computes the fingerprints of a portable savepoint, and checks that an {@link OffsetTranslation} would accept them. */
public final class PortableOffsets {
    private PortableOffsets() {}

    /** Omits the sources that have no copies with other offsets, unless that holds for all. */
    static List<OffsetFingerprint> computeFingerprints(
            JobGraph graph,
            List<SourcePosition> positions,
            StateCatalog catalog,
            Map<String, List<Integer>> formerPartitionCounts)
            throws IOException {
        Queue<OffsetFingerprint> fingerprints = new ConcurrentLinkedQueue<>();
        List<Futures.Task> tasks = new ArrayList<>();
        try {
            SavedSource.groupPositions(positions).forEach((name, partitions) -> {
                Source<?> source = SavedSource.findSource(graph, name);
                if (source != null) {
                    boolean followsBoundaries =
                            !formerPartitionCounts.containsKey(name) || hasPassedBoundaries(source, partitions);
                    addTasks(tasks, source, partitions, catalog, followsBoundaries, fingerprints);
                } else if (!partitions.stream().allMatch(SourcePosition::isRemoved)) {
                    throw new StartupException(
                            "--portable needs the version of the job that last ran, but this one lacks source='%s'"
                                    .formatted(name));
                }
            });
            Futures.runTasks(tasks, OffsetFingerprint.THREAD_COUNT);
        } catch (ConnectorException exception) {
            throw createReadFailure(exception);
        }
        if (fingerprints.isEmpty()) {
            throw new StartupException(
                    "--portable needs a source that implements computeFingerprint, as that of Kafka does. A source that wraps it must forward the call");
        }
        return List.copyOf(fingerprints);
    }

    /**
     * Returns why an exact mirror would need more than {@code --translate-offsets}. Such a savepoint is still written, because these
     * causes can last, and it is the only backup of the state.
     */
    public static List<String> listRestoreFailures(JobGraph graph, SavepointManifest manifest) {
        List<String> failures = new ArrayList<>();
        for (SavedSource saved : SavedSource.listSources(manifest)) {
            Source<?> source = SavedSource.findSource(graph, saved.name());
            if (source == null || saved.fingerprints().isEmpty()) {
                continue;
            }
            String prefix = "The savepoint is complete, but a restore on a mirror of source='%s' needs "
                    .formatted(saved.name());
            List<Integer> expired = saved.fingerprints().values().stream()
                    .filter(fingerprint -> fingerprint.value().equals(Source.EXPIRED_FINGERPRINT))
                    .map(OffsetFingerprint::partition)
                    .sorted()
                    .toList();
            if (!expired.isEmpty()) {
                failures.add(prefix
                        + "--source-offsets: all records that the job has read in partitions=%s have expired"
                                .formatted(expired));
            }
            manifest.listSkips().stream()
                    .filter(skip -> skip.fingerprint() == null
                            && saved.positions().stream().anyMatch(position -> PortableSkips.isPending(skip, position)))
                    .forEach(skip -> failures.add(prefix
                            + "--drop-skips: the job has yet to pass the skip of %s, and the input does not identify that record"
                                    .formatted(skip.toRecord().describeLocation())));
            try {
                if (saved.findCountWithoutBoundary(source.listPartitions().size(), List.of()) != null
                        && source.discoverKeyMovement() != KeyMovement.NEVER) {
                    failures.add(prefix + "--merge-partitions: the job has not passed an addition of partitions yet");
                }
            } catch (ConnectorException exception) {
                throw createReadFailure(exception);
            }
        }
        return failures;
    }

    private static boolean hasPassedBoundaries(Source<?> source, List<SourcePosition> positions) {
        SourcePosition first = positions.get(0);
        return source.discoverBoundaries(first.identity(), positions.size()).stream()
                .filter(boundary -> !boundary.endsHistory())
                .map(PartitionBoundary::offsets)
                .allMatch(offsets -> AlignmentPlan.countRemainingOffsets(first.source(), positions, offsets) == 0);
    }

    private static void addTasks(
            List<Futures.Task> tasks,
            Source<?> source,
            List<SourcePosition> positions,
            StateCatalog catalog,
            boolean followsBoundaries,
            Queue<OffsetFingerprint> fingerprints) {
        String name = positions.get(0).source();
        Map<Integer, Long> endOffsets = source instanceof ReplaySource<?> replay
                ? BackfillEnds.listEndOffsets(catalog, name, replay)
                : listDeclaredEnds(source);
        for (SourcePosition position : positions) {
            if (BackfillEnds.isFinishedReplay(source, position)) {
                continue;
            }
            Long endOffset = endOffsets.get(position.partition());
            tasks.add(() -> source.computeFingerprint(new PartitionOffset(
                            position.partition(), position.identity(), position.offset(), position.generation()))
                    .ifPresent(value -> fingerprints.add(new OffsetFingerprint(
                            name,
                            position.partition(),
                            value,
                            endOffset == null ? null : computeEndFingerprint(source, position, endOffset),
                            followsBoundaries))));
        }
    }

    private static Map<Integer, Long> listDeclaredEnds(Source<?> source) {
        Map<Integer, Long> endOffsets = new HashMap<>();
        for (PartitionOffset found : source.listPartitions()) {
            OffsetRange range = found.range();
            if (range != null && range.endOffset() > 0 && range.endOffset() != OffsetRange.NO_END) {
                endOffsets.put(found.partition(), range.endOffset());
            }
        }
        return endOffsets;
    }

    private static @Nullable String computeEndFingerprint(Source<?> source, SourcePosition position, long endOffset) {
        try {
            return source.computeFingerprint(new PartitionOffset(position.partition(), position.identity(), endOffset))
                    .orElse(null);
        } catch (ConnectorException exception) {
            if (source instanceof ReplaySource) {
                throw exception;
            }
            // A declared end may precede its records.
            return null;
        }
    }

    private static StartupException createReadFailure(ConnectorException exception) {
        return new StartupException("--portable cannot read the job's input: " + exception.getMessage(), exception);
    }
}
