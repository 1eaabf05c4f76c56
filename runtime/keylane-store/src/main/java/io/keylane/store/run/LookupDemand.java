package io.keylane.store.run;

/**
 * Sampled counts of the lookups that reach the runs of one shard, by key class. They outlast merges, and decay with the
 * store's lookups instead of with time, so they mean the same at any rate. They are hints, so races are harmless.
 */
public final class LookupDemand {
    /** A prime, so that the sample does not follow a repeating order of states in the batches. */
    public static final int SAMPLING_INTERVAL = 17;

    /** Dropping a tombstone saves about an eighth of what avoiding a block read does. */
    private static final int MERGE_QUERY_SAMPLING_MASK = 127;

    private static final int SURGE_WINDOW_LOOKUP_COUNT = 48;
    private static final float MIN_SURGE_FACTOR = 4;

    /** After a surge, the key classes of the whole store have the weight of this many of the shard's own samples. */
    private static final float STORE_WEIGHT_COUNT = 16;

    final float[] absentCounts = new float[Section.KEY_CLASS_COUNT];
    final float[] presentCounts = new float[Section.KEY_CLASS_COUNT];

    final float[] mergeCounts = new float[Section.KEY_CLASS_COUNT];
    /** All lookups so far, in steps of {@link #SAMPLING_INTERVAL}. */
    final long[] totalCounts = new long[Section.KEY_CLASS_COUNT];

    private long lookupCount;
    /** The lookups of the shard and of the store at the start of the window of {@link #followSurge}. */
    private long windowStartCount;

    private long storeWindowStartCount;

    /** Counts a lookup, and returns whether it is sampled. */
    boolean drawSample() {
        return lookupCount++ % SAMPLING_INTERVAL == 0;
    }

    void countSampledLookup(byte[] key, int offset, int length, boolean isPresent) {
        int keyClass = Section.getKeyClass(key, offset, length);
        (isPresent ? presentCounts : absentCounts)[keyClass]++;
        totalCounts[keyClass] += SAMPLING_INTERVAL;
    }

    /** Counts the query with which a merge decides whether a key needs a tombstone. */
    public void countMergeQuery(byte[] key, int offset, int length, long hash) {
        if ((hash & MERGE_QUERY_SAMPLING_MASK) == 0) {
            mergeCounts[Section.getKeyClass(key, offset, length)]++;
        }
    }

    public long getTotalCount() {
        return lookupCount;
    }

    /** Adds the counts and lookups of {@code shardDemand}. */
    public void addDemand(LookupDemand shardDemand) {
        lookupCount += shardDemand.lookupCount;
        addLookups(shardDemand, 1);
    }

    /**
     * Raises the counts at once if the shard's share of the latest lookups is far above its share of the counts, as after
     * the failure of another replica. Returns whether it has.
     *
     * @param storeDemand the sum over all shards
     */
    public boolean followSurge(LookupDemand storeDemand) {
        long windowCount = lookupCount - windowStartCount;
        long storeWindowCount = storeDemand.lookupCount - storeWindowStartCount;
        float storeCount = storeDemand.sumCounts();
        float ownCount = sumCounts();
        float surgeCount = storeCount * windowCount / Math.max(1, Math.max(windowCount, storeWindowCount));
        boolean isSurge = surgeCount >= MIN_SURGE_FACTOR * Math.max(1, ownCount);
        // A window that began in a quiet period would dilute a later surge.
        if (windowCount >= SURGE_WINDOW_LOOKUP_COUNT || !isSurge) {
            windowStartCount += windowCount;
            storeWindowStartCount += storeWindowCount;
        }
        if (windowCount < SURGE_WINDOW_LOOKUP_COUNT || !isSurge) {
            return false;
        }
        float factor = surgeCount / (ownCount + STORE_WEIGHT_COUNT);
        scaleCounts(factor);
        addLookups(storeDemand, factor * STORE_WEIGHT_COUNT / storeCount);
        return true;
    }

    private void addLookups(LookupDemand source, float factor) {
        for (int keyClass = 0; keyClass < Section.KEY_CLASS_COUNT; keyClass++) {
            absentCounts[keyClass] += factor * source.absentCounts[keyClass];
            presentCounts[keyClass] += factor * source.presentCounts[keyClass];
        }
    }

    /** Raises each count of lookups to at least {@code factor} times that of {@code storeDemand}. */
    public void raiseCounts(LookupDemand storeDemand, float factor) {
        for (int keyClass = 0; keyClass < Section.KEY_CLASS_COUNT; keyClass++) {
            absentCounts[keyClass] = Math.max(absentCounts[keyClass], factor * storeDemand.absentCounts[keyClass]);
            presentCounts[keyClass] = Math.max(presentCounts[keyClass], factor * storeDemand.presentCounts[keyClass]);
        }
    }

    public void scaleCounts(float factor) {
        for (int keyClass = 0; keyClass < Section.KEY_CLASS_COUNT; keyClass++) {
            absentCounts[keyClass] *= factor;
            presentCounts[keyClass] *= factor;
            mergeCounts[keyClass] *= factor;
        }
    }

    public float sumCounts() {
        float sum = 0;
        for (int keyClass = 0; keyClass < Section.KEY_CLASS_COUNT; keyClass++) {
            sum += absentCounts[keyClass] + presentCounts[keyClass] + mergeCounts[keyClass];
        }
        return sum;
    }
}
