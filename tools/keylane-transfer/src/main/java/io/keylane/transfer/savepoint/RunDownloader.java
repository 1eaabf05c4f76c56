package io.keylane.transfer.savepoint;

import io.keylane.admin.ClusterAccess;
import io.keylane.admin.ClusterUnavailableException;
import io.keylane.admin.Polling;
import io.keylane.admin.ProgressReporter;
import io.keylane.protocol.PinnedCheckpoint;
import io.keylane.protocol.Placement;
import io.keylane.protocol.message.RepairMessage.PinnedRunResponse;
import io.keylane.protocol.message.RunMessage.RunPage;
import io.keylane.protocol.message.RunMessage.RunQuery;
import io.keylane.protocol.message.RunMessage.RunSummary;
import io.keylane.store.StoreException;
import io.keylane.transfer.savepoint.SavepointRuns.SavedRun;
import io.keylane.transfer.session.Futures;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Copies the runs of a pinned checkpoint from all storage nodes at once. It skips the runs that the directory has, and
 * links those that an earlier savepoint has intact.
 */
final class RunDownloader {
    private static final int STREAMS_PER_NODE = 3;

    /** Smaller files are synced together at the end, so that they share the file system's journal commits. */
    private static final long MIN_SYNCED_FILE_BYTES = 4 << 20;

    private static final int SYNC_THREAD_COUNT = 256;

    /** Each connection has one thread for the network and TLS. */
    private static final int MAX_CONNECTION_COUNT =
            Math.max(1, Runtime.getRuntime().availableProcessors() / 2);

    /** A replica may still be applying the pinned checkpoint. */
    private static final Duration PIN_DELAY = Duration.ofSeconds(2);

    private final PinnedCheckpoint pin;
    private final Path directory;
    private final @Nullable Path baseDirectory;
    private final ProgressReporter progress;
    private final long startNanos = System.nanoTime();
    private final Set<String> unreachableNodes = ConcurrentHashMap.newKeySet();
    private final Map<Integer, List<SavedRun>> runsByShard = new ConcurrentSkipListMap<>();
    private final Set<Path> unsyncedFiles = ConcurrentHashMap.newKeySet();
    private final AtomicInteger formatVersion = new AtomicInteger();
    private final AtomicLong downloadedBytes;

    /** {@code downloadedBytes} counts what comes from the storage nodes. */
    RunDownloader(PinnedCheckpoint pin, Path directory, @Nullable Path baseDirectory, AtomicLong downloadedBytes) {
        this.pin = pin;
        this.directory = directory;
        this.baseDirectory = baseDirectory;
        this.downloadedBytes = downloadedBytes;
        progress = new ProgressReporter("Copying checkpoint " + pin.checkpoint());
    }

    SavepointRuns downloadRuns(ClusterAccess access) throws IOException {
        Map<String, Queue<Integer>> shardsByNode = new TreeMap<>();
        for (int shard = 0; shard < pin.placement().getShardCount(); shard++) {
            shardsByNode
                    .computeIfAbsent(getReplicaName(shard, 0), name -> new ConcurrentLinkedQueue<>())
                    .add(shard);
        }
        List<BackupConnection> connections = new ArrayList<>();
        try {
            List<Futures.Task> streams = new ArrayList<>();
            for (Queue<Integer> shards : shardsByNode.values()) {
                if (connections.size() < MAX_CONNECTION_COUNT) {
                    connections.add(new BackupConnection(access, pin));
                }
                BackupConnection connection = connections.get(streams.size() / STREAMS_PER_NODE % MAX_CONNECTION_COUNT);
                streams.addAll(Collections.nCopies(STREAMS_PER_NODE, () -> {
                    for (Integer shard = shards.poll(); shard != null; shard = shards.poll()) {
                        downloadShard(connection, shard);
                    }
                }));
            }
            Futures.runTasks(streams, streams.size());
        } finally {
            connections.forEach(BackupConnection::close);
        }
        Futures.runTasks(
                unsyncedFiles.stream()
                        .<Futures.Task>map(file -> () -> RunFile.finishFile(file))
                        .toList(),
                SYNC_THREAD_COUNT);
        return new SavepointRuns(formatVersion.get(), List.copyOf(runsByShard.values()));
    }

    private String getReplicaName(int shard, int replicaIndex) {
        return pin.placement()
                .nodes()
                .get(pin.placement().getReplica(shard, replicaIndex))
                .name();
    }

