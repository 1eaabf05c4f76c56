package io.keylane.store.disk.linux;

/**
 * Decides when a read from the device also loads its whole extent into the page cache. Data that fits must return to
 * the cache quickly after a restart or an eviction. With far more data, a load costs as much as 20 reads and only
 * evicts a newer extent. Selecting every n-th read favors the extents that are read most. Thread-safe.
 */
final class CacheAdmission {
    private static final int FREQUENT_LOAD_INTERVAL = 16;
    private static final int RARE_LOAD_INTERVAL = 4096;

    /** About 128 MB a second. */
    private static final long MIN_LOAD_GAP_MILLIS = 2;

    private static final long EVICTION_MEMORY_MILLIS = 60_000;
    private static final double MIN_FITTING_HIT_RATIO = 0.9;
    private static final long MAX_COUNTED_READS = 1 << 20;

    private long cachedReadCount;
    private long deviceReadCount;
    private long readCountSinceLoad;
    private long loadTimeMillis;
    private long evictionTimeMillis;
    private boolean isBypassed;

    CacheAdmission(long nowMillis) {
        loadTimeMillis = nowMillis - MIN_LOAD_GAP_MILLIS;
        evictionTimeMillis = nowMillis - EVICTION_MEMORY_MILLIS;
    }

    /** While {@code newIsBypassed}, the data is known not to fit. */
    synchronized void setBypassed(boolean newIsBypassed) {
        isBypassed = newIsBypassed;
    }

    synchronized void recordEviction(long nowMillis) {
        evictionTimeMillis = nowMillis;
    }

    /** Returns whether the data that is read may fit in the page cache. */
    synchronized boolean mayDataFit(long nowMillis) {
        return (!isBypassed && nowMillis - evictionTimeMillis >= EVICTION_MEMORY_MILLIS)
                || cachedReadCount >= MIN_FITTING_HIT_RATIO * (double) (cachedReadCount + deviceReadCount);
    }

    /** Counts the reads of a batch, and returns whether to load the extent of one that went to the device. */
    synchronized boolean recordReads(int cachedCount, int deviceCount, long nowMillis) {
        cachedReadCount += cachedCount;
        deviceReadCount += deviceCount;
        readCountSinceLoad += deviceCount;
        if (cachedReadCount + deviceReadCount > MAX_COUNTED_READS) {
            cachedReadCount /= 2;
            deviceReadCount /= 2;
        }
        if (deviceCount == 0
                || readCountSinceLoad < (mayDataFit(nowMillis) ? FREQUENT_LOAD_INTERVAL : RARE_LOAD_INTERVAL)
                || nowMillis - loadTimeMillis < MIN_LOAD_GAP_MILLIS) {
            return false;
        }
        readCountSinceLoad = 0;
        loadTimeMillis = nowMillis;
        return true;
    }
}
