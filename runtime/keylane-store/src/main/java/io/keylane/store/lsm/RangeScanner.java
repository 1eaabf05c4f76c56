package io.keylane.store.lsm;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.protocol.format.Entries;
import io.keylane.store.ScanRange;
import io.keylane.store.key.CursorMerger;
import io.keylane.store.key.SortedCursor;
import io.keylane.store.memtable.Memtable;
import io.keylane.store.run.RunCursor;
import java.util.ArrayList;
import java.util.List;

/** Reads one page of a range from the memtables and runs of a view. */
final class RangeScanner {
    private RangeScanner() {}

    /** Returns whether the range has no more entries. The caller is in a read epoch. */
    static boolean scanPage(ShardView view, ScanRange range, ByteWriter entries) {
        List<SortedCursor> sources = new ArrayList<>();
        for (Memtable memtable : view.memtables()) {
            sources.add(memtable.openCursor(range.fromKey(), range.toKey()));
        }
        sources.addAll(RunCursor.openCursors(view.runs(), range.fromKey(), range.toKey()));
        CursorMerger merger = new CursorMerger(sources);
        byte[] toKey = range.toKey();
        int startSize = entries.getSize();
        int entryCount = 0;
        for (SortedCursor entry = merger.findNext(); entry != null; entry = merger.findNext()) {
            if (toKey.length > 0 && entry.compareKeyTo(toKey, 0, toKey.length) >= 0) {
                break;
            }
            if (!entry.isTombstone()) {
                if (range.isPageFull(entryCount++, entries.getSize() - startSize)) {
                    return false;
                }
                Entries.writeKey(entries, entry.getKeyArray(), entry.getKeyOffset(), entry.getKeyLength());
                entries.writeBytes(entry.getCellArray(), entry.getCellOffset(), entry.getCellLength());
            }
        }
        return true;
    }
}
