package io.keylane.store.memtable;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;

/**
 * The buckets of a chained hash table, whose links are in the entries. An insertion therefore neither probes nor reads
 * a key. Each bucket also has a Bloom filter of its chain, so most lookups of absent keys read no entry.
 *
 * <pre>
 * bucket: filter (32 bits), address of the newest entry (32 bits)
 * </pre>
 *
 * One thread writes, and any thread reads without a lock.
 */
final class HashIndex {
    private static final VarHandle BUCKET = MethodHandles.arrayElementVarHandle(long[].class);
    private static final long FILTER_MASK = -1L << Integer.SIZE;
    private static final int MIN_BUCKET_COUNT = 8;
    private static final int PLANNED_CHAIN_LENGTH = 3;
    private static final int MAX_CHAIN_LENGTH = 4;
    private static final int GROWTH_FACTOR = 4;

    private HashIndex() {}

    /** Returns a power of two. */
    static int planBucketCount(int entryCount) {
        return Integer.highestOneBit(Math.max(MIN_BUCKET_COUNT, 2 * (entryCount / PLANNED_CHAIN_LENGTH)));
    }

    /**
     * Returns {@code buckets}, or a larger table if {@code entryCount} entries need one. Readers may be following the
     * links, so they do not change: the new buckets share the chain of the bucket that they replace.
     */
    static long[] ensureCapacity(long[] buckets, int entryCount) {
        if (entryCount / MAX_CHAIN_LENGTH <= buckets.length) {
            return buckets;
        }
        long[] newBuckets = new long[Math.max(GROWTH_FACTOR * buckets.length, planBucketCount(entryCount))];
        for (int start = 0; start < newBuckets.length; start += buckets.length) {
            System.arraycopy(buckets, 0, newBuckets, start, buckets.length);
        }
        return newBuckets;
    }

    /** Returns the link for a new entry with {@code hash}. */
    static int getChainHead(long[] buckets, long hash) {
        return (int) buckets[getBucketIndex(buckets, hash)];
    }

    /** Publishes an entry whose link is the {@link #getChainHead head} of its chain. */
    static void addEntry(long[] buckets, long hash, int address) {
        int index = getBucketIndex(buckets, hash);
        BUCKET.setRelease(buckets, index, (buckets[index] & FILTER_MASK) | getFilterBits(hash) | address);
    }

    /** Returns the newest entry of the chain that may hold {@code hash}, or {@link EntryArena#ABSENT}. */
    static int findChain(long[] buckets, long hash) {
        long bucket = (long) BUCKET.getAcquire(buckets, getBucketIndex(buckets, hash));
        return (getFilterBits(hash) & ~bucket) == 0 ? (int) bucket : EntryArena.ABSENT;
    }

    private static int getBucketIndex(long[] buckets, long hash) {
        return (int) (hash >>> Integer.SIZE) & (buckets.length - 1);
    }

    private static long getFilterBits(long hash) {
        int bits = (int) hash;
        return (long) (1 << bits | 1 << (bits >>> 5) | 1 << (bits >>> 10)) << Integer.SIZE;
    }
}
