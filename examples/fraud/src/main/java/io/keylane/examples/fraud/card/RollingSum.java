package io.keylane.examples.fraud.card;

import io.keylane.api.serialization.Unmodified;
import java.util.Arrays;

/**
 * A sum over the most recent time buckets of a card's clock. Most cards use few buckets, so only those are stored.
 *
 * @param buckets pairs of a bucket's age (0 for the bucket of the clock) and its sum
 */
record RollingSum(@Unmodified long[] buckets) {
    static final RollingSum EMPTY = new RollingSum(new long[0]);

    /** The size and number of the buckets. */
    record Range(long bucketMillis, int bucketCount) {}

    /** Moves the clock from {@code oldClock} to {@code newClock}, and adds {@code value} at {@code eventTime}. */
    RollingSum addValue(Range range, long oldClock, long newClock, long eventTime, long value) {
        long clockBucket = newClock / range.bucketMillis();
        long elapsedBuckets = clockBucket - oldClock / range.bucketMillis();
        long eventAge = clockBucket - eventTime / range.bucketMillis();
        long[] result = new long[buckets.length + 2];
        int length = 0;
        long eventBucketSum = value;
        for (int index = 0; index < buckets.length; index += 2) {
            long age = buckets[index] + elapsedBuckets;
            if (age == eventAge) {
                eventBucketSum += buckets[index + 1];
            } else if (age < range.bucketCount()) {
                result[length++] = age;
                result[length++] = buckets[index + 1];
            }
        }
        if (eventAge < range.bucketCount() && eventBucketSum != 0) {
            result[length++] = eventAge;
            result[length++] = eventBucketSum;
        }
        return new RollingSum(length == result.length ? result : Arrays.copyOf(result, length));
    }

    long computeSum() {
        long sum = 0;
        for (int index = 1; index < buckets.length; index += 2) {
            sum += buckets[index];
        }
        return sum;
    }
}
