package io.keylane.transfer.savepoint;

import static io.keylane.transfer.savepoint.OffsetTranslation.describePartition;

import io.keylane.api.JobGraph;
import io.keylane.api.connector.KeyMovement;
import io.keylane.api.connector.PartitionBoundary;
import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.connector.ReplaySource;
import io.keylane.api.connector.Source;
import io.keylane.node.StartupException;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.StateCatalog;
import io.keylane.transfer.session.Futures;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Performs one {@link OffsetTranslation}. It only reads. An import then refuses each position that no source continues. */
final class ManifestTranslator {
    private final OffsetTranslation options;
    private final SavepointManifest manifest;
    private final JobGraph graph;
    private final List<SavedSource> savedSources;

    /** By saved name, the sources whose copies have another one. */
    private final Map<String, String> renamedSources = new HashMap<>();

    /** By saved position, the offsets that no source has used yet. */
    private final Map<SourcePosition, Long> explicitOffsets = new HashMap<>();

    private final List<Futures.Task> tasks = new ArrayList<>();
    private final Map<SourcePosition, SourcePosition> translatedPositions = new ConcurrentHashMap<>();

    /** By replay source and partition. */
    private final Map<String, Map<Integer, Long>> backfillEnds = new ConcurrentHashMap<>();

    ManifestTranslator(OffsetTranslation options, SavepointManifest manifest, JobGraph graph) {
        this.options = options;
        this.manifest = manifest;
        this.graph = graph;
        savedSources = SavedSource.listSources(manifest);
    }

    SavepointManifest translateManifest() throws IOException {
        findRenamedSources();
        options.explicitOffsets().forEach(this::addExplicitOffset);
        savedSources.forEach(this::planSource);
        if (!explicitOffsets.isEmpty()) {
            throw new StartupException("--source-offsets has %s, which the job's input lacks"
                    .formatted(describePartition(
                            explicitOffsets.keySet().iterator().next())));
        }
        Futures.runTasks(tasks, OffsetFingerprint.THREAD_COUNT);
        StateCatalog catalog = manifest.catalog();
        for (var ends : backfillEnds.entrySet()) {
            var replay = (ReplaySource<?>) getSource(ends.getKey());
            List<PartitionOffset> livePartitions =
                    getSource(replay.getOptions().liveSourceName()).listPartitions();
            catalog = BackfillEnds.replaceEndOffsets(catalog, ends.getKey(), replay, ends.getValue(), livePartitions);
        }
        return manifest.withInput(
                manifest.sourceOffsets().stream()
                        .map(position -> translatedPositions.getOrDefault(position, position))
                        .toList(),
                catalog,
                PortableSkips.translateSkips(graph, manifest.listSkips(), translatedPositions, options.dropsSkips()),
                this::getSourceName);
    }

    /**
     * A pattern's source is {@code NAME.TOPIC}, and MirrorMaker prefixes the topic. The name only selects a source whose offsets are
     * then translated like any other's. Without that, the job would read the mirror from its start.
     */
    private void findRenamedSources() {
        List<String> addedNames = new ArrayList<>(graph.listSourceNames());
        List<String> missingNames = savedSources.stream()
                .map(SavedSource::name)
                .filter(name -> !addedNames.contains(name))
                .sorted(Comparator.comparingInt(String::length).reversed())
                .toList();
        savedSources.forEach(saved -> addedNames.remove(saved.name()));
        for (String name : missingNames) {
            List<String> candidates = addedNames.stream()
                    .filter(added -> hasTopicPrefix(added, name))
                    .toList();
            if (candidates.size() > 1) {
                throw new StartupException(
                        "Each of the sources %s may be the mirror of source='%s'. Restore with a pattern that matches only that mirror"
                                .formatted(candidates, name));
            }
            candidates.forEach(candidate -> renamedSources.put(name, candidate));
            addedNames.removeAll(candidates);
        }
    }

    private static boolean hasTopicPrefix(String name, String savedName) {
        return name.length() > savedName.length()
                && IntStream.range(1, savedName.length())
                        .filter(index -> savedName.charAt(index - 1) == '.')
                        .anyMatch(index -> name.startsWith(savedName.substring(0, index))
                                && name.endsWith(savedName.substring(index)));
    }

