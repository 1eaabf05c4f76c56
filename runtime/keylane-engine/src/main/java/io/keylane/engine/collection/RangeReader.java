package io.keylane.engine.collection;

import io.keylane.protocol.format.TaggedExpiry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;

/**
 * Visits the live entries of a range in either order, over as many scans as that takes. The collection must not change
 * meanwhile, so the caller must own its key.
 */
public final class RangeReader {
    /** Receives entries. */
    public interface Visitor {
        /** Returns how many more entries it needs. It must not call the {@link CollectionCache}. */
        int visitEntry(byte[] key, Cell cell);
    }

    private final CollectionCache cache;
    private final CollectionId id;
    private final Visitor visitor;
    private final boolean isDescending;
    private KeyRange unvisitedRange;
    private int neededCount;

    /** The size of the last page that this reader has waited for. */
    private int pageBytes;

    private record Visit(long watermark, ScanBudget.Reservation reservation, Runnable onComplete) {}

    public RangeReader(
            CollectionCache cache,
            CollectionId id,
            KeyRange range,
            boolean isDescending,
            int neededCount,
            Visitor visitor) {
        this.cache = cache;
        this.id = id;
        this.unvisitedRange = range;
        this.isDescending = isDescending;
        this.neededCount = range.isEmpty() ? 0 : neededCount;
        this.visitor = visitor;
    }

    /** Returns the result of {@link CollectionCache#prefetchEntries}. The caller need not own the key. */
    public long prefetchEntries() {
        return neededCount == 0 ? 0 : cache.prefetchEntries(id, unvisitedRange, isDescending, neededCount);
    }

    /**
     * Returns true if the visit is complete. Otherwise {@code onComplete} runs later, once it is. The visitor must add what it
     * keeps to {@code reservation}.
     */
    public boolean readEntries(long watermark, ScanBudget.Reservation reservation, Runnable onComplete) {
        reservation.register();
        return neededCount == 0 || continueReading(new Visit(watermark, reservation, onComplete), false);
    }

    /** {@code hasReservedPage} is true if the loaded entries are those for which a scan had reserved memory. */
    private boolean continueReading(Visit visit, boolean hasReservedPage) {
        long watermark = visit.watermark();
        CollectionView view = cache.getView(id);
        if (view.droppedExpiry > watermark && !view.isScanning) {
            cache.changeView(view, view::unloadEntries);
        }
        if (!view.isScanning && !hasReservedPage && !visit.reservation().isAdmitted()) {
            return awaitAdmission(visit);
        }
        visit.reservation().addScannedBytes(view.scannedBytes);
        view.scannedBytes = 0;
        unvisitedRange = view.skipEmptyPrefix(unvisitedRange, watermark);
        if (unvisitedRange.isEmpty()) {
            neededCount = 0;
        } else {
            KeyRange loaded = view.ranges.findLoadedPart(unvisitedRange, isDescending);
            if (view.droppedExpiry <= watermark && loaded != null) {
                visitLoadedEntries(view, loaded, watermark);
            }
        }
        if (neededCount == 0) {
            view.wasRead = true;
            return true;
        }
        if (!view.isScanning) {
            if (!visit.reservation().isAdmitted()) {
                return awaitAdmission(visit);
            }
            cache.startScan(view, unvisitedRange, isDescending, neededCount, pageBytes);
        }
        view.scanListener = () -> {
            pageBytes = view.pageBytes;
            resumeReading(visit, !view.isPageOversized);
        };
        return false;
    }

    private boolean awaitAdmission(Visit visit) {
        visit.reservation().awaitAdmission(() -> resumeReading(visit, false));
        return false;
    }

    private void resumeReading(Visit visit, boolean hasReservedPage) {
        if (continueReading(visit, hasReservedPage)) {
            visit.onComplete().run();
        }
    }

    private void visitLoadedEntries(CollectionView view, KeyRange loaded, long watermark) {
        List<byte[]> expiredKeys = new ArrayList<>();
        long maxExpiry = view.droppedExpiry;
        NavigableMap<byte[], Cell> entries = loaded.selectEntries(view.entries);
        for (Map.Entry<byte[], Cell> entry : (isDescending ? entries.descendingMap() : entries).entrySet()) {
            if (!entry.getValue().isLive(watermark)) {
                expiredKeys.add(entry.getKey());
                maxExpiry = Math.max(
                        maxExpiry, TaggedExpiry.getTime(entry.getValue().expiry()));
                continue;
            }
            neededCount = visitor.visitEntry(entry.getKey(), entry.getValue());
            if (neededCount == 0) {
                break;
            }
        }
        // Until the input ends, the watermark of a key never decreases, so only a later clearing needs these entries.
        if (!expiredKeys.isEmpty() && !cache.keepsExpiredEntries()) {
            view.droppedExpiry = maxExpiry;
            cache.changeView(view, () -> expiredKeys.forEach(key -> view.setEntry(key, null)));
        }
        unvisitedRange = isDescending
                ? new KeyRange(unvisitedRange.fromKey(), loaded.fromKey())
                : new KeyRange(loaded.toKey(), unvisitedRange.toKey());
        if (unvisitedRange.isEmpty()) {
            neededCount = 0;
        }
    }
}
