package io.keylane.store.lsm;

import io.keylane.store.key.Keys;
import java.util.List;
import io.keylane.store.memtable.Memtable;
import java.util.Objects;
import io.keylane.store.run.Run;
import io.keylane.store.key.SortedCursor;
/** Writes sealed memtables as runs, each shard's in order. Only the flush thread calls it. */
final class Flusher {
    private final StoreContext context;
    private final ShardTable shards;
    private final WriteBuffer writeBuffer;
    private final Compactor compactor;
    private final Committer committer;
    private final RunMerger merger;

    Flusher(StoreContext context, WriteBuffer writeBuffer, Compactor compactor, Committer committer) {
        this.context = context;
        this.writeBuffer = writeBuffer;
        this.compactor = compactor;
        this.committer = committer;
        shards = context.shards();
        merger = new RunMerger(context, "keylane.store.flushed.bytes");
    }

    void flushNextMemtable() {
        WriteBuffer.SealedMemtable sealed;
        synchronized (shards) {
            shards.waitUntil(() -> writeBuffer.findFlushableMemtable() != null);
            sealed = Objects.requireNonNull(writeBuffer.findFlushableMemtable());
        }
        Shard shard = sealed.shard();
        Memtable memtable = sealed.memtable();
        List<SortedCursor> sources = List.of(memtable.openCursor(Keys.EMPTY, Keys.EMPTY));
        Run run = merger.mergeSources(shard, sources, memtable.getKeyCount(), shard.view.runs(), sealed.position().watermark());
        synchronized (shards) {
            shard.view = shard.view.replaceOldestMemtable(run);
            shard.flushedPosition = sealed.position();
            sealed.snapshots().forEach(RunSnapshot::captureRuns);
            writeBuffer.removeFlushedMemtable(sealed);
            compactor.addCandidate(shard);
            committer.recordChange(List.of());
        }
        context.readEpochs().runAfterCurrentReads(memtable::recycleMemory);
    }
}
