package io.keylane.store.lsm.read;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.state.State;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.format.Entries;
import io.keylane.store.ScanRange;
import io.keylane.store.StateStore;
import io.keylane.store.key.CursorMerger;
import io.keylane.store.key.Keys;
import io.keylane.store.key.SortedCursor;
import io.keylane.store.lsm.core.Shard;
import io.keylane.store.run.Run;
import java.util.Arrays;

/** Implements {@link StateStore#searchKeys}. */
public final class KeySearcher {
    private KeySearcher() {}

    /** The caller is in a read epoch. */
    public static boolean searchKeys(
            Shard shard,
            ScanRange range,
            CheckpointId changedAfter,
            StateStore.KeyPredicate predicate,
            ByteWriter entries) {
        byte[] toKey = range.toKey();
        CursorMerger merger = new CursorMerger(
                RangeScanner.openCursors(shard, range.fromKey(), toKey, runs -> selectNewerRuns(runs, changedAfter)));
        int startSize = entries.getSize();
        int examinedCount = 0;
        for (SortedCursor entry = merger.findNext();
                entry != null && (toKey.length == 0 || entry.compareKeyTo(toKey, 0, toKey.length) < 0);
                entry = merger.findNext()) {
            boolean isMatch = entry.isPresent()
                    && predicate.testKey(entry.getKeyArray(), entry.getKeyOffset(), entry.getKeyLength());
            if (isMatch) {
                Entries.writeKey(entries, entry.getKeyArray(), entry.getKeyOffset(), entry.getKeyLength());
                Entries.writeCell(entries, Keys.EMPTY, 0, 0, State.NO_EXPIRY);
            }
            if (range.isPageFull(++examinedCount, entries.getSize() - startSize)) {
                if (!isMatch) {
                    Entries.writeKey(entries, entry.getKeyArray(), entry.getKeyOffset(), entry.getKeyLength());
                    Entries.writeAbsentCell(entries);
                }
                return false;
            }
        }
        return true;
    }

    private static Run[] selectNewerRuns(Run[] runs, CheckpointId changedAfter) {
        int runCount = runs.length;
        while (runCount > 0 && !runs[runCount - 1].mayHaveChangesAfter(changedAfter)) {
            runCount--;
        }
        return Arrays.copyOf(runs, runCount);
    }
}
