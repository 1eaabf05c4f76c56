package io.keylane.cli.transfer;

import io.keylane.cli.admin.ClusterClient;
import io.keylane.cli.process.Polling;
import io.keylane.cli.process.ProgressReporter;
import io.keylane.cli.state.CheckpointScanner;
import io.keylane.cli.state.PinnedScan;
import io.keylane.coordinator.admin.StatusResponse;
import io.keylane.engine.edit.ShardRange;
import io.keylane.node.PrivateFiles;
import io.keylane.node.StartupException;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.PinnedCheckpoint;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Copies one checkpoint to a directory while the job continues. */
public final class SavepointWriter {
    private static final Duration PUBLICATION_TIMEOUT = Duration.ofSeconds(60);

    private final ClusterClient client;
    private final Path directory;

    public SavepointWriter(ClusterClient client, Path directory) throws IOException {
        this.client = client;
        this.directory = directory;
        if (Files.isRegularFile(directory)) {
            throw new StartupException("%s is a file, expected a new or empty directory".formatted(directory));
        }
        PrivateFiles.createDirectory(directory);
        // Shard files without a manifest are what an interrupted command has left.
        for (Path file : listFiles()) {
            if (!file.getFileName().toString().matches(ShardFile.NAME_PATTERN)) {
                throw new StartupException(
                        "%s must be a new or empty directory, but it has %s".formatted(directory, file.getFileName()));
            }
        }
    }

    public SavepointManifest writeSavepoint() throws IOException {
        try {
            SavepointManifest manifest = PinnedScan.runScan(client, this::copyCheckpoint);
            manifest.writeManifest(directory);
            return manifest;
        } catch (IOException | RuntimeException exception) {
            deleteShardFiles();
            throw exception;
        }
    }

    private SavepointManifest copyCheckpoint(CheckpointScanner scanner) throws IOException {
        deleteShardFiles();
        PinnedCheckpoint pin = scanner.getCheckpoint();
        String jobName = waitUntilPublished(pin.checkpoint());
        long creationEpochMillis = System.currentTimeMillis();
        long[] fileBytes = new long[pin.keyGroupWatermarks().length];
        Map<Integer, ShardFile> openFiles = new HashMap<>();
        try {
            scanner.scanPages(ShardRange.listShardRanges(fileBytes.length), (shard, entries, isLast) -> {
                ShardFile file = openFiles.get(shard);
                if (file == null) {
                    file = ShardFile.createFile(directory, shard, pin);
                    openFiles.put(shard, file);
                }
                if (entries.length > 0) {
                    file.appendBlock(entries);
                }
                if (isLast) {
                    fileBytes[shard] = file.getOffset();
                    openFiles.remove(shard).close();
                }
            });
        } finally {
            for (ShardFile file : openFiles.values()) {
                file.close();
            }
        }
        for (Path file : listFiles()) {
            PrivateFiles.forcePath(file);
        }
        PrivateFiles.forcePath(directory);
        return new SavepointManifest(
                jobName,
                pin.jobInstanceId(),
                pin.checkpoint(),
                creationEpochMillis,
                pin.streamCount(),
                pin.positions(),
                pin.catalog(),
                pin.keyGroupWatermarks(),
                fileBytes,
                pin.eventTime());
    }

    /** A restored job starts after the checkpoint's offsets, so it would never publish that output. Returns the job's name. */
    private String waitUntilPublished(CheckpointId checkpoint) {
        ProgressReporter progress = new ProgressReporter("Savepoint");
        boolean isPublished = Polling.waitUntil(PUBLICATION_TIMEOUT, () -> {
            progress.recordWait("the output of checkpoint " + checkpoint);
            return client.getStatus().publishedEpoch() >= checkpoint.epoch();
        });
        StatusResponse status = client.getStatus();
        if (!isPublished) {
            throw new StartupException(
                    "The output of checkpoint %s was not published within %d s, so a restore would lose it: %s"
                            .formatted(checkpoint, PUBLICATION_TIMEOUT.toSeconds(), status.reason()));
        }
        return status.job();
    }

    private void deleteShardFiles() throws IOException {
        for (Path file : listFiles()) {
            if (file.getFileName().toString().matches(ShardFile.NAME_PATTERN)) {
                Files.delete(file);
            }
        }
    }

    private List<Path> listFiles() throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            // The root of an ext4 volume is never empty.
            return files.filter(file -> !file.endsWith("lost+found")).toList();
        }
    }
}
