package fraudchecker.model;

import java.util.SortedMap;

/** Receives the state of a partition model. The model fires no timers and deletes no expired entries. */
public interface StateVisitor {
    /** The maps hold the non-zero buckets of the rolling features by age; age 0 is the bucket of the clock. */
    record Card(
            String cardId,
            long sequence,
            long digest,
            long clock,
            long balance,
            long settledCount,
            long settledAmount,
            String lastCountry,
            long lastEventTime,
            SortedMap<Long, Long> countBuckets,
            SortedMap<Long, Long> amountBuckets) {}

    void visitCard(Card card);

    void visitHold(Hold hold);

    void visitTransaction(String cardId, String eventId, long refundable, long settledAt);

    void visitSeenCard(String merchantId, String cardId, long seenAt);

    /** Receives one partition's contribution to a window. */
    void visitWindow(MerchantWindow window);
}
