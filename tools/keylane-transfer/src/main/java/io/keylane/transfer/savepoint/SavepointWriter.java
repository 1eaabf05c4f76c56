package io.keylane.transfer.savepoint;

import io.keylane.admin.ClusterClient;
import io.keylane.admin.Polling;
import io.keylane.admin.ProgressReporter;
import io.keylane.coordinator.admin.StatusResponse;
import io.keylane.node.PrivateFiles;
import io.keylane.node.StartupException;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.PinnedCheckpoint;
import io.keylane.transfer.state.CheckpointScanner;
import io.keylane.transfer.state.PinnedScan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Copies one checkpoint to a directory while the job continues. It reuses the run files of an interrupted command. */
public final class SavepointWriter {
    private static final Duration PUBLICATION_TIMEOUT = Duration.ofSeconds(60);

    private final ClusterClient client;
    private final Path directory;
    private final @Nullable Path baseDirectory;
    private final @Nullable Path workDirectory;
    private final AtomicLong downloadedBytes = new AtomicLong();

    /**
     * The savepoint shares the unchanged runs of that in {@code baseDirectory}. Each {@link TransferAssistant} of {@code
     * workDirectory} copies some of the shards.
     */
    public SavepointWriter(
            ClusterClient client, Path directory, @Nullable Path baseDirectory, @Nullable Path workDirectory)
            throws IOException {
        if (baseDirectory != null) {
            Savepoint.open(baseDirectory).close();
        }
        this.baseDirectory = baseDirectory;
        this.workDirectory = workDirectory;
        this.client = client;
        this.directory = directory;
        if (Files.isRegularFile(directory)) {
            throw new StartupException("%s is a file, expected a new or empty directory".formatted(directory));
        }
        PrivateFiles.createDirectory(directory);
        requireNoOtherFiles();
    }

    public SavepointManifest writeSavepoint() throws IOException {
        try (var unused = SavepointLock.lockForWriting(directory, SavepointLock.DEFAULT_TIMEOUT)) {
            // The lock's previous holder may have completed a savepoint.
            requireNoOtherFiles();
            for (Path file : listFiles()) {
                if (PrivateFiles.isTemporaryFile(file)) {
                    Files.delete(file);
                }
            }
            SavepointManifest manifest = PinnedScan.runScan(client, this::copyCheckpoint);
            manifest.writeManifest(directory);
            // A paused assistant may have created a file since the first cleanup. The manifest fences all later ones.
            Objects.requireNonNull(manifest.runs()).deleteOtherFiles(directory);
            return manifest;
        }
    }

    /** Accepts what an interrupted command has left, which does not include a manifest. */
    private void requireNoOtherFiles() throws IOException {
        for (Path file : listFiles()) {
            if (!RunFile.isRunFile(file)
                    && !PrivateFiles.isTemporaryFile(file)
                    && !file.endsWith(SavepointLock.FILE_NAME)) {
                throw new StartupException(
                        "%s must be a new or empty directory, but it has %s".formatted(directory, file.getFileName()));
            }
        }
    }

    /** Returns the size of what came from the storage nodes. */
    public long getDownloadedBytes() {
        return downloadedBytes.get();
    }

    private SavepointManifest copyCheckpoint(CheckpointScanner scanner) throws IOException {

        PinnedCheckpoint pin = scanner.getCheckpoint();
        String jobName = waitUntilPublished(pin.checkpoint());
        // Before the first file, because an interrupted savepoint holds state too.
        new RegisteredSavepoints(client, jobName).registerSavepoint(directory, pin.jobInstanceId(), pin.checkpoint());
        if (baseDirectory != null) {
            new BaseRuns(baseDirectory).linkFiles(directory);
        }
        long creationEpochMillis = System.currentTimeMillis();
        SavepointRuns runs = downloadShards(new TransferPlan(
                        false,
                        pin.jobId(),
                        pin.checkpoint(),
                        pin.placement(),
                        directory,
                        baseDirectory,
                        RunFile.COMPRESSOR_VERSION,
                        pin.eventTime().getComparisonLimit()))
                .toSavepointRuns();
        runs.deleteOtherFiles(directory);
        // An assistant may have written to a local directory with the same path.
        runs.checkFileSizes(directory);
        return new SavepointManifest(
                jobName,
                pin.jobInstanceId(),
                pin.checkpoint(),
                creationEpochMillis,
                pin.streamCount(),
                pin.positions(),
                pin.catalog(),
                pin.keyGroupWatermarks(),
                runs.sumShardBytes(),
                pin.eventTime(),
                runs,
                pin.formerPartitionCounts());
    }

    private DownloadedShards downloadShards(TransferPlan plan) throws IOException {
        RunDownloader downloader = new RunDownloader(client.getAccess(), plan, true, downloadedBytes);
        if (workDirectory == null) {
            return downloader.downloadShards(shard -> true);
        }
        try (TransferGroup group = TransferGroup.createGroup(workDirectory, plan)) {
            DownloadedShards shards =
                    new SharedDownload(group, plan.placement().getShardCount(), downloader).collectShards();
            group.finishTransfer();
            return shards;
        }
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

    private List<Path> listFiles() throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            // The root of an ext4 volume is never empty.
            return files.filter(file -> !file.endsWith("lost+found")).toList();
        }
    }
}
