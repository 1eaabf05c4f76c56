package io.keylane.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import io.keylane.api.serialization.MalformedBytesException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.io.api.Binary;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Binds nested values to classes whose Jackson annotations select other fields than their declared properties. */
class AnnotatedTargetTest {
    interface Payment {}

    @JsonDeserialize(as = Card.class)
    interface CardPayment {}

    record Card(@JsonProperty("amount_cents") Long amount, byte[] token) implements Payment, CardPayment {}

    record Transfer(@JsonProperty("amount_cents") Long amount) implements Payment {}

    record Price(long amountCents) {}

    static final class PriceDeserializer extends JsonDeserializer<Price> {
        @Override
        public Price deserialize(JsonParser parser, DeserializationContext context) throws IOException {
            return new Price(context.readTree(parser).path("amount_cents").asLong());
        }
    }

    @JsonDeserialize(builder = Fee.Builder.class)
    record Fee(long amountCents) {
        static final class Builder {
            @JsonProperty("amount_cents")
            long amountCents;

            Fee build() {
                return new Fee(amountCents);
            }
        }
    }

    /** It is also valid Base64. */
    private static final String TOKEN = "0cc175b9";

    @TempDir
    Path directory;

    private Path file;

    @BeforeEach
    void writeFile() throws IOException {
        String fields =
                "{ required binary type (STRING); required int64 amount_cents; required binary token; optional binary digest; }";
        file = ParquetFormatTest.writeFile(
                directory,
                "required group payment %1$s repeated group payments %1$s required group signed %1$s".formatted(fields)
                        + " required int64 time (TIMESTAMP(MILLIS,false));",
                1,
                builder -> builder,
                row -> {
                    addPayment(row, "payment");
                    addPayment(row, "payments");
                    addPayment(row, "signed").add("digest", Binary.fromConstantByteArray(new byte[] {-1, -2}));
                    row.add("time", 1000L);
                });
    }

    @Test
    void bindsFieldsOfDeclaredImplementation() throws IOException {
        record Row(
                @JsonDeserialize(as = Card.class) Payment payment,
                @JsonDeserialize(contentAs = Card.class) List<Payment> payments,
                CardPayment signed) {}

        Row row = ParquetFormatTest.bindRow(file, Row.class);

        assertThat(List.of((Card) row.payment, (Card) row.payments.get(0), (Card) row.signed))
                .allSatisfy(card -> {
                    assertThat(card.amount).isEqualTo(5);
                    assertThat(card.token).asString(UTF_8).isEqualTo(TOKEN);
                });
    }

    @Test
    void bindsSubtypeThatPropertyDeclares() throws IOException {
        record Row(
                @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
                @JsonSubTypes(@JsonSubTypes.Type(value = Transfer.class, name = "transfer"))
                Payment signed) {}

        assertThat(ParquetFormatTest.bindRow(file, Row.class).signed).isEqualTo(new Transfer(5L));
    }

    @Test
    void refusesInconvertibleFieldThatSubtypeUses() {
        record Signed(String digest) implements Payment {}
        record Row(
                @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
                @JsonSubTypes(@JsonSubTypes.Type(value = Signed.class, name = "transfer"))
                Payment signed) {}

        assertThatThrownBy(() -> ParquetFormatTest.bindRow(file, Row.class))
                .isInstanceOf(MalformedBytesException.class)
                .hasMessageContaining("digest");
    }

    @Test
    void keepsFieldNamesForDeserializerAndBuilder() throws IOException {
        record Row(
                @JsonDeserialize(using = PriceDeserializer.class)
                Price payment,

                List<Fee> payments,
                Price signed) {}

        assertThat(ParquetFormatTest.bindRow(file, Row.class))
                .isEqualTo(new Row(new Price(5), List.of(new Fee(5)), new Price(5)));
    }

    @Test
    void bindsLocalTimestampByDeclaredPatternAndTimeZone() throws IOException {
        record Row(
                @JsonFormat(pattern = "yyyy-MM-dd'T'HH:mm[:ss]", timezone = "UTC")
                Instant time) {}

        assertThat(ParquetFormatTest.bindRow(file, Row.class).time).isEqualTo(Instant.ofEpochSecond(1));
    }

    private static Group addPayment(Group row, String field) {
        return row.addGroup(field)
                .append("type", "transfer")
                .append("amount_cents", 5L)
                .append("token", TOKEN);
    }
}
