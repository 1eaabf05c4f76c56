package io.keylane.store.memory;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.store.key.KeyHasher;
import io.keylane.store.key.SortedCursor;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.LongPredicate;

/**
 * Caches cells by owner and key, in one {@link CacheBucket} per page, without any object per entry. Linear hashing adds
 * or removes one bucket at a time, so the cache can trade pages with filters and indexes.
 *
 * <p>Callers are in a read epoch and hold this object's monitor, once for a whole batch.
 */
public final class EntryCache {
    public static final int NO_OWNER = 0;

    private static final int CACHE_LINE_BYTES = 64;

    private final PagePool pool;
    private final KeyHasher hasher;
    private final CacheBucket bucket;
    private final CacheBucket otherBucket;
    private final IntArrayList pages = new IntArrayList();
    private int maxPageCount;
    private long ghostHitCount;

    /** Consumes the results of prefetching loads, which the compiler would otherwise remove. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSink;

    /** {@code hasher} gives the hashes that callers pass. */
    public EntryCache(PagePool pool, KeyHasher hasher) {
        this.pool = pool;
        this.hasher = hasher;
        bucket = new CacheBucket(pool);
        otherBucket = new CacheBucket(pool);
    }

    public long getUsedBytes() {
        return (long) pages.size() * pool.getPageBytes();
    }

    /** Returns the misses since the last call that a cache of about twice the size would have saved. */
    public long takeGhostHitCount() {
        long count = ghostHitCount;
        ghostHitCount = 0;
        return count;
    }

    /** Sets the size to which insertions may grow the cache. Returns false if it has freed a page and is still larger. */
    public boolean tryLimitSize(long maxBytes) {
        maxPageCount = (int) (maxBytes / pool.getPageBytes());
        if (pages.size() > maxPageCount) {
            int page = pages.popInt();
            if (!pages.isEmpty()) {
                moveEntries(page, pages.getInt(getParentIndex(pages.size())), hash -> true);
            }
            pool.freePage(page);
        }
        return pages.size() <= maxPageCount;
    }

    /** Overlaps the cache misses of the lookups of the first {@code count} hashes. */
    public void prefetchBuckets(long[] hashes, int count) {
        long sum = 0;
        int[] entryOffsets = new int[count];
        for (int index = 0; index < count && !pages.isEmpty(); index++) {
            sum += loadTwoLines(hashes[index], 0);
        }
        for (int index = 0; index < count && !pages.isEmpty(); index++) {
            bucket.moveToPage(pages.getInt(getBucketIndex(hashes[index])));
            entryOffsets[index] = bucket.findEntryOffset((char) hashes[index]);
        }
        for (int index = 0; index < count && !pages.isEmpty(); index++) {
            sum += loadTwoLines(hashes[index], entryOffsets[index]);
        }
        prefetchSink = sum;
    }

    private int loadTwoLines(long hash, int offset) {
        int page = pages.getInt(getBucketIndex(hash));
        int start = pool.getSlabOffset(page);
        return pool.getSlab(page).get(start + offset)
                + pool.getSlab(page).get(start + ((offset + CACHE_LINE_BYTES) & (pool.getPageBytes() - 1)));
    }

    /** Appends the key's cell, and returns whether the cache has it. */
    public boolean readCell(int owner, long hash, byte[] key, int keyOffset, int keyLength, ByteWriter cells) {
        int index = findEntry(owner, hash, key, keyOffset, keyLength);
        if (index >= 0) {
            bucket.readCell(index, cells);
        }
        return index >= 0;
    }

    /** Does nothing if the cache has the key, or the entry is too large. */
    public void addCell(
            int owner,
            long hash,
            byte[] key,
            int keyOffset,
            int keyLength,
            byte[] cell,
            int cellOffset,
            int cellLength) {
        if (!bucket.canHoldEntry(keyLength, cellLength) || findEntry(owner, hash, key, keyOffset, keyLength) >= 0) {
            return;
        }
        if (pages.size() < maxPageCount && (pages.isEmpty() || !bucket.hasRoom(keyLength, cellLength))) {
            addBucket();
        }
        if (!pages.isEmpty()) {
            bucket.moveToPage(pages.getInt(getBucketIndex(hash)));
            int index = bucket.addEntry((char) hash, owner, key, keyOffset, keyLength, cell, cellOffset, cellLength);
            ghostHitCount += bucket.promoteIfGhost(index) ? 1 : 0;
        }
    }

    /** Replaces the cell of the current key of {@code entry}, if the cache has that key. */
    public void updateCell(int owner, long hash, SortedCursor entry) {
        int index = findEntry(owner, hash, entry.getKeyArray(), entry.getKeyOffset(), entry.getKeyLength());
        if (index >= 0) {
            bucket.replaceCell(index, entry.getCellArray(), entry.getCellOffset(), entry.getCellLength());
        }
    }

    private int findEntry(int owner, long hash, byte[] key, int keyOffset, int keyLength) {
        if (pages.isEmpty()) {
            return -1;
        }
        bucket.moveToPage(pages.getInt(getBucketIndex(hash)));
        return bucket.findEntry((char) hash, owner, key, keyOffset, keyLength);
    }

    private void addBucket() {
        int page = pool.tryAllocatePage();
        if (page == PagePool.NO_PAGE) {
            return;
        }
        int index = pages.size();
        pages.add(page);
        bucket.moveToPage(page);
        bucket.clearPage();
        if (index > 0) {
            moveEntries(pages.getInt(getParentIndex(index)), page, hash -> getBucketIndex(hash) == index);
        }
    }

    private void moveEntries(int sourcePage, int targetPage, LongPredicate selector) {
        bucket.moveToPage(sourcePage);
        otherBucket.moveToPage(targetPage);
        bucket.moveEntries(otherBucket, hasher, selector);
    }

    private int getBucketIndex(long hash) {
        int index = (int) (hash >>> Integer.SIZE) & (2 * Integer.highestOneBit(pages.size()) - 1);
        return index < pages.size() ? index : getParentIndex(index);
    }

    /** Returns the bucket that holds the keys of bucket {@code index} while that does not exist. */
    private static int getParentIndex(int index) {
        return index - Integer.highestOneBit(index);
    }
}
