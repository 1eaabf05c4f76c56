package io.keylane.store.run;

import java.util.Arrays;

/**
 * Sampled counts of the lookups that reach the runs of one shard, by key class. They outlast merges, and decay with the
 * store's lookups instead of with time, so they mean the same at any rate. They are hints, so races are harmless.
 */
public final class LookupDemand {
    /** A prime, so that the sample does not follow a repeating order of states in the batches. */
    public static final int SAMPLING_INTERVAL = 17;

    /** Dropping a tombstone saves about an eighth of what avoiding a block read does. */
    private static final int MERGE_QUERY_SAMPLING_MASK = 127;

    private static final int SURGE_WINDOW_LOOKUP_COUNT = 16 * SAMPLING_INTERVAL;
    private static final float MIN_SURGE_FACTOR = 4;

    final float[] absentCounts = new float[Section.KEY_CLASS_COUNT];
    final float[] presentCounts = new float[Section.KEY_CLASS_COUNT];

    final float[] mergeCounts = new float[Section.KEY_CLASS_COUNT];
    /** All lookups so far, in steps of {@link #SAMPLING_INTERVAL}. */
    final long[] totalCounts = new long[Section.KEY_CLASS_COUNT];

    private int lookupsUntilSample;
    /** The lookups of the shard and of the store at the start of the window of {@link #followSurge}. */
    private long windowStartCount;

    private long storeWindowStartCount;

    /** Returns whether the next lookup is sampled. */
    boolean drawSample() {
        boolean isSampled = --lookupsUntilSample <= 0;
        if (isSampled) {
            lookupsUntilSample = SAMPLING_INTERVAL;
        }
        return isSampled;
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
        return Arrays.stream(totalCounts).sum();
    }

    /**
     * Raises the counts at once if the shard's share of the latest lookups is far above its share of the counts, as after
     * the failure of another replica. Returns whether it has.
     *
     * @param storeTotalCount the sum of {@link #getTotalCount} over all shards
     * @param storeCount the sum of {@link #sumCounts} over all shards
     */
    public boolean followSurge(long storeTotalCount, float storeCount) {
        long windowCount = getTotalCount() - windowStartCount;
        if (windowCount < SURGE_WINDOW_LOOKUP_COUNT) {
            return false;
        }
        float share = (float) windowCount / (float) Math.max(windowCount, storeTotalCount - storeWindowStartCount);
        windowStartCount += windowCount;
        storeWindowStartCount = storeTotalCount;
        float factor = share * storeCount / Math.max(1, sumCounts());
        if (factor >= MIN_SURGE_FACTOR) {
            scaleCounts(factor);
        }
        return factor >= MIN_SURGE_FACTOR;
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
