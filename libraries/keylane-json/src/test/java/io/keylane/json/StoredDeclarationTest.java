package io.keylane.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonFormat.Feature;
import com.fasterxml.jackson.annotation.JsonIdentityInfo;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonIncludeProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonRawValue;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.annotation.ObjectIdGenerators;
import io.keylane.api.serialization.FormatEvolution;
import io.keylane.api.serialization.KeyFormats;
import io.keylane.api.serialization.Serializer;
import java.time.OffsetDateTime;
import java.time.ZonedDateTime;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Jackson annotations that determine the bytes of stored keys and values. */
class StoredDeclarationTest {
    record Visit(
            @com.fasterxml.jackson.annotation.JsonFormat(pattern = "dd.MM.yyyy HH:mm XXX")
            ZonedDateTime time) {}

    @JsonTypeInfo(use = JsonTypeInfo.Id.NAME)
    interface Account {}

    @JsonTypeName("card")
    record Card(String number, String issuer) implements Account {}

    @JsonTypeName("card")
    @JsonIgnoreProperties("unknown")
    record RenamedCard(String number, String issuer) implements Account {}

    record UnnamedCard(String number, String issuer) implements Account {}

    @JsonTypeName("card")
    @JsonIgnoreProperties("issuer")
    record IgnoringCard(String number, String issuer) implements Account {}

    record Holder(Card card) {}

    record IgnoringHolder(@JsonIgnoreProperties("issuer") Card card) {}

    record IncludingHolder(@JsonIncludeProperties("number") Card card) {}

    private static final JsonFormat<Visit> FORMAT = JsonFormat.forClass(Visit.class);
    private static final Visit VISIT = new Visit(ZonedDateTime.parse("2026-01-02T03:04+01:00[Europe/Paris]"));
    private static final String PATTERN_JSON = "{\"time\":\"02.01.2026 03:04 +01:00\"}";
    private static final String ISO_JSON = "{\"time\":\"2026-01-02T03:04:00+01:00[Europe/Paris]\"}";

    @Test
    void writesZonedTimeWithItsPatternAndReadsBothStoredTexts() {
        Serializer<Visit> state = FORMAT.withFormatHistory(List.of(FORMAT.getValueFormat()));

        assertThat(FORMAT.toJson(VISIT)).isEqualTo(PATTERN_JSON);
        assertThat(state.fromBytes(state.toBytes(VISIT)).time()).isEqualTo(VISIT.time());
        assertThat(state.fromBytes(ISO_JSON.getBytes(UTF_8))).isEqualTo(VISIT);
    }

    @Test
    void keepsZonedKeyBytesOfEachRelease() {
        String format = FORMAT.getKeyFormat();
        Serializer<Visit> secondRelease = FORMAT.withStoredKeyFormat(KeyFormats.withSecondReleaseBytes(format));

        assertThat(FORMAT.withStoredKeyFormat(KeyFormats.withFirstReleaseBytes(format))
                        .toBytes(VISIT))
                .asString(UTF_8)
                .isEqualTo(PATTERN_JSON);
        assertThat(secondRelease.toBytes(VISIT)).asString(UTF_8).isEqualTo(ISO_JSON);
        assertThat(secondRelease.fromBytes(ISO_JSON.getBytes(UTF_8))).isEqualTo(VISIT);
        assertThat(FORMAT.withStoredKeyFormat(format).toBytes(VISIT))
                .asString(UTF_8)
                .isEqualTo(PATTERN_JSON);
    }

    @Test
    void refusesKeyWithAnotherTypeIdOrOtherWrittenProperties() {
        assertThat(areEquivalentKeys(Card.class, RenamedCard.class)).isTrue();
        assertThat(areEquivalentKeys(Card.class, UnnamedCard.class)).isFalse();
        assertThat(areEquivalentKeys(Card.class, IgnoringCard.class)).isFalse();
        assertThat(areEquivalentKeys(Holder.class, IgnoringHolder.class)).isFalse();
        assertThat(areEquivalentKeys(Holder.class, IncludingHolder.class)).isFalse();
    }

    @JsonTypeInfo(use = JsonTypeInfo.Id.NAME)
    @JsonSubTypes(@JsonSubTypes.Type(Debit.class))
    abstract static class Instrument {
        public String number;
    }

    @JsonTypeName("card")
    static final class Debit extends Instrument {}

    @Test
    void refusesValueWhoseTypeIdIsNoLongerDeclared() {
        @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, defaultImpl = DefaultCard.class)
        record DefaultCard(String number) {}
        @JsonTypeInfo(use = JsonTypeInfo.Id.NAME)
        record PlainCard(String number) {}
        record ClassHolder(
                @JsonTypeInfo(use = JsonTypeInfo.Id.CLASS) List<Card> cards) {}
        record RenamedHolder(
                @JsonTypeInfo(use = JsonTypeInfo.Id.CLASS) List<RenamedCard> cards) {}

