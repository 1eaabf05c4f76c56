package io.keylane.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchException;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.databind.JsonNode;
import io.keylane.api.serialization.MalformedBytesException;
import java.lang.reflect.RecordComponent;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.sql.Time;
import java.sql.Timestamp;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.Month;
import java.time.MonthDay;
import java.time.OffsetDateTime;
import java.time.OffsetTime;
import java.time.Period;
import java.time.Year;
import java.time.YearMonth;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Calendar;
import java.util.Currency;
import java.util.Date;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.OptionalLong;
import java.util.TimeZone;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Without code of the job, each refusal declares the input invalid, whichever exception Jackson throws. */
class InvalidValuesTest {
    @SuppressWarnings({"ArrayRecordComponent", "NonApiType"}) // Each type has its own deserializer.
    record Values(
            Integer integer,
            Double fraction,
            Character character,
            Boolean flag,
            String text,
            BigDecimal decimal,
            BigInteger bigInteger,
            Number number,
            Object untyped,
            JsonNode tree,
            byte[] bytes,
            char[] characters,
            double[] fractions,
            ByteBuffer buffer,
            OptionalLong optionalLong,
            OptionalDouble optionalDouble,
            AtomicLong atomic,
            UUID uuid,
            URI uri,
            Path path,
            Charset charset,
            Currency currency,
            Locale locale,
            Pattern pattern,
            DayOfWeek weekday,
            Month month,
            Instant instant,
            Duration duration,
            Period period,
            LocalDate localDate,
            LocalTime localTime,
            LocalDateTime localDateTime,
            OffsetTime offsetTime,
            OffsetDateTime offsetDateTime,
            ZonedDateTime zoned,
            Year year,
            YearMonth yearMonth,
            MonthDay monthDay,
            ZoneId zoneId,
            TimeZone timeZone,
            Date date,
            Calendar calendar,
            Time time,
            Timestamp timestamp,
            @JsonFormat(shape = JsonFormat.Shape.NUMBER) Instant numericInstant,
            @JsonFormat(shape = JsonFormat.Shape.NUMBER_INT) LocalDate epochDay,
            @JsonFormat(pattern = "DAYS") Duration days,
            @JsonFormat(pattern = "yyyy-MM-dd") LocalDate patterned,
            @JsonFormat(shape = JsonFormat.Shape.STRING) Double quotedFraction,
            @JsonFormat(shape = JsonFormat.Shape.STRING) BigDecimal quotedDecimal,
            TreeSet<String> sortedSet,
            ArrayDeque<String> deque,
            EnumSet<DayOfWeek> enumSet,
            ConcurrentMap<String, String> concurrentMap,
            Map<Double, Long> byFraction,
            Map<LocalDate, Long> byDate,
            Map<Instant, Long> byInstant,
            Map<UUID, Long> byUuid,
            Map<BigDecimal, Long> byDecimal) {}

    private static final List<String> SCALARS = List.of(
            "0",
            "-1",
            "13",
            "1.5",
            "true",
            "null",
            "1e400",
            "1e-400",
            "1e99999999999",
            "1e2147483647",
            "0e99999999999",
            "1e-99999999999",
            "2147483647",
            "9223372036854775807",
            "99999999999999999999999",
            "NaN",
            "x",
            "",
            "a:b",
            "\\u0000",
            "2026-02-31",
            "25:61:00",
            "2026-02-31T00:00:00Z",
            "+999999999-12-31T23:59:59-18:00",
            "2026-01-01T00:00:00+99:00",
            "2026-01-01T00:00:00Z[a]",
            "P99999999999999999D");

    @Test
    void reportsEachRefusalAsMalformedBytes() {
        var format = io.keylane.json.JsonFormat.forClass(Values.class);
        List<String> undeclaredRefusals = new ArrayList<>();
        for (RecordComponent component : Values.class.getRecordComponents()) {
            for (String template : List.of("#", "\"#\"", "[#]", "[#,#,#]", "[#,#,#,#,#]", "{\"a\":#}", "{\"#\":1}")) {
                for (String scalar : SCALARS) {
                    String json = "{\"%s\":%s}".formatted(component.getName(), template.replace("#", scalar));
                    Exception refusal = catchException(() -> format.fromBytes(json.getBytes(UTF_8)));
                    if (refusal != null && !(refusal instanceof MalformedBytesException)) {
                        undeclaredRefusals.add(json + ": " + refusal.getMessage());
                    }
                }
            }
        }

        assertThat(undeclaredRefusals).isEmpty();
    }
}
