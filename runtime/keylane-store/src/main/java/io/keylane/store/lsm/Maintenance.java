package io.keylane.store.lsm;

import io.keylane.store.BackgroundTask;
import io.keylane.store.run.Run;
import io.keylane.store.run.RunStatistics;
import java.util.Arrays;
import java.util.List;
import java.util.Set;

/** The periodic work that no write triggers: expiry in shards that get few writes, metadata memory, and the file's end. */
final class Maintenance implements BackgroundTask {
    private static final int SYNC_INTERVALS_PER_ROUND = 4;

    private final StoreContext context;
    private final StoreLock lock;
    private final WriteBuffer writeBuffer;
    private volatile long dueNanos = NOW;

    Maintenance(StoreContext context, WriteBuffer writeBuffer) {
        this.context = context;
        this.writeBuffer = writeBuffer;
        lock = context.lock();
    }

    @Override
    public long getDueNanos() {
        return dueNanos;
    }

    @Override
    public void runStep() {
        context.runs().balanceFilters(lock::isStopped, this::refreshViews);
        context.runs()
                .interleaveFilters(context.shards().listShards().stream()
                        .flatMap(shard -> Arrays.stream(shard.view.runGroups()))
                        .toList());

        context.runs().evictUnusedIndexes();
        context.file().truncateFreeSpace();
        context.shards().listShards().forEach(this::flushWatermarkIfEntriesExpired);
        dueNanos = context.runtime().getNanos()
                + SYNC_INTERVALS_PER_ROUND * context.getSizes().syncIntervalNanos();
    }

    private void refreshViews(Set<Run> changedRuns) {
        if (changedRuns.isEmpty()) {
            return;
        }
        for (Shard shard : context.shards().listShards()) {
            try (var unused = lock.acquire()) {
                if (Arrays.stream(shard.view.runs()).anyMatch(changedRuns::contains)) {
                    shard.view = new ShardView(shard.view.memtables(), shard.view.runs());
                }
            }
        }
    }

    /** Compaction uses the flushed watermark, because a restart returns to it. The flush then triggers the merge. */
    private void flushWatermarkIfEntriesExpired(Shard shard) {
        List<RunStatistics> runs = CompactionPolicy.getStatistics(shard.view.runs());
        if (CompactionPolicy.hasExcessGarbage(runs, shard.position.watermark())) {
            try (var unused = lock.acquire()) {
                if (!CompactionPolicy.hasExcessGarbage(runs, shard.flushedPosition.watermark())) {
                    writeBuffer.requestSeal(shard);
                }
            }
        }
    }
}
