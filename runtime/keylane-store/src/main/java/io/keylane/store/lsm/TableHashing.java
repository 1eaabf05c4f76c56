package io.keylane.store.lsm;

import io.keylane.store.BackgroundTask;
import io.keylane.store.StoreException;
import io.keylane.store.run.HashedTables;
import io.keylane.store.run.Run;
import java.util.ArrayDeque;
import java.util.Queue;

/** Gives often read tables {@link HashedTables hashed copies}, while the page cache has room for all data beside them. */
final class TableHashing implements BackgroundTask {
    private static final int SYNC_INTERVALS_PER_ROUND = 2;

    /** A round visits every table. This keeps it below about 0.3% of a core. */
    private static final long ROUND_NANOS_PER_RUN = 100_000;

    private static final long DATA_BYTES_PER_ROUND_NANO = 16;

    /** A copy is dropped after at least this many rounds without a lookup. */
    private static final int ROUNDS_PER_SWEEP = 128;

    /** A step holds a read epoch. */
    private static final int TABLES_PER_STEP = 8;

    private final StoreContext context;
    private final HashedTables tables;
    private final Queue<Shard> unvisitedShards = new ArrayDeque<>();
    private volatile long dueNanos = NOW;
    private long roundCount;
    private boolean isEnabled;

    TableHashing(StoreContext context) {
        this.context = context;
        tables = new HashedTables(context.hasher(), context.pages());
    }

    @Override
    public long getDueNanos() {
        return dueNanos;
    }

    @Override
    public void runStep() {
        if (unvisitedShards.isEmpty()) {
            beginRound();
        }
        ReadEpochs.Epoch epoch = context.readEpochs().beginRead();
        try {
            for (int copyCount = 0; copyCount < TABLES_PER_STEP && !unvisitedShards.isEmpty(); ) {
                if (copyNextTable(unvisitedShards.element())) {
                    copyCount++;
                } else {
                    dropCopies(unvisitedShards.remove());
                }
            }
        } finally {
            context.readEpochs().endRead(epoch);
        }
        if (unvisitedShards.isEmpty()) {
            dueNanos = context.runtime().getNanos()
                    + Math.max(
                            SYNC_INTERVALS_PER_ROUND * context.getSizes().syncIntervalNanos(),
                            ROUND_NANOS_PER_RUN * context.runs().getRunCount()
                                    + context.runs().getDataBytes() / DATA_BYTES_PER_ROUND_NANO);
        }
    }

    private void beginRound() {
        boolean wasEnabled = isEnabled;
        MemoryBudget budget = context.budget();
        isEnabled = !budget.exceedsPageCache(context.runs().getDataBytes() + budget.getMaxHashedTableBytes());
        roundCount++;
        if (isEnabled || wasEnabled) {
            unvisitedShards.addAll(context.shards().listShards());
        }
    }

    private boolean copyNextTable(Shard shard) {
        if (!isEnabled || context.pages().getUsedBytes() >= context.budget().getMaxHashedTableBytes()) {
            return false;
        }
        try {
            for (Run run : listAllocatedRuns(shard)) {
                if (tables.copyNextTable(run)) {
                    return true;
                }
            }
        } catch (StoreException e) {
            if (!e.isCorruption()) {
                throw e;
            }
            context.suspectedShards().add(shard.id);
        }
        return false;
    }

    private void dropCopies(Shard shard) {
        for (Run run : listAllocatedRuns(shard)) {
            if (!isEnabled) {
                HashedTables.dropCopies(run);
            } else if (roundCount % ROUNDS_PER_SWEEP == 0) {
                HashedTables.dropUnusedCopies(run);
            }
        }
    }

    /** These stay allocated during the current read epoch. A deleted shard keeps its last view. */
    private static Run[] listAllocatedRuns(Shard shard) {
        return (shard.isDeleted ? ShardView.EMPTY : shard.view).runs();
    }
}
