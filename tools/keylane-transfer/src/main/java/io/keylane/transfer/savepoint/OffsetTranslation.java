package io.keylane.transfer.savepoint;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.keylane.api.JobGraph;
import io.keylane.api.connector.ConnectorException;
import io.keylane.engine.worker.PartitionDiscovery;
import io.keylane.node.StartupException;
import io.keylane.node.admin.AdminJson;
import io.keylane.protocol.SourcePosition;
import io.keylane.transfer.session.Futures;
import io.keylane.transfer.state.ExportHeader;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Moves the offsets of a savepoint to a copy of its input, such as a mirror in another Kafka cluster.
 *
 * @param usesFingerprints whether to search the copy for the savepoint's {@link OffsetFingerprint}s
 * @param explicitOffsets take precedence over that search
 */
public record OffsetTranslation(boolean usesFingerprints, List<SourcePosition> explicitOffsets) {
    private record PartitionName(String source, int partition) {
        PartitionName(SourcePosition position) {
            this(position.source(), position.partition());
        }

        @Override
        public String toString() {
            return "partition=%d of source='%s'".formatted(partition, source);
        }
    }

    /** Reads a file in the format of {@link #formatOffsets}. */
    public static List<SourcePosition> readOffsets(Path file) throws IOException {
        try {
            byte[] json = Files.readString(file).replaceFirst("^\uFEFF", "").getBytes(UTF_8);
            return ExportHeader.parseHeader(json, 0, json.length).toPositions();
        } catch (IllegalArgumentException exception) {
            throw new StartupException("%s: %s".formatted(file, exception.getMessage()), exception);
        } catch (CharacterCodingException exception) {
            throw new StartupException("%s must be in UTF-8".formatted(file), exception);
        }
    }

    public static String formatOffsets(List<SourcePosition> positions) {
        ObjectNode json = AdminJson.MAPPER.createObjectNode();
        ArrayNode offsets = json.putArray("source_offsets");
        positions.forEach(position -> offsets.addObject()
                .put("source", position.source())
                .put("partition", position.partition())
                .put("offset", position.offset()));
        return json.toPrettyString();
    }

    /** Returns the positions of {@code manifest} in the input of {@code graph}. They keep their watermarks. */
    List<SourcePosition> translatePositions(SavepointManifest manifest, JobGraph graph) throws IOException {
        if (!usesFingerprints && explicitOffsets.isEmpty()) {
            return manifest.sourceOffsets();
        }
        Map<PartitionName, SourcePosition> saved = indexPositions(manifest.sourceOffsets());
        Map<PartitionName, SourcePosition> current = indexPositions(PartitionDiscovery.discoverPartitions(graph));
        Map<PartitionName, SourcePosition> explicit = indexPositions(explicitOffsets);
        explicit.forEach((name, position) -> checkExplicitOffset(position, saved.get(name), current.get(name)));
        Map<PartitionName, SourcePosition> translated = new ConcurrentHashMap<>();
        List<Futures.Task> tasks = new ArrayList<>();
        saved.forEach((name, position) -> {
            String identity = current.getOrDefault(name, position).identity();
            if (!identity.equals(position.identity())) {
                tasks.add(() -> {
                    SourcePosition given = explicit.get(name);
                    long offset = given == null ? findOffset(manifest, graph, position) : given.offset();
                    translated.put(
                            name,
                            new SourcePosition(
                                    name.source,
                                    name.partition,
                                    identity,
                                    offset,
                                    position.watermark(),
                                    0,
                                    position.finalWatermark(),
                                    position.isRemoved()));
                });
            }
        });
        Futures.runTasks(tasks, OffsetFingerprint.THREAD_COUNT);
        return manifest.sourceOffsets().stream()
                .map(position -> translated.getOrDefault(new PartitionName(position), position))
                .toList();
    }

    private static void checkExplicitOffset(
            SourcePosition explicit, @Nullable SourcePosition saved, @Nullable SourcePosition current) {
        if (saved == null || current == null) {
            throw new StartupException("--source-offsets has %s, which %s lacks"
                    .formatted(new PartitionName(explicit), saved == null ? "the savepoint" : "the job's input"));
        } else if (saved.identity().equals(current.identity()) && saved.offset() != explicit.offset()) {
            throw new StartupException(
                    "--source-offsets has offset=%d for %s, but that is the savepoint's own input, where it has offset=%d"
                            .formatted(explicit.offset(), new PartitionName(explicit), saved.offset()));
        }
    }

    private long findOffset(SavepointManifest manifest, JobGraph graph, SourcePosition position) {
        var name = new PartitionName(position);
        if (!usesFingerprints) {
            throw new StartupException("--source-offsets lacks " + name);
        }
        String cause = "the savepoint has no fingerprint for it, as without --portable";
        for (OffsetFingerprint fingerprint :
                Objects.requireNonNullElse(manifest.offsetFingerprints(), List.<OffsetFingerprint>of())) {
            if (name.equals(new PartitionName(fingerprint.source(), fingerprint.partition()))) {
                try {
                    return OffsetFingerprint.findSource(graph, position)
                            .orElseThrow()
                            .findOffset(position.partition(), fingerprint.value());
                } catch (ConnectorException exception) {
                    cause = String.valueOf(exception.getMessage());
                }
            }
        }
        throw new StartupException(
                "Cannot translate the offset of %s: %s. Restore another savepoint, or name that offset in --source-offsets"
                        .formatted(name, cause));
    }

    private static Map<PartitionName, SourcePosition> indexPositions(List<SourcePosition> positions) {
        return positions.stream()
                .collect(Collectors.toMap(PartitionName::new, position -> position, (first, second) -> {
                    throw new StartupException("There are two offsets for " + new PartitionName(first));
                }));
    }
}
