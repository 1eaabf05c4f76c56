package io.keylane.protocol.format;

/**
 * A cell's expiry field that holds a time and the number of TTL changes that preceded the write; see {@code TtlHistory}. Such fields
 * take a range of values that lies over 200 million years ahead.
 */
public final class TaggedExpiry {
    public static final int MAX_CHANGE_COUNT = 1023;

    private static final int TIME_BITS = 50;
    private static final int RANGE_BITS = 60;
    private static final long RANGE_PREFIX = 6;

    private TaggedExpiry() {}

    public static boolean isTagged(long field) {
        return field >> RANGE_BITS == RANGE_PREFIX;
    }

    /** Returns whether {@code timeMillis} is within about 17,000 years of 1970. */
    public static boolean canEncode(long timeMillis) {
        return extendSign(timeMillis) == timeMillis;
    }

    /** Requires {@link #canEncode}, and a {@code changeCount} of at most {@link #MAX_CHANGE_COUNT}. */
    public static long encodeField(long timeMillis, int changeCount) {
        return RANGE_PREFIX << RANGE_BITS | (long) changeCount << TIME_BITS | (timeMillis & ((1L << TIME_BITS) - 1));
    }

    /** Returns the untagged field for {@code timeMillis}. A time within the tagged range becomes the end of that range. */
    public static long encodeUntaggedField(long timeMillis) {
        return isTagged(timeMillis) ? (RANGE_PREFIX + 1) << RANGE_BITS : timeMillis;
    }

    /** Returns the time of any field. Storage may reclaim the cell at that watermark. */
    public static long getTime(long field) {
        return isTagged(field) ? extendSign(field) : field;
    }

    /** Returns 0 for an untagged field. */
    public static int getChangeCount(long field) {
        return isTagged(field) ? (int) (field >> TIME_BITS) & MAX_CHANGE_COUNT : 0;
    }

    private static long extendSign(long bits) {
        return bits << (Long.SIZE - TIME_BITS) >> (Long.SIZE - TIME_BITS);
    }
}
