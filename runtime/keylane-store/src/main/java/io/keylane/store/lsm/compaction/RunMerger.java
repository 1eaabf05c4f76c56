package io.keylane.store.lsm.compaction;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.store.key.CursorMerger;
import io.keylane.store.key.Keys;
import io.keylane.store.key.SortedCursor;
import io.keylane.store.lsm.core.ReadEpochs;
import io.keylane.store.lsm.core.Shard;
import io.keylane.store.lsm.core.StoreContext;
import io.keylane.store.memtable.Memtable;
import io.keylane.store.run.KeySample;
import io.keylane.store.run.Run;
import io.keylane.store.run.RunStatistics;
import io.keylane.store.run.RunWriter;
import io.micrometer.core.instrument.Counter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Merges memtables or runs into one new run, in steps, and drops what no read can need. Not thread-safe. */
public final class RunMerger {
    /** The buffers that the consecutive merges of one task reuse. */
    public static final class Scratch {
        private static final int MAX_RETAINED_BYTES = 576 << 10;

        private final LongArrayList hashes = new LongArrayList();
        private ByteWriter buffer = new ByteWriter();
    }

    private static final int DROPPED_ENTRY_WORK_BYTES = 8;

    private final StoreContext context;
    private final Shard shard;

    /** All runs of the shard that are older than the sources. Only their filters are used. */
    private final Run[] olderRuns;

    private final boolean hasForeignSamples;
    private final long startWatermark;
    private final long endWatermark;

    private final Scratch scratch;
    private final RunWriter writer;
    private final CursorMerger merger;

    /** The sources whose keys the output omits. */
    private Set<SortedCursor> hidingSources = Set.of();

    private RemovedValues removedValues;
    private boolean keepsTombstones;
    private long workBytes;
    private long reclaimedExpiry = Long.MIN_VALUE;

    private RunMerger(
            StoreContext context,
            Shard shard,
            List<SortedCursor> sources,
            long inputBytes,
            Run[] olderRuns,
            long startWatermark,
            long endWatermark,
            Scratch scratch) {
        this.context = context;
        this.shard = shard;
        this.olderRuns = olderRuns;
        removedValues = new RemovedValues(shard, null, olderRuns);
        hasForeignSamples = Arrays.stream(olderRuns).anyMatch(Run::hasForeignFilters);
        this.startWatermark = startWatermark;
        this.endWatermark = endWatermark;

        this.scratch = scratch;

        merger = new CursorMerger(sources);
        writer = new RunWriter(
                context.file(),
                context.indexes(),
                context.runs().planLayout(inputBytes),
                context.runtime().drawRandomInt(),
                context.hasher().seed(),
                scratch.buffer,
                scratch.hashes);
    }

    /** {@code previousWatermark} is that of the shard's flushed position. */
    public static RunMerger createFlush(
            StoreContext context,
            Shard shard,
            Memtable memtable,
            long previousWatermark,
            long watermark,
            Scratch scratch) {
        List<SortedCursor> sources =
                List.of(memtable.openCursor(Keys.EMPTY, Keys.EMPTY).raiseReclaimedExpiry(watermark));
        long startWatermark = previousWatermark == RunStatistics.UNKNOWN_WATERMARK ? watermark : previousWatermark;
        return new RunMerger(context, shard, sources, 0, shard.view.runs(), startWatermark, watermark, scratch);
    }

    /** Writes one part of a segment as it is, for {@link #createPartMerge}. */
    public static RunMerger createPartFlush(StoreContext context, Shard shard, Memtable part, Scratch scratch) {
        return createPartWriter(context, shard, List.of(part.openCursor(Keys.EMPTY, Keys.EMPTY)), 0, scratch);
    }

    /** Like {@link #createPartFlush}, for the concatenation of the first parts, whose runs are newest first. */
    public static RunMerger createPartCombination(StoreContext context, Shard shard, List<Run> parts, Scratch scratch) {
        List<SortedCursor> sources = parts.stream().map(Run::openCursor).toList();
        return createPartWriter(context, shard, sources, sumDataBytes(parts), scratch);
    }

    private static long sumDataBytes(List<Run> runs) {
        return CompactionPolicy.sumDataBytes(
                runs.stream().map(Run::getStatistics).toList());
    }

    private static RunMerger createPartWriter(
            StoreContext context, Shard shard, List<SortedCursor> sources, long inputBytes, Scratch scratch) {
        long watermark = RunStatistics.UNKNOWN_WATERMARK;
        RunMerger flush = new RunMerger(context, shard, sources, inputBytes, new Run[0], watermark, watermark, scratch);
        flush.keepsTombstones = true;
        return flush;
    }

