package io.keylane.store.lsm;

import io.keylane.store.BackgroundTask;
import io.keylane.store.lsm.compaction.CompactionPolicy;
import io.keylane.store.lsm.compaction.Compactor;
import io.keylane.store.lsm.core.Shard;
import io.keylane.store.lsm.core.StoreContext;
import io.keylane.store.lsm.core.StoreLock;
import io.keylane.store.lsm.write.WriteBuffer;
import io.keylane.store.run.RunStatistics;
import java.util.Arrays;
import java.util.List;

/** The periodic work that no write triggers: expiry in shards that get few writes, metadata memory, and disk space. */
final class Maintenance implements BackgroundTask {
    private static final int SYNC_INTERVALS_PER_ROUND = 4;

    private final StoreContext context;
    private final StoreLock lock;
    private final WriteBuffer writeBuffer;
    private final Compactor compactor;
    private volatile long dueNanos = NOW;

    Maintenance(StoreContext context, WriteBuffer writeBuffer, Compactor compactor) {
        this.compactor = compactor;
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
        context.disk().setCacheBypassed(context.bypassesPageCache());
        context.runs()
                .interleaveFilters(context.shards().listShards().stream()
                        .flatMap(shard -> Arrays.stream(shard.view.runGroups()))
                        .toList());

        context.runs().evictUnusedIndexes();
        context.file().truncateFreeSpace();
        compactor.updateSpace();
        if (context.budget().exceedsPageCache(context.runs().getDataBytes())) {
            try (var unused = lock.acquire()) {
                context.shards().listShards().forEach(writeBuffer::startCachingIfOftenRead);
            }
        }
        context.shards().listShards().forEach(this::flushWatermarkIfEntriesExpired);
        dueNanos = context.runtime().getNanos()
                + SYNC_INTERVALS_PER_ROUND * context.getSizes().syncIntervalNanos();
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
