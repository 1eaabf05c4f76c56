package io.keylane.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonFormat.Shape;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonRawValue;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.keylane.api.serialization.FormatEvolution;
import io.keylane.api.serialization.Serializer;
import io.keylane.testsupport.KnownIssue;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class StoredJsonTest {
    enum Status {
        ACTIVE,
        BLOCKED
    }

    @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type", visible = true)
    @JsonSubTypes(@JsonSubTypes.Type(value = Card.class, name = "card"))
    interface Method {}

    record Card(long declineCount, String note) implements Method {}

    record Account(Method method) {}

    record Open(
            @JsonTypeInfo(use = JsonTypeInfo.Id.CLASS, visible = true)
            Object method) {}

    @JsonInclude(JsonInclude.Include.NON_DEFAULT)
    record Sparse(long cents) {}

    record Numbered(@JsonFormat(shape = Shape.NUMBER) Status status) {}

    record Millis(@JsonFormat(shape = Shape.NUMBER_INT) Instant time) {}

    record Raw(@JsonRawValue String text, Number ratio) {}

    record Large(BigDecimal amount, Map<String, String> notes) {}

    private static <T> io.keylane.json.JsonFormat<T> createFormat(Class<T> valueClass) {
        return io.keylane.json.JsonFormat.forClass(valueClass);
    }

    private static <T> Serializer<T> createState(Class<T> valueClass) {
        var format = createFormat(valueClass);
        return format.withFormatHistory(List.of(format.getValueFormat()));
    }

    static Stream<Object> listValues() {
        return Stream.of(
                new Account(new Card(0, null)),
                new Open(new Card(0, null)),
                new Sparse(0),
                new Numbered(Status.BLOCKED),
                new Millis(Instant.ofEpochMilli(1_790_000_000_123L)),
                new Raw("12.50", Double.NaN),
                new Large(new BigDecimal("0." + "7".repeat(2000)), Map.of("k".repeat(60_000), "")));
    }

    @ParameterizedTest(name = "{index}")
    @MethodSource("listValues")
    @SuppressWarnings("unchecked")
    <T> void readsBackStoredAndExportedValue(T value) {
        Class<T> valueClass = (Class<T>) value.getClass();
        Serializer<T> state = createState(valueClass);
        var format = createFormat(valueClass);

        assertThat(state.fromBytes(state.toBytes(value))).isEqualTo(value);
        assertThat(format.fromJson(format.toJson(value))).isEqualTo(value);
    }

    @Test
    void refusesWriteThatCannotBeReadBack() {
        record Holder(Comparable<?> value) {}

        assertThatThrownBy(() -> createState(Holder.class).toBytes(new Holder(Status.ACTIVE)))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining("cannot be read back");
    }

    @Test
    void readsSubtypeWithoutFieldThatTheFirstReleaseRemoved() {
        var account = createFormat(Account.class);
        var open = createFormat(Open.class);
        String fields = "\"issuer\":\"a\",\"declineCount\":0}}";

        assertThat(account.withFormatHistory(
                                List.of("resolving:json record(method:record())", account.getValueFormat()))
                        .fromBytes(("{\"method\":{\"type\":\"card\"," + fields).getBytes(UTF_8)))
                .isEqualTo(new Account(new Card(0, null)));
        assertThat(open.withFormatHistory(List.of(open.getFormat(), open.getFormat(), open.getValueFormat()))
                        .fromBytes(
                                ("{\"method\":{\"@class\":\"" + Card.class.getName() + "\"," + fields).getBytes(UTF_8)))
                .isEqualTo(new Open(new Card(0, null)));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "\"issuer\":7,\"declineCount\":0",
                "\"issuer\":null,\"declineCount\":0",
                "\"issuer\":\"a\",\"note\":null"
            })
    void readsUndeclaredSubtypeIfNoAddedFieldCanHoldTheRemovedValue(String fields) {
        var open = createFormat(Open.class);
        var state = open.withFormatHistory(List.of(open.getFormat(), open.getValueFormat()));

        assertThat(state.fromBytes(
                        ("{\"method\":{\"@class\":\"" + Card.class.getName() + "\"," + fields + "}}").getBytes(UTF_8)))
                .isEqualTo(new Open(new Card(0, null)));
    }

    @KnownIssue("Release 0.2.0 left the same history as after a rename of the field on that release.")
    @Test
    void failsToReadUndeclaredSubtypeOfTheFirstReleaseAfterARunOnTheSecond() {
        var open = createFormat(Open.class);
        var state = open.withFormatHistory(List.of(open.getFormat(), open.getValueFormat()));
        byte[] stored = ("{\"method\":{\"@class\":\"" + Card.class.getName()
                        + "\",\"issuer\":\"a\",\"declineCount\":0}}")
                .getBytes(UTF_8);

        assertThatExceptionOfType(AssertionError.class)
                .isThrownBy(() -> assertThatCode(() -> state.fromBytes(stored)).doesNotThrowAnyException())
                .withMessageContaining("seems to replace it");
    }

    static Stream<Arguments> listChanges() {
        enum Reordered {
            BLOCKED,
            ACTIVE
        }
        enum Extended {
            ACTIVE,
            BLOCKED,
            CLOSED
        }
        record DayFirst(@JsonFormat(pattern = "dd/MM/yyyy") List<LocalDate> days) {}
        record MonthFirst(
                @JsonFormat(pattern = "MM/dd/yyyy") List<LocalDate> days) {}
        record Utc(
                @JsonFormat(pattern = "yyyy-MM-dd HH:mm", timezone = "UTC")
                Instant time) {}
        record Tokyo(
                @JsonFormat(pattern = "yyyy-MM-dd HH:mm", timezone = "Asia/Tokyo")
                Instant time) {}
        record Seconds(
                @JsonFormat(shape = Shape.NUMBER_FLOAT) Instant time) {}
        record AmountList(Map<String, List<Long>> amounts) {}
        record AmountSet(Map<String, Set<Long>> amounts) {}
        record WithReordered(
                @JsonFormat(shape = Shape.NUMBER) Reordered status) {}
        record WithExtended(
                @JsonFormat(shape = Shape.NUMBER) Extended status) {}
        @JsonFormat(shape = Shape.ARRAY)
        record Pair(long debit, long credit) {}
        @JsonFormat(shape = Shape.ARRAY)
        record SwappedPair(long credit, long debit) {}
        record Nested(Sparse balance) {}
        record Unwrapped(@JsonUnwrapped Sparse balance) {}
        record Aliased(@JsonAlias("cents") BigDecimal euros) {}
        record Quoted(@JsonFormat(shape = Shape.STRING) long cents) {}
        record OtherProperty(
                @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "kind")
                Method method) {}
        return Stream.of(
                arguments(DayFirst.class, MonthFirst.class, "field='days' is stored with pattern='dd/MM/yyyy'"),
                arguments(Utc.class, Tokyo.class, "timezone='Asia/Tokyo'"),
                arguments(Millis.class, Seconds.class, "field='time' is stored with timestamp="),
                arguments(AmountList.class, AmountSet.class, "field='amounts' is stored without set"),
                arguments(AmountSet.class, AmountList.class, "none"),
                arguments(Numbered.class, WithReordered.class, "lacks the stored enum constant ACTIVE=0"),
                arguments(Numbered.class, WithExtended.class, "none"),
                arguments(Pair.class, SwappedPair.class, "array='debit+credit'"),
                arguments(Nested.class, Unwrapped.class, "field='balance' is stored without unwrapped"),
                arguments(Sparse.class, Aliased.class, "(alias cents)' is stored as long"),
                arguments(Sparse.class, Quoted.class, "none"),
                arguments(Account.class, OtherProperty.class, "type-id='NAME+PROPERTY+kind'"));
    }

    @ParameterizedTest
    @MethodSource("listChanges")
    void refusesOnlyDeclarationsThatMisreadValues(
            Class<?> storedClass, Class<?> declaredClass, String expectedConflict) {
        var stored = createFormat(storedClass);
        String conflict = FormatEvolution.findConflict(
                stored.getValueFormat(), createFormat(declaredClass).getValueFormat());

        assertThat(conflict == null ? "none" : conflict).contains(expectedConflict);
        // Release 0.2.0 stored the result of getFormat.
        assertThat(FormatEvolution.findConflict(stored.getFormat(), stored.getValueFormat()))
                .isNull();
    }
}
