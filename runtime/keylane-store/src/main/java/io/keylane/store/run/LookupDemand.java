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

    final float[] absentCounts = new float[Section.KEY_CLASS_COUNT];
    final float[] presentCounts = new float[Section.KEY_CLASS_COUNT];

    final float[] mergeCounts = new float[Section.KEY_CLASS_COUNT];
    /** All lookups so far, in steps of {@link #SAMPLING_INTERVAL}. */
    final long[] totalCounts = new long[Section.KEY_CLASS_COUNT];

    private int lookupsUntilSample;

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
