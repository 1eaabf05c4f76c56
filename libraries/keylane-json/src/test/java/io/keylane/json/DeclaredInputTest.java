package io.keylane.json;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonFormat.Shape;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import io.keylane.api.serialization.MalformedBytesException;
import io.keylane.testsupport.KnownIssue;
import java.sql.Timestamp;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.util.Date;
import java.util.List;
import java.util.OptionalDouble;
import java.util.OptionalLong;
import java.util.TimeZone;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each way to declare a class or a field has the checks of a plain record. */
class DeclaredInputTest {
    static class Fields {
        @JsonAlias("sum")
        public long cents;

        public String currency = "EUR";
        public Fields parent;
    }

    static final class Setters {
        private long cents;

        public long getCents() {
            return cents;
        }

        public void setCents(long cents) {
            this.cents = cents;
        }
    }

    static final class Mixed {
        public final String card;
        public long cents;

        @JsonCreator
        Mixed(@JsonProperty("card") String card) {
            this.card = card;
        }
    }

    @JsonDeserialize(builder = Built.Builder.class)
    record Built(long cents, String currency) {
        static final class Builder {
            private long cents;
            private String currency;

            public Builder withCents(long value) {
                cents = value;
                return this;
            }

            public Builder withCurrency(String value) {
                currency = value;
                return this;
            }

            public Built build() {
                return new Built(cents, currency);
            }
        }
    }

    @JsonFormat(shape = Shape.ARRAY)
    @JsonPropertyOrder({"debit", "credit"})
    static final class Positions {
        public long debit;
        public long credit;
    }

    static final class Unwrapping {
        @JsonUnwrapped(prefix = "x_")
        public Fields inner;

        @JsonProperty(required = true)
        public String card;
    }

    @JsonInclude(JsonInclude.Include.NON_DEFAULT)
    static final class Sparse {
        public long cents;
    }

    @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
    @JsonSubTypes(@JsonSubTypes.Type(value = Refund.class, name = "refund"))
    interface Event {}

    static final class Refund extends Fields implements Event {}

    @JsonIgnoreProperties(value = "legacy", allowSetters = true)
    static final class Unwritten {
        public long cents;

        @JsonSetter(nulls = Nulls.SKIP)
        public long legacy;

        @JsonProperty(access = JsonProperty.Access.WRITE_ONLY)
        @JsonSetter(nulls = Nulls.SKIP)
        public long secret;

        @JsonSetter(nulls = Nulls.SKIP)
        public void setEuros(long euros) {
            cents = 100 * euros;
        }
    }

    static final class OnlySetters {
        long cents;

        public void setCents(long cents) {
            this.cents = cents;
        }
    }

    @KnownIssue("The same bytes are a valid record of a producer that has a payee and no payer.")
    @Test
    void failsToRefuseMisspelledReferenceFieldWithOneOtherLetter() {
        record Transfer(String payer) {}
        var format = io.keylane.json.JsonFormat.forClass(Transfer.class);

        assertThatExceptionOfType(AssertionError.class)
                .isThrownBy(() -> assertThatThrownBy(() -> format.fromBytes("{\"payee\":\"a\"}".getBytes(UTF_8))));
    }

    @Test
    void requiresPrimitiveOfAClassWithoutGetters() {
        var format = io.keylane.json.JsonFormat.forClass(OnlySetters.class);

        assertThat(format.fromJson("{\"cents\":1}").cents).isEqualTo(1);
        assertThatThrownBy(() -> format.fromJson("{}")).hasMessageContaining("'cents': the value is missing");
    }

    record Input(
            Unwritten unwritten,
            Fields fields,
            List<Setters> setters,
            Mixed mixed,
            Built built,
            Positions positions,
            Unwrapping unwrapping,
            Sparse sparse,
            Event event,
            @JsonFormat(pattern = "yyyy-MM-dd") LocalDate day,
            @JsonFormat(pattern = "yyyy-MM-dd HH:mm[:ss]") LocalDateTime local,

            @JsonFormat(pattern = "yyyy-MM-dd HH:mm:ss", timezone = "UTC")
            Instant instant,

            @JsonFormat(pattern = "dd MMM yyyy HH:mmXXX", locale = "en")
            List<OffsetDateTime> offsets,

            @JsonFormat(pattern = "yyyy-MM-dd") Date date,
            @JsonFormat(pattern = "yyyy-MM-dd HH:mm:ss.SSS") Timestamp timestamp,
            @JsonFormat(timezone = "Asia/Tokyo") Timestamp tokyo,
            @JsonFormat(shape = Shape.NUMBER) Date millis,
            @JsonFormat(pattern = "MINUTES") Duration duration,
            @JsonFormat(shape = Shape.STRING) Double amount,
            @JsonFormat(shape = Shape.STRING) float[] scores,
            @JsonFormat(shape = Shape.STRING) List<Byte> levels,
            @JsonFormat(shape = Shape.NUMBER) Boolean flag,
            @JsonSerialize(using = ToStringSerializer.class) Float share,
            OptionalDouble rate,
            OptionalLong count,
            TimeZone zone,
            String note) {}

