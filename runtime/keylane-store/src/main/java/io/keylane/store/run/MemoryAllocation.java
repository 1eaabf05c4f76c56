package io.keylane.store.run;

/**
 * Divides one memory budget among requests, by the reads that they save per byte. All requests are made twice: they are
 * counted, and after {@link #setLimits} they are decided. Not thread-safe.
 */
final class MemoryAllocation {
    /** A rank is the exponent and three mantissa bits of the saved reads per byte. */
    private static final int RANK_SHIFT = 20;

    /** Memory that is in use counts this much more, so that noise in the samples does not cause reloads. */
    private static final float RESIDENT_PREFERENCE = 1.4f;

    private final long[] bytesByRank = new long[1 << (Integer.SIZE - 1 - RANK_SHIFT)];
    private boolean isDeciding;
    private int lowestRank;

    /** What remains for the requests of {@code lowestRank}, which fit only in part. */
    private long remainingBytes;

    /** Returns whether the request is granted, which is always true while requests are counted. */
    boolean requestBytes(long byteCount, float savedReadCount, boolean isResident) {
        int rank = toRank(savedReadCount * (isResident ? RESIDENT_PREFERENCE : 1) / Math.max(1, byteCount));
        if (!isDeciding) {
            bytesByRank[rank] += byteCount;
            return true;
        }
        if (rank == lowestRank && byteCount <= remainingBytes) {
            remainingBytes -= byteCount;
            return true;
        }
        return rank > lowestRank;
    }

    /** Requests that save less than {@code minReadsPerByte} are granted only up to a total of {@code maxIdleBytes}. */
    void setLimits(long maxBytes, float minReadsPerByte, long maxIdleBytes) {
        long grantedBytes = 0;
        for (lowestRank = bytesByRank.length - 1; ; grantedBytes += bytesByRank[lowestRank--]) {
            remainingBytes =
                    Math.max(0, (lowestRank < toRank(minReadsPerByte) ? maxIdleBytes : maxBytes) - grantedBytes);
            if (lowestRank == 0 || bytesByRank[lowestRank] > remainingBytes) {
                break;
            }
        }
        isDeciding = true;
    }

    /** Returns the reads that one more byte would save. */
    float getMarginalReadsPerByte() {
        return Float.intBitsToFloat(lowestRank << RANK_SHIFT);
    }

    private static int toRank(float readsPerByte) {
        return readsPerByte > 0 ? Float.floatToRawIntBits(readsPerByte) >>> RANK_SHIFT : 0;
    }
}
