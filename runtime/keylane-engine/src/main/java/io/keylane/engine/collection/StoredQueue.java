package io.keylane.engine.collection;

import org.jspecify.annotations.Nullable;

/**
 * The keys of a collection as a priority queue, whose first part stays loaded. A key that was taken returns only if it
 * is written again.
 */
public final class StoredQueue {
    private static final int FIRST_SCAN_ENTRY_COUNT = 128;
    private static final int SCAN_ENTRY_COUNT = 1024;

    private final CollectionCache cache;
    private final CollectionView view;
    private final long budgetBytes;

    /** Starts to load. {@code onChange} runs after each write and each page, and must not call this object. */
    public StoredQueue(CollectionCache cache, int shard, byte[] prefix, long budgetBytes, Runnable onChange) {
        this.cache = cache;
        this.budgetBytes = budgetBytes;
        view = cache.getView(new CollectionId(shard, prefix));
        view.changeListener = onChange;
        cache.scanNextPage(view, FIRST_SCAN_ENTRY_COUNT);
    }

    /** Returns the first key, or null if there is none or it is not loaded yet. */
    public byte @Nullable [] peekKey() {
        cache.changeView(view, () -> view.trimEntries(budgetBytes));
        if (!view.isScanning && !isFullyLoaded() && (view.entries.isEmpty() || view.getByteCount() < budgetBytes / 4)) {
            cache.scanNextPage(view, SCAN_ENTRY_COUNT);
        }
        return view.entries.isEmpty() ? null : view.entries.firstKey();
    }

    public void takeKey(byte[] key) {
        cache.changeView(view, () -> view.setEntry(key, null));
    }

    /** Returns whether all keys were taken. */
    public boolean isExhausted() {
        return view.entries.isEmpty() && isFullyLoaded();
    }

    private boolean isFullyLoaded() {
        return view.ranges.getLoadedPrefixEnd() == KeyRange.END_KEY;
    }
}
