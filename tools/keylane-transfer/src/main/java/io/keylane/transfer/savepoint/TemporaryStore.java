package io.keylane.transfer.savepoint;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.node.PrivateFiles;
import io.keylane.node.StartupException;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.message.RunMessage.RunPage;
import io.keylane.protocol.message.RunMessage.RunQuery;
import io.keylane.protocol.message.RunMessage.RunSummary;
import io.keylane.storage.savepoint.SavedRunReader;
import io.keylane.store.ScanRange;
import io.keylane.store.ShardImport;
import io.keylane.store.ShardPosition;
import io.keylane.store.ShardSnapshot;
import io.keylane.store.StateStore;
import io.keylane.store.StateStores;
import io.keylane.store.StoreMemory;
import io.keylane.transfer.editor.ShardRange;
import io.keylane.transfer.savepoint.SavepointRuns.SavedRun;
import io.keylane.transfer.state.CheckpointScanner;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;

/** A command's own store, which converts between runs and entries. No named file has its unencrypted entries. Not thread-safe. */
final class TemporaryStore implements Closeable {
    static final StoreMemory MEMORY = new StoreMemory(256 << 20, 16 << 20);
    private static final String DIRECTORY_PREFIX = "keylane-savepoint-";
    private static final int PAGE_BYTES = 1 << 20;
    private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    interface RunWriter {
        /** {@code pageReader} returns the page that starts at a part index. */
        SavedRun writeRun(RunSummary run, IntFunction<RunPage> pageReader) throws IOException;
    }

    private final Path directory;
    private final StateStore store;

    /** Deletes {@code directory} when it is closed. */
    TemporaryStore(Path directory) throws IOException {
        this.directory = directory;
        PrivateFiles.createDirectory(directory);
        store = StateStores.createTemporary(
                directory, MEMORY, new SecureRandom().nextLong(), new CompositeMeterRegistry());
    }

    static Path createLocalDirectory() throws IOException {
        return createDirectory(Path.of(System.getProperty("java.io.tmpdir")));
    }

    /** First deletes the stores that killed commands of release 0.4.0 have left in {@code parent}, because they hold unencrypted and erased entries. */
    static Path createDirectory(Path parent) throws IOException {
        for (Path earlier : TransferGroup.listFiles(parent, DIRECTORY_PREFIX)) {
            if (Files.isDirectory(earlier, LinkOption.NOFOLLOW_LINKS)
                    && Files.isWritable(earlier.resolve(SavepointLock.FILE_NAME))) {
                try (var unused = SavepointLock.lockForWriting(earlier, Duration.ZERO)) {
                    PrivateFiles.deleteRecursively(earlier);
                } catch (StartupException | NoSuchFileException inUseOrDeleted) {
                    // Its command deletes it.
                }
            }
        }
        return Files.createTempDirectory(parent, DIRECTORY_PREFIX);
    }

    int getFormatVersion() {
        return store.getRunFormat().version();
    }

    void loadShard(RunSource source, int shard) throws IOException {
        ShardPosition position = createPosition(1);
        List<RunSummary> summaries = source.runs().describeRuns(shard, position.checkpoint());
        ShardImport restore = store.openRestore(shard, position, summaries);
        for (RunSummary run : summaries) {
            try (SavedRunReader reader = source.openRun(shard, run.runId())) {
                reader.readPages((page, partIndex) ->
                        restore.acceptPage(RunQuery.createForParts(shard, run.runId(), partIndex), page));
            }
        }
        while (!restore.isComplete()) {
            if (!restore.createQueries().isEmpty()) {
                throw new IOException(
                        "The temporary copy of shard=%d in %s is damaged".formatted(shard, source.storage()));
            }
            store.checkRunning();
            LockSupport.parkNanos(POLL_NANOS);
        }
        store.finishImports(List.of(restore));
    }

    void scanPages(ShardRange range, CheckpointScanner.PageVisitor visitor) throws IOException {
        for (ShardRange rest = range; ; ) {
            ByteWriter writer = new ByteWriter();
            boolean isLast = store.scanEntries(
                    rest.shard(), new ScanRange(rest.fromKey(), rest.toKey(), Integer.MAX_VALUE, PAGE_BYTES), writer);
            byte[] page = writer.toByteArray();
            visitor.visitPage(rest.shard(), page, isLast);
            if (isLast) {
                return;
            }
            rest = rest.continueAfter(page);
        }
    }

    void addEntries(int shard, byte[] entries) {
        store.applySegment(
                shard, createPosition(store.getPosition(shard).checkpoint().epoch() + 1), entries);
    }

    List<SavedRun> saveRuns(int shard, RunWriter writer) throws IOException {
        List<SavedRun> savedRuns = new ArrayList<>();
        try (ShardSnapshot snapshot = store.openSnapshot(shard)) {
            for (RunSummary run : snapshot.listRuns()) {
                savedRuns.add(writer.writeRun(
                        run,
                        partIndex ->
                                snapshot.readRun(RunQuery.createForParts(shard, run.runId(), partIndex), PAGE_BYTES)));
            }
        }
        return savedRuns;
    }

    private static ShardPosition createPosition(long epoch) {
        return new ShardPosition(new CheckpointId(1, epoch), Long.MIN_VALUE);
    }

    @Override
    public void close() throws IOException {
        try {
            store.close();
        } finally {
            PrivateFiles.deleteRecursively(directory);
        }
    }
}
