package io.keylane.json;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonFormat.Feature;
import com.fasterxml.jackson.annotation.JsonFormat.Shape;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.databind.JsonNode;
import io.keylane.api.serialization.MalformedBytesException;
import io.keylane.api.serialization.Serializer;
import java.math.BigDecimal;
import java.net.URI;
import java.sql.Time;
import java.sql.Timestamp;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.Calendar;
import java.util.Currency;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.TimeZone;
import java.util.TreeMap;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.junit.jupiter.api.parallel.Resources;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExactBindingTest {
    record Values(
            Instant instant,
            OffsetDateTime offset,
            ZonedDateTime zoned,
            LocalDateTime local,
            LocalDate day,
            Duration duration,
            Date date,
            Timestamp timestamp,
            Calendar calendar,
            java.sql.Date sqlDate,
            Time sqlTime,
            UUID id,
            Currency currency,
            ZoneId zone,
            URI link,
            Map<Long, String> byId,
            Map<Double, String> byRatio,
            Map<Byte, String> bySmall,
            Map<Date, String> byDate,
            Map<Calendar, String> byCalendar,
            TreeMap<BigDecimal, String> byAmount,
            Object untyped,
            Map<String, Object> extras,
            JsonNode tree,
            Number number,
            BigDecimal amount,
            Long count,
            Byte small,
            Double ratio,
            Float share,
            long[] counts,
            double[] ratios,
            List<Integer> sizes,
            Boolean flag,
            Character letter,
            String cardNumber) {}

    private static final JsonFormat<Values> FORMAT = JsonFormat.forClass(Values.class);

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            "offset":"2026-06-30T21:15:00-04:00"
            "zoned":"2026-06-30T21:15:00-04:00[America/New_York]"
            "instant":"2026-06-30T21:15:00.123456789Z"
            "untyped":1.000000000000000001
            "untyped":[123456789012345678901234567890,1E+999,0.5]
            "extras":{"a":{"b":1.000000000000000001}}
            "tree":{"a":[1.000000000000000001,19.90]}
            "number":1.000000000000000001
            "amount":19.90
            "timestamp":"2026-06-30T21:15:00.123456789Z"
            "calendar":"2026-06-30T21:15:00.123-04:00"
            "sqlDate":"2026-06-30"
            "sqlTime":"21:15:00"
            "sqlTime":"21:15:00.120"
            "id":"123e4567-e89b-12d3-a456-426614174000"
            "zone":"America/New_York"
            "link":""
            "byId":{"1":"a","2":null}
            "byRatio":{"0.1":"a","NaN":"b"}
            "byCalendar":{"2026-06-30T21:15:00.123-04:00":"a"}
            "date":"2028-02-29T21:15:00.123+00:00"
            "timestamp":"2026-06-30T21:15:00.123+00:00"
            "calendar":"2026-06-30T21:15:00.123+00:00"
            "ratio":0.30000000000000004
            "ratio":"NaN"
            "ratios":[0.0,1.5,"Infinity"]
            "share":3.4028235E38
            """)
    void keepsValueThroughInputStateAndOutput(String field) {
        Serializer<Values> state = FORMAT.withFormatHistory(List.of(FORMAT.getFormat()));

        assertThat(FORMAT.toJson(state.fromBytes(state.toBytes(FORMAT.fromJson("{" + field + "}")))))
                .contains(field + ",");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            "instant":1800000000000          | a number has no unit
            "instant":"1800000000000"        | a number has no unit
            "offset":1800000000000           | a number has no unit
            "duration":1500                  | a number has no unit
            "instant":""                     | not a valid Instant
            "local":"2026-06-30T21:15:00Z"   | not a valid LocalDateTime
            "day":"2026-06-30T21:15:00"      | not a valid LocalDate
            "date":"2026-02-31T00:00:00Z"    | not a valid Date
            "timestamp":1800000000           | a number has no unit
            "timestamp":"2026-02-31T21:15:00Z"        | not a valid Timestamp
            "sqlDate":"2026-06-30T21:15:00Z"          | not a valid Date
            "sqlTime":"25:61:00"                      | not a valid Time
            "sqlTime":"21:15:00.123456"               | not a valid Time
            "id":"Ej5FZ+ibEtOkVkJmFBdAAA=="           | not a valid UUID
            "id":""                                   | not a valid UUID
            "currency":""                             | not a valid Currency
            "zone":""                                 | not a valid ZoneId
            "link":4111                               | not a valid URI
            "byId":{"4111":"a","04111":"b"}           | the same key
            "byAmount":{"1.0":"a","1.00":"b"}         | the same key
            "byRatio":{"1.000000000000000001":"a"}    | cannot hold
            "byRatio":{"4111d":"a"}                   | not a decimal number
            "bySmall":{"200":"a"}                     | cannot hold
            "byDate":{"1800000000":"a"}               | a number has no unit
            "calendar":"2026-06-30T21:15:00.123456Z"  | not a valid Calendar
            "count":1,"count":2              | duplicate field
            "extras":{"4111":1,"4111":2}     | duplicate field
            "count":"12"                     | it is a string
            "count":""                       | it is a string
            "amount":"12"                    | it is a string
            "counts":["12"]                  | it is a string
            "sizes":["12"]                   | it is a string
            "flag":"true"                    | it is a string
            "flag":2                         | it is a number
            "letter":65                      | it is a number
            "cardNumber":4111                | not a valid String
            "cardNumber":true                | not a valid String
            "small":200                      | out of the range of byte
            "ratio":1e999                    | cannot hold
            "ratio":1.000000000000000001     | cannot hold
            "ratios":[9007199254740993]      | cannot hold
            "share":16777217                 | cannot hold
            "amout":5                        | 'amount' is missing, and the unknown field 'amout'
            "card_number":"4111"             | 'cardNumber' is missing, and the unknown field 'card_number'
            """)
    void refusesValueThatWouldChange(String field, String expectedCause) {
        assertThatThrownBy(() -> FORMAT.fromJson("{" + field + "}"))
                .isInstanceOf(MalformedBytesException.class)
                .hasMessageContaining(expectedCause)
                .hasMessageNotContaining("4111");
    }

    @Test
    @ResourceLock(Resources.TIME_ZONE)
    void keepsSqlDateInZoneBehindUtc() {
        TimeZone original = TimeZone.getDefault();
        TimeZone.setDefault(TimeZone.getTimeZone("America/New_York"));
        try {
            keepsValueThroughInputStateAndOutput("\"sqlDate\":\"2026-06-30\"");
        } finally {
            TimeZone.setDefault(original);
        }
    }

    @Test
    void acceptsOrdinaryInput() {
        Values values = FORMAT.fromJson(
                "{\"amounts\":[1],\"amount\":1,\"other\":2,\"ratio\":0.10000000000000001,\"share\":2,\"untyped\":1.5}");

        assertThat(List.of(values.amount(), values.ratio(), values.share(), values.untyped()))
                .containsExactly(BigDecimal.ONE, 0.1, 2f, 1.5);
        assertThat(FORMAT.fromJson("{\"instant\":\"1970-01-01 00:00:00Z\"}").instant())
                .isEqualTo(Instant.EPOCH);
    }

    static final class Annotated {
        @com.fasterxml.jackson.annotation.JsonFormat(shape = Shape.STRING)
        public long id;

        @com.fasterxml.jackson.annotation.JsonFormat(
                shape = Shape.NUMBER,
                without = {Feature.READ_DATE_TIMESTAMPS_AS_NANOSECONDS, Feature.WRITE_DATE_TIMESTAMPS_AS_NANOSECONDS})
        public Instant time;

        @JsonUnwrapped(prefix = "x_")
        public Inner unwrapped;
    }

    static final class Inner {
        @com.fasterxml.jackson.annotation.JsonFormat(pattern = "yyyyMMdd")
        public LocalDate day;
    }

    @Test
    void followsAnnotationsThatDeclareTheRepresentation() {
        var format = JsonFormat.forClass(Annotated.class);
        String json = "{\"id\":\"12\",\"time\":1800000000000,\"x_day\":\"20260630\"}";

        assertThat(format.fromJson(json).time).isEqualTo(Instant.ofEpochSecond(1_800_000_000));
        assertThat(format.toJson(format.fromJson(json))).isEqualTo(json);
    }

    @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type", visible = true)
    @JsonSubTypes(@JsonSubTypes.Type(value = Refund.class, name = "refund"))
    interface Event {}

    record Refund(String type, Object amount, double rate) implements Event {}

    @Test
    void readsBackSubtypeThatHasTheTypeProperty() {
        var format = JsonFormat.forClass(Event.class);
        Event event =
                format.fromJson("{\"amount\":1.000000000000000001,\"rate\":0.30000000000000004,\"type\":\"refund\"}");

        assertThat(format.fromBytes(format.toBytes(event)))
                .isEqualTo(new Refund("refund", new BigDecimal("1.000000000000000001"), 0.1 + 0.2));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {"type":"refund","rate":1,"amount":1,"amount":2}
            {"rate":1,"rate":2,"type":"refund"}
            {"type":"refund","rate":1,"amount":{"4111":1,"4111":2}}
            """)
    void refusesDuplicateFieldOfSubtypeThatHasTheTypeProperty(String json) {
        assertThatThrownBy(() -> JsonFormat.forClass(Event.class).fromJson(json))
                .hasMessageContaining("duplicate field")
                .hasMessageNotContaining("4111");
    }

    @Test
    void acceptsEqualFieldNamesInDifferentObjectsOfSubtype() {
        String json = "{'type':'refund','unknown':{'rate':0},'amount':[{'rate':1},{'rate':2}],'rate':3}";

        assertThat(JsonFormat.forClass(Event.class).fromJson(json.replace('\'', '"')))
                .isEqualTo(new Refund("refund", List.of(Map.of("rate", 1), Map.of("rate", 2)), 3));
    }
}
