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

/** Merges memtables or runs into a new run, and drops what no read can need. Each background thread has its own. */
final class RunMerger {
    private static final int BUFFER_BYTES = 288 << 10;
    private static final int CANCELLATION_CHECK_MASK = 1023;

    private final StoreContext context;
    private final Counter writtenBytes;
    private final LongArrayList hashBuffer = new LongArrayList();
    private ByteWriter buffer = new ByteWriter();

    RunMerger(StoreContext context, String meterName) {
        this.context = context;
        writtenBytes = context.meters().counter(meterName);
    }

    /**
     * Returns the registered run, or null if no entry remains or the shard was deleted meanwhile.
     *
     * @param olderRuns all runs of the shard that are older than the sources; only their filters are used
     * @param watermark a watermark that is durable whenever the new run is
     */
    @Nullable
    Run mergeSources(Shard shard, List<SortedCursor> sources, Run[] olderRuns, long watermark) {
        RunWriter writer =
                new RunWriter(context.file(), context.indexes(), context.runs().planLayout(), buffer, hashBuffer);
        Run run = null;
        try {
            if (copyEntries(shard, new CursorMerger(sources), writer, olderRuns, watermark)) {
                run = writer.finishRun();
            }
        } finally {
            if (run == null) {
                writer.abortRun();
            }
            if (buffer.getArray().length > 2 * BUFFER_BYTES) {
                buffer = new ByteWriter(BUFFER_BYTES);
            }
        }
        if (run != null) {
            context.runs().registerRun(run);
            writtenBytes.increment((double) run.getStatistics().dataBytes());
        }
        return run;
    }

    private boolean copyEntries(Shard shard, CursorMerger merger, RunWriter writer, Run[] olderRuns, long watermark) {
        int entryCount = 0;
        for (SortedCursor entry = merger.findNext(); entry != null; entry = merger.findNext()) {
            copyEntry(entry, writer, olderRuns, watermark);
            if ((++entryCount & CANCELLATION_CHECK_MASK) == 0) {
                context.lock().checkRunning();
                if (shard.isDeleted) {
                    return false;
                }
            }
        }
        return true;
    }

    private void copyEntry(SortedCursor entry, RunWriter writer, Run[] olderRuns, long watermark) {
        long hash = context.hasher().hashKey(entry.getKeyArray(), entry.getKeyOffset(), entry.getKeyLength());
        long expiry = entry.getExpiry();
        if (!entry.isTombstone() && (expiry > watermark || expiry == State.NO_EXPIRY)) {
            int entryBytes = writer.addEntry(entry, hash, expiry);
            int weight = KeySample.getWeight(hash, entry.getCellLength());
            if (weight != 0 && mayContainSampledKey(olderRuns, hash)) {
                writer.addOverwrittenBytes((long) weight * entryBytes);
            }
        } else if (mayContainKey(olderRuns, entry, hash)) {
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