    private void addExplicitOffset(SourcePosition explicit) {
        SourcePosition saved = manifest.sourceOffsets().stream()
                .filter(position -> position.partition() == explicit.partition()
                        && getSourceName(position.source()).equals(getSourceName(explicit.source())))
                .findFirst()
                .orElseThrow(() -> new StartupException(
                        "--source-offsets has %s, which the savepoint lacks".formatted(describePartition(explicit))));
        if (explicitOffsets.put(saved, explicit.offset()) != null) {
            throw new StartupException("There are two offsets for " + describePartition(explicit));
        }
    }

    private void planSource(SavedSource saved) {
        String name = getSourceName(saved.name());
        Source<?> source = SavedSource.findSource(graph, name);
        if (source == null) {
            // The result of "savepoint offsets" has removed sources too.
            saved.positions().stream().filter(SourcePosition::isRemoved).forEach(explicitOffsets::remove);
            return;
        }
        List<PartitionOffset> partitions = source.discoverPartitions();
        Map<Integer, PartitionOffset> copies = new HashMap<>();
        partitions.forEach(found -> copies.put(found.partition(), found));
        int taskCount = tasks.size();
        for (SourcePosition position : saved.positions()) {
            PartitionOffset copy = copies.get(position.partition());
            if (copy == null) {
                continue;
            }
            Long explicitOffset = explicitOffsets.remove(position);
            if (!position.matchesIdentity(copy.identity())) {
                var translator = new PartitionTranslator(
                        position,
                        saved.fingerprints().get(position.partition()),
                        source,
                        copy,
                        options.usesFingerprints());
                tasks.add(() -> translatePartition(name, translator, explicitOffset));
            } else if (explicitOffset != null && explicitOffset != position.offset()) {
                throw new StartupException(
                        "--source-offsets has offset=%d for %s, but that is the savepoint's own input, where it has offset=%d"
                                .formatted(explicitOffset, describePartition(position), position.offset()));
            }
        }
        if (tasks.size() > taskCount && !options.mergesPartitions()) {
            requireBoundaries(saved, source, partitions);
        }
    }

    private void translatePartition(String name, PartitionTranslator translator, @Nullable Long explicitOffset) {
        SourcePosition saved = translator.saved();
        long offset = translator.translateOffset(explicitOffset);
        translator.checkDeclaredEnd(offset);
        if (translator.source() instanceof ReplaySource && !saved.hasEnded()) {
            long endOffset = translator.translateBackfillEnd();
            backfillEnds
                    .computeIfAbsent(name, unused -> new ConcurrentHashMap<>())
                    .put(saved.partition(), endOffset);
        }
        translatedPositions.put(
                saved,
                new SourcePosition(
                        name,
                        saved.partition(),
                        translator.copy().identity(),
                        offset,
                        saved.watermark(),
                        0,
                        saved.finalWatermark(),
                        saved.isRemoved()));
    }

    /** A boundary belongs to the original's identity and offsets. Without it, the job orders moved keys only by their timestamps. */
    private static void requireBoundaries(SavedSource saved, Source<?> source, List<PartitionOffset> partitions) {
        List<PartitionBoundary> boundaries = saved.findCountWithoutBoundary(partitions.size(), List.of()) == null
                ? List.of()
                : source.discoverBoundaries(partitions.get(0).identity(), partitions.size());
        Integer count = saved.findCountWithoutBoundary(partitions.size(), boundaries);
        if (count != null && source.discoverKeyMovement() != KeyMovement.NEVER) {
            throw new StartupException(
                    ("The savepoint precedes an addition to partitionCount=%d of source='%s', and the mirror has no boundary for it."
                                    + " Restore a later savepoint. Or pass --merge-partitions, with which a moved key whose timestamps are"
                                    + " equal or reversed can lose its order")
                            .formatted(count, saved.name()));
        }
    }

    private String getSourceName(String savedName) {
        return renamedSources.getOrDefault(savedName, savedName);
    }

    private Source<?> getSource(String name) {
        return Objects.requireNonNull(SavedSource.findSource(graph, name));
    }
}
