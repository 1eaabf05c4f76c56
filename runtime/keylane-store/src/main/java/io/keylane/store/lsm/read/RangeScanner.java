package io.keylane.store.lsm.read;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.protocol.format.Entries;
import io.keylane.store.ScanRange;
import io.keylane.store.key.CursorMerger;
import io.keylane.store.key.SortedCursor;
import io.keylane.store.lsm.core.Shard;
import io.keylane.store.lsm.core.ShardView;
import io.keylane.store.memtable.Memtable;
import io.keylane.store.run.Run;
import io.keylane.store.run.RunCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;

/** Reads one page of a range from the memtables and runs of a view. */
public final class RangeScanner {
    private RangeScanner() {}

    /** Returns whether the range has no more entries. The caller is in a read epoch, as for the next method. */
    public static boolean scanShard(Shard shard, ScanRange range, ByteWriter entries) {
        return range.isTail()
                ? TailScanner.scanTail(shard, range, entries)
                : scanPage(openCursors(shard, range.fromKey(), range.toKey()), range, entries);
    }

    static List<SortedCursor> openCursors(Shard shard, byte[] fromKey, byte[] toKey) {
        return openCursors(shard, fromKey, toKey, runs -> runs);
    }

    static List<SortedCursor> openCursors(Shard shard, byte[] fromKey, byte[] toKey, UnaryOperator<Run[]> runSelector) {
        long reclaimedExpiry = shard.position.watermark();
        ShardView view = shard.getReadableView();
        List<SortedCursor> sources = new ArrayList<>();
        for (Memtable memtable : view.memtables()) {
            reclaimedExpiry = Math.max(reclaimedExpiry, memtable.getReclaimedExpiry());
            sources.add(memtable.openCursor(fromKey, toKey).raiseReclaimedExpiry(reclaimedExpiry));
        }
        for (RunCursor cursor : RunCursor.openCursors(runSelector.apply(view.runs()), fromKey, toKey)) {
            sources.add(cursor.raiseReclaimedExpiry(
                    Math.max(reclaimedExpiry, cursor.getRun().getReclaimedExpiry())));
        }
        return sources;
    }

    public static boolean scanRuns(
            Run[] runs, ToLongFunction<Run> reclaimedExpiries, ScanRange range, ByteWriter entries) {
        List<RunCursor> cursors = RunCursor.openCursors(runs, range.fromKey(), range.toKey());
        cursors.forEach(cursor -> cursor.raiseReclaimedExpiry(reclaimedExpiries.applyAsLong(cursor.getRun())));
        return scanPage(cursors, range, entries);
    }

    private static boolean scanPage(List<? extends SortedCursor> sources, ScanRange range, ByteWriter entries) {
        CursorMerger merger = new CursorMerger(sources);
        byte[] toKey = range.toKey();
        int startSize = entries.getSize();
        int entryCount = 0;
        for (SortedCursor entry = merger.findNext(); entry != null; entry = merger.findNext()) {
            if (toKey.length > 0 && entry.compareKeyTo(toKey, 0, toKey.length) >= 0) {
                break;
            }
            if (entry.isPresent()) {
                if (range.isPageFull(entryCount++, entries.getSize() - startSize)
                        || !range.tryAdmitCell(entry.getCellLength())) {
                    return false;
                }
                if (!range.omitsValues()) {
                    entry.loadValue();
                }
                Entries.writeKey(entries, entry.getKeyArray(), entry.getKeyOffset(), entry.getKeyLength());
                range.appendCell(entries, entry.getCellArray(), entry.getCellOffset(), entry.getCellLength());
            }
        }
        return true;
    }
}
