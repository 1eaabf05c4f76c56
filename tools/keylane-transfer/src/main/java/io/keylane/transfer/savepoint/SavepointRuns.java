package io.keylane.transfer.savepoint;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.message.RunMessage.RunSummary;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The runs of a savepoint.
 *
 * @param storeFormatVersion the highest version of the stores that they came from
 * @param shards the runs of each shard, oldest first
 * @param wrappedKey see {@link DataKey}
 */
public record SavepointRuns(
        int storeFormatVersion,
        List<List<SavedRun>> shards,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String wrappedKey) {
    static final SavepointRuns NONE = new SavepointRuns(0, List.of(), null);

    /**
     * @param id hexadecimal, because many JSON tools round 64-bit numbers
     * @param reclaimedExpiry see {@link RunSummary}; null if nothing is reclaimed
     * @param object its name in the {@link RunPool}; null for a file beside the manifest
     */
    public record SavedRun(
            String id,
            long fileBytes,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Long reclaimedExpiry,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            String object) {
        static SavedRun create(RunSummary run, long fileBytes, @Nullable String object) {
            return new SavedRun(
                    HexFormat.of().toHexDigits(run.runId()),
                    fileBytes,
                    run.reclaimedExpiry() == Long.MIN_VALUE ? null : run.reclaimedExpiry(),
                    object);
        }

        long parseId() {
            return HexFormat.fromHexDigitsToLong(id);
        }
    }

    List<SavedRun> listRuns() {
        return shards.stream().flatMap(List::stream).toList();
    }

    /** Returns the names in the {@link RunPool}. */
    List<String> listObjectNames() {
        return listRuns().stream()
                .map(SavedRun::object)
                .filter(Objects::nonNull)
                .toList();
    }

    /** Returns none for a shard that the savepoint lacks. */
    Set<Long> listRunIds(int shard) {
        return shard < shards.size()
                ? shards.get(shard).stream().map(SavedRun::parseId).collect(Collectors.toSet())
                : Set.of();
    }

    SavedRun getRun(int shard, long runId) {
        return shards.get(shard).stream()
                .filter(run -> run.parseId() == runId)
                .findFirst()
                .orElseThrow();
    }

    long[] sumShardBytes() {
        return shards.stream()
                .mapToLong(runs -> runs.stream().mapToLong(SavedRun::fileBytes).sum())
                .toArray();
    }

    /** Returns the runs of {@code shard} as a snapshot at {@code checkpoint} lists them. */
    List<RunSummary> describeRuns(int shard, CheckpointId checkpoint) {
        return shards.get(shard).stream()
                .map(run -> new RunSummary(
                        run.parseId(),
                        checkpoint,
                        run.fileBytes(),
                        Objects.requireNonNullElse(run.reclaimedExpiry(), Long.MIN_VALUE)))
                .toList();
    }

    /** Returns the size of each file. */
    Map<Path, Long> listFiles(Path directory) {
        Map<Path, Long> sizesByFile = new LinkedHashMap<>();
        for (int shard = 0; shard < shards.size(); shard++) {
            for (SavedRun run : shards.get(shard)) {
                sizesByFile.put(RunFile.getPath(directory, shard, run.parseId()), run.fileBytes());
            }
        }
        return sizesByFile;
    }

    /** Deletes the run files in {@code directory} that are not among these. */
    void deleteOtherFiles(Path directory) throws IOException {
        Set<Path> keptFiles = listFiles(directory).keySet();
        RunFile.deleteFiles(directory, file -> !keptFiles.contains(file));
    }
}
