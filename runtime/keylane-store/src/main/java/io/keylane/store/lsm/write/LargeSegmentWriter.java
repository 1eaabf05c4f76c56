package io.keylane.store.lsm.write;

import io.keylane.store.ShardPosition;
import io.keylane.store.StoreException;
import io.keylane.store.lsm.compaction.CompactionPolicy;
import io.keylane.store.lsm.compaction.Compactor;
import io.keylane.store.lsm.compaction.RunMerger;
import io.keylane.store.lsm.core.Shard;
import io.keylane.store.lsm.core.StoreContext;
import io.keylane.store.lsm.core.StoreLock;
import io.keylane.store.memtable.Memtable;
import io.keylane.store.memtable.ParsedSegment;
import io.keylane.store.run.Run;
import io.micrometer.core.instrument.Counter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Applies one segment with the memory of one part. Each part becomes a run that no reader and no manifest knows, and the
 * merge of those joins the shard in one step. So the shard's runs never hold only some parts.
 *
 * <p>Thread ownership: the thread that applies segments, without the {@link StoreLock}.
 */
public final class LargeSegmentWriter {
    /** Bounds the read buffers of a merge, because the deletes of a collection can take any number of parts. */
    private static final int MAX_PART_RUN_COUNT = 128;

    private final StoreContext context;
    private final StoreLock lock;
    private final WriteBuffer writeBuffer;
    private final Flusher flusher;
    private final Compactor compactor;
    private final Counter flushedBytes;
    private final RunMerger.Scratch scratch = new RunMerger.Scratch();

    public LargeSegmentWriter(StoreContext context, WriteBuffer writeBuffer, Flusher flusher, Compactor compactor) {
        this.context = context;
        this.lock = context.lock();
        this.writeBuffer = writeBuffer;
        this.flusher = flusher;
        this.compactor = compactor;
        this.flushedBytes = context.meters().counter("keylane.store.flushed.bytes");
    }

    public void applyParts(long shardId, ShardPosition position, Consumer<Consumer<byte[]>> partSource) {
        Shard shard;
        try (var unused = lock.acquire()) {
            lock.checkRunning();
            shard = context.shards().getOrCreateShard(shardId);
            shard.checkIntact();
            flushMemtables(shard);
        }
        List<Run> parts = new ArrayList<>();
        try {
            partSource.accept(entries -> addPart(shard, entries, parts));
            RunMerger merger = RunMerger.createPartMerge(context, shard, parts, position.watermark(), scratch);
            Run run = writeRun(merger);
            try (var unused = lock.acquire()) {
                compactor.recordFlush(merger.getWorkBytes());
                lock.waitUntil(
                        () -> shard.view.runs().length < CompactionPolicy.MAX_RUN_COUNT || shard.corruption != null);
                flushMemtables(shard);
                flusher.installRun(writeBuffer.skipMemtable(shard, position), run);
            }
        } finally {
            context.runs().releaseRuns(parts);
        }
    }

    /** {@code parts} has the newest run first. */
    private void addPart(Shard shard, byte[] entries, List<Run> parts) {
        if (parts.size() == MAX_PART_RUN_COUNT) {
            Run combined = writeRun(RunMerger.createPartCombination(context, shard, parts, scratch));
            List<Run> inputs = List.copyOf(parts);
            parts.clear();
            parts.addAll(Stream.ofNullable(combined).toList());
            context.runs().releaseRuns(inputs);
        }
        Run part = writeRun(RunMerger.createPartFlush(context, shard, createMemtable(entries), scratch));
        parts.addAll(0, Stream.ofNullable(part).toList());
    }

    /** A seal notice can add an empty memtable whenever the lock is released. */
    private void flushMemtables(Shard shard) {
        while (shard.view.memtables().length > 0) {
            lock.waitUntil(writeBuffer.startFlush(shard));
        }
    }

    private Memtable createMemtable(byte[] entries) {
        ParsedSegment segment = new ParsedSegment(context.hasher());
        segment.parseEntries(entries);
        Memtable memtable = new Memtable(context.budget().createChunkPool(Runnable::run), 0);
        memtable.appendSegment(entries, segment);
        return memtable;
    }

    private @Nullable Run writeRun(RunMerger merger) {
        try {
            while (!merger.mergeNextEntries()) {
                try (var unused = lock.acquire()) {
                    lock.checkRunning();
                }
            }
        } catch (StoreException exception) {
            merger.abortRun();
            throw exception;
        }
        return merger.finishRun(flushedBytes);
    }
}
