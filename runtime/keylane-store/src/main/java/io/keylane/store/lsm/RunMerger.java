package io.keylane.store.lsm;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.state.State;
import io.keylane.store.key.CursorMerger;
import io.keylane.store.key.SortedCursor;
import io.keylane.store.run.KeySample;
import io.keylane.store.run.Run;
import io.keylane.store.run.RunWriter;
import io.micrometer.core.instrument.Counter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Merges memtables or runs into one new run, in steps, and drops what no read can need. Not thread-safe. */
final class RunMerger {
    /** The buffers that the consecutive merges of one task reuse. */
    static final class Scratch {
        private static final int MAX_RETAINED_BYTES = 576 << 10;

        private final LongArrayList hashes = new LongArrayList();
        private ByteWriter buffer = new ByteWriter();
    }

    private static final int DROPPED_ENTRY_WORK_BYTES = 8;

 private final StoreContext context;
    private final Run[] olderRuns;
    private final long watermark;
    private final Scratch scratch;
    private final RunWriter writer;
    private final CursorMerger merger;
 private long workBytes;

    /**
     * @param olderRuns all runs of the shard that are older than {@code sources}; only their filters are used
     * @param watermark a watermark that is durable whenever the new run is
     */
    RunMerger(StoreContext context, List<SortedCursor> sources, Run[] olderRuns, long watermark, Scratch scratch) {
        this.context = context;
        this.olderRuns = olderRuns;
        this.watermark = watermark;
        this.scratch = scratch;
        merger = new CursorMerger(sources);
        writer = new RunWriter(
                context.file(),
                context.indexes(),
                context.runs().planLayout(),
                context.runtime().drawRandomInt(),
                scratch.buffer,
                scratch.hashes);
    }

    /** Merges the next entries, and returns whether they were the last. */
    boolean mergeNextEntries() {
        for (int count = context.getSizes().stepEntryCount(); count > 0; count--) {
            SortedCursor entry = merger.findNext();
            if (entry == null) {
                return true;
            }
            copyEntry(entry);
        }
        return false;
    }

    /** Returns the registered run, or null if no entry remains. Adds its size to {@code writtenBytes}. */
    @Nullable
    Run finishRun(Counter writtenBytes) {
        Run run = writer.finishRun();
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
    long getWorkBytes() {
        return workBytes;
    }

    void abortRun() {
        writer.abortRun();
    }

    private void copyEntry(SortedCursor entry) {
        long hash = context.hasher().hashKey(entry.getKeyArray(), entry.getKeyOffset(), entry.getKeyLength());
        long expiry = entry.getExpiry();
        if (!entry.isTombstone() && (expiry > watermark || expiry == State.NO_EXPIRY)) {
            int entryBytes = writer.addEntry(entry, hash, expiry);
            workBytes += entryBytes;
 int weight = KeySample.getWeight(hash, entry.getCellLength());
            if (weight != 0 && mayContainSampledKey(olderRuns, hash)) {
                writer.addOverwrittenBytes((long) weight * entryBytes);
            }
        return; }
 workBytes += DROPPED_ENTRY_WORK_BYTES;
 if (mayContainKey(olderRuns, entry, hash)) {
            // A deleted or expired entry must go on hiding older values of its key.
            writer.addTombstone(entry, hash);
        }
    }

    private static boolean mayContainSampledKey(Run[] runs, long hash) {
        return Arrays.stream(runs).anyMatch(run -> run.mayContainSampledKey(hash));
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
