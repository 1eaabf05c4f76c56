package io.keylane.engine.collection;

import io.keylane.api.serialization.ByteReader;
import io.keylane.engine.cache.StateCache;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.format.Entries;
import io.keylane.protocol.format.EntryCursor;
import io.keylane.protocol.format.StorageKeys;
import io.keylane.stateclient.StateClient;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The {@link CollectionView}s of a task, whose loaded ranges share a byte budget.
 *
 * <p>The state cache has no key order, so the writes to a state are also recorded here, from the first time that the
 * task reads it in order. A state that is only read by key costs one array lookup per write.
 *
 * <p>Thread ownership: the task's loop.
 */
public final class CollectionCache {
    private static final int MIN_SCAN_ENTRY_COUNT = 16;

    /** A scan continues beyond the requested range, where later requests tend to end, so a narrow range must not make it large. */
    private static final int FIRST_BOUNDED_SCAN_ENTRY_COUNT = 128;

    private static final int MAX_SCAN_ENTRY_COUNT = 16_384;
    private static final int PAGE_AVERAGE_WEIGHT = 64;

    /** Limits the first scans of an attempt, before the size of collections is known. */
    private static final int INITIAL_PAGE_BYTES = 64 << 10;

    private static final int MIN_SCAN_BYTES = 8 << 10;
    private static final int MAX_SCAN_BYTES = 1 << 20;

    /** A first scan may return this multiple of the average page, and a later one this multiple of its predecessor. */
    private static final int FIRST_SCAN_FACTOR = 4;

    private static final int NEXT_SCAN_FACTOR = 8;

    /** Bounds the entries of a scan by its bytes, because small entries grow most when they are decoded. */
    private static final int SCAN_BYTES_PER_ENTRY = MAX_SCAN_BYTES / MAX_SCAN_ENTRY_COUNT;

    private final StateCache stateCache;
    private final ScanBudget scanBudget;
    private final StateClient client;
    private final long budgetBytes;
    private final Map<CollectionId, CollectionView> views = new HashMap<>();

    /** Includes each view that may be unloaded. One that was read since it joined gets a second chance. */
    private final ArrayDeque<CollectionView> evictionQueue = new ArrayDeque<>();

    private final List<CollectionView> writtenViews = new ArrayList<>();

    /** Indexed by the first byte of a storage key, which only state ids above 126 share. */
    private final boolean[] isTracked = new boolean[256];

    private final ByteReader keyReader = new ByteReader(KeyRange.FIRST_KEY);
    private CheckpointId completed;

    /** One checkpoint behind {@code completed}, so that a scan need not wait until a replica has applied that. */
    private CheckpointId floor;

    private long loadedBytes;
    private long scaledAveragePageBytes = INITIAL_PAGE_BYTES * PAGE_AVERAGE_WEIGHT;
    private boolean keepsExpiredEntries;

    public CollectionCache(
            StateCache stateCache, StateClient client, CheckpointId parent, long budgetBytes, ScanBudget scanBudget) {
        this.scanBudget = scanBudget;
        this.stateCache = stateCache;
        this.client = client;
        this.budgetBytes = budgetBytes;
        completed = parent;
        floor = parent;
    }

    /** Must receive each entry that the state cache receives. */
    public void recordWrite(int shard, long epoch, byte[] bytes, int entryOffset, int length) {
        if (isTracked(bytes[Entries.getKeyOffset(bytes, entryOffset)])) {
            EntryCursor entry = new EntryCursor();
            entry.readEntry(new ByteReader(bytes, entryOffset, length));
            recordTrackedWrite(shard, epoch, bytes, entry);
        }
    }

    /** Returns whether {@link #recordWrite} keeps a copy of an entry whose storage key starts with {@code firstKeyByte}. */
    public boolean isTracked(byte firstKeyByte) {
        return isTracked[firstKeyByte & 0xff];
    }

