package io.keylane.store.lsm.transfer;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.message.RunMessage.DigestScope;
import io.keylane.protocol.message.RunMessage.RunSummary;
import io.keylane.store.PageDigest;
import io.keylane.store.key.CursorMerger;
import io.keylane.store.key.KeyHasher;
import io.keylane.store.key.Keys;
import io.keylane.store.key.SortedCursor;
import io.keylane.store.run.Run;
import io.keylane.store.run.RunCursor;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Computes the digest of a snapshot within a {@link DigestScope}, in pages. Not thread-safe.
 *
 * <p>The result of a read depends only on the skipped runs, the key's newest entry in the other runs, and the number of
 * skipped runs that are older than that entry. The digest is a sum over exactly these. It omits a deleted or expired entry
 * that hides nothing in the skipped runs, because a replica may have dropped it.
 */
final class RunDigest {
    private final KeyHasher storeHasher;
    private final DigestScope scope;
    private final long expiryLimit;

    /** Oldest first. The first {@code baseCount} end at or before the scope's base. */
    private final List<RunCursor> skippedRuns = new ArrayList<>();

    /** For each other run, the number of older skipped runs. */
    private final Map<Run, Integer> olderCounts = new HashMap<>();

    private final List<RunCursor> sources;
    private final CursorMerger merger;
    private int baseCount;
    private long checksumSum;
    private long reportedBytes;
    private byte[] nextKey;

    /** The caller is in a read epoch, as for {@link #digestPage}. {@code runs} and their {@code summaries} are oldest first. */
    RunDigest(
            KeyHasher storeHasher,
            List<Run> runs,
            List<RunSummary> summaries,
            DigestScope scope,
            long expiryLimit,
            byte[] fromKey) {
        this.storeHasher = storeHasher;
        this.scope = scope;
        this.expiryLimit = expiryLimit;
        nextKey = fromKey;
        Map<Run, Long> expiries = new HashMap<>();
        List<Run> readRuns = new ArrayList<>();
        long sharedRunsHash = 0;
        for (int index = 0; index < runs.size(); index++) {
            Run run = runs.get(index);
            RunSummary summary = summaries.get(index);
            long expiry = Math.max(expiryLimit, summary.reclaimedExpiry());
            if (!summary.end().isAfter(scope.base()) && scope.base().isAfter(CheckpointId.INITIAL)) {
                baseCount++;
                skipRun(run, expiry);
            } else if (scope.sharedHashes().contains(summary.contentHash())) {
                sharedRunsHash =
                        HashCommon.murmurHash3(HashCommon.murmurHash3(sharedRunsHash + summary.contentHash()) + expiry);
                skipRun(run, expiry);
            } else {
                olderCounts.put(run, skippedRuns.size());
                expiries.put(run, expiry);
                readRuns.add(0, run);
            }
        }
        sources = fromKey.length == 0
                ? readRuns.stream().map(RunCursor::openCursor).toList()
                : RunCursor.openCursors(readRuns.toArray(new Run[0]), fromKey, Keys.EMPTY);
        sources.forEach(cursor -> cursor.raiseReclaimedExpiry(Objects.requireNonNull(expiries.get(cursor.getRun()))));
        merger = new CursorMerger(sources);
        checksumSum = fromKey.length == 0 ? sharedRunsHash : 0;
    }

    private void skipRun(Run run, long expiry) {
        RunCursor cursor = RunCursor.openCursor(run);
        cursor.raiseReclaimedExpiry(expiry);
        skippedRuns.add(cursor);
    }

    boolean isContinuedBy(DigestScope otherScope, long otherExpiryLimit, byte[] fromKey) {
        return scope.equals(otherScope) && expiryLimit == otherExpiryLimit && Arrays.equals(nextKey, fromKey);
    }

    PageDigest digestPage(int maxBytes) {
        nextKey = Keys.EMPTY;
        long workBytes = 0;
        for (SortedCursor entry = merger.findNext(); entry != null; entry = merger.findNext()) {
            workBytes += addEntry((RunCursor) entry);
            if (workBytes >= maxBytes) {
                // The successor of a key is that key with a zero byte appended.
                nextKey = Arrays.copyOf(copyKey(entry), entry.getKeyLength() + 1);
                break;
            }
        }
        long blockBytes = sumBlockBytes(sources) + sumBlockBytes(skippedRuns);
        PageDigest page = new PageDigest(checksumSum, nextKey, blockBytes - reportedBytes);
        checksumSum = 0;
        reportedBytes = blockBytes;
        return page;
    }

    /** Returns the bytes of the entry and of its lookups. */
    private long addEntry(RunCursor entry) {
        int olderCount = Objects.requireNonNull(olderCounts.get(entry.getRun()));
        long hash = new KeyHasher((long) olderCount - baseCount)
                .hashKey(entry.getKeyArray(), entry.getKeyOffset(), entry.getKeyLength());
        long workBytes = (long) entry.getKeyLength() + entry.getCellLength();
        if (entry.isPresent()) {
            entry.loadValue();
            checksumSum +=
                    new KeyHasher(hash).hashKey(entry.getCellArray(), entry.getCellOffset(), entry.getCellLength());
        } else if (olderCount > 0) {
            workBytes -= sumBlockBytes(skippedRuns);
            checksumSum += mayHideEntry(copyKey(entry), olderCount) ? hash : 0;
            workBytes += sumBlockBytes(skippedRuns);
        }
        return workBytes;
    }

    private boolean mayHideEntry(byte[] key, int olderCount) {
        long hash = storeHasher.hashKey(key, 0, key.length);
        for (int index = olderCount - 1; index >= 0; index--) {
            RunCursor older = skippedRuns.get(index);
            if (older.getRun().mayContainKey(key, 0, key.length, hash)) {
                if (!scope.readsSkippedRuns()) {
                    return true;
                } else if (older.seekKey(key)) {
                    return older.isPresent();
                }
            }
        }
        return false;
    }

    private static byte[] copyKey(SortedCursor entry) {
        return Arrays.copyOfRange(
                entry.getKeyArray(), entry.getKeyOffset(), entry.getKeyOffset() + entry.getKeyLength());
    }

    private static long sumBlockBytes(List<RunCursor> cursors) {
        long byteCount = 0;
        for (RunCursor cursor : cursors) {
            byteCount += cursor.getBlockBytes();
        }
        return byteCount;
    }
}
