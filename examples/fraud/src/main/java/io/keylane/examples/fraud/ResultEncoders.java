package io.keylane.examples.fraud;

import io.keylane.examples.fraud.card.ExpiredHold;
import io.keylane.examples.fraud.card.Score;
import io.keylane.examples.fraud.merchant.MerchantWindow;
import io.keylane.json.stream.JsonField;
import io.keylane.json.stream.JsonWriter;
import io.keylane.kafka.KafkaRecordWriter;

/** The keys and JSON values of the three result topics. Not thread-safe. */
final class ResultEncoders {
    private static final JsonField EVENT_ID = new JsonField("event_id");
    private static final JsonField CARD_ID = new JsonField("card_id");
    private static final JsonField SEQUENCE = new JsonField("sequence");
    private static final JsonField STATUS = new JsonField("status");
    private static final JsonField BALANCE = new JsonField("balance");
    private static final JsonField COUNT_1H = new JsonField("count_1h");
    private static final JsonField AMOUNT_24H = new JsonField("amount_24h");
    private static final JsonField SCORE = new JsonField("score");
    private static final JsonField DIGEST = new JsonField("digest");
    private static final JsonField AMOUNT = new JsonField("amount");
    private static final JsonField EXPIRES_AT = new JsonField("expires_at");
    private static final JsonField MERCHANT_ID = new JsonField("merchant_id");
    private static final JsonField WINDOW_START = new JsonField("window_start");
    private static final JsonField COUNT = new JsonField("count");
    private static final JsonField REFUND_COUNT = new JsonField("refund_count");
    private static final JsonField NEW_CARD_COUNT = new JsonField("new_card_count");

    private final JsonWriter json = new JsonWriter();

    void encodeScore(Score score, KafkaRecordWriter writer) {
        writer.writeKey(score.cardId());
        writer.writeValue(writeScore(score), JsonWriter::copyTo);
    }

    void encodeExpiredHold(ExpiredHold hold, KafkaRecordWriter writer) {
        writer.writeKey(hold.cardId());
        writer.writeValue(writeExpiredHold(hold), JsonWriter::copyTo);
    }

    void encodeWindow(MerchantWindow window, KafkaRecordWriter writer) {
        writer.writeKey(window.merchantId());
        writer.writeValue(writeWindow(window), JsonWriter::copyTo);
    }

    JsonWriter writeScore(Score score) {
        json.beginDocument();
        json.writeName(EVENT_ID).writeString(score.eventId());
        json.writeName(CARD_ID).writeString(score.cardId());
        json.writeName(SEQUENCE).writeLong(score.sequence());
        json.writeName(STATUS).writeString(score.status().name());
        json.writeName(BALANCE).writeLong(score.balance());
        json.writeName(COUNT_1H).writeLong(score.count1h());
        json.writeName(AMOUNT_24H).writeLong(score.amount24h());
        json.writeName(SCORE).writeLong(score.score());
        json.writeName(DIGEST).writeLong(score.digest());
        return json.endObject();
    }

    private JsonWriter writeExpiredHold(ExpiredHold hold) {
        json.beginDocument();
        json.writeName(CARD_ID).writeString(hold.cardId());
        json.writeName(EVENT_ID).writeString(hold.eventId());
        json.writeName(AMOUNT).writeLong(hold.amount());
        json.writeName(EXPIRES_AT).writeLong(hold.expiresAt());
        return json.endObject();
    }

    private JsonWriter writeWindow(MerchantWindow window) {
        json.beginDocument();
        json.writeName(MERCHANT_ID).writeString(window.merchantId());
        json.writeName(WINDOW_START).writeLong(window.windowStart());
        json.writeName(COUNT).writeLong(window.totals().count());
        json.writeName(AMOUNT).writeLong(window.totals().amount());
        json.writeName(REFUND_COUNT).writeLong(window.totals().refundCount());
        json.writeName(NEW_CARD_COUNT).writeLong(window.totals().newCardCount());
        return json.endObject();
    }
}
