package io.keylane.transfer.savepoint;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.keylane.node.PrivateFiles;
import io.keylane.node.StartupException;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.EventTimeState;
import io.keylane.protocol.MissedInput;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.StateCatalog;
import io.keylane.transfer.state.SavedSkip;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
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
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<OffsetFingerprint> offsetFingerprints,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @Nullable
        List<SavedSkip> skippedRecords) {
    static final String FILE_NAME = "manifest.json";

    public static SavepointManifest readManifest(SavepointStorage storage) throws IOException {
        byte[] bytes = storage.readManifestBytes();
        if (bytes == null) {
            throw createIncompleteFailure(storage);
        }
        return ManifestEnvelope.parseManifest(bytes, storage);
    }

    static StartupException createIncompleteFailure(SavepointStorage storage) {
        return new StartupException("%s is not a complete savepoint: it has no %s".formatted(storage, FILE_NAME));
    }

    List<SavedSkip> listSkips() {
        return Objects.requireNonNullElse(skippedRecords, List.of());
    }

    /** Returns null without encryption. */
    @Nullable
    String findWrappedKey() {
        return runs == null ? null : runs.wrappedKey();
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
                offsetFingerprints,
                skippedRecords);
    }

    /** Returns this manifest for a copy of its input. {@code getSourceName} maps the name of a source to that of its copy. */
    SavepointManifest withInput(
            List<SourcePosition> newOffsets,
            StateCatalog newCatalog,
            List<SavedSkip> newSkips,
            UnaryOperator<String> getSourceName) {
        return new SavepointManifest(
                job,
                jobInstanceId,
                checkpoint,
                creationEpochMillis,
                streamCount,
                newOffsets,
                newCatalog.mapSchemas(schema -> {
                    MissedInput missed = schema.missedInput();
                    return missed == null ? schema : schema.withMissedInput(missed.renameSources(getSourceName));
                }),
                keyGroupWatermarks,
                shardFileBytes,
                eventTime == null ? null : eventTime.withReadTimes(renameKeys(eventTime.readTimes(), getSourceName)),
                runs,
                renameKeys(formerPartitionCounts, getSourceName),
                pendingErasures,
                null,
                newSkips);
    }

    private static <V> @Nullable Map<String, V> renameKeys(
            @Nullable Map<String, V> values, UnaryOperator<String> getName) {
        if (values == null) {
            return null;
        }
        Map<String, V> renamed = new TreeMap<>();
        values.forEach((name, value) -> renamed.put(getName.apply(name), value));
        return renamed;
    }

    void writeManifest(SavepointDirectory storage) throws IOException {
        PrivateFiles.writeFile(storage.getPath().resolve(FILE_NAME), ManifestEnvelope.formatManifest(this, storage));
    }

    long computeChecksum() throws IOException {
        return ManifestEnvelope.computeChecksum(this);
    }
}
