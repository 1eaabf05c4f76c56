package fraudchecker.model;

import fraudchecker.util.Utf8;
import java.util.Arrays;
import java.util.List;

/** Parses and validates a record of the input topic. */
public final class PaymentParser {
    private static final List<String> FIELD_NAMES =
            List.of("event_id", "type", "card_id", "merchant_id", "country", "amount", "event_time", "reference_id");

    private PaymentParser() {}

    public static Payment parsePayment(byte[] key, byte[] value) throws InvalidRecordException {
        JsonFields fields = JsonFields.parseObject(value, FIELD_NAMES);
        PaymentType type = fields.getEnum("type", PaymentType.class);
        Payment payment = new Payment(
                getValidString(fields, "event_id"),
                type,
                getValidString(fields, "card_id"),
                getValidString(fields, "merchant_id"),
                getValidString(fields, "country"),
                getLongInRange(fields, "amount", 1, Payment.MAX_AMOUNT),
                getLongInRange(fields, "event_time", 0, Payment.MAX_EVENT_TIME),
                type.requiresReference() ? getValidString(fields, "reference_id") : null);
        if (!Arrays.equals(key, Utf8.encodeText(payment.cardId()))) {
            throw new InvalidRecordException("key is not card_id");
        }
        return payment;
    }

    private static long getLongInRange(JsonFields fields, String name, long minimum, long maximum)
            throws InvalidRecordException {
        long value = fields.getLong(name);
        if (value < minimum || value > maximum) {
            throw new InvalidRecordException(name + " " + value + " is not in the range " + minimum + " to " + maximum);
        }
        return value;
    }

    private static String getValidString(JsonFields fields, String name) throws InvalidRecordException {
        String text = fields.getString(name);
        byte[] bytes = Utf8.encodeText(text);
        if (bytes.length > Payment.MAX_STRING_BYTES) {
            throw new InvalidRecordException(name + " has more than " + Payment.MAX_STRING_BYTES + " UTF-8 bytes");
        }
        // Encoding replaces an unpaired surrogate with a question mark.
        if (!text.equals(Utf8.decodeBytes(bytes))) {
            throw new InvalidRecordException(name + " has an unpaired surrogate");
        }
        return text;
    }
}
