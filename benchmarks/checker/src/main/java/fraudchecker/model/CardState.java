package fraudchecker.model;

import java.util.Arrays;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The scalar state and the rolling features of one card. */
final class CardState {
    private static final long COUNT_BUCKET_MS = 300_000;
    private static final long COUNT_BUCKETS = 12;
    private static final long AMOUNT_BUCKET_MS = 3_600_000;
    private static final long AMOUNT_BUCKETS = 24;
    private static final long[] NO_BUCKETS = {};

    final String cardId;
    long sequence;
    long digest;
    long clock;
    long balance;
    long settledCount;
    long settledAmount;

    @Nullable
    String previousCountry;

    long previousEventTime;

    /** False once a late event has raced with the expiry of its hold or the deletion of its transaction. */
    boolean deterministic = true;

    /** Flattened (bucket number, sum) pairs. */
    private long[] countBuckets = NO_BUCKETS;

    private long[] amountBuckets = NO_BUCKETS;

    CardState(String cardId) {
        this.cardId = cardId;
    }

    void addSettlement(long eventTime, long amount) {
        balance += amount;
        settledCount += 1;
        settledAmount += amount;
        countBuckets = addToBucket(countBuckets, eventTime / COUNT_BUCKET_MS, 1);
        amountBuckets = addToBucket(amountBuckets, eventTime / AMOUNT_BUCKET_MS, amount);
    }

    long getCount1h() {
        return sumBucketsAfter(countBuckets, clock / COUNT_BUCKET_MS - COUNT_BUCKETS);
    }

    long getAmount24h() {
        return sumBucketsAfter(amountBuckets, clock / AMOUNT_BUCKET_MS - AMOUNT_BUCKETS);
    }

    StateVisitor.Card describeCard() {
        return new StateVisitor.Card(
                cardId,
                sequence,
                digest,
                clock,
                balance,
                settledCount,
                settledAmount,
                Objects.requireNonNull(previousCountry),
                previousEventTime,
                indexBucketsByAge(countBuckets, clock / COUNT_BUCKET_MS, COUNT_BUCKETS),
                indexBucketsByAge(amountBuckets, clock / AMOUNT_BUCKET_MS, AMOUNT_BUCKETS));
    }

    private static SortedMap<Long, Long> indexBucketsByAge(long[] buckets, long clockBucketNumber, long bucketCount) {
        SortedMap<Long, Long> sumsByAge = new TreeMap<>();
        for (int index = 0; index < buckets.length; index += 2) {
            long age = clockBucketNumber - buckets[index];
            if (age < bucketCount) {
                sumsByAge.put(age, buckets[index + 1]);
            }
        }
        return sumsByAge;
    }

    /** Buckets are never evicted, so that the model does not share the eviction errors of an implementation. */
    private static long[] addToBucket(long[] buckets, long bucketNumber, long value) {
        for (int index = buckets.length - 2; index >= 0; index -= 2) {
            if (buckets[index] == bucketNumber) {
                buckets[index + 1] += value;
                return buckets;
            }
        }
        long[] extended = Arrays.copyOf(buckets, buckets.length + 2);
        extended[buckets.length] = bucketNumber;
        extended[buckets.length + 1] = value;
        return extended;
    }

    private static long sumBucketsAfter(long[] buckets, long excludedBucketNumber) {
        long sum = 0;
        for (int index = 0; index < buckets.length; index += 2) {
            if (buckets[index] > excludedBucketNumber) {
                sum += buckets[index + 1];
            }
        }
        return sum;
    }
}
