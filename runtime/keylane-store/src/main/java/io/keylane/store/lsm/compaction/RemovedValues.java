package io.keylane.store.lsm.compaction;

import io.keylane.store.StoreException;
import io.keylane.store.key.SortedCursor;
import io.keylane.store.lsm.core.Shard;
import io.keylane.store.run.KeySample;
import io.keylane.store.run.Run;
import io.keylane.store.run.RunCursor;
import java.util.Arrays;
import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the size of the large values that the tombstones and much smaller values of a new run hide. It reads only keys that an older run's
 * {@link KeySample} has because of their size, so removals of small values cost no read. Not thread-safe.
 */
final class RemovedValues {
    /** A value that replaces one of less than this many times its size counts as replacing its own size. */
    private static final int MIN_SIZE_RATIO = 4;

    /** Where large values are a smaller part of a run, replacing all of them would make no merge due. */
    private static final double MIN_LARGE_FRACTION = 0.25;

    private final long maxReplacementBytes;
    private final Shard shard;
    private final @Nullable Run oldestInput;
    private final IdentityHashMap<Run, RunCursor> cursorsByRun = new IdentityHashMap<>();

    /** {@code oldestInput} is null for a flush, which all runs of {@code shard} precede. */
    RemovedValues(Shard shard, @Nullable Run oldestInput, Run[] olderRuns) {
        maxReplacementBytes = Arrays.stream(olderRuns)
                .map(Run::getStatistics)
                .filter(run -> run.largeValues().dataBytes() > MIN_LARGE_FRACTION * run.dataBytes())
                .mapToLong(
                        run -> run.largeValues().dataBytes() / run.largeValues().entryCount() / MIN_SIZE_RATIO)
                .max()
                .orElse(0);
        this.shard = shard;
        this.oldestInput = oldestInput;
    }

    /** Is always false in a shard of small values, or of values of similar sizes. */
    boolean mayReplaceLargeValue(int cellLength) {
        return cellLength < maxReplacementBytes;
    }

    /** {@code cellLength} is 0 for a tombstone. Keys ascend, and the caller is in a read epoch. */
    long estimateRemovedBytes(SortedCursor entry, long hash, int cellLength) {
        // The epoch keeps only the runs of the current view from being freed.
        Run[] runs = shard.view.runs();
        for (int index = runs.length - 1; index >= 0 && runs[index] != oldestInput && !shard.isDeleted; index--) {
            if (runs[index].hasLargeSample(entry, hash)) {
                long byteCount = readSampledBytes(runs[index], entry, hash, (long) MIN_SIZE_RATIO * cellLength);
                if (byteCount > 0) {
                    return byteCount;
                }
            }
        }
        return 0;
    }

    private long readSampledBytes(Run run, SortedCursor entry, long hash, long minCellLength) {
        int offset = entry.getKeyOffset();
        byte[] key = Arrays.copyOfRange(entry.getKeyArray(), offset, offset + entry.getKeyLength());
        RunCursor cursor = cursorsByRun.computeIfAbsent(run, RunCursor::openCursor);
        try {
            return cursor.seekKey(key)
                            && cursor.raiseReclaimedExpiry(run.getReclaimedExpiry())
                                    .isPresent()
                            && cursor.getCellLength() >= minCellLength
                    ? (long) run.getSampleWeight(cursor, hash) * cursor.getCellLength()
                    : 0;
        } catch (StoreException exception) {
            if (!exception.isCorruption()) {
                throw exception;
            }
            // An estimate must not fail a flush. The scrub or a lookup reports the damage.
            cursorsByRun.remove(run);
            return 0;
        }
    }
}
