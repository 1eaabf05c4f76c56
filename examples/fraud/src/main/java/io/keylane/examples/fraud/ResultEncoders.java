package io.keylane.examples.fraud;

import com.fasterxml.jackson.core.JsonGenerator;
import io.keylane.examples.fraud.card.ExpiredHold;
import io.keylane.examples.fraud.card.Score;
import io.keylane.examples.fraud.merchant.MerchantWindow;
import io.keylane.kafka.KafkaRecordWriter;
import java.io.IOException;

/** The keys and JSON values of the three result topics. Not thread-safe. */
final class ResultEncoders {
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
        json.writeStringField("event_id", score.eventId());
        json.writeStringField("card_id", score.cardId());
        json.writeNumberField("sequence", score.sequence());
        json.writeStringField("status", score.status().name());
        json.writeNumberField("balance", score.balance());
        json.writeNumberField("count_1h", score.count1h());
        json.writeNumberField("amount_24h", score.amount24h());
        json.writeNumberField("score", score.score());
        json.writeNumberField("digest", score.digest());
    }

    private static void writeExpiredHold(ExpiredHold hold, JsonGenerator json) throws IOException {
        json.writeStringField("card_id", hold.cardId());
        json.writeStringField("event_id", hold.eventId());
        json.writeNumberField("amount", hold.amount());
        json.writeNumberField("expires_at", hold.expiresAt());
    }

    private static void writeWindow(MerchantWindow window, JsonGenerator json) throws IOException {
        json.writeStringField("merchant_id", window.merchantId());
        json.writeNumberField("window_start", window.windowStart());
        json.writeNumberField("count", window.totals().count());
        json.writeNumberField("amount", window.totals().amount());
        json.writeNumberField("refund_count", window.totals().refundCount());
        json.writeNumberField("new_card_count", window.totals().newCardCount());
    }
}
