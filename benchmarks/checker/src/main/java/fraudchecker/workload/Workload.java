package fraudchecker.workload;

import com.fasterxml.jackson.annotation.JsonIgnore;
import fraudchecker.model.JobParameters;
import fraudchecker.util.Utf8;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Properties;

/** The contents of a workload file. README.md describes the properties. */
public record Workload(
        long seed,
        int partitionCount,
        long eventCount,
        int cardCount,
        int merchantCount,
        double cardZipfExponent,
        double merchantZipfExponent,
        int zipfRankOffset,
        double hotCardShare,
        double hotMerchantShare,
        double authorizationShare,
        double captureShare,
        double refundShare,
        double invalidShare,
        int preloadPurchasesPerCard,
        long preloadHotCardPurchases,
        long eventTimeRate,
        long disorderMs,
        Partitioner partitioner,
        long hotKeyPeriodEvents,
        long timeJumpAfterEvents,
        long timeJumpMs,
        long maxRefundAgeMs,
        double favoriteMerchantShare,
        int favoriteMerchantCount,
        JobParameters job) {

    public Workload {
        if (authorizationShare + captureShare + refundShare > 0.99) {
            throw new IllegalArgumentException("authorization_share + capture_share + refund_share exceeds 0.99");
        }
        if (captureShare > authorizationShare) {
            throw new IllegalArgumentException("capture_share exceeds authorization_share");
        }
        if (disorderMs > job.maxOutOfOrdernessMs()) {
            throw new IllegalArgumentException(
                    "disorder_ms exceeds max-out-of-orderness-ms, which produces late events");
        }
        if (preloadHotCardPurchases > (long) cardCount * preloadPurchasesPerCard) {
            throw new IllegalArgumentException("preload_hot_card_purchases exceeds cards * preload");
        }
    }

    public static Workload loadFile(Path file, Map<String, String> overrides) throws IOException {
        if (!Files.isReadable(file)) {
            throw new IllegalArgumentException("workload file " + file + " is not readable");
        }
        Properties properties = new Properties();
        try (Reader reader = Files.newBufferedReader(file)) {
            properties.load(reader);
        }
        properties.putAll(overrides);
        return parseProperties(properties);
    }

    public static Workload parseProperties(Map<?, ?> properties) {
        PropertyReader reader = new PropertyReader(properties);
        JobParameters job = new JobParameters(
                reader.readLong("max-out-of-orderness-ms", JobParameters.DEFAULTS.maxOutOfOrdernessMs(), 0),
                reader.readLong("hold-timeout-ms", JobParameters.DEFAULTS.holdTimeoutMs(), 1),
                reader.readLong("window-ms", JobParameters.DEFAULTS.windowMs(), 1),
                reader.readLong("retention-ms", JobParameters.DEFAULTS.retentionMs(), 1));
        Workload workload = new Workload(
                reader.readLong("seed", 1, Long.MIN_VALUE),
                reader.readInt("partitions", 8, 1),
                reader.readLong("events", 100_000, 0),
                reader.readInt("cards", 10_000, 1),
                reader.readInt("merchants", 500, 1),
                reader.readDouble("card_zipf_exponent", 0.5, 10),
                reader.readDouble("merchant_zipf_exponent", 1, 10),
                reader.readInt("zipf_rank_offset", 10, 0),
                reader.readDouble("hot_card_share", 0, 1),
                reader.readDouble("hot_merchant_share", 0, 1),
                reader.readDouble("authorization_share", 0.12, 1),
                reader.readDouble("capture_share", 0.10, 1),
                reader.readDouble("refund_share", 0.08, 1),
                reader.readDouble("invalid_share", 0, 1),
                reader.readInt("preload", 0, 0),
                reader.readLong("preload_hot_card_purchases", 0, 0),
                reader.readLong("event_time_rate", 2000, 1),
                reader.readLong("disorder_ms", job.maxOutOfOrdernessMs() / 2, 0),
                reader.readPartitioner("partitioner"),
                reader.readLong("hot_key_period_events", 0, 0),
                reader.readLong("time_jump_after_events", 0, 0),
                reader.readLong("time_jump_ms", 0, 0),
                reader.readLong("max_refund_age_ms", 0, 0),
                reader.readDouble("favorite_merchant_share", 0, 1),
                reader.readInt("favorite_merchants", 200, 1),
                job);
        reader.rejectUnknownProperties();
        return workload;
    }

    public int computePartition(byte[] key) {
        return partitioner.computePartition(key, partitionCount);
    }

    /** Returns the fraction of the measured events in {@code partition}. A moving hot card counts as evenly spread. */
    public double estimateEventShare(int partition) {
        double fixedHotShare = hotKeyPeriodEvents == 0 ? hotCardShare : 0;
        boolean isHot = partition == computePartition(Utf8.encodeText(Identifiers.HOT_CARD_ID));
        return (1 - fixedHotShare) / partitionCount + (isHot ? fixedHotShare : 0);
    }

    /** Returns the card and merchant that is hot at {@code eventIndex}: HOT_KEY, and then one less in each period. */
    public int getHotKey(long eventIndex) {
        long measuredIndex = Math.max(0, eventIndex - getPreloadEventCount());
        return Identifiers.HOT_KEY - (hotKeyPeriodEvents == 0 ? 0 : (int) (measuredIndex / hotKeyPeriodEvents));
    }

    @JsonIgnore
    public long getPreloadEventCount() {
        return (long) cardCount * preloadPurchasesPerCard + preloadHotCardPurchases;
    }
}
