package fraudchecker.workload;

import fraudchecker.model.Payment;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import org.jspecify.annotations.Nullable;

/** Turns a valid payment into a record that violates one input rule. A value in [0, 1) selects the rule. */
final class InvalidRecords {
    private static final UnaryOperator<String> NULL_KEY = UnaryOperator.identity();

    private static final List<UnaryOperator<String>> CORRUPTIONS = List.of(
            NULL_KEY,
            json -> replaceField(json, "card_id", "\"card-other-than-key\""),
            json -> null,
            json -> "not json",
            json -> "[" + json + "]",
            json -> json.substring(0, json.length() / 2),
            json -> json + " {}",
            json -> json.replace("{", "{\"amount\":1,"),
            json -> json.replace("\"country\"", "\"region\""),
            json -> replaceField(json, "type", "\"CHARGEBACK\""),
            json -> replaceField(json, "type", "\"REFUND\"").replace("\"reference_id\"", "\"note\""),
            json -> replaceField(json, "merchant_id", "\"\""),
            json -> replaceField(json, "merchant_id", "\"" + "m".repeat(Payment.MAX_STRING_BYTES + 1) + "\""),
            json -> replaceField(json, "country", "\"U\\ud800\""),
            json -> replaceField(json, "country", "\"U" + (char) 0xff + "\""),
            json -> replaceField(json, "amount", Long.toString(Payment.MAX_AMOUNT + 1)),
            json -> replaceField(json, "amount", "1.0"),
            json -> replaceField(json, "amount", "1e2"),
            json -> replaceField(json, "amount", "\"1\""),
            json -> replaceField(json, "event_time", "-1"),
            json -> replaceField(json, "event_time", Long.toString(Payment.MAX_EVENT_TIME + 1)),
            // A job that lets this event_time advance the watermark fires its timers too early.
            json -> replaceField(replaceField(json, "amount", "0"), "event_time", "4000000000000"));

    private InvalidRecords() {}

    static boolean hasNullKey(double selector) {
        return selectCorruption(selector) == NULL_KEY;
    }

    /** The text is ASCII except for the character 0xff, which ISO-8859-1 encodes as a byte that is invalid in UTF-8. */
    static byte @Nullable [] encodeValue(Payment payment, double selector) {
        String text = selectCorruption(selector).apply(PaymentFormatter.formatPayment(payment));
        return text == null ? null : text.getBytes(StandardCharsets.ISO_8859_1);
    }

    private static UnaryOperator<String> selectCorruption(double selector) {
        return CORRUPTIONS.get((int) (selector * CORRUPTIONS.size()));
    }

    private static String replaceField(String json, String name, String value) {
        return json.replaceFirst("\"" + name + "\":[^,}]*", Matcher.quoteReplacement("\"" + name + "\":" + value));
    }
}
