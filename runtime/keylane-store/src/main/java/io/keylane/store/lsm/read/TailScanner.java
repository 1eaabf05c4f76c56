package io.keylane.store.lsm.read;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.state.PageRequest;
import io.keylane.store.ScanRange;
import io.keylane.store.key.CursorMerger;
import io.keylane.store.key.SortedCursor;
import io.keylane.store.lsm.core.Shard;
import io.keylane.store.lsm.core.ShardView;
import io.keylane.store.memtable.Memtable;
import io.keylane.store.run.Run;
import io.keylane.store.run.RunKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/**
 * Reads the last page of a range with forward cursors. The indexes of the memtables and runs give a key shortly before the range's
 * end, so the cost does not depend on the size of the range.
 */
final class TailScanner {
    /** Converts a page size to a first number of blocks. */
    private static final int ENTRIES_PER_BLOCK = 64;

    private static final int MAX_STRIDE = 1 << 16;

    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record SizedKey(byte[] key, int entryBytes) {}

    private TailScanner() {}

    /** Returns whether the range has no earlier entries. The caller is in a read epoch. */
    static boolean scanTail(Shard shard, ScanRange range, ByteWriter entries) {
        byte[] pageStart = findPageStart(shard, range);
        int startSize = entries.getSize();
        // Unlimited, because the page must reach the end even if a segment has been applied meanwhile.
        var page = new ScanRange(
                pageStart, range.toKey(), Integer.MAX_VALUE, Integer.MAX_VALUE, range.largeCellAdmission());
        if (!RangeScanner.scanShard(shard, page, entries)) {
            entries.truncate(startSize);
            return false;
        }
        return Arrays.equals(pageStart, range.fromKey());
    }

    private static byte[] findPageStart(Shard shard, ScanRange range) {
        int entryCount = 0;
        int byteCount = 0;
        byte[] toKey = range.toKey();
        int stride = Math.min(MAX_STRIDE, range.maxEntryCount());
        while (Arrays.compareUnsigned(range.fromKey(), toKey) < 0) {
            byte[] fromKey = findEarlierKey(shard.getReadableView(), range.fromKey(), toKey, stride);
            List<SizedKey> keys = listKeys(shard, fromKey, toKey);
            for (int index = keys.size() - 1; index >= 0; index--) {
                if (range.isPageFull(entryCount++, byteCount)) {
                    return PageRequest.computeNextKey(keys.get(index).key());
                }
                byteCount += keys.get(index).entryBytes();
            }
            toKey = fromKey;
            stride = Math.min(MAX_STRIDE, 2 * stride);
        }
        return range.fromKey();
    }

    /** Returns a key from {@code minKey} up to {@code toKey}, after which no source has many more than {@code stride} entries below {@code toKey}. */
    private static byte[] findEarlierKey(ShardView view, byte[] minKey, byte[] toKey, int stride) {
        List<byte[]> candidates = new ArrayList<>(List.of(minKey));
        for (Memtable memtable : view.memtables()) {
            candidates.add(memtable.findEarlierKey(minKey, toKey, stride));
        }
        for (Run run : view.runs()) {
            candidates.add(RunKeys.findEarlierKey(run, toKey, 1 + stride / ENTRIES_PER_BLOCK));
        }
        return Collections.max(candidates, Arrays::compareUnsigned);
    }

    private static List<SizedKey> listKeys(Shard shard, byte[] fromKey, byte[] toKey) {
        List<SizedKey> keys = new ArrayList<>();
        CursorMerger merger = new CursorMerger(RangeScanner.openCursors(shard, fromKey, toKey));
        for (SortedCursor entry = merger.findNext();
                entry != null && entry.compareKeyTo(toKey, 0, toKey.length) < 0;
                entry = merger.findNext()) {
            if (entry.isPresent()) {
                byte[] key = Arrays.copyOfRange(
                        entry.getKeyArray(), entry.getKeyOffset(), entry.getKeyOffset() + entry.getKeyLength());
                keys.add(new SizedKey(key, key.length + entry.getCellLength()));
            }
        }
        return keys;
    }
}
