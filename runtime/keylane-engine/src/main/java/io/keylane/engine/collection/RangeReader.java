package io.keylane.engine.collection;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Visits the live entries of a collection in order, over as many scans as that takes. The collection must not change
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
    private byte[] nextKey;
    private int neededCount;

    /** The size of the last page that this reader has waited for. */
    private int pageBytes;

    private record Visit(long watermark, ScanBudget.Reservation reservation, Runnable onComplete) {}

    public RangeReader(CollectionCache cache, CollectionId id, byte[] fromKey, int neededCount, Visitor visitor) {
        this.cache = cache;
        this.id = id;
        this.nextKey = fromKey;
        this.neededCount = neededCount;
        this.visitor = visitor;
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
            cache.changeView(view, () -> view.resetRange(null));
        }
        if (!view.isScanning && !hasReservedPage && !visit.reservation().isAdmitted()) {
            return awaitAdmission(visit);
        }
        visit.reservation().addScannedBytes(view.scannedBytes);
        view.scannedBytes = 0;
        if (view.droppedExpiry <= watermark && view.reachesKey(nextKey)) {
            visitLoadedEntries(view, watermark);
        }
        if (neededCount == 0) {
            view.wasRead = true;
            return true;
        }
        if (!view.isScanning) {
            if (!visit.reservation().isAdmitted()) {
                return awaitAdmission(visit);
            }
            // Most collections fit into a first page, after which no read of them needs storage.
            cache.startScan(
                    view,
                    view.isLoaded() || pageBytes > 0 ? nextKey : CollectionView.FIRST_KEY,
                    neededCount,
                    pageBytes);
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

    private void visitLoadedEntries(CollectionView view, long watermark) {
        List<byte[]> expiredKeys = new ArrayList<>();
        long maxExpiry = view.droppedExpiry;
        for (Map.Entry<byte[], Cell> entry :
                (nextKey.length == 0 ? view.entries : view.entries.tailMap(nextKey)).entrySet()) {
            if (!entry.getValue().isLive(watermark)) {
                expiredKeys.add(entry.getKey());
                maxExpiry = Math.max(maxExpiry, entry.getValue().expiry());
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
        byte[] toKey = view.getToKey();
        if (toKey == null) {
            neededCount = 0;
        } else {
            nextKey = toKey;
        }
    }
}
