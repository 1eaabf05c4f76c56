package io.keylane.examples.fraud.payment;

import io.keylane.api.serialization.MalformedBytesException;
import io.keylane.json.stream.JsonNames;
import io.keylane.json.stream.JsonReader;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Parses and validates input records. Not thread-safe. */
public final class PaymentParser {
    private static final int MAX_STRING_BYTES = 256;
    private static final int MAX_UTF8_BYTES_PER_CHAR = 3;
    private static final long INVALID_NUMBER = -1;

    private static final JsonNames FIELDS = JsonNames.forNames(
            "event_id", "type", "card_id", "merchant_id", "country", "amount", "event_time", "reference_id");
    private static final int EVENT_ID = 0;
    private static final int TYPE = 1;
    private static final int CARD_ID = 2;
    private static final int MERCHANT_ID = 3;
    private static final int COUNTRY = 4;
    private static final int AMOUNT = 5;
    private static final int EVENT_TIME = 6;
    private static final int REFERENCE_ID = 7;

    private static final JsonNames TYPE_NAMES = JsonNames.forEnum(Payment.Type.class);
    private static final Payment.Type[] TYPES = Payment.Type.values();

    private final JsonReader json = new JsonReader();

    public Payment parsePayment(byte @Nullable [] key, byte @Nullable [] value) throws InvalidPaymentException {
        if (key == null || value == null) {
            throw new InvalidPaymentException(key == null ? "The key is null" : "The value is null");
        }
        Payment payment;
        try {
            json.beginDocument(value);
            payment = readFields();
        } catch (MalformedBytesException exception) {
            throw new InvalidPaymentException(String.valueOf(exception.getMessage()));
        }
        if (!Arrays.equals(key, payment.cardId().getBytes(StandardCharsets.UTF_8))) {
            throw new InvalidPaymentException("The key differs from card_id");
        }
        return payment;
    }

    private Payment readFields() throws InvalidPaymentException {
        @Nullable String[] strings = new String[REFERENCE_ID + 1];
        int typeIndex = JsonNames.UNKNOWN;
        long amount = INVALID_NUMBER;
        long eventTime = INVALID_NUMBER;
        int seenFieldMask = 0;
        while (json.hasNextField()) {
            int field = json.readFieldName(FIELDS);
            switch (field) {
                case JsonNames.UNKNOWN -> {
                    json.skipValue();
                    continue;
                }
                case TYPE -> typeIndex = json.readName(TYPE_NAMES);
                case AMOUNT -> amount = json.readLong(INVALID_NUMBER);
                case EVENT_TIME -> eventTime = json.readLong(INVALID_NUMBER);
                default -> strings[field] = json.readString();
            }
            if ((seenFieldMask & (1 << field)) != 0) {
                throw createFieldError(field, "occurs twice");
            }
            seenFieldMask |= 1 << field;
        }
        if (typeIndex == JsonNames.UNKNOWN) {
            throw createFieldError(TYPE, "must be one of " + Arrays.toString(TYPES));
        }
        Payment.Type type = TYPES[typeIndex];
        return new Payment(
                checkString(EVENT_ID, strings),
                type,
                checkString(CARD_ID, strings),
                checkString(MERCHANT_ID, strings),
                checkString(COUNTRY, strings),
                checkNumber(AMOUNT, amount, 1, Payment.MAX_AMOUNT),
                checkNumber(EVENT_TIME, eventTime, 0, Payment.MAX_EVENT_TIME),
                type == Payment.Type.CAPTURE || type == Payment.Type.REFUND ? checkString(REFERENCE_ID, strings) : "");
    }

    private static String checkString(int field, @Nullable String[] strings) throws InvalidPaymentException {
        String value = strings[field];
        if (value == null || value.isEmpty()) {
            throw createFieldError(field, "must be a non-empty string without an unpaired surrogate");
        }
        if (value.length() > MAX_STRING_BYTES / MAX_UTF8_BYTES_PER_CHAR
                && value.getBytes(StandardCharsets.UTF_8).length > MAX_STRING_BYTES) {
            throw createFieldError(field, "must have at most " + MAX_STRING_BYTES + " UTF-8 bytes");
        }
        return value;
    }

    private static long checkNumber(int field, long value, long minimum, long maximum) throws InvalidPaymentException {
        if (value < minimum || value > maximum) {
            throw createFieldError(field, "must be an integer from " + minimum + " to " + maximum);
        }
        return value;
    }

    private static InvalidPaymentException createFieldError(int field, String problem) {
        return new InvalidPaymentException(FIELDS.getName(field) + " " + problem);
    }
}