    /** The replicas' newest runs differ, so each savepoint prefers the same one. */
    private void downloadShard(BackupConnection connection, int shard) throws IOException {
        for (int replicaIndex = 0; replicaIndex < Placement.REPLICA_COUNT; replicaIndex++) {
            if (tryDownloadShard(connection, getReplicaName(shard, replicaIndex), shard)) {
                return;
            }
        }
        throw new ClusterUnavailableException(
                "No storage node served shard=%d of checkpoint %s".formatted(shard, pin.checkpoint()));
    }

    private boolean tryDownloadShard(BackupConnection connection, String nodeName, int shard) throws IOException {
        Polling.waitUntil(
                PIN_DELAY,
                () -> System.nanoTime() - startNanos > PIN_DELAY.toNanos()
                        || sendRequest(connection, nodeName, shard, null) != null);
        PinnedRunResponse listing = sendRequest(connection, nodeName, shard, null);
        if (listing == null) {
            return false;
        }
        List<SavedRun> runs = new ArrayList<>();
        for (RunSummary run : listing.runs()) {
            Path file = RunFile.getPath(directory, shard, run.runId());
            if (!Files.exists(file)
                    && !unsyncedFiles.contains(file)
                    && !tryLinkBaseFile(file, run.runId())
                    && !tryDownloadRun(connection, nodeName, shard, run.runId())) {
                return false;
            }
            runs.add(SavedRun.create(
                    run.runId(), Files.size(unsyncedFiles.contains(file) ? RunFile.getPartialPath(file) : file)));
        }
        formatVersion.accumulateAndGet(Objects.requireNonNull(listing.format()).version(), Math::max);
        runsByShard.put(shard, runs);
        return true;
    }

    private boolean tryLinkBaseFile(Path file, long runId) throws IOException {
        Path baseFile = baseDirectory == null ? null : baseDirectory.resolve(file.getFileName());
        if (baseFile == null || !Files.exists(baseFile)) {
            return false;
        }
        if (!RunFile.isIntact(baseFile, runId)) {
            System.err.printf(
                    "%s is damaged, so the base cannot be restored. Copying its run from the cluster.%n", baseFile);
            return false;
        }
        try {
            Files.createLink(file, baseFile);
        } catch (FileSystemException | UnsupportedOperationException linkFailure) {
            Files.copy(baseFile, RunFile.getPartialPath(file), StandardCopyOption.REPLACE_EXISTING);
            finishFile(file);
        }
        return true;
    }

    private boolean tryDownloadRun(BackupConnection connection, String nodeName, int shard, long runId)
            throws IOException {
        Path path = RunFile.getPath(directory, shard, runId);
        try (RunFile file = RunFile.openForWriting(path, runId)) {
            while (!file.isComplete()) {
                PinnedRunResponse response = sendRequest(
                        connection, nodeName, shard, RunQuery.createForParts(shard, runId, file.getNextPartIndex()));
                RunPage page = response == null ? null : response.page();
                if (page == null || page.parts().isEmpty()) {
                    return false;
                }
                file.appendPage(page);
                recordBytes(page.countBytes());
            }
            finishFile(path);
            return true;
        } catch (StoreException corruption) {
            System.err.printf("%s sent a damaged run of shard=%d; asking another replica.%n", nodeName, shard);
            return false;
        }
    }

    private void finishFile(Path file) throws IOException {
        if (Files.size(RunFile.getPartialPath(file)) < MIN_SYNCED_FILE_BYTES) {
            unsyncedFiles.add(file);
        } else {
            RunFile.finishFile(file);
        }
    }

    private synchronized void recordBytes(long byteCount) {
        downloadedBytes.addAndGet(byteCount);
        progress.recordProgress((double) runsByShard.size() / pin.placement().getShardCount(), byteCount);
    }

    /** Returns null if the node is unreachable or lacks the snapshot. */
    private @Nullable PinnedRunResponse sendRequest(
            BackupConnection connection, String nodeName, int shard, @Nullable RunQuery query) {
        Optional<PinnedRunResponse> response =
                unreachableNodes.contains(nodeName) ? Optional.empty() : connection.sendRequest(nodeName, shard, query);
        if (response.isEmpty()) {
            unreachableNodes.add(nodeName);
        }
        return response.filter(answer -> answer.format() != null).orElse(null);
    }
}