        assertThat(findConflict(Card.class, UnnamedCard.class)).contains("type id 'card'");
        assertThat(findConflict(PlainCard.class, Instrument.class)).contains("PlainCard");
        assertThat(findConflict(ClassHolder.class, RenamedHolder.class)).contains("'cards'", "$Card'");
        assertThat(findConflict(Card.class, RenamedCard.class)).isNull();
        assertThat(findConflict(Card.class, Instrument.class)).isNull();
        assertThat(findConflict(DefaultCard.class, DefaultCard.class)).isNull();
    }

    @Test
    void refusesAliasThatReadsARemovedFieldIntoAStoredOne() {
        record Totals(Long count, Long amount) {}
        record Merged(@JsonAlias("amount") Long count) {}
        record Aliased(@JsonAlias("amount") Long count, Long amount) {}

        assertThat(findConflict(Totals.class, Merged.class)).contains("[count, amount]");
        assertThat(findConflict(Totals.class, Aliased.class)).isNull();
    }

    record Plain(String note, List<String> tags, Map<String, Long> totals, OffsetDateTime time) {}

    static Stream<Class<?>> listChangesOfBytes() {
        @JsonIdentityInfo(generator = ObjectIdGenerators.IntSequenceGenerator.class)
        record Identified(String note, List<String> tags, Map<String, Long> totals, OffsetDateTime time) {}
        record Raw(@JsonRawValue String note, List<String> tags, Map<String, Long> totals, OffsetDateTime time) {}
        record Single(
                String note,

                @com.fasterxml.jackson.annotation.JsonFormat(with = Feature.WRITE_SINGLE_ELEM_ARRAYS_UNWRAPPED)
                List<String> tags,

                Map<String, Long> totals,
                OffsetDateTime time) {}
        record Filtered(
                String note,
                List<String> tags,
                @JsonIgnoreProperties("a") Map<String, Long> totals,
                OffsetDateTime time) {}
        return Stream.of(Identified.class, Raw.class, Single.class, Filtered.class);
    }

    @ParameterizedTest
    @MethodSource("listChangesOfBytes")
    void refusesAnnotationThatChangesTheBytes(Class<?> changedClass) {
        assertThat(areEquivalentKeys(Plain.class, changedClass)).isFalse();
        assertThat(findConflict(Plain.class, changedClass)).isNotNull();
    }

    static Stream<Class<?>> listChangesOfReading() {
        record NonNull(
                @JsonSetter(nulls = Nulls.FAIL) String note,
                List<String> tags,
                Map<String, Long> totals,
                OffsetDateTime time) {}
        record Dense(
                String note,
                @JsonSetter(contentNulls = Nulls.SKIP) List<String> tags,
                Map<String, Long> totals,
                OffsetDateTime time) {}
        record Unread(
                @JsonProperty(access = JsonProperty.Access.READ_ONLY)
                String note,

                List<String> tags,
                Map<String, Long> totals,
                OffsetDateTime time) {}
        record Adjusted(
                String note,
                List<String> tags,
                Map<String, Long> totals,

                @com.fasterxml.jackson.annotation.JsonFormat(with = Feature.ADJUST_DATES_TO_CONTEXT_TIME_ZONE)
                OffsetDateTime time) {}
        record Extended(
                @JsonSetter(nulls = Nulls.FAIL) Long count,
                String note,
                List<String> tags,
                Map<String, Long> totals,
                OffsetDateTime time) {}
        return Stream.of(NonNull.class, Dense.class, Unread.class, Adjusted.class, Extended.class);
    }

    @ParameterizedTest
    @MethodSource("listChangesOfReading")
    void refusesToAddButNotToRemoveAnnotationThatLosesStoredData(Class<?> changedClass) {
        assertThat(findConflict(Plain.class, changedClass)).isNotNull();
        assertThat(findConflict(changedClass, Plain.class)).isNull();
        assertThat(FormatEvolution.findConflict(
                        JsonFormat.forClass(changedClass).getFormat(),
                        JsonFormat.forClass(changedClass).getValueFormat()))
                .isNull();
    }

    private static String findConflict(Class<?> storedClass, Class<?> declaredClass) {
        return FormatEvolution.findConflict(
                JsonFormat.forClass(storedClass).getValueFormat(),
                JsonFormat.forClass(declaredClass).getValueFormat());
    }

    private static boolean areEquivalentKeys(Class<?> storedClass, Class<?> declaredClass) {
        return KeyFormats.areEquivalent(
                JsonFormat.forClass(storedClass).getKeyFormat(),
                JsonFormat.forClass(declaredClass).getKeyFormat());
    }
}
