package io.keylane.transfer.savepoint;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.node.PrivateFiles;
import io.keylane.protocol.CheckpointId;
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
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.UnaryOperator;

/** Rewrites one shard of a savepoint with only some of its entries, through a temporary store. */
final class RunFilter {
    private static final StoreMemory MEMORY = new StoreMemory(256 << 20, 16 << 20);
    private static final int PAGE_BYTES = 1 << 20;
    private static final long INPUT_SHARD = 0;
    private static final long OUTPUT_SHARD = 1;
    private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private RunFilter() {}

    /**
     * Adds new runs to {@code update}, and returns those of {@code source} with these for {@code shard}.
     *
     * @param filter returns the entries of a page that remain
     */
    static SavepointRuns filterShard(RunSource source, SavepointUpdate update, int shard, UnaryOperator<byte[]> filter)
            throws IOException {
        SavepointRuns runs = source.runs();
        Path storeDirectory = update.createTemporaryDirectory(source.key());
        try (StateStore store =
                StateStores.open(storeDirectory, MEMORY, new SecureRandom().nextLong(), new CompositeMeterRegistry())) {
            loadRuns(store, source, shard);
            copyEntries(store, filter);
            List<List<SavedRun>> shards = new ArrayList<>(runs.shards());
            shards.set(shard, saveRuns(store, update, source.key(), shard));
            return new SavepointRuns(store.getRunFormat().version(), shards, runs.wrappedKey());
        } finally {
            PrivateFiles.deleteRecursively(storeDirectory);
        }
    }

    private static ShardPosition createPosition(long epoch) {
        return new ShardPosition(new CheckpointId(1, epoch), Long.MIN_VALUE);
    }

    private static void loadRuns(StateStore store, RunSource source, int shard) throws IOException {
        List<RunSummary> summaries =
                source.runs().describeRuns(shard, createPosition(1).checkpoint());
        ShardImport restore = store.openRestore(INPUT_SHARD, createPosition(1), summaries);
        for (RunSummary run : summaries) {
            try (SavedRunReader reader = source.openRun(shard, run.runId())) {
                reader.readPages((page, partIndex) ->
                        restore.acceptPage(RunQuery.createForParts(INPUT_SHARD, run.runId(), partIndex), page));
            }
        }
        while (!restore.isComplete()) {
            if (!restore.createQueries().isEmpty()) {
                throw new IOException(
                        "The temporary copy of shard=%d in %s is damaged".formatted(shard, source.storage()));
            }
            LockSupport.parkNanos(POLL_NANOS);
        }
        store.finishImports(List.of(restore));
    }

    private static void copyEntries(StateStore store, UnaryOperator<byte[]> filter) {
        ShardRange range = ShardRange.ofShard(0);
        for (long epoch = 1; ; epoch++) {
            ByteWriter page = new ByteWriter();
            boolean isLast = store.scanEntries(
                    INPUT_SHARD, new ScanRange(range.fromKey(), range.toKey(), Integer.MAX_VALUE, PAGE_BYTES), page);
            store.applySegment(OUTPUT_SHARD, createPosition(epoch), filter.apply(page.toByteArray()));
            if (isLast) {
                return;
            }
            range = range.continueAfter(page.toByteArray());
        }
    }

    private static List<SavedRun> saveRuns(StateStore store, SavepointUpdate update, DataKey key, int shard)
            throws IOException {
        List<SavedRun> savedRuns = new ArrayList<>();
        try (ShardSnapshot snapshot = store.openSnapshot(OUTPUT_SHARD)) {
            for (RunSummary run : snapshot.listRuns()) {
                savedRuns.add(update.writeRun(
                        shard,
                        run,
                        key,
                        partIndex -> snapshot.readRun(
                                RunQuery.createForParts(OUTPUT_SHARD, run.runId(), partIndex), PAGE_BYTES)));
            }
        }
        return savedRuns;
    }
}