    /** Replaces {@link #recordWrite} for the deletes of all entries of a collection. */
    public void recordClear(CollectionId id, long epoch) {
        CollectionView view = getView(id);
        if (!view.hasRecentWrites()) {
            writtenViews.add(view);
        }
        changeView(view, () -> view.recordClear(epoch));
    }

    public ScanBudget getScanBudget() {
        return scanBudget;
    }

    /**
     * Starts to load a collection of which nothing is known, if the {@link ScanBudget} allows that. Returns the expected size of
     * its first scan, or 0 if it is loaded.
     */
    long prefetchEntries(CollectionId id, KeyRange range, boolean isDescending, int entryCount) {
        CollectionView view = getView(id);
        if (view.isLoaded()) {
            return 0;
        }
        if (scanBudget.hasFreeBytes()) {
            startScan(view, range, isDescending, entryCount, 0);
        } else {
            removeIfUnused(view);
        }
        return scaledAveragePageBytes / PAGE_AVERAGE_WEIGHT;
    }

    public void completeCheckpoint(CheckpointId checkpoint) {
        floor = completed;
        completed = checkpoint;
        writtenViews.removeIf(view -> {
            view.releaseWrites(floor.epoch());
            removeIfUnused(view);
            return !view.hasRecentWrites();
        });
    }

    /** Returns the size of the loaded ranges. The epochs' budgets bound the recent writes. */
    public long getLoadedBytes() {
        return loadedBytes;
    }

    /** The caller must load the view, or write to it, before the cache changes. */
    CollectionView getView(CollectionId id) {
        int firstByte = id.prefix[0] & 0xff;
        if (!isTracked[firstByte]) {
            isTracked[firstByte] = true;
            floor = completed;
            stateCache.forEachUncommittedEntry((entryShard, epoch, bytes, entry) -> {
                if (bytes[entry.getKeyOffset()] == id.prefix[0]) {
                    recordTrackedWrite(entryShard, epoch, bytes, entry);
                }
            });
        }
        return views.computeIfAbsent(id, CollectionView::new);
    }

    /**
     * Loads entries from where a reader of {@code range} starts, which is not loaded. No scan may be outstanding.
     *
     * @param knownPageBytes the size of an earlier page of the collection, or 0
     */
    void startScan(CollectionView view, KeyRange range, boolean isDescending, int entryCount, int knownPageBytes) {
        int previousEntryCount =
                view.ranges.getPreviousScanEntryCount(view.ranges.getGap(range, isDescending), isDescending);
        boolean isSequential = previousEntryCount > 0;
        if (view.getByteCount() > getMaxViewBytes() / 2) {
            changeView(view, view::unloadEntries);
        }
        int neededCount =
                range.hasFarBound(isDescending) ? Math.min(entryCount, FIRST_BOUNDED_SCAN_ENTRY_COUNT) : entryCount;
        int grownCount = Math.max(MIN_SCAN_ENTRY_COUNT, 2 * previousEntryCount);
        long expectedBytes = Math.max(
                FIRST_SCAN_FACTOR * scaledAveragePageBytes / PAGE_AVERAGE_WEIGHT,
                NEXT_SCAN_FACTOR * (long) Math.max(knownPageBytes, isSequential ? view.pageBytes : 0));
        int maxBytes = (int) Math.max(MIN_SCAN_BYTES, Math.min(MAX_SCAN_BYTES, expectedBytes));
        int maxEntryCount = Math.min(Math.max(grownCount, neededCount), maxBytes / SCAN_BYTES_PER_ENTRY);
        // A page has at least one entry, however large that is.
        long reservedBytes =
                Math.max(maxBytes, knownPageBytes) + (long) maxEntryCount * CollectionView.ENTRY_OVERHEAD_BYTES;
        sendScan(view, view.ranges.getGap(range, isDescending), isDescending, maxEntryCount, maxBytes, reservedBytes);
    }

