package io.keylane.transfer.savepoint;

import io.keylane.node.PrivateFiles;
import io.keylane.protocol.message.RunMessage.RunPage;
import io.keylane.protocol.message.RunMessage.RunSummary;
import io.keylane.store.StoreException;
import io.keylane.transfer.savepoint.SavepointRuns.SavedRun;
import io.keylane.transfer.session.Futures;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Copies runs from the storage nodes to a directory. It skips those that the directory has intact, such as the links of {@link BaseRuns}. */
final class RunDownloader implements RunTransfer {
    private static final int STREAMS_PER_NODE = 3;

    /** More would only take shards from other machines, since each stream compresses. */
    private static final int MAX_STREAM_COUNT = 4 * Runtime.getRuntime().availableProcessors();

    /** Smaller files are synced together at the end, so that they share the file system's journal commits. */
    private static final long MIN_SYNCED_FILE_BYTES = 4 << 20;

    private static final int SYNC_THREAD_COUNT = 256;

    private final Path directory;
    private final @Nullable BaseRuns base;
    private final DataKey key;
    private final boolean isLeader;
    private final Map<Path, RunFileWriter> unsyncedFiles = new ConcurrentHashMap<>();
    private final PartialRunFiles partialFiles = new PartialRunFiles();

    /** @param isLeader whether this process has the savepoint's lock, and so may create links and delete the files of other writers */
    RunDownloader(Path directory, @Nullable Path baseDirectory, DataKey key, boolean isLeader) {
        this.directory = directory;
        this.base = baseDirectory == null ? null : new BaseRuns(baseDirectory);
        this.key = key;
        this.isLeader = isLeader;
    }

    @Override
    public int getStreamCount(int nodeCount) {
        return Math.min(MAX_STREAM_COUNT, STREAMS_PER_NODE * nodeCount);
    }

    @Override
    public void beginAttempt(PinnedRuns pin) throws IOException {
        if (RunFile.listFiles(directory, file -> true).isEmpty()) {
            return;
        }
        Set<Long> runIds = pin.listRunIds();
        Predicate<Path> isOutdated = file -> !runIds.contains(RunFile.parseRunId(file));
        unsyncedFiles.keySet().removeIf(isOutdated);
        RunFile.deleteFiles(directory, isOutdated);
    }

    @Override
    public void shareBaseRuns(Set<Long> runIds, RunVerifier objectVerifier) throws IOException {
        if (base != null) {
            base.linkFiles(directory, runIds);
        }
    }

    @Override
    public void beginShards() throws IOException {
        partialFiles.scanDirectory(directory);
    }

    @Override
    public @Nullable SavedRun saveRun(PinnedReplica replica, RunSummary run) throws IOException {
        Path file = RunFile.getPath(directory, replica.getShard(), run.runId());
        if (!unsyncedFiles.containsKey(file)
                && !tryKeepFile(file, run.runId())
                && !tryCopyBaseFile(file, run.runId())
                && !tryDownloadRun(replica, file, run.runId())) {
            return null;
        }
        RunFileWriter unsynced = unsyncedFiles.get(file);
        return SavedRun.create(run, unsynced == null ? Files.size(file) : unsynced.getFileBytes(), null);
    }

    @Override
    public void finishShards() throws IOException {
        Futures.runTasks(
                unsyncedFiles.values().stream()
                        .<Futures.Task>map(writer -> writer::finishFile)
                        .toList(),
                SYNC_THREAD_COUNT);
        unsyncedFiles.clear();
        PrivateFiles.forcePath(directory);
    }

    /** Returns whether {@code file} exists and is intact. It deletes nothing: another process may finish the file at any time. */
    private boolean tryKeepFile(Path file, long runId) throws IOException {
        return Files.exists(file) && RunFile.isIntact(file, runId, key);
    }

    private boolean tryCopyBaseFile(Path file, long runId) throws IOException {
        RunFileWriter copy = base == null ? null : base.copyFile(file, runId, key);
        if (copy != null) {
            finishFile(file, copy);
        }
        return copy != null;
    }

    private boolean tryDownloadRun(PinnedReplica replica, Path path, long runId) throws IOException {
        Path earlierFile = partialFiles.takeLongestFile(path);
        try (RunFileWriter file = RunFileWriter.createFenced(path, runId, key, earlierFile)) {
            partialFiles.addFile(file.getPartialFile());
            if (isLeader && earlierFile != null) {
                Files.deleteIfExists(earlierFile);
            }
            while (!file.isComplete()) {
                RunPage page = replica.readPage(runId, file.getNextPartIndex());
                if (page == null) {
                    return false;
                }
                file.appendPage(page);
            }
            finishFile(path, file);
            return true;
        } catch (StoreException corruption) {
            System.err.printf(
                    "%s sent a damaged run of shard=%d; asking another replica.%n",
                    replica.getNodeName(), replica.getShard());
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
}
