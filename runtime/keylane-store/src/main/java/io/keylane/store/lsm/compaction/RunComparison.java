package io.keylane.store.lsm.compaction;

import io.keylane.store.key.CursorMerger;
import io.keylane.store.key.KeyHasher;
import io.keylane.store.key.SortedCursor;
import io.keylane.store.run.Run;
import io.keylane.store.run.RunCursor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Checks, in steps, that a copied run gives each read the same result as the local runs that it would
 * replace. Otherwise one replica's wrong entry would reach all three, where no scrub could find it. Not thread-safe.
 */
public final class RunComparison {
    public enum Result {
        UNFINISHED,
        EQUAL,
        DIFFERENT,
        /** The comparison would cost more than the local work, or cannot continue. */
        UNVERIFIED
    }

    /** Without filters in memory, each dropped tombstone costs a device read per older run. */
    private static final int KEYS_PER_LOOKUP = 64;

    private static final int INITIAL_LOOKUP_COUNT = 16;

    private final KeyHasher hasher;
    private final long reclaimedExpiry;

    private final List<SortedCursor> localSources;
    private final @Nullable SortedCursor copiedEntries;
    private @Nullable CursorMerger localEntries;
    private @Nullable SortedCursor nextLocal;
    private @Nullable SortedCursor nextCopied;
    private long comparedKeyCount;
    private long lookupCount;

    /**
     * Reads nothing yet. The caller keeps all runs allocated during each step.
     *
     * @param copiedRun null if it has no entry
     * @param reclaimedExpiry the watermark that applies to the newest local entries, and so to the copied run
     */
    public RunComparison(KeyHasher hasher, List<Run> localRuns, @Nullable Run copiedRun, long reclaimedExpiry) {

        this.hasher = hasher;

        this.reclaimedExpiry = reclaimedExpiry;
        localSources = new ArrayList<>(localRuns.stream().map(Run::openCursor).toList());
        copiedEntries = copiedRun == null ? null : copiedRun.openCursor().raiseReclaimedExpiry(reclaimedExpiry);
    }

    /** Either side may lack deleted and reclaimed entries that hide nothing in {@code olderRuns}. */
    public Result compareNextKeys(int keyCount, List<Run> olderRuns) {
        CursorMerger merger = localEntries == null ? openLocalEntries() : localEntries;
        for (int index = 0; index < keyCount; index++) {
            int order = compareKeys(nextLocal, nextCopied);
            SortedCursor first = order <= 0 ? nextLocal : nextCopied;
            if (first == null) {
                return Result.EQUAL;
            }
            boolean isEqual = (order == 0 && nextCopied != null)
                    ? haveEqualValues(first, nextCopied)
                    : !first.isPresent() && !hasValue(olderRuns, first);
            if (!isEqual) {
                return Result.DIFFERENT;
            }
            if (lookupCount > INITIAL_LOOKUP_COUNT + ++comparedKeyCount / KEYS_PER_LOOKUP) {
                return Result.UNVERIFIED;
            }
            nextLocal = order <= 0 ? merger.findNext() : nextLocal;
            nextCopied = order >= 0 ? findNextCopied() : nextCopied;
        }
        return Result.UNFINISHED;
    }

    private CursorMerger openLocalEntries() {
        localSources.forEach(source -> source.raiseReclaimedExpiry(reclaimedExpiry));
        CursorMerger merger = new CursorMerger(localSources);
        localEntries = merger;
        nextLocal = merger.findNext();
        nextCopied = findNextCopied();
        return merger;
    }

    private @Nullable SortedCursor findNextCopied() {
        return copiedEntries != null && copiedEntries.advance() ? copiedEntries : null;
    }

    /** Null follows all keys. */
    private static int compareKeys(@Nullable SortedCursor left, @Nullable SortedCursor right) {
        return left == null || right == null
                ? Boolean.compare(left == null, right == null)
                : left.compareKeyTo(right.getKeyArray(), right.getKeyOffset(), right.getKeyLength());
    }

    private static boolean haveEqualValues(SortedCursor left, SortedCursor right) {
        boolean isLeftPresent = left.isPresent();
        boolean isRightPresent = right.isPresent();
        if (!isLeftPresent || !isRightPresent) {
            return isLeftPresent == isRightPresent;
        }
        left.loadValue();
        right.loadValue();
        return Arrays.equals(
                left.getCellArray(),
                left.getCellOffset(),
                left.getCellOffset() + left.getCellLength(),
                right.getCellArray(),
                right.getCellOffset(),
                right.getCellOffset() + right.getCellLength());
    }

    private boolean hasValue(List<Run> runs, SortedCursor entry) {
        long hash = hasher.hashKey(entry.getKeyArray(), entry.getKeyOffset(), entry.getKeyLength());
        List<Run> candidates = new ArrayList<>();
        for (Run run : runs) {
            if (run.mayContainKey(entry.getKeyArray(), entry.getKeyOffset(), entry.getKeyLength(), hash)) {
                candidates.add(run);
            }
        }
        if (candidates.isEmpty()) {
            return false;
        }
        lookupCount++;
        byte[] key = Arrays.copyOfRange(
                entry.getKeyArray(), entry.getKeyOffset(), entry.getKeyOffset() + entry.getKeyLength());
        List<RunCursor> cursors = RunCursor.openCursors(candidates.toArray(new Run[0]), key, key);
        cursors.forEach(cursor -> cursor.raiseReclaimedExpiry(
                Math.max(reclaimedExpiry, cursor.getRun().getReclaimedExpiry())));
        SortedCursor found = new CursorMerger(cursors).findNext();
        return found != null && compareKeys(found, entry) == 0 && found.isPresent();
    }
}
