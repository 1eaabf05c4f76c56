package io.keylane.examples.fraud.payment;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Parses and validates input records. An instance holds the fields of the latest one. Not thread-safe. */
public final class PaymentParser {
    private static final int MAX_STRING_BYTES = 256;
    private static final int MAX_UTF8_BYTES_PER_CHAR = 3;

    // Null or -1 means absent. A value of the wrong JSON type is stored as "" or INVALID_NUMBER.
    private static final long ABSENT_NUMBER = -1;
    private static final long INVALID_NUMBER = -2;

    private final JsonObjectReader reader = new JsonObjectReader();
    private final JsonObjectReader.FieldReader fieldReader = this::readFields;
    private @Nullable String eventId;
    private @Nullable String type;
    private @Nullable String cardId;
    private @Nullable String merchantId;
    private @Nullable String country;
    private @Nullable String referenceId;
    private long amount;
    private long eventTime;

    public Payment parsePayment(byte @Nullable [] key, byte @Nullable [] value) throws InvalidPaymentException {
        if (key == null || value == null) {
            throw new InvalidPaymentException(key == null ? "The key is null" : "The value is null");
        }
        checkUtf8(value);
        reader.readObject(value, fieldReader);
        Payment payment = createPayment();
        if (!Arrays.equals(key, payment.cardId().getBytes(StandardCharsets.UTF_8))) {
            throw new InvalidPaymentException("The key differs from card_id");
        }
        return payment;
    }

    /** Jackson accepts overlong encodings and does not validate all of the text that it skips. */
    private static void checkUtf8(byte[] value) throws InvalidPaymentException {
        int combinedBits = 0;
        for (byte element : value) {
            combinedBits |= element;
        }
        if (combinedBits >= 0) {
            return;
        }
        try {
            if (StandardCharsets.UTF_8
                            .newDecoder()
                            .decode(ByteBuffer.wrap(value))
                            .get()
                    == '\uFEFF') {
                throw new InvalidPaymentException("The value starts with a byte order mark, which JSON does not allow");
            }
        } catch (CharacterCodingException exception) {
            throw new InvalidPaymentException("The value is malformed UTF-8");
        }
    }

    private void readFields(JsonParser json) throws IOException, InvalidPaymentException {
        eventId = type = cardId = merchantId = country = referenceId = null;
        amount = eventTime = ABSENT_NUMBER;
        for (String name = json.nextFieldName(); name != null; name = json.nextFieldName()) {
            json.nextToken();
            switch (name) {
                case "event_id" -> eventId = readString(json, eventId);
                case "type" -> type = readString(json, type);
                case "card_id" -> cardId = readString(json, cardId);
                case "merchant_id" -> merchantId = readString(json, merchantId);
                case "country" -> country = readString(json, country);
                case "reference_id" -> referenceId = readString(json, referenceId);
                case "amount" -> amount = readNumber(json, amount);
                case "event_time" -> eventTime = readNumber(json, eventTime);
                default -> {}
            }
            json.skipChildren();
        }
    }

    private static String readString(JsonParser json, @Nullable String previousValue)
            throws IOException, InvalidPaymentException {
        checkFirstOccurrence(json, previousValue == null);
        return json.hasToken(JsonToken.VALUE_STRING) ? json.getText() : "";
    }

    private static long readNumber(JsonParser json, long previousValue) throws IOException, InvalidPaymentException {
        checkFirstOccurrence(json, previousValue == ABSENT_NUMBER);
        if (!json.hasToken(JsonToken.VALUE_NUMBER_INT) || json.getNumberType() == JsonParser.NumberType.BIG_INTEGER) {
            return INVALID_NUMBER;
        }
        long value = json.getLongValue();
        return value < 0 ? INVALID_NUMBER : value;
    }

    private static void checkFirstOccurrence(JsonParser json, boolean isFirst)
            throws IOException, InvalidPaymentException {
        if (!isFirst) {
            throw new InvalidPaymentException(json.currentName() + " occurs twice");
        }
    }

    private Payment createPayment() throws InvalidPaymentException {
        Payment.Type paymentType = parseType(checkString("type", type));
        boolean hasReference = paymentType == Payment.Type.CAPTURE || paymentType == Payment.Type.REFUND;
        return new Payment(
                checkString("event_id", eventId),
                paymentType,
                checkString("card_id", cardId),
                checkString("merchant_id", merchantId),
                checkString("country", country),
                checkNumber("amount", amount, 1, Payment.MAX_AMOUNT),
                checkNumber("event_time", eventTime, 0, Payment.MAX_EVENT_TIME),
                hasReference ? checkString("reference_id", referenceId) : "");
    }

    private static Payment.Type parseType(String name) throws InvalidPaymentException {
        try {
            return Payment.Type.valueOf(name);
        } catch (IllegalArgumentException exception) {
            throw new InvalidPaymentException("type must be one of " + Arrays.toString(Payment.Type.values()));
        }
    }

    private static String checkString(String name, @Nullable String value) throws InvalidPaymentException {
        if (value == null || value.isEmpty()) {
            throw new InvalidPaymentException(name + " must be a non-empty string");
        }
        // codePointAt returns a surrogate only if it is unpaired.
        for (int index = 0; index < value.length(); index++) {
            if (Character.isSurrogate(value.charAt(index))
                    && !Character.isSupplementaryCodePoint(value.codePointAt(index++))) {
                throw new InvalidPaymentException(name + " has an unpaired surrogate");
            }
        }
        if (value.length() > MAX_STRING_BYTES / MAX_UTF8_BYTES_PER_CHAR
                && value.getBytes(StandardCharsets.UTF_8).length > MAX_STRING_BYTES) {
            throw new InvalidPaymentException(name + " must have at most " + MAX_STRING_BYTES + " UTF-8 bytes");
        }
        return value;
    }

    private static long checkNumber(String name, long value, long minimum, long maximum)
            throws InvalidPaymentException {
        if (value < minimum || value > maximum) {
            throw new InvalidPaymentException(name + " must be an integer from " + minimum + " to " + maximum);
        }
        return value;
    }
}
