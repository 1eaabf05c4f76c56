package fraudchecker.model;

import java.util.List;

/** An authorization hold, and a value of the topic {@code expired-holds}. */
public record Hold(String cardId, String eventId, long amount, long expiresAt) {
    private static final List<String> FIELD_NAMES = List.of("card_id", "event_id", "amount", "expires_at");

    public static Hold parseValue(byte[] value) throws InvalidRecordException {
        JsonFields fields = JsonFields.parseExactObject(value, FIELD_NAMES);
        return new Hold(
                fields.getString("card_id"),
                fields.getString("event_id"),
                fields.getLong("amount"),
                fields.getLong("expires_at"));
    }
}
