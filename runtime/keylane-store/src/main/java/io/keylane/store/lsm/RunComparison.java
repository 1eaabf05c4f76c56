package io.keylane.store.lsm;

import io.keylane.protocol.format.EntryCursor;
import io.keylane.store.key.CursorMerger;
import io.keylane.store.key.KeyHasher;
import io.keylane.store.key.SortedCursor;
import io.keylane.store.run.Run;
import io.keylane.store.run.RunCursor;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Checks, in steps, that a copied run gives each read the same result as the local runs that it would replace. Otherwise
 * one replica's wrong entry would reach all three, where no scrub could find it. Not thread-safe.
 */
final class RunComparison {
    enum Result {
        UNFINISHED,
        EQUAL,
        DIFFERENT
    }

    /** Without filters in memory, each dropped tombstone would cost a device read per older run. Later ones are trusted. */
    private static final int MAX_LOOKUP_COUNT = 4;

    private final KeyHasher hasher;
    /** The highest committed watermark that the runs record. A later attempt may commit a lower one. */
    private final long runWatermark;

    private final CursorMerger localEntries;
    private final CursorMerger copiedEntries;
    private @Nullable SortedCursor nextLocal;
    private @Nullable SortedCursor nextCopied;
    private int lookupCount;

    /** The caller keeps all runs allocated until the last step. */
    RunComparison(KeyHasher hasher, List<Run> localRuns, Run copiedRun) {
        this.hasher = hasher;
        runWatermark = localRuns.stream()
                .mapToLong(run -> run.getStatistics().endWatermark())
                .reduce(copiedRun.getStatistics().endWatermark(), Math::max);
        localEntries = new CursorMerger(localRuns.stream().map(Run::openCursor).toList());
        copiedEntries = new CursorMerger(List.of(copiedRun.openCursor()));
        nextLocal = localEntries.findNext();
        nextCopied = copiedEntries.findNext();
    }

    /** Either side may lack entries that are expired at {@code reclaimedExpiry} or {@code runWatermark}, and tombstones that hide nothing in {@code olderRuns}. */
    Result compareNextKeys(int keyCount, List<Run> olderRuns, long reclaimedExpiry) {
        long watermark = Math.max(runWatermark, reclaimedExpiry);
        for (int index = 0; index < keyCount; index++) {
            int order = compareKeys(nextLocal, nextCopied);
            SortedCursor first = order <= 0 ? nextLocal : nextCopied;
            if (first == null) {
                return Result.EQUAL;
            }
            boolean isEqual = (order == 0 && nextCopied != null)
                    ? haveEqualValues(first, nextCopied, watermark)
                    : !isLive(first, watermark) && !hasLiveValue(olderRuns, first, watermark);
            if (!isEqual) {
                return Result.DIFFERENT;
            }
            nextLocal = order <= 0 ? localEntries.findNext() : nextLocal;
            nextCopied = order >= 0 ? copiedEntries.findNext() : nextCopied;
        }
        return Result.UNFINISHED;
    }

    /** Null follows all keys. */
    private static int compareKeys(@Nullable SortedCursor left, @Nullable SortedCursor right) {
        return left == null || right == null
                ? Boolean.compare(left == null, right == null)
                : left.compareKeyTo(right.getKeyArray(), right.getKeyOffset(), right.getKeyLength());
    }

    private static boolean haveEqualValues(SortedCursor left, SortedCursor right, long watermark) {
        return Arrays.equals(
                        left.getCellArray(),
                        left.getCellOffset(),
                        left.getCellOffset() + left.getCellLength(),
                        right.getCellArray(),
                        right.getCellOffset(),
                        right.getCellOffset() + right.getCellLength())
                || (!isLive(left, watermark) && !isLive(right, watermark));
    }

    private static boolean isLive(SortedCursor entry, long watermark) {
        return !entry.isTombstone() && EntryCursor.isUnexpired(entry.getExpiry(), watermark);
    }

    private boolean hasLiveValue(List<Run> runs, SortedCursor entry, long watermark) {
        if (lookupCount == MAX_LOOKUP_COUNT) {
            return false;
        }
        byte[] key = Arrays.copyOfRange(
                entry.getKeyArray(), entry.getKeyOffset(), entry.getKeyOffset() + entry.getKeyLength());
        long hash = hasher.hashKey(key, 0, key.length);
        Run[] candidates = runs.stream()
                .filter(run -> run.mayContainKey(key, 0, key.length, hash))
                .toArray(Run[]::new);
        lookupCount += candidates.length > 0 ? 1 : 0;
        SortedCursor found = new CursorMerger(RunCursor.openCursors(candidates, key, key)).findNext();
        return found != null && compareKeys(found, entry) == 0 && isLive(found, watermark);
    }
}