    /** Extends the loaded range of a {@link StoredQueue}, which has its own budget. No scan may be outstanding. */
    void scanNextPage(CollectionView view, int entryCount) {
        sendScan(view, new KeyRange(view.ranges.getLoadedPrefixEnd(), KeyRange.END_KEY), false, entryCount, 0, 0);
    }

    private void sendScan(
            CollectionView view, KeyRange gap, boolean isDescending, int entryCount, int maxBytes, long reservedBytes) {
        scanBudget.addScanBytes(reservedBytes);
        view.isScanning = true;
        KeyRange storageKeys = gap.addPrefix(view.id.prefix);
        client.scanEntries(
                view.id.shard,
                floor,
                storageKeys.fromKey(),
                storageKeys.toKey(),
                entryCount,
                maxBytes,
                isDescending,
                (page, isLast) -> {
                    scanBudget.addScanBytes(-reservedBytes);
                    view.isPageOversized = page.length > 2 * reservedBytes;
                    changeView(view, () -> view.addPage(gap, isDescending, entryCount, page, isLast));
                    handlePage(view, page);
                    scanBudget.admitWaiters();
                });
    }

    /** Makes {@code change} to the loaded range of {@code view}, and counts its bytes. */
    void changeView(CollectionView view, Runnable change) {
        loadedBytes -= view.getByteCount();
        change.run();
        loadedBytes += view.getByteCount();
    }

    private void handlePage(CollectionView view, byte[] page) {
        view.isScanning = false;
        view.pageBytes = page.length;
        view.scannedBytes += page.length;
        if (view.changeListener == null) {
            scaledAveragePageBytes += page.length - scaledAveragePageBytes / PAGE_AVERAGE_WEIGHT;
        }
        if (!view.isQueued && view.changeListener == null) {
            view.isQueued = true;
            evictionQueue.addLast(view);
        }
        Runnable listener = view.scanListener;
        view.scanListener = null;
        // The reader takes its entries before they can be unloaded, so it makes progress with any budget.
        if (listener != null) {
            listener.run();
        }
        finishChange(view);
    }

    private void recordTrackedWrite(int shard, long epoch, byte[] bytes, EntryCursor entry) {
        StorageKeys.skipStatePrefix(keyReader.reset(bytes, entry.getKeyOffset(), entry.getKeyLength()));
        int keyOffset = keyReader.getPosition();
        CollectionView view =
                getView(new CollectionId(shard, Arrays.copyOfRange(bytes, entry.getKeyOffset(), keyOffset)));
        if (!view.hasRecentWrites()) {
            writtenViews.add(view);
        }
        loadedBytes -= view.getByteCount();
        view.recordWrite(
                Arrays.copyOfRange(bytes, keyOffset, entry.getCellOffset()), Cell.copyCell(bytes, entry), epoch);
        view.trimEntries(getMaxViewBytes());
        loadedBytes += view.getByteCount();
        finishChange(view);
    }

    private void finishChange(CollectionView changedView) {
        if (changedView.changeListener != null) {
            changedView.changeListener.run();
        }
        while (loadedBytes > budgetBytes && !evictionQueue.isEmpty()) {
            CollectionView view = evictionQueue.removeFirst();
            if (view.wasRead) {
                view.wasRead = false;
                evictionQueue.addLast(view);
                continue;
            }
            view.isQueued = false;
            if (!view.isScanning) {
                changeView(view, view::unloadEntries);
                removeIfUnused(view);
            }
        }
    }

    private void removeIfUnused(CollectionView view) {
        if (!view.isLoaded() && !view.hasRecentWrites() && view.changeListener == null) {
            // An unloaded view may still be in the eviction queue when a new one has replaced it.
            views.remove(view.id, view);
        }
    }

    private long getMaxViewBytes() {
        return budgetBytes / 2;
    }

    /** After the end of bounded input, a timer may see an entry as expired that a later timer of its key reads. */
    public void keepExpiredEntries() {
        keepsExpiredEntries = true;
    }

    boolean keepsExpiredEntries() {
        return keepsExpiredEntries;
    }
}
