package io.keylane.transfer.savepoint;

import io.keylane.admin.ClusterAccess;
import io.keylane.admin.ClusterUnavailableException;
import io.keylane.admin.Polling;
import io.keylane.admin.ProgressReporter;
import io.keylane.node.PrivateFiles;
import io.keylane.protocol.Placement;
import io.keylane.protocol.message.RepairMessage.PinnedDigestResponse;
import io.keylane.protocol.message.RepairMessage.PinnedRunResponse;
import io.keylane.protocol.message.RunMessage.RunPage;
import io.keylane.protocol.message.RunMessage.RunQuery;
import io.keylane.protocol.message.RunMessage.RunSummary;
import io.keylane.storage.scrub.ReplicaDigest;
import io.keylane.store.StoreException;
import io.keylane.transfer.savepoint.SavepointRuns.SavedRun;
import io.keylane.transfer.session.Futures;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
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
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Copies the runs of a pinned checkpoint from all storage nodes at once. It skips the runs that the directory has intact,
 * such as the links of {@link BaseRuns}.
 */
final class RunDownloader implements SharedDownload.Downloader {
    private static final int STREAMS_PER_NODE = 3;

    /** More would only take shards from other machines, since each stream compresses. */
    private static final int MAX_STREAM_COUNT = 4 * Runtime.getRuntime().availableProcessors();

    /** Smaller files are synced together at the end, so that they share the file system's journal commits. */
    private static final long MIN_SYNCED_FILE_BYTES = 4 << 20;

    private static final int SYNC_THREAD_COUNT = 256;

    /** Each connection has one thread for the network and TLS. */
    private static final int MAX_CONNECTION_COUNT =
            Math.max(1, Runtime.getRuntime().availableProcessors() / 2);

    /** A replica may still be applying the pinned checkpoint. */
    private static final Duration PIN_DELAY = Duration.ofSeconds(2);

    private final ClusterAccess access;
    private final TransferPlan plan;
    private final Path directory;
    private final @Nullable Path baseDirectory;
    private final ProgressReporter progress;
    private final long startNanos = System.nanoTime();
    private final Set<String> unreachableNodes = ConcurrentHashMap.newKeySet();
    private final Map<Integer, List<SavedRun>> runsByShard = new ConcurrentSkipListMap<>();
    private final Map<Path, RunFileWriter> unsyncedFiles = new ConcurrentHashMap<>();
    private final PartialRunFiles partialFiles = new PartialRunFiles();
    private final boolean isLeader;
    private final AtomicInteger formatVersion = new AtomicInteger();
    private final AtomicLong downloadedBytes;

    /** Includes the shards that other machines have claimed. */
    private final AtomicInteger handledShardCount = new AtomicInteger();

    /**
     * @param isLeader whether this process has the savepoint's lock, and so may delete the files of other writers
     * @param downloadedBytes counts what comes from the storage nodes
     */
    RunDownloader(ClusterAccess access, TransferPlan plan, boolean isLeader, AtomicLong downloadedBytes) {
        this.isLeader = isLeader;
        this.access = access;
        this.plan = plan;
        this.directory = plan.directory();
        this.baseDirectory = plan.baseDirectory();
        this.downloadedBytes = downloadedBytes;
        progress = new ProgressReporter("Copying checkpoint " + plan.checkpoint());
    }

    @Override
    public DownloadedShards downloadShards(SharedDownload.Claims claims) throws IOException {
        Queue<Integer> shards = new ConcurrentLinkedQueue<>(interleaveShards());
        int streamCount = Math.min(
                MAX_STREAM_COUNT, STREAMS_PER_NODE * plan.placement().nodes().size());
        handledShardCount.set(0);
        partialFiles.scanDirectory(directory);
        List<BackupConnection> connections = new ArrayList<>();
        try {
            List<Futures.Task> streams = new ArrayList<>();
            while (streams.size() < streamCount) {
                int connectionIndex = streams.size() / STREAMS_PER_NODE % MAX_CONNECTION_COUNT;
                if (connectionIndex == connections.size()) {
                    connections.add(new BackupConnection(access, plan));
                }
                BackupConnection connection = connections.get(connectionIndex);
                streams.add(() -> {
                    for (Integer shard = shards.poll(); shard != null; shard = shards.poll()) {
                        if (claims.tryClaimShard(shard)) {
                            downloadShard(connection, shard);
                        }
                        handledShardCount.incrementAndGet();
                    }
                });
            }
            Futures.runTasks(streams, streams.size());
        } finally {
            connections.forEach(BackupConnection::close);
        }
        Futures.runTasks(
                unsyncedFiles.values().stream()
                        .<Futures.Task>map(writer -> writer::finishFile)
                        .toList(),
                SYNC_THREAD_COUNT);
        unsyncedFiles.clear();
        PrivateFiles.forcePath(directory);
        return new DownloadedShards(formatVersion.get(), Map.copyOf(runsByShard));
    }

