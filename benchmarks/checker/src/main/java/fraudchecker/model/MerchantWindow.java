package fraudchecker.model;

import java.util.List;

/** The aggregates of one window, and a value of the topic {@code merchant-windows}. */
public record MerchantWindow(
        String merchantId, long windowStart, long count, long amount, long refundCount, long newCardCount) {
    private static final List<String> FIELD_NAMES =
            List.of("merchant_id", "window_start", "count", "amount", "refund_count", "new_card_count");

    public record Key(String merchantId, long windowStart) {}

    public static MerchantWindow parseValue(byte[] value) throws InvalidRecordException {
        JsonFields fields = JsonFields.parseExactObject(value, FIELD_NAMES);
        return new MerchantWindow(
                fields.getString("merchant_id"),
                fields.getLong("window_start"),
                fields.getLong("count"),
                fields.getLong("amount"),
                fields.getLong("refund_count"),
                fields.getLong("new_card_count"));
    }

    public Key toKey() {
        return new Key(merchantId, windowStart);
    }

    public MerchantWindow addAggregates(MerchantWindow other) {
        return new MerchantWindow(
                merchantId,
                windowStart,
                count + other.count,
                amount + other.amount,
                refundCount + other.refundCount,
                newCardCount + other.newCardCount);
    }
}