    /** Merges the runs of a segment's parts, newest first, for a shard that has no entries in memtables. */
    public static RunMerger createPartMerge(
            StoreContext context, Shard shard, List<Run> parts, long watermark, Scratch scratch) {
        List<SortedCursor> sources = parts.stream()
                .map(part -> part.openCursor().raiseReclaimedExpiry(watermark))
                .toList();
        long previousWatermark = shard.position.watermark();
        long startWatermark = previousWatermark == RunStatistics.UNKNOWN_WATERMARK ? watermark : previousWatermark;
        long inputBytes = sumDataBytes(parts);
        return new RunMerger(
                context, shard, sources, inputBytes, shard.view.runs(), startWatermark, watermark, scratch);
    }

    static RunMerger createMerge(StoreContext context, Compactor.Merge merge, Scratch scratch) {
        List<RunStatistics> inputs =
                merge.inputs().stream().map(Run::getStatistics).toList();
        List<SortedCursor> sources = Stream.concat(merge.hidingRuns().stream(), merge.inputs().stream())
                .map(Run::openCursor)
                .toList();
        RunMerger merger = new RunMerger(
                context,
                merge.shard(),
                sources,
                CompactionPolicy.sumDataBytes(inputs),
                merge.olderRuns(),
                TimePartitions.findStartWatermark(inputs),
                inputs.get(0).endWatermark(),
                scratch);
        merger.removedValues =
                new RemovedValues(merge.shard(), merge.inputs().get(inputs.size() - 1), merge.olderRuns());
        merger.hidingSources = Set.copyOf(sources.subList(0, merge.hidingRuns().size()));
        return merger;
    }

    /** Merges the next entries, and returns whether they were the last. */
    public boolean mergeNextEntries() {
        ReadEpochs.Epoch epoch = context.readEpochs().beginRead();
        try {
            return copyNextEntries();
        } finally {
            context.readEpochs().endRead(epoch);
        }
    }

    private boolean copyNextEntries() {
        for (int count = context.getSizes().stepEntryCount(); count > 0; count--) {
            SortedCursor entry = merger.findNext();
            if (entry == null) {
                return true;
            }
            if (hidingSources.contains(entry)) {
                workBytes += DROPPED_ENTRY_WORK_BYTES;
            } else {
                copyEntry(entry);
            }
        }
        return false;
    }

    /** Returns the registered run, or null if no entry remains. Adds its size to {@code writtenBytes}. */
    @Nullable
    public Run finishRun(Counter writtenBytes) {
        shard.raiseReclaimedExpiry(reclaimedExpiry);
        Run run = writer.finishRun(startWatermark, endWatermark);
        if (scratch.buffer.getArray().length > Scratch.MAX_RETAINED_BYTES) {
            scratch.buffer = new ByteWriter();
        }
        if (run != null) {
            context.runs().registerRun(run);
            writtenBytes.increment((double) run.getStatistics().dataBytes());
        }
        return run;
    }

    /** Returns the bytes that have been written, and an equivalent for the entries that were only read. */
    public long getWorkBytes() {
        return workBytes;
    }

    public void abortRun() {
        writer.abortRun();
    }

    private void copyEntry(SortedCursor entry) {
        long hash = context.hasher().hashKey(entry.getKeyArray(), entry.getKeyOffset(), entry.getKeyLength());

        long expiry = entry.getExpiry();
        if (entry.isPresent()) {
            int entryBytes = writer.addEntry(entry, hash, expiry);
            workBytes += entryBytes;
            if (hasForeignSamples || KeySample.getWeight(hash, entry.getCellLength(), 0) != 0) {
                writer.addOverwrittenBytes((long) findSampleWeight(entry, hash) * entryBytes);
            }
            if (removedValues.mayReplaceLargeValue(entry.getCellLength())) {
                writer.addRemovedBytes(removedValues.estimateRemovedBytes(entry, hash, entry.getCellLength()));
            }
            return;
        }
        workBytes += DROPPED_ENTRY_WORK_BYTES;
        if (!entry.isTombstone()) {
            reclaimedExpiry = Math.max(reclaimedExpiry, expiry);
        }
        if (olderRuns.length > 0) {
            shard.demand.countMergeQuery(entry.getKeyArray(), entry.getKeyOffset(), entry.getKeyLength(), hash);
        }
        if (keepsTombstones || mayContainKey(olderRuns, entry, hash)) {
            // A deleted or expired entry must go on hiding older values of its key.
            writer.addTombstone(entry, hash);
            writer.addRemovedBytes(keepsTombstones ? 0 : removedValues.estimateRemovedBytes(entry, hash, 0));
        }
    }

    private int findSampleWeight(SortedCursor entry, long hash) {
        for (Run run : olderRuns) {
            int weight = run.getSampleWeight(entry, hash);
            if (weight != 0) {
                return weight;
            }
        }
        return 0;
    }

    private static boolean mayContainKey(Run[] runs, SortedCursor entry, long hash) {
        for (Run run : runs) {
            if (run.mayContainKey(entry.getKeyArray(), entry.getKeyOffset(), entry.getKeyLength(), hash)) {
                return true;
            }
        }
        return false;
    }
}
