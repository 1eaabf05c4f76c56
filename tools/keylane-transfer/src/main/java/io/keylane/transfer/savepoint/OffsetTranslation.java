package io.keylane.transfer.savepoint;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.keylane.api.JobGraph;
import io.keylane.node.StartupException;
import io.keylane.node.admin.AdminJson;
import io.keylane.protocol.SourcePosition;
import io.keylane.transfer.state.ExportHeader;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Moves the offsets of a savepoint to a copy of its input, such as a mirror in another Kafka cluster.
 *
 * @param usesFingerprints whether to search the copy for the savepoint's {@link OffsetFingerprint}s
 * @param explicitOffsets replace that search, and must not contradict a fingerprint
 * @param mergesPartitions whether the operator accepts a merge where the copy may lack the boundary of a planned addition
 * @param dropsSkips whether the operator accepts the end of each pending skip whose record is not found in the copy
 */
public record OffsetTranslation(
        boolean usesFingerprints, List<SourcePosition> explicitOffsets, boolean mergesPartitions, boolean dropsSkips) {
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

    /** Returns {@code manifest} for the input of {@code graph}. The positions keep their watermarks. */
    SavepointManifest translateManifest(SavepointManifest manifest, JobGraph graph) throws IOException {
        return usesFingerprints || !explicitOffsets.isEmpty()
                ? new ManifestTranslator(this, manifest, graph).translateManifest()
                : manifest;
    }

    static String describePartition(SourcePosition position) {
        return "partition=%d of source='%s'".formatted(position.partition(), position.source());
    }
}