    private static final io.keylane.json.JsonFormat<Input> FORMAT = io.keylane.json.JsonFormat.forClass(Input.class);

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            "fields":{}                                       | 'fields.cents': the value is missing
            "fields":{"parent":{"cents":1}}                   | 'fields.cents': the value is missing
            "fields":{"other":{"cents":1}}                    | 'fields.cents': the value is missing
            "fields":{"cents":1,"parent":{}}                  | 'fields.parent.cents': the value is missing
            "fields":{"cents":1,"curency":"USD"}              | the unknown field 'curency'
            "setters":[{"cents":1},{}]                        | 'setters[1].cents': the value is missing
            "mixed":{"card":"a"}                              | 'mixed.cents': the value is missing
            "built":{}                                        | 'built.cents': the value is missing
            "built":{"cents":1,"curency":"USD"}               | the unknown field 'curency'
            "positions":[1]                                   | 'positions.credit': the value is missing
            "unwrapping":{"card":"a","x_currency":"USD"}      | x_cents': the value is missing
            "unwrapping":{"x_cents":1}                        | 'unwrapping.card': the value is missing
            "event":{"type":"refund"}                         | 'event.cents': the value is missing
            "event":{"parent":{"cents":1},"type":"refund"}    | 'event.cents': the value is missing
            "day":"2026-02-31"                                | expected the pattern yyyy-MM-dd
            "day":""                                          | expected the pattern
            "day":20260211                                    | a number has no unit
            "local":"2026-04-31 10:00"                        | expected the pattern
            "instant":1790000000000                           | a number has no unit
            "offsets":["29 Feb 2026 10:00Z"]                  | expected the pattern
            "date":"2026-02-31"                               | expected the pattern
            "date":"11-02-26"                                 | expected the pattern
            "date":"2026-02-11T10:00"                         | expected the pattern
            "timestamp":"2026-02-11 10:00:00.5"               | expected the pattern
            "timestamp":"2026-02-11 10:00:00.123456"          | expected the pattern
            "millis":""                                       | not a valid Date
            "amount":"12345678901234567.89"                   | cannot hold
            "amount":9007199254740993                         | cannot hold
            "amount":""                                       | has no value
            "scores":["16777217"]                             | cannot hold
            "levels":["200"]                                  | out of the range of byte
            "flag":2                                          | it is a number
            "share":"16777217"                                | cannot hold
            "rate":9007199254740993                           | cannot hold
            "count":"12"                                      | it is a string
            "zone":"Europe/Atlantis"                          | not a valid TimeZone
            """)
    void refusesValueThatWouldChange(String field, String expectedCause) {
        assertThatThrownBy(() -> FORMAT.fromBytes(("{" + field + "}").getBytes(UTF_8)))
                .isInstanceOf(MalformedBytesException.class)
                .hasMessageContaining(expectedCause);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            "fields":{"sum":0,"other":{"a":[{}]},"parent":{"cents":2}} | "cents":2
            "fields":{"cents":0,"currency":null,"curency":"USD"}       | "currency":null
            "mixed":{"cents":1,"card":"a"}                             | "cents":1
            "built":{"cents":0}                                        | "cents":0
            "positions":[1,2]                                          | [1,2]
            "unwrapping":{"x_cents":1,"card":"a"}                      | "x_cents":1
            "unwritten":{"cents":1}                                    | "unwritten":{"cents":1}
            "sparse":{}                                                | "sparse":{}
            "event":{"cents":1,"type":"refund"}                        | "cents":1
            "event":{"type":"refund","cents":1}                        | "cents":1
            "event":{"parent":{"cents":2},"type":"refund","cents":1}   | "cents":2
            "day":"2028-02-29"                                         | "2028-02-29"
            "local":"2026-04-30 10:00"                                 | "2026-04-30 10:00:00"
            "instant":"2026-04-30 10:00:00"                            | "2026-04-30 10:00:00"
            "offsets":["28 Feb 2026 10:00+01:00"]                      | "28 Feb 2026 10:00+01:00"
            "date":"2026-2-3"                                          | "2026-02-03"
            "timestamp":"2026-02-11 10:00:00.500"                      | "2026-02-11 10:00:00.500"
            "tokyo":"2026-02-11T10:00:00"                              | "2026-02-11T10:00:00.000+09:00"
            "millis":1790000000000                                     | 1790000000000
            "duration":90                                              | "duration":
            "amount":"0.1","scores":["NaN",0.5],"levels":["-128"]      | "amount":"0.1"
            "flag":1,"rate":0.1,"count":null,"zone":"GMT"              | "rate":0.1
            """)
    void acceptsOrdinaryInput(String fields, String expectedJson) {
        assertThat(FORMAT.toJson(FORMAT.fromBytes(("{" + fields + "}").getBytes(UTF_8))))
                .contains(expectedJson);
    }

    @Test
    void refusesOverlongUtf8() {
        assertThatThrownBy(() -> FORMAT.fromBytes("{\"note\":\"\u00c0\u00af\"}".getBytes(ISO_8859_1)))
                .hasMessageContaining("Invalid UTF-8");
    }
}
