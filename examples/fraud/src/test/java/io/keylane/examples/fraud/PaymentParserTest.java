package io.keylane.examples.fraud;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import io.keylane.examples.fraud.payment.InvalidPaymentException;
import io.keylane.examples.fraud.payment.Payment;
import io.keylane.examples.fraud.payment.PaymentParser;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class PaymentParserTest {
    private static final byte[] KEY = "c".getBytes(UTF_8);
    private static final String JSON = """
            {"event_id":"e","type":"PURCHASE","card_id":"c","merchant_id":"m","country":"DE","amount":5,"event_time":9}""";

    @Test
    void acceptsLimitsEscapesAndUnknownFields() throws InvalidPaymentException {
        String merchantId = "😀".repeat(64);
        String json = """
                 {"event_time": 9007199254740991, "amount": 1000000000000, "x": {"amount": [0]}, "x": "%s",\r
                  "reference_id": "r", "country": "DE", "merchant_id": "%s", "card_id": "\\u0063",
                  "type": "REFUND", "event_id": "e"}
                """.formatted("y".repeat(2_000_000), merchantId);
        assertThat(new PaymentParser().parsePayment(KEY, json.getBytes(UTF_8)))
                .isEqualTo(new Payment(
                        "e",
                        Payment.Type.REFUND,
                        "c",
                        merchantId,
                        "DE",
                        Payment.MAX_AMOUNT,
                        Payment.MAX_EVENT_TIME,
                        "r"));
    }

    @Test
    void ignoresReferenceOfPurchase() throws InvalidPaymentException {
        byte[] value = JSON.replace("{", "{\"reference_id\":[1],").getBytes(UTF_8);
        assertThat(new PaymentParser().parsePayment(KEY, value).referenceId()).isEmpty();
    }

    static Stream<Arguments> listInvalidValues() {
        return Stream.of(
                arguments("", "not a JSON object"),
                arguments("[" + JSON + "]", "not a JSON object"),
                arguments(JSON.replace("}", ""), "malformed JSON"),
                arguments(JSON + " {}", "content after"),
                arguments(JSON + " ".repeat(20_000) + "x", "content after"),
                arguments("\uFEFF" + JSON, "byte order mark"),
                arguments(JSON.replace("{", "{\"x\":" + "[".repeat(2000)), "JSON limit"),
                arguments(JSON.replace("{", "{\"amount\":-1,"), "amount occurs twice"),
                arguments(JSON.replace("{", "{\"country\":null,"), "country occurs twice"),
                arguments(JSON.replace(":5", ":0"), "amount must be"),
                arguments(JSON.replace(":5", ":1000000000001"), "amount must be"),
                arguments(JSON.replace(":5", ":18446744073709551621"), "amount must be"),
                arguments(JSON.replace(":5", ":5.0"), "amount must be"),
                arguments(JSON.replace(":5", ":5e0"), "amount must be"),
                arguments(JSON.replace(":5", ":\"5\""), "amount must be"),
                arguments(JSON.replace(":9", ":-1"), "event_time must be"),
                arguments(JSON.replace(":9", ":9007199254740992"), "event_time must be"),
                arguments(JSON.replace("event_time", "time"), "event_time must be"),
                arguments(JSON.replace("PURCHASE", "purchase"), "type must be"),
                arguments(JSON.replace("PURCHASE", "CAPTURE"), "reference_id must be"),
                arguments(JSON.replace("DE", ""), "country must be"),
                arguments(JSON.replace("DE", "€".repeat(86)), "at most 256"),
                arguments(JSON.replace("DE", "\\ud800x"), "unpaired surrogate"),
                arguments(JSON.replace("DE", "\\udc00\\ud800"), "unpaired surrogate"),
                arguments(JSON.replace("\"c\"", "\"d\""), "key differs"));
    }

    @ParameterizedTest(name = "{index}: {1}")
    @MethodSource("listInvalidValues")
    void namesReasonOfRejection(String json, String expectedReason) {
        assertRejected(KEY, json.getBytes(UTF_8), expectedReason);
    }

    @Test
    void rejectsNullsAndOtherEncodings() {
        assertRejected(null, JSON.getBytes(UTF_8), "key is null");
        assertRejected(KEY, null, "value is null");
        assertRejected(KEY, JSON.getBytes(UTF_16LE), "malformed JSON");
        assertRejected(KEY, JSON.replace("{", "{\"x\":\"\u00c1\u0081\",").getBytes(ISO_8859_1), "malformed UTF-8");
    }

    @Test
    void parsesMutatedInputIndependentlyOfEarlierRecords() {
        Random random = new Random(1);
        PaymentParser reusedParser = new PaymentParser();
        for (int iteration = 0; iteration < 50_000; iteration++) {
            byte[] value = (JSON + "  ").getBytes(UTF_8);
            for (int mutationCount = random.nextInt(4); mutationCount > 0; mutationCount--) {
                value[random.nextInt(value.length)] = (byte) random.nextInt(140);
            }
            assertThat(parseOrReject(reusedParser, value)).isEqualTo(parseOrReject(new PaymentParser(), value));
        }
    }

    @Test
    void doesNotCompleteValueWithTheNextOne() {
        PaymentParser parser = new PaymentParser();
        assertThat(parseOrReject(parser, JSON.substring(0, 16).getBytes(UTF_8)))
                .isEqualTo("The value is malformed JSON");
        assertThat(parseOrReject(parser, JSON.substring(16).getBytes(UTF_8)))
                .isEqualTo("The value is not a JSON object");
    }

    private static Object parseOrReject(PaymentParser parser, byte[] value) {
        try {
            return parser.parsePayment(KEY, value);
        } catch (InvalidPaymentException exception) {
            return exception.getReason();
        }
    }

    private static void assertRejected(byte[] key, byte[] value, String expectedReason) {
        assertThatThrownBy(() -> new PaymentParser().parsePayment(key, value))
                .isInstanceOf(InvalidPaymentException.class)
                .hasMessageContaining(expectedReason);
    }
}
