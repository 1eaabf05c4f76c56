package io.keylane.store.lsm.write;

import io.keylane.store.BackgroundTask;
import io.keylane.store.StoreException;
import io.keylane.store.lsm.compaction.Compactor;
import io.keylane.store.lsm.compaction.RunMerger;
import io.keylane.store.lsm.core.Committer;
import io.keylane.store.lsm.core.Shard;
import io.keylane.store.lsm.core.ShardView;
import io.keylane.store.lsm.core.StoreContext;
import io.keylane.store.lsm.core.StoreLock;
import io.keylane.store.lsm.read.CachedLookups;
import io.keylane.store.lsm.write.FlushQueue.SealedMemtable;
import io.keylane.store.memtable.Memtable;
import io.keylane.store.run.Run;
import io.micrometer.core.instrument.Counter;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Writes sealed memtables as runs, each shard's in order. The {@link StoreLock} guards the fields. */
public final class Flusher {
    /** A flush waits for each direct write, so one task would not keep up on a slow device. */
    public static final int TASK_COUNT = 2;

    private record Flush(SealedMemtable sealed, RunMerger merger) {}

    private final StoreContext context;
    private final StoreLock lock;
    private final WriteBuffer writeBuffer;
    private final Compactor compactor;
    private final Committer committer;

    private final Counter flushedBytes;
    private final AtomicLong recyclingBytes = new AtomicLong();
    private int runningFlushCount;
    private boolean isCommitRequested;

    public Flusher(StoreContext context, WriteBuffer writeBuffer, Compactor compactor, Committer committer) {
        this.context = context;
        this.writeBuffer = writeBuffer;
        this.compactor = compactor;
        this.committer = committer;
        lock = context.lock();
        flushedBytes = context.meters().counter("keylane.store.flushed.bytes");
    }

    /** Seals all memtables, and has them committed as soon as they are flushed. */
    public void requestFlush() {
        try (var unused = lock.acquire()) {
            writeBuffer.sealAllMemtables();
            isCommitRequested = true;
            requestCommitIfFlushed();
        }
    }

    /** As {@link #requestFlush()}, for {@code shards}. One whose last seal is not durable yet gets no further one. */
    public void requestFlush(List<Shard> shards) {
        try (var unused = lock.acquire()) {
            for (Shard shard : shards) {
                if (shard.sealedPosition.equals(shard.durablePosition)) {
                    writeBuffer.sealMemtable(shard);
                }
            }
            isCommitRequested = true;
            requestCommitIfFlushed();
        }
    }

    private void requestCommitIfFlushed() {
        if (isCommitRequested && writeBuffer.getFlushQueue().getQueuedCount() == 0) {
            isCommitRequested = false;
            committer.requestCommit();
        }
    }

    /** A task begins a flush only while {@code taskIndex} others run one, so that one memtable wakes one thread. */
    public BackgroundTask createTask(int taskIndex) {
        return new BackgroundTask() {
            private final RunMerger.Scratch scratch = new RunMerger.Scratch();
            private volatile @Nullable Flush currentFlush;

            @Override
            public long getDueNanos() {
                return currentFlush != null || (runningFlushCount >= taskIndex && findNextMemtable() != null)
                        ? NOW
                        : NEVER;
            }

            @Override
            public void runStep() {
                Flush flush = currentFlush;
                if (flush == null) {
                    currentFlush = beginFlush(scratch);
                } else if (flush.merger().mergeNextEntries()) {
                    currentFlush = null;
                    finishFlush(flush);
                }
            }
        };
    }

    /** The caller holds the lock. */
    private @Nullable SealedMemtable findNextMemtable() {
        FlushQueue queue = writeBuffer.getFlushQueue();
        SealedMemtable sealed = queue.findFlushableMemtable();
        return sealed == null
                        || compactor.delaysFlush(
                                queue.getFlushingBytes() + sealed.memtable().getMemoryBytes())
                ? null
                : sealed;
    }

    private void finishFlush(Flush flush) {
        Run run = flush.merger().finishRun(flushedBytes);
        // Only after the last read of the memtable. The stored data is intact, so a replay of the log repairs the
        // shard.
        if (!flush.sealed().memtable().isIntact()) {
            throw new StoreException(
                    "A memtable of shard=%d has a wrong checksum, so this machine's memory may be faulty"
                            .formatted(flush.sealed().shard().id),
                    false,
                    null);
        }
        try (var unused = lock.acquire()) {
            compactor.recordFlush(flush.merger().getWorkBytes());
            installRun(flush.sealed(), run);

            runningFlushCount--;
        }
        recycleMemtable(flush.sealed());
        compactor.updateSpaceIfOutdated();
    }

    private @Nullable Flush beginFlush(RunMerger.Scratch scratch) {
        SealedMemtable sealed;
        long previousWatermark;
        try (var unused = lock.acquire()) {
            sealed = findNextMemtable();
            if (sealed == null) {
                return null;
            }
            writeBuffer.getFlushQueue().beginFlush(sealed);
            runningFlushCount++;
            previousWatermark = sealed.shard().flushedPosition.watermark();
        }
        CachedLookups.updateCells(context, sealed.shard(), sealed.memtable());
        return new Flush(
                sealed,
                RunMerger.createFlush(
                        context,
                        sealed.shard(),
                        sealed.memtable(),
                        previousWatermark,
                        sealed.position().watermark(),
                        scratch));
    }

    /** Replaces the shard's oldest memtable with {@code run}, which is null if no entry remained. The caller holds the lock. */
    void installRun(SealedMemtable sealed, @Nullable Run run) {
        Shard shard = sealed.shard();
        if (sealed.position().watermark() < shard.flushedPosition.watermark()) {
            shard.raiseReclaimedExpiry(shard.flushedPosition.watermark());
        }
        ShardView view = shard.view.replaceOldestMemtable(run);
        Arrays.stream(view.runs())
                .forEach(viewRun ->
                        viewRun.raiseReclaimedExpiry(sealed.position().watermark()));
        shard.view = view;
        shard.flushedPosition = sealed.position();
        shard.flushedIdleSince = sealed.idleSince();
        shard.extendNewestRun();
        shard.checkBoundaries();

        sealed.onFlushed().run();
        writeBuffer.removeFlushedMemtable(sealed);
        compactor.handleFlush(shard);
        context.requestMetadata(shard, run);
        committer.recordChange(List.of());
        requestCommitIfFlushed();
    }

    /**
     * Follows {@link #installRun}, without the lock. While one read lasts for seconds, memtables are left to the garbage
     * collector, because no budget counts those that wait for its end.
     */
    private void recycleMemtable(SealedMemtable sealed) {
        Memtable memtable = sealed.memtable();
        long memoryBytes = memtable.getMemoryBytes();
        if (recyclingBytes.get() < context.budget().getMaxShardMemtableBytes()) {
            recyclingBytes.addAndGet(memoryBytes);
            context.readEpochs().runAfterCurrentReads(() -> {
                memtable.recycleMemory();
                recyclingBytes.addAndGet(-memoryBytes);
            });
        }
    }
}
