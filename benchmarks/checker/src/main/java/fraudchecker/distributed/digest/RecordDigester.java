package fraudchecker.distributed.digest;

import fraudchecker.model.Hold;
import fraudchecker.model.KeySample;
import fraudchecker.model.MerchantWindow;
import fraudchecker.model.Score;
import fraudchecker.util.Hashing;
import fraudchecker.workload.Workload;
import org.jspecify.annotations.Nullable;

/** Computes the digest of one output record. */
public record RecordDigester(EventBlocks blocks, KeySample sample, long windowMs, long timerBucketMs) {
    public RecordDigester(Workload workload, double sampleShare) {
        this(
                new EventBlocks(workload),
                new KeySample(sampleShare, workload.seed()),
                workload.job().windowMs(),
                EventBlocks.getDurationMs(workload));
    }

    public long getTimerBucket(long eventTime) {
        return Math.floorDiv(eventTime, timerBucketMs);
    }

    /** For a card outside the sample, whose values the model does not compute. */
    public Digest digestScoreIdentity(long eventIndex, String cardId) {
        return new Digest(
                OutputTopic.SCORES,
                blocks.getBlock(eventIndex),
                1,
                Hashing.addString(Hashing.addLong(0, eventIndex), cardId));
    }

    public Digest digestScore(long eventIndex, Score score) {
        long checksum = hashFields(
                score.cardId(),
                eventIndex,
                score.sequence(),
                score.status().ordinal(),
                score.balance(),
                score.count1h(),
                score.amount24h(),
                score.score(),
                score.digest());
        return new Digest(OutputTopic.SCORES, blocks.getBlock(eventIndex), 1, checksum);
    }

    public Digest digestHold(Hold hold) {
        long checksum = Hashing.addString(hashFields(hold.cardId(), hold.amount(), hold.expiresAt()), hold.eventId());
        return new Digest(OutputTopic.EXPIRED_HOLDS, getTimerBucket(hold.expiresAt()), 1, checksum);
    }

    /**
     * The checksum is linear in the aggregates, so the contributions of the input partitions add up to the checksum of
     * the job's row. Like the model, it treats all merchants outside the sample as one, without new_card_count.
     */
    public Digest digestWindow(MerchantWindow window) {
        boolean isSampled =
                !window.merchantId().equals(KeySample.OTHER_MERCHANTS) && sample.containsKey(window.merchantId());
        long identity = hashFields(isSampled ? window.merchantId() : KeySample.OTHER_MERCHANTS, window.windowStart());
        long[] aggregates = {
            window.count(), window.amount(), window.refundCount(), isSampled ? window.newCardCount() : 0
        };
        long checksum = 0;
        for (int index = 0; index < aggregates.length; index++) {
            // An odd factor is invertible, so no change of one aggregate leaves the checksum unchanged.
            checksum += aggregates[index] * (Hashing.addLong(identity, index) | 1);
        }
        return new Digest(OutputTopic.MERCHANT_WINDOWS, getTimerBucket(getDueTime(window)), window.count(), checksum);
    }

    public Digest digestRejection(
            int sourcePartition, long sourceOffset, byte @Nullable [] key, byte @Nullable [] value) {
        long checksum = Hashing.addBytes(Hashing.addBytes(hashFields("", sourcePartition, sourceOffset), key), value);
        return new Digest(OutputTopic.REJECTED_PAYMENTS, 0, 1, checksum);
    }

    public long getDueTime(MerchantWindow window) {
        return window.windowStart() + windowMs - 1;
    }

    private static long hashFields(String key, long... fields) {
        long hash = Hashing.addString(0, key);
        for (long field : fields) {
            hash = Hashing.addLong(hash, field);
        }
        return hash;
    }
}
