package io.keylane.store.lsm;

import io.keylane.store.key.Keys;
import io.keylane.store.key.SortedCursor;
import io.keylane.store.lsm.FlushQueue.SealedMemtable;
import io.keylane.store.memtable.Memtable;
import io.keylane.store.run.Run;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Writes sealed memtables as runs, each shard's in order. The {@link StoreLock} guards the mutable field. */
final class Flusher {
    private final StoreContext context;
    private final StoreLock lock;
    private final WriteBuffer writeBuffer;
    private final Compactor compactor;
    private final Committer committer;
    private final RunMerger merger;
    private boolean isCommitRequested;

    Flusher(StoreContext context, WriteBuffer writeBuffer, Compactor compactor, Committer committer) {
        this.context = context;
        this.writeBuffer = writeBuffer;
        this.compactor = compactor;
        this.committer = committer;
        lock = context.lock();
        merger = new RunMerger(context, "keylane.store.flushed.bytes");
    }

    /** Seals all memtables, and has them committed as soon as they are flushed. */
    void requestFlush() {
        try (var unused = lock.acquire()) {
            writeBuffer.sealAllMemtables();
            isCommitRequested = true;
            requestCommitIfFlushed();
        }
    }

    private void requestCommitIfFlushed() {
        if (isCommitRequested && !writeBuffer.getFlushQueue().hasQueuedMemtable()) {
            isCommitRequested = false;
            committer.requestCommit();
        }
    }

    /** Only the flush thread calls this. */
    void flushNextMemtable() {
        SealedMemtable sealed;
        try (var unused = lock.acquire()) {
            lock.waitUntil(() -> writeBuffer.getFlushQueue().findFlushableMemtable() != null);
            sealed = Objects.requireNonNull(writeBuffer.getFlushQueue().findFlushableMemtable());
        }
        Shard shard = sealed.shard();
        Memtable memtable = sealed.memtable();

        List<SortedCursor> sources = List.of(memtable.openCursor(Keys.EMPTY, Keys.EMPTY));
        Run run = merger.mergeSources(
                shard, sources, shard.view.runs(), sealed.position().watermark());
        try (var unused = lock.acquire()) {
            installRun(sealed, List.of(), run);
        }
        recycleMemtable(sealed);
    }

    /**
     * Replaces the shard's oldest memtable and its newest runs, {@code replacedRuns}, with {@code run}, which is null if no
     * entry remained. The caller holds the lock.
     */
    void installRun(SealedMemtable sealed, List<Run> replacedRuns, @Nullable Run run) {
        Shard shard = sealed.shard();
        shard.view = shard.view.replaceOldestMemtable(replacedRuns.size(), run);
        shard.flushedPosition = sealed.position();
        shard.extendNewestRun();
        shard.isMergeLocal = false;
        sealed.snapshots().forEach(RunSnapshot::captureRuns);
        writeBuffer.removeFlushedMemtable(sealed);
        compactor.addCandidate(shard);
        committer.recordChange(replacedRuns);
        requestCommitIfFlushed();
    }

    /** Follows {@link #installRun}, without the lock. */
    void recycleMemtable(SealedMemtable sealed) {
        context.readEpochs().runAfterCurrentReads(sealed.memtable()::recycleMemory);
    }
}
