package fraudchecker.model;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;

/** A value of the scores topic. */
public record Score(
        String eventId,
        String cardId,
        long sequence,
        Status status,
        long balance,
        @JsonProperty("count_1h") long count1h,
        @JsonProperty("amount_24h") long amount24h,
        long score,
        long digest) {
    private static final List<String> FIELD_NAMES = List.of(
            "event_id", "card_id", "sequence", "status", "balance", "count_1h", "amount_24h", "score", "digest");

    public enum Status {
        APPLIED,
        NO_HOLD,
        NO_PURCHASE,
        OVER_REFUND
    }

    public static Score parseValue(byte[] value) throws InvalidRecordException {
        JsonFields fields = JsonFields.parseExactObject(value, FIELD_NAMES);
        return new Score(
                fields.getString("event_id"),
                fields.getString("card_id"),
                fields.getLong("sequence"),
                fields.getEnum("status", Status.class),
                fields.getLong("balance"),
                fields.getLong("count_1h"),
                fields.getLong("amount_24h"),
                fields.getLong("score"),
                fields.getLong("digest"));
    }
}
