package io.keylane.store.lsm;

import io.keylane.store.key.Keys;
import io.keylane.store.key.SortedCursor;
import io.keylane.store.memtable.Memtable;
import io.keylane.store.run.Run;
import java.util.List;
import java.util.Objects;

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
        if (isCommitRequested && writeBuffer.getSealedCount() == 0) {
            isCommitRequested = false;
            committer.requestCommit();
        }
    }

    /** Only the flush thread calls this. */
    void flushNextMemtable() {
        WriteBuffer.SealedMemtable sealed;
        try (var unused = lock.acquire()) {
            lock.waitUntil(() -> writeBuffer.findFlushableMemtable() != null);
            sealed = Objects.requireNonNull(writeBuffer.findFlushableMemtable());
        }
        Shard shard = sealed.shard();
        Memtable memtable = sealed.memtable();

        List<SortedCursor> sources = List.of(memtable.openCursor(Keys.EMPTY, Keys.EMPTY));
        Run run = merger.mergeSources(
                shard, sources, shard.view.runs(), sealed.position().watermark());
        try (var unused = lock.acquire()) {
            shard.view = shard.view.replaceOldestMemtable(run);
            shard.flushedPosition = sealed.position();
            sealed.snapshots().forEach(RunSnapshot::captureRuns);
            writeBuffer.removeFlushedMemtable(sealed);
            compactor.addCandidate(shard);
            committer.recordChange(List.of());
            requestCommitIfFlushed();
        }
        context.readEpochs().runAfterCurrentReads(memtable::recycleMemory);
    }
}