    /** Returns the shards of all first replicas in turn, so that all nodes send at once. */
    private List<Integer> interleaveShards() {
        Map<String, Integer> countsByNode = new TreeMap<>();
        int[] turns = new int[plan.placement().getShardCount()];
        Arrays.setAll(turns, shard -> countsByNode.merge(getReplicaName(shard, 0), 1, Integer::sum));
        return IntStream.range(0, turns.length)
                .boxed()
                .sorted(Comparator.comparingInt(shard -> turns[shard]))
                .toList();
    }

    private String getReplicaName(int shard, int replicaIndex) {
        return plan.placement()
                .nodes()
                .get(plan.placement().getReplica(shard, replicaIndex))
                .name();
    }

    /** The replicas' newest runs differ, so each savepoint prefers the same one. */
    private void downloadShard(BackupConnection connection, int shard) throws IOException {
        List<String> nodeNames = IntStream.range(0, Placement.REPLICA_COUNT)
                .mapToObj(replicaIndex -> getReplicaName(shard, replicaIndex))
                .toList();
        var selection = new SourceSelection(shard, nodeNames, nodeName -> readDigest(connection, nodeName, shard));
        for (String nodeName : nodeNames) {
            if (selection.isSource(nodeName) && tryDownloadShard(connection, nodeName, shard)) {
                return;
            }
        }
        throw new ClusterUnavailableException(
                "No storage node served shard=%d of checkpoint %s".formatted(shard, plan.checkpoint()));
    }

    /** Returns nothing if the node is unreachable or lacks the snapshot. */
    private Optional<ReplicaDigest> readDigest(BackupConnection connection, String nodeName, int shard) {
        Polling.waitUntil(
                PIN_DELAY,
                () -> System.nanoTime() - startNanos > PIN_DELAY.toNanos()
                        || sendRequest(connection, nodeName, shard, null) != null);
        long checksumSum = 0;
        byte[] fromKey = new byte[0];
        while (!unreachableNodes.contains(nodeName)) {
            PinnedDigestResponse page =
                    connection.requestDigest(nodeName, shard, fromKey).orElse(null);
            if (page == null) {
                unreachableNodes.add(nodeName);
            }
            if (page == null || !page.isAvailable()) {
                break;
            }
            checksumSum += page.checksumSum();
            fromKey = page.nextKey();
            recordBytes(0);
            if (fromKey.length == 0) {
                return Optional.of(new ReplicaDigest(Long.toHexString(checksumSum), page.isUnverified()));
            }
        }
        return Optional.empty();
    }

    private boolean tryDownloadShard(BackupConnection connection, String nodeName, int shard) throws IOException {
        PinnedRunResponse listing = sendRequest(connection, nodeName, shard, null);
        if (listing == null) {
            return false;
        }
        List<SavedRun> runs = new ArrayList<>();
        for (RunSummary run : listing.runs()) {
            Path file = RunFile.getPath(directory, shard, run.runId());
            if (!unsyncedFiles.containsKey(file)
                    && !tryKeepFile(file, run.runId())
                    && !tryCopyBaseFile(file, run.runId())
                    && !tryDownloadRun(connection, nodeName, shard, run.runId())) {
                return false;
            }
            RunFileWriter unsynced = unsyncedFiles.get(file);
            runs.add(SavedRun.create(
                    run.runId(), unsynced == null ? Files.size(file) : unsynced.getFileBytes(), run.reclaimedExpiry()));
        }
        formatVersion.accumulateAndGet(Objects.requireNonNull(listing.format()).version(), Math::max);
        runsByShard.put(shard, runs);
        return true;
    }

    /** Returns whether {@code file} exists and is intact. It deletes nothing: another process may finish the file at any time. */
    private static boolean tryKeepFile(Path file, long runId) throws IOException {
        return Files.exists(file) && RunFile.isIntact(file, runId);
    }

    private boolean tryCopyBaseFile(Path file, long runId) throws IOException {
        RunFileWriter copy = baseDirectory == null ? null : new BaseRuns(baseDirectory).copyFile(file, runId);
        if (copy != null) {
            finishFile(file, copy);
        }
        return copy != null;
    }

    private boolean tryDownloadRun(BackupConnection connection, String nodeName, int shard, long runId)
            throws IOException {
        Path path = RunFile.getPath(directory, shard, runId);
        Path earlierFile = partialFiles.takeLongestFile(path);
        try (RunFileWriter file = RunFileWriter.createFenced(path, runId, earlierFile)) {
            partialFiles.addFile(file.getPartialFile());
            if (isLeader && earlierFile != null) {
                Files.deleteIfExists(earlierFile);
            }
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
            finishFile(path, file);
            return true;
        } catch (StoreException corruption) {
            System.err.printf("%s sent a damaged run of shard=%d; asking another replica.%n", nodeName, shard);
            return false;
        }
    }

    private void finishFile(Path file, RunFileWriter writer) throws IOException {
        if (writer.getFileBytes() < MIN_SYNCED_FILE_BYTES) {
            unsyncedFiles.put(file, writer);
        } else {
            writer.finishFile();
        }
    }

    private synchronized void recordBytes(long byteCount) {
        downloadedBytes.addAndGet(byteCount);
        progress.recordProgress(
                (double) handledShardCount.get() / plan.placement().getShardCount(), byteCount);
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
