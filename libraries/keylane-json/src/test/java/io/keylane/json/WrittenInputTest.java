package io.keylane.json;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.sql.Timestamp;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The checks of input accept what Jackson writes for a class, and what it reads unchanged. */
class WrittenInputTest {
    @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, include = JsonTypeInfo.As.EXISTING_PROPERTY, property = "type")
    @JsonSubTypes(@JsonSubTypes.Type(value = Purchase.class, name = "purchase"))
    abstract static class Event {
        @JsonProperty(required = true)
        public String type = "purchase";

        public long cents;
    }

    static final class Purchase extends Event {}

    abstract static class Message {
        public int mti = 1100;
        public long cents;
    }

    static final class Authorization extends Message {}

    static final class Cashback {
        public long cents;
        public String reason;
    }

    static final class Payment {
        @JsonUnwrapped(prefix = "x_")
        public Cashback cashback;

        public long cents;
    }

    record Input(
            Event event,

            @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, include = JsonTypeInfo.As.EXISTING_PROPERTY, property = "mti")
            @JsonSubTypes(@JsonSubTypes.Type(value = Authorization.class, name = "1100"))
            List<Message> messages,

            Authorization untyped,
            Payment payment,
            Cashback cashback,

            @JsonFormat(pattern = "yyyy-MM-dd'T'HH:mm:ss.SSSX")
            Date date,

            @JsonFormat(pattern = "YYYY-MM-dd") Date weekYear,
            @JsonFormat(pattern = "YYYY-'W'ww-u") Date week,
            @JsonFormat(pattern = "yyyy-MM-dd HH:mm:ss.S") Timestamp tenths) {}

    private static final io.keylane.json.JsonFormat<Input> FORMAT = io.keylane.json.JsonFormat.forClass(Input.class);

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            "event":{"type":"purchase","cents":250}           | "cents":250
            "event":{"cents":250,"type":"purchase"}           | "cents":250
            "event":{"type":"purchase","types":[],"cents":25} | "cents":25
            "messages":[{"cents":250,"mti":1100}]             | "cents":250
            "payment":{"cents":250}                           | "cents":250
            "date":"2026-03-02T03:04:05.678+00:00"            | "2026-03-02T03:04:05.678Z"
            "date":"2026-03-02T03:04:05.678+0100"             | "2026-03-02T02:04:05.678Z"
            "week":"2026-W10-1"                               | "2026-W10-1"
            """)
    void acceptsValidInput(String field, String expectedJson) {
        assertThat(FORMAT.toJson(FORMAT.fromJson("{" + field + "}"))).contains(expectedJson);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            "event":{"type":"purchase"}            | 'event.cents': the value is missing
            "messages":[{"mti":1100}]              | cents': the value is missing
            "untyped":{"cents":1}                  | 'untyped.mti': the value is missing
            "payment":{"cents":1,"x_reason":"a"}   | x_cents': the value is missing
            "cashback":{}                          | 'cashback.cents': the value is missing
            "date":"2026-03-02T03:04:05.678+05:30" | expected the pattern
            "date":"2026-03-02T03:04:05.678Z00"    | expected the pattern
            "weekYear":"2026-03-02"                | Y is the week-based year
            """)
    void refusesIncompleteOrChangedValue(String field, String expectedCause) {
        assertThatThrownBy(() -> FORMAT.fromJson("{" + field + "}")).hasMessageContaining(expectedCause);
    }

    /** Expected to fail: the S of a {@code SimpleDateFormat} counts milliseconds, however many digits it has. */
    @Test
    void readsDigitsAfterTheSecondsAsAFraction() {
        Timestamp time =
                FORMAT.fromJson("{\"tenths\":\"2026-03-02 03:04:05.5\"}").tenths();

        assertThatExceptionOfType(AssertionError.class)
                .isThrownBy(() -> assertThat(time.toInstant()).isEqualTo(Instant.parse("2026-03-02T03:04:05.500Z")));
    }
}
