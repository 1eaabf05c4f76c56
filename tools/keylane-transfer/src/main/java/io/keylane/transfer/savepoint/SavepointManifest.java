package io.keylane.transfer.savepoint;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import io.keylane.node.PrivateFiles;
import io.keylane.node.StartupException;
import io.keylane.node.admin.AdminJson;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.EventTimeState;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.StateCatalog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The file {@code manifest.json} of a savepoint. It is written last, so a directory without it is incomplete.
 *
 * @param streamCount the output streams of the job instance
 * @param shardFileBytes the size of each shard's files
 * @param runs null in format version 1, which has one {@link ShardFile} per shard
 * @param eventTime null in a savepoint of the first release
 * @param formerPartitionCounts null or empty unless a source has added partitions that its readers may not have passed
 * @param pendingErasures the {@link PendingErasures}, or null if there is none
 * @param offsetFingerprints null unless the savepoint is portable
 */
public record SavepointManifest(
        String job,
        String jobInstanceId,
        CheckpointId checkpoint,
        long creationEpochMillis,
        int streamCount,
        List<SourcePosition> sourceOffsets,
        StateCatalog catalog,
        long[] keyGroupWatermarks,
        long[] shardFileBytes,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable EventTimeState eventTime,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable SavepointRuns runs,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @Nullable
        Map<String, List<Integer>> formerPartitionCounts,

        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String pendingErasures,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<OffsetFingerprint> offsetFingerprints) {
    static final String FILE_NAME = "manifest.json";

    private static final int FORMAT_VERSION = 4;

    private record Envelope(
            int formatVersion, long checksum, @Nullable JsonNode savepoint) {}

    public static SavepointManifest readManifest(SavepointStorage storage) throws IOException {
        byte[] bytes = storage.readManifestBytes();
        if (bytes == null) {
            throw new StartupException("%s is not a complete savepoint: it has no %s".formatted(storage, FILE_NAME));
        }
        String file = storage.resolveChild(FILE_NAME).toString();
        try {
            return unwrapEnvelope(file, AdminJson.MAPPER.readValue(bytes, Envelope.class));
        } catch (JacksonException exception) {
            int lineNumber = exception.getLocation() == null
                    ? 1
                    : exception.getLocation().getLineNr();
            throw new StartupException(
                    "%s:%d: %s".formatted(file, lineNumber, exception.getOriginalMessage()), exception);
        }
    }

    /** The checksum covers the stored fields, so it still matches when a later release has added others. */
    private static SavepointManifest unwrapEnvelope(String file, @Nullable Envelope envelope) throws IOException {
        if (envelope != null && (envelope.formatVersion < 1 || envelope.formatVersion > FORMAT_VERSION)) {
            throw new StartupException("%s has format_version=%d, but this release reads 1 to %d"
                    .formatted(file, envelope.formatVersion, FORMAT_VERSION));
        } else if (envelope == null
                || envelope.savepoint == null
                || computeChecksum(envelope.savepoint) != envelope.checksum) {
            throw new StartupException("%s is damaged: its checksum does not match".formatted(file));
        }
        return AdminJson.MAPPER.treeToValue(envelope.savepoint, SavepointManifest.class);
    }

    SavepointManifest withRuns(SavepointRuns newRuns, @Nullable String newPendingErasures) {
        return new SavepointManifest(
                job,
                jobInstanceId,
                checkpoint,
                creationEpochMillis,
                streamCount,
                sourceOffsets,
                catalog,
                keyGroupWatermarks,
                newRuns.sumShardBytes(),
                eventTime,
                newRuns,
                formerPartitionCounts,
                newPendingErasures,
                offsetFingerprints);
    }

    void writeManifest(Path directory) throws IOException {
        PrivateFiles.writeFile(directory.resolve(FILE_NAME), formatJson());
    }

    String formatJson() throws IOException {
        return AdminJson.MAPPER
                        .writerWithDefaultPrettyPrinter()
                        .writeValueAsString(
                                new Envelope(FORMAT_VERSION, computeChecksum(), AdminJson.MAPPER.valueToTree(this)))
                + "\n";
    }

    /** Covers the content rather than the text, so line endings and indentation do not matter. */
    long computeChecksum() throws IOException {
        return computeChecksum(this);
    }

    private static long computeChecksum(Object content) throws IOException {
        CRC32C checksum = new CRC32C();
        checksum.update(AdminJson.MAPPER.writeValueAsBytes(content));
        return checksum.getValue();
    }
}
