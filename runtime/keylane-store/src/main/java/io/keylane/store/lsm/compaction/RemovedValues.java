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
 * Estimates the size of the large values that the tombstones of a new run hide. It reads only keys that an older run's
 * {@link KeySample} has because of their size, so removals of small values cost no read. Not thread-safe.
 */
final class RemovedValues {
    private final Shard shard;
    private final @Nullable Run oldestInput;
    private final IdentityHashMap<Run, RunCursor> cursorsByRun = new IdentityHashMap<>();

    /** {@code oldestInput} is null for a flush, which all runs of {@code shard} precede. */
    RemovedValues(Shard shard, @Nullable Run oldestInput) {
        this.shard = shard;
        this.oldestInput = oldestInput;
    }

    /** Returns the bytes for which the tombstone of {@code entry} stands. Keys ascend, and the caller is in a read epoch. */
    long estimateRemovedBytes(SortedCursor entry, long hash) {
        // The epoch keeps only the runs of the current view from being freed.
        Run[] runs = shard.view.runs();
        for (int index = runs.length - 1; index >= 0 && runs[index] != oldestInput && !shard.isDeleted; index--) {
            if (runs[index].hasLargeSample(entry, hash)) {
                long byteCount = readSampledBytes(runs[index], entry, hash);
                if (byteCount > 0) {
                    return byteCount;
                }
            }
        }
        return 0;
    }

    private long readSampledBytes(Run run, SortedCursor entry, long hash) {
        int offset = entry.getKeyOffset();
        byte[] key = Arrays.copyOfRange(entry.getKeyArray(), offset, offset + entry.getKeyLength());
        RunCursor cursor = cursorsByRun.computeIfAbsent(run, RunCursor::openCursor);
        try {
            return cursor.seekKey(key)
                            && cursor.raiseReclaimedExpiry(run.getReclaimedExpiry())
                                    .isPresent()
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
