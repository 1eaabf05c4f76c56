package io.keylane.transfer.savepoint;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.keylane.node.PrivateFiles;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.message.RunMessage.RunSummary;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The run files of a savepoint.
 *
 * @param storeFormatVersion the highest version of the stores that they came from
 * @param shards the runs of each shard, oldest first
 */
public record SavepointRuns(int storeFormatVersion, List<List<SavedRun>> shards) {
    /**
     * @param id hexadecimal, because many JSON tools round 64-bit numbers
     * @param reclaimedExpiry see {@link RunSummary}; null if nothing is reclaimed
     */
    public record SavedRun(
            String id,
            long fileBytes,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Long reclaimedExpiry) {
        static SavedRun create(long runId, long fileBytes) {
            return create(runId, fileBytes, Long.MIN_VALUE);
        }

        static SavedRun create(long runId, long fileBytes, long reclaimedExpiry) {
            return new SavedRun(
                    HexFormat.of().toHexDigits(runId),
                    fileBytes,
                    reclaimedExpiry == Long.MIN_VALUE ? null : reclaimedExpiry);
        }

        long parseId() {
            return HexFormat.fromHexDigitsToLong(id);
        }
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

    void checkFileSizes(Path directory) throws IOException {
        for (Map.Entry<Path, Long> file : listFiles(directory).entrySet()) {
            Savepoint.checkFileSize(file.getKey(), file.getValue());
        }
    }

    /** Deletes the run files in {@code directory} that are not among these. */
    void deleteOtherFiles(Path directory) throws IOException {
        Set<Path> keptFiles = listFiles(directory).keySet();
        List<Path> otherFiles;
        // An assistant may rename a file between the listing and the deletion.
        do {
            try (Stream<Path> files = Files.list(directory)) {
                otherFiles = files.filter(file -> RunFile.isRunFile(file) && !keptFiles.contains(file))
                        .toList();
            }
            for (Path file : otherFiles) {
                Files.deleteIfExists(file);
            }
        } while (!otherFiles.isEmpty());
        PrivateFiles.forcePath(directory);
    }
}
