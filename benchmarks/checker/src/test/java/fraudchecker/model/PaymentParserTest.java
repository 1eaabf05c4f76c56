package fraudchecker.model;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import fraudchecker.util.Utf8;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;

class PaymentParserTest {
    private static final byte[] KEY = Utf8.encodeText("card");
    private static final String VALUE =
            "{\"event_id\":\"a\",\"type\":\"PURCHASE\",\"card_id\":\"card\",\"merchant_id\":\"m\",\"country\":\"US\","
                    + "\"amount\":7,\"event_time\":50}";

    @Test
    void acceptsValuesAtLimits() throws InvalidRecordException {
        String country = "\u00e9".repeat(126) + "\ud83d\ude00";
        String value = VALUE.replace(":7", ":1000000000000")
                .replace(":50", ":9007199254740991,\"reference_id\":null,\"extra\":1,\"extra\":{\"amount\":0}")
                .replace("US", country);
        assertEquals(
                new Payment(
                        "a",
                        PaymentType.PURCHASE,
                        "card",
                        "m",
                        country,
                        1_000_000_000_000L,
                        9_007_199_254_740_991L,
                        null),
                PaymentParser.parsePayment(KEY, Utf8.encodeText(value)));
    }

    @Test
    void rejectsInvalidValues() {
        List<String> values = List.of(
                "",
                VALUE + "x",
                VALUE.replace(":7", ":0"),
                VALUE.replace(":7", ":1000000000001"),
                VALUE.replace(":7", ":99999999999999999999"),
                VALUE.replace(":7", ":1.0"),
                VALUE.replace(":7", ":1e2"),
                VALUE.replace(":7", ":\"1\""),
                VALUE.replace(":7", ":null,\"amount\":7"),
                VALUE.replace(":50", ":9007199254740992"),
                VALUE.replace("PURCHASE", "REFUND"),
                VALUE.replace("US", "\u00e9".repeat(128) + "x"),
                VALUE.replace("US", "\\udc00"));
        for (String value : values) {
            assertThrows(
                    InvalidRecordException.class, () -> PaymentParser.parsePayment(KEY, Utf8.encodeText(value)), value);
        }
    }

    @Test
    void rejectsOverlongUtf8InUnknownField() {
        byte[] value = VALUE.replace("{", "{\"extra\":\"\u00c0\u0080\",").getBytes(StandardCharsets.ISO_8859_1);
        assertThrows(InvalidRecordException.class, () -> PaymentParser.parsePayment(KEY, value));
    }

    @Test
    void rejectsKeyOtherThanCardId() {
        byte[] value = Utf8.encodeText(VALUE);
        assertThrows(InvalidRecordException.class, () -> PaymentParser.parsePayment(null, value));
        assertThrows(InvalidRecordException.class, () -> PaymentParser.parsePayment(Utf8.encodeText("other"), value));
    }
}
