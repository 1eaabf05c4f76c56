package io.keylane.chaos.check;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The times at which each output partition delivered scores. Thread-safe. */
public final class OutputGaps {
    private final List<LongArrayList> arrivalsByPartition;

    public OutputGaps(int partitionCount) {
        arrivalsByPartition =
                Stream.generate(LongArrayList::new).limit(partitionCount).toList();
    }

    public synchronized void addArrival(int partition, long epochMillis) {
        arrivalsByPartition.get(partition).add(epochMillis);
    }

    /**
     * Returns the longest gap of any partition that ends after {@code startEpochMillis} and starts before
     * {@code endEpochMillis}, in its full length. A gap that is still open counts up to {@code nowEpochMillis}.
     */
    public synchronized long findLongestGapMillis(long startEpochMillis, long endEpochMillis, long nowEpochMillis) {
        long longestMillis = 0;
        for (LongArrayList arrivals : arrivalsByPartition) {
            long gapEnd = nowEpochMillis;
            for (int index = arrivals.size() - 1; index >= -1 && gapEnd > startEpochMillis; index--) {
                long gapStart = index >= 0 ? arrivals.getLong(index) : startEpochMillis;
                if (gapStart < endEpochMillis) {
                    longestMillis = Math.max(longestMillis, gapEnd - gapStart);
                }
                gapEnd = gapStart;
            }
        }
        return longestMillis;
    }
}
