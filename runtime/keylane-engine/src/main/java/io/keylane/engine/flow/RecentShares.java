package io.keylane.engine.flow;

import java.util.Arrays;

/** The shares of several streams in their recent bytes. Counts decay with volume, so no clock is needed. */
final class RecentShares {
    private final long[] byteCounts;
    private long totalBytes;

    RecentShares(int streamCount) {
        byteCounts = new long[streamCount];
    }

    /** Halves all counts until their sum is at most {@code maxTotalBytes}. */
    void addBytes(int streamIndex, long byteCount, long maxTotalBytes) {
        while (totalBytes > maxTotalBytes) {
            Arrays.setAll(byteCounts, index -> byteCounts[index] / 2);
            totalBytes = Arrays.stream(byteCounts).sum();
        }
        byteCounts[streamIndex] += byteCount;
        totalBytes += byteCount;
    }

    /** Returns the share that the stream would have after {@code furtherBytes} more of its own; 0 without any bytes. */
    double computeShare(int streamIndex, long furtherBytes) {
        return (double) (byteCounts[streamIndex] + furtherBytes) / Math.max(1, totalBytes + furtherBytes);
    }
}
