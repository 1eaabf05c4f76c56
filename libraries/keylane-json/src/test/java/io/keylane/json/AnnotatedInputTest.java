package io.keylane.json;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonFormat.Feature;
import com.fasterxml.jackson.annotation.JsonFormat.Shape;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonMerge;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.annotation.Nulls;
import io.keylane.api.serialization.MalformedBytesException;
import io.keylane.api.serialization.Serializer;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Aliases, merged properties, scalar constructors and locales are read unchanged or refused. */
class AnnotatedInputTest {
    record Rate(@JsonValue double value) {
        @JsonCreator
        Rate {}
    }

    record Cents(@JsonValue long value) {
        @JsonCreator
        Cents {}
    }

    static final class Amount {
        @JsonValue
        final BigDecimal value;

        public Amount(BigDecimal value) {
            this.value = value;
        }
    }

    static final class Limits {
        public long dailyCents;
        public long weeklyCents = 7;
    }

    record Refund(@JsonAlias({"amount", "sum"}) Long cents, String card) {}

    @JsonInclude(JsonInclude.Include.NON_NULL)
    static final class Payment {
        @JsonAlias("amount")
        public Long amountCents;

        public Refund refund;

        @JsonAlias("r")
        public BigDecimal ratio;

        @JsonAlias("addr")
        public Map<String, Object> address;

        @JsonAlias("comment")
        @JsonSetter(nulls = Nulls.SKIP)
        public String note;

        @JsonMerge
        @JsonAlias("labels")
        public List<String> tags = new ArrayList<>();

        @com.fasterxml.jackson.annotation.JsonFormat(with = Feature.ACCEPT_CASE_INSENSITIVE_PROPERTIES)
        public Limits anyCase;

        public Rate rate;
        public Cents fee;
        public Amount exact;

        @com.fasterxml.jackson.annotation.JsonFormat(shape = Shape.STRING)
        public Cents quotedFee;

        @JsonMerge
        public Limits limits = new Limits();

        @JsonMerge
        public double[] ratios = {1};

        @JsonMerge
        public Map<Long, Limits> limitsById = new TreeMap<>(Map.of(1L, new Limits()));
    }

    record Locales(Locale locale, Map<Locale, String> names) {}

