package io.keylane.examples.fraud;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.SerializableString;
import com.fasterxml.jackson.core.io.SerializedString;
import io.keylane.examples.fraud.card.ExpiredHold;
import io.keylane.examples.fraud.card.Score;
import io.keylane.examples.fraud.merchant.MerchantWindow;
import io.keylane.kafka.KafkaRecordWriter;
import java.io.IOException;

/** The keys and JSON values of the three result topics. Not thread-safe. */
final class ResultEncoders {
    // Jackson copies the bytes of these names, but would encode a String for each record.
    private static final SerializableString EVENT_ID = new SerializedString("event_id");
    private static final SerializableString CARD_ID = new SerializedString("card_id");
    private static final SerializableString SEQUENCE = new SerializedString("sequence");
    private static final SerializableString STATUS = new SerializedString("status");
    private static final SerializableString BALANCE = new SerializedString("balance");
    private static final SerializableString COUNT_1H = new SerializedString("count_1h");
    private static final SerializableString AMOUNT_24H = new SerializedString("amount_24h");
    private static final SerializableString SCORE = new SerializedString("score");
    private static final SerializableString DIGEST = new SerializedString("digest");
    private static final SerializableString AMOUNT = new SerializedString("amount");
    private static final SerializableString EXPIRES_AT = new SerializedString("expires_at");
    private static final SerializableString MERCHANT_ID = new SerializedString("merchant_id");
    private static final SerializableString WINDOW_START = new SerializedString("window_start");
    private static final SerializableString COUNT = new SerializedString("count");
    private static final SerializableString REFUND_COUNT = new SerializedString("refund_count");
    private static final SerializableString NEW_CARD_COUNT = new SerializedString("new_card_count");

    private final JsonEncoder<Score> scoreEncoder = new JsonEncoder<>(ResultEncoders::writeScore);
    private final JsonEncoder<ExpiredHold> holdEncoder = new JsonEncoder<>(ResultEncoders::writeExpiredHold);
    private final JsonEncoder<MerchantWindow> windowEncoder = new JsonEncoder<>(ResultEncoders::writeWindow);

    void encodeScore(Score score, KafkaRecordWriter writer) {
        writer.writeKey(score.cardId());
        writer.writeValue(score, scoreEncoder);
    }

    void encodeExpiredHold(ExpiredHold hold, KafkaRecordWriter writer) {
        writer.writeKey(hold.cardId());
        writer.writeValue(hold, holdEncoder);
    }

    void encodeWindow(MerchantWindow window, KafkaRecordWriter writer) {
        writer.writeKey(window.merchantId());
        writer.writeValue(window, windowEncoder);
    }

    static void writeScore(Score score, JsonGenerator json) throws IOException {
        writeString(json, EVENT_ID, score.eventId());
        writeString(json, CARD_ID, score.cardId());
        writeNumber(json, SEQUENCE, score.sequence());
        writeString(json, STATUS, score.status().name());
        writeNumber(json, BALANCE, score.balance());
        writeNumber(json, COUNT_1H, score.count1h());
        writeNumber(json, AMOUNT_24H, score.amount24h());
        writeNumber(json, SCORE, score.score());
        writeNumber(json, DIGEST, score.digest());
    }

    private static void writeExpiredHold(ExpiredHold hold, JsonGenerator json) throws IOException {
        writeString(json, CARD_ID, hold.cardId());
        writeString(json, EVENT_ID, hold.eventId());
        writeNumber(json, AMOUNT, hold.amount());
        writeNumber(json, EXPIRES_AT, hold.expiresAt());
    }

    private static void writeWindow(MerchantWindow window, JsonGenerator json) throws IOException {
        writeString(json, MERCHANT_ID, window.merchantId());
        writeNumber(json, WINDOW_START, window.windowStart());
        writeNumber(json, COUNT, window.totals().count());
        writeNumber(json, AMOUNT, window.totals().amount());
        writeNumber(json, REFUND_COUNT, window.totals().refundCount());
        writeNumber(json, NEW_CARD_COUNT, window.totals().newCardCount());
    }

    private static void writeString(JsonGenerator json, SerializableString name, String value) throws IOException {
        json.writeFieldName(name);
        json.writeString(value);
    }

    private static void writeNumber(JsonGenerator json, SerializableString name, long value) throws IOException {
        json.writeFieldName(name);
        json.writeNumber(value);
    }
}
