package io.keylane.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonFormat.Value;
import com.fasterxml.jackson.annotation.OptBoolean;
import io.keylane.api.serialization.KeyFormats;
import io.keylane.api.serialization.MalformedBytesException;
import java.sql.Timestamp;
import java.text.SimpleDateFormat;
import java.util.Calendar;
import java.util.Date;
import java.util.List;
import java.util.Locale;
import java.util.TimeZone;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@SuppressWarnings("JavaUtilDate")
class DateFractionsTest {
    record Visit(Date time) {}

    private static JsonFormat<Visit> createFormat(String pattern) {
        return JsonFormat.forClass(
                Visit.class,
                JsonFormat.createMapperBuilder()
                        .withConfigOverride(Date.class, override -> override.setFormat(Value.forPattern(pattern)))
                        .build());
    }

    private static byte[] createJson(String text) {
        return ("{\"time\":\"" + text + "\"}").getBytes(UTF_8);
    }

    @ParameterizedTest
    @CsvSource(quoteCharacter = '`', textBlock = """
            mm:ss.S,         00:05.5
            mm:ss.SS,        00:05.50
            mm:ss.SSS,       00:05.0900
            mm:ss.SSSSSS,    00:05.000900
            mm:ss:SSS,       00:05:5
            mmssSS,          000550
            'S'mm:ss'.'SXXX, S00:05.5+01:00
            """)
    void refusesDigitsThatMayBeAFractionOrACount(String pattern, String text) {
        assertThatThrownBy(() -> createFormat(pattern).fromBytes(createJson(text)))
                .hasMessageContaining("expected the pattern " + pattern);
    }

    @ParameterizedTest
    @CsvSource(quoteCharacter = '`', textBlock = """
            mm:ss.S,       00:05.500,       5500, 00:05.500
            mm:ss.S,       00:05.0,         5000, 00:05.000
            mm:ss.SSSSSS,  00:05.005,       5005, 00:05.005
            mmssSSS,       0005050,         5050, 0005050
            mm:ss.SXXX,    00:05.050+00:00, 5050, 00:05.050Z
            ss's 'S'ms',   05s 5ms,         5005, 05s 5ms
            """)
    void readsAndWritesUnambiguousDigits(String pattern, String text, long expectedMillis, String expectedText) {
        JsonFormat<Visit> format = createFormat(pattern);
        Visit visit = format.fromBytes(createJson(text));

        assertThat(visit.time().getTime()).isEqualTo(expectedMillis);
        assertThat(format.toBytes(visit)).isEqualTo(createJson(expectedText));
        assertThat(format.fromBytes(format.toBytes(visit))).isEqualTo(visit);
    }

    @Test
    void keepsValuesKeysAndExportsOfEarlierReleases() {
        JsonFormat<Visit> format = createFormat("mm:ss.S");
        Visit visit = new Visit(new Date(5005));
        byte[] released = createJson("00:05.5");

        assertThat(format.withFormatHistory(List.of(format.getFormat(), format.getValueFormat()))
                        .fromBytes(released))
                .isEqualTo(visit);
        assertThat(format.fromJson(new String(released, UTF_8))).isEqualTo(visit);
        assertThat(List.of(
                        KeyFormats.withFirstReleaseBytes(format.getKeyFormat()),
                        KeyFormats.withSecondReleaseBytes(format.getKeyFormat())))
                .allSatisfy(
                        stored -> assertThat(format.withStoredKeyFormat(stored).toBytes(visit))
                                .isEqualTo(released));
    }

    @Test
    void appliesToTheFormatOfTheMapperButNotToALenientField() {
        record Times(
                Timestamp date,
                Calendar calendar,

                @com.fasterxml.jackson.annotation.JsonFormat(pattern = "ss.S", lenient = OptBoolean.TRUE)
                Date count) {}
        var dates = new SimpleDateFormat("mm:ss.S", Locale.ROOT);
        dates.setTimeZone(TimeZone.getTimeZone("UTC"));
        var format = JsonFormat.forClass(
                Times.class,
                JsonFormat.createMapperBuilder().defaultDateFormat(dates).build());
        String json = "{\"date\":\"00:05.005\",\"calendar\":\"00:05.050\",\"count\":\"05.5\"}";

        assertThat(format.toJson(format.fromBytes(json.getBytes(UTF_8)))).isEqualTo(json);
        assertThatThrownBy(() -> format.fromBytes("{\"date\":\"00:05.5\"}".getBytes(UTF_8)))
                .hasMessageContaining("3 digits");
    }

    @Test
    void readsRewrittenExportOfEarlierRelease() {
        record Stay(
                @com.fasterxml.jackson.annotation.JsonFormat(pattern = "ss.SSSSSS")
                Date time,

                double rate,
                List<String> names) {}
        JsonFormat<Stay> format = JsonFormat.forClass(Stay.class);

        assertThat(format.fromJson("{\"names\": [\"\\u00e9\"], \"rate\": 10000000, \"time\": \"20.000123\"}"))
                .isEqualTo(new Stay(new Date(20_123), 1e7, List.of("é")));
        assertThat(format.fromJson("{\"time\": \"20.000123\", \"rate\": 1}").time())
                .isEqualTo(new Date(20_123));
        assertThat(List.of(
                        "{\"time\": \"20.123456\", \"rate\": 1}",
                        "{\"time\": \"20.000123\"}",
                        "{\"time\": \"20.000123\", \"rate\": 1, \"rate\": 2}",
                        "{\"time\": \"20.000123\", \"rate\": 1, \"name\": []}"))
                .allSatisfy(json ->
                        assertThatThrownBy(() -> format.fromJson(json)).isInstanceOf(MalformedBytesException.class));
    }
}