    private static final JsonFormat<Payment> FORMAT = JsonFormat.forClass(Payment.class);

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {"amountCents":1250,"amount":12}                         | different values
            {"amount":12,"amountCents":null}                         | different values
            {"refund":{"sum":1,"amount":2,"card":"a"}}               | different values
            {"refund":{"sum":1,"cents":1,"card":"a"},"rate":1.000000000000000001} | cannot hold
            {"anyCase":{"dailyCents":1,"DAILYCENTS":2,"weeklyCents":3}} | different values
            {"refund":{"card":"a","sum":1,"cents":2}}                | different values
            {"refund":{"sum":1,"amount":null,"cents":2,"card":"a"}}  | different values
            {"r":1,"ratio":1.000000000000000001}                     | different values
            {"addr":{"a":[1,2]},"address":{"a":[2,1]}}               | different values
            {"addr":{"a":1},"address":{"a":"1"}}                     | different values
            {"addr":{"a":1},"address":{"a":1,"b":1}}                 | different values
            {"limits":{"dailyCnets":500}}                            | seems to replace it
            {"limitsById":{"1":{"dailyCnets":500}}}                  | seems to replace it
            {"limits":500}                                           | not a valid Limits
            {"ratios":[9007199254740993]}                            | cannot hold
            {"limitsById":{"1":{"dailyCents":1},"01":{"dailyCents":2}}} | same key
            {"rate":9007199254740993}                                | cannot hold
            {"exact":1.000000000000000001}                           | cannot hold
            {"fee":"12"}                                             | it is a string
            """)
    void refusesInputWhoseValueWouldChange(String json, String expectedCause) {
        assertThatThrownBy(() -> FORMAT.fromJson(json))
                .isInstanceOf(MalformedBytesException.class)
                .hasMessageContaining(expectedCause);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {"amount":12}                             | "amountCents":12
            {"amountCents":12,"amount":12,"rate":0.1} | "amountCents":12
            {"refund":{"sum":1,"cents":1,"card":"a"}} | "refund":{"cents":1,"card":"a"}
            {"refund":{"card":"a","sum":1,"cents":1}} | "refund":{"cents":1,"card":"a"}
            {"refund":{"card":"a","sum":1,"cents":1,"amount":1}} | "refund":{"cents":1,"card":"a"}
            {"r":1,"ratio":1.0}                       | "ratio":1.0
            {"addr":{"a":[1e1],"b":2},"address":{"b":2,"a":[10]}} | "address":{"a":[10],"b":2}
            {"amount":null,"amountCents":1}           | "amountCents":1
            {"note":"a","comment":null}               | "note":"a"
            {"tags":["a"],"labels":["a"]}             | "tags":["a"]
            {"limits":{"dailyCents":500}}             | "limits":{"dailyCents":500,"weeklyCents":7}
            {"ratios":[0.1]}                          | "ratios":[1.0,0.1]
            {"limitsById":{"1":{"dailyCents":2}}}     | {"1":{"dailyCents":2,"weeklyCents":7}}
            {"rate":9007199254740992}                 | "rate":9.007199254740992E15
            {"amount":1,"amountCents":1,"exact":0.1}  | "exact":0.1
            {"amountCents":1,"amount":1,"rate":0.30000000000000004} | "rate":0.30000000000000004
            {"exact":0.1}                             | "exact":0.1
            {"fee":9007199254740993}                  | "fee":9007199254740993
            {"quotedFee":"12"}                        | "quotedFee":"12"
            """)
    void acceptsInputWhoseValueIsKept(String json, String expectedField) {
        assertThat(FORMAT.toJson(FORMAT.fromJson(json))).contains(expectedField);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "zh-Hant-TW",
                "zh_Hant_TW",
                "zh-Hant",
                "th-TH-u-nu-thai",
                "sr-Latn-RS-u-nu-latn",
                "de-u-co-phonebk",
                "en-US-x-foo",
                "ca-valencia",
                "ca-ES-valencia",
                "en-US",
                "zh_TW",
                "de"
            })
    void keepsLanguageTagThroughInputStateAndOutput(String tag) {
        var format = JsonFormat.forClass(Locales.class);
        Serializer<Locales> stored = format.withFormatHistory(List.of(format.getValueFormat()));
        Locale locale = Locale.forLanguageTag(tag.replace('_', '-'));
        var expected = new Locales(locale, null);

        assertThat(format.fromJson("{\"locale\":\"%s\",\"names\":{\"%s\":\"a\"}}".formatted(tag, tag)))
                .isEqualTo(new Locales(locale, Map.of(locale, "a")));
        assertThat(stored.fromBytes(stored.toBytes(expected))).isEqualTo(expected);
        assertThat(format.fromBytes(format.toBytes(expected))).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(strings = {"und-Latn", "und-Cyrl", "x-foo", "en-US-u-ca-gregory-x-foo"})
    void refusesLanguageTagThatCannotBeReadBack(String tag) {
        var format = JsonFormat.forClass(Locales.class);

        for (String json : List.of("{\"locale\":\"" + tag + "\"}", "{\"names\":{\"" + tag + "\":\"a\"}}")) {
            assertThatThrownBy(() -> format.fromJson(json))
                    .isInstanceOf(MalformedBytesException.class)
                    .hasMessageContaining("Locale.toString");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"und-Latn", "x-foo", "en-US-u-ca-gregory-x-foo"})
    void refusesToWriteLocaleThatCannotBeReadBack(String tag) {
        var format = JsonFormat.forClass(Locales.class);
        Locale locale = Locale.forLanguageTag(tag);

        for (var serializer : List.of(
                format,
                format.withFormatHistory(List.of(format.getValueFormat())),
                format.withStoredKeyFormat(format.getKeyFormat()))) {
            for (var value : List.of(new Locales(locale, Map.of()), new Locales(Locale.US, createNames(locale)))) {
                assertThatThrownBy(() -> serializer.toBytes(value))
                        .isExactlyInstanceOf(IllegalArgumentException.class)
                        .hasMessageContaining("Locale.toString")
                        .hasCauseInstanceOf(LocaleCheck.UnreadableLocaleException.class);
            }
        }
    }

    @Test
    void storesEachAvailableLocale() {
        var format = JsonFormat.forClass(Locales.class);
        Serializer<Locales> stored = format.withFormatHistory(List.of(format.getValueFormat()));

        for (Locale locale : Locale.getAvailableLocales()) {
            var expected = new Locales(locale, createNames(locale));
            assertThat(stored.fromBytes(stored.toBytes(expected))).isEqualTo(expected);
        }
    }

    @ParameterizedTest
    @CsvSource({"und_LATN,und,LATN", "und-latn,und,LATN", "ca_VALENCIA,ca,VALENCIA", "ca-valencia,ca,VALENCIA"})
    void readsStoredLocaleWithoutCorrection(String text, String language, String country) {
        var format = JsonFormat.forClass(Locales.class);
        byte[] bytes = "{\"locale\":\"%s\",\"names\":{\"%s\":\"a\"}}"
                .formatted(text, text)
                .getBytes(StandardCharsets.UTF_8);
        var locale = new Locale(language, country);
        var expected = new Locales(locale, Map.of(locale, "a"));

        assertThat(format.withFormatHistory(List.of(format.getValueFormat())).fromBytes(bytes))
                .isEqualTo(expected);
        assertThat(format.withStoredKeyFormat(format.getKeyFormat()).fromBytes(bytes))
                .isEqualTo(expected);
    }

    /** A locale has no natural order, by which the writer could sort the keys. */
    private static Map<Locale, String> createNames(Locale locale) {
        Map<Locale, String> names = new TreeMap<>(Comparator.comparing(Locale::toLanguageTag));
        names.put(locale, "a");
        return names;
    }
}
