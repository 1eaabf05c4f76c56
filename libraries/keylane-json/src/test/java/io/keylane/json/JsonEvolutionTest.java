package io.keylane.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.databind.jsontype.NamedType;
import io.keylane.api.serialization.FormatEvolution;
import java.math.BigDecimal;
import java.util.List;
import org.junit.jupiter.api.Test;

class JsonEvolutionTest {
    @JsonTypeInfo(use = JsonTypeInfo.Id.NAME)
    interface Method {}

    record Wallet(List<Method> methods) {}

    record Limit(Long amount, BigDecimal rate, Limit parent) {}

    record ReducedLimit(BigDecimal rate, ReducedLimit parent) {}

    record RenamedLimit(BigDecimal rate, Long total, RenamedLimit parent) {}

    record Card(Limit limit) implements Method {}

    record ReducedCard(ReducedLimit limit) implements Method {}

    record RenamedCard(RenamedLimit limit) implements Method {}

    record Open(@JsonTypeInfo(use = JsonTypeInfo.Id.CLASS) Method method) {}

    private static JsonFormat<Wallet> createFormat(Class<?> subtype, String typeId) {
        return JsonFormat.forClass(
                Wallet.class,
                JsonFormat.createMapperBuilder()
                        .registerSubtypes(new NamedType(subtype, typeId))
                        .build());
    }

    private static Wallet createWallet(Long amount) {
        return new Wallet(List.of(new Card(new Limit(amount, new BigDecimal("19.90"), new Limit(amount, null, null)))));
    }

    private final JsonFormat<Wallet> original = createFormat(Card.class, "card");

    @Test
    void refusesRenamedFieldAndTypeIdOfASubtype() {
        assertThat(FormatEvolution.findRenamedField(
                        original.getFormat(),
                        createFormat(RenamedCard.class, "card").getFormat()))
                .startsWith("field='methods.card.limit.amount' seems to be renamed to 'total'");
        assertThat(FormatEvolution.findConflict(
                        original.getFormat(), createFormat(Card.class, "credit").getFormat()))
                .startsWith("field='methods.card' is a subtype of stored values");
        assertThat(FormatEvolution.equalsWithoutSubtypes(
                        "resolving:json record(methods:List<record()>)", original.getFormat()))
                .isTrue();
    }

    @Test
    void readsRemovedAndReaddedFieldAsNull() {
        String format = original.getFormat();
        byte[] stored = original.withFormatHistory(List.of(format)).toBytes(createWallet(500L));
        var readded = original.withFormatHistory(
                List.of(format, createFormat(ReducedCard.class, "card").getFormat(), format));

        assertThat(readded.fromBytes(stored)).isEqualTo(createWallet(null));
        assertThat(readded.fromBytes(readded.toBytes(createWallet(7L)))).isEqualTo(createWallet(7L));
    }

    @Test
    void failsOnRenamedFieldOfAnUndeclaredSubtype() {
        var format = JsonFormat.forClass(Open.class);
        byte[] stored = format.toJson(new Open(new Card(new Limit(500L, BigDecimal.ONE, null))))
                .replace("$Card", "$RenamedCard")
                .getBytes(UTF_8);

        assertThatThrownBy(() ->
                        format.withFormatHistory(List.of(format.getFormat())).fromBytes(stored))
                .hasMessageContaining("'total' is missing, and the unknown field 'amount'");
    }
}
