package io.keylane.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAnySetter;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import io.keylane.api.function.InvalidRecordException;
import io.keylane.api.serialization.CodecException;
import io.keylane.api.serialization.MalformedBytesException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.ConnectException;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class JsonErrorsTest {
    @JsonDeserialize(using = AccountDeserializer.class)
    record Account(long number) {}

    static final class AccountDeserializer extends JsonDeserializer<Account> {
        @Override
        public Account deserialize(JsonParser parser, DeserializationContext context) throws IOException {
            String text = parser.getText();
            return switch (text.charAt(0)) {
                case 'i' -> throw new IOException(text);
                case 'p' -> throw new JsonParseException(parser, "Illegal " + text);
                case 'm' -> throw new MalformedBytesException(text);
                case 'v' -> throw new InvalidRecordException(text);
                case 'h' -> new Account(new ObjectMapper().readValue("<html>", Long.class));
                case 'e' -> new Account(new ObjectMapper().readValue("", Long.class));
                case 'o' -> throw new ConnectException(text);
                case 'r' -> throw new IllegalArgumentException(new ConnectException());
                case 'S' -> throw new IllegalArgumentException("Unknown account: " + text);
                default -> new Account(Long.parseLong(text));
            };
        }
    }

    /** Has no creator that Jackson can use. */
    public static final class CardNumber {
        final String digits;

        CardNumber(String prefix, String suffix) {
            digits = prefix + suffix;
        }
    }

    @SuppressWarnings("NullAway.Init") // Jackson sets the fields.
    public static final class Payment {
        public long card;
        public Account account;
        public BigDecimal amount;
        public CardNumber number;
        public Map.Entry<String, Long> entry;

        public void setCard(String card) {
            this.card = Long.parseLong(card);
        }

        @JsonAnySetter
        public void addLimit(String card, long limit) {}
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{\"account\":\"v4111\"}",
                "{\"account\":\"m4111\"}",
                "{\"amount\":4111e99999999999}",
                "{\"amount\":x4111}",
                "{\"number\":\"4111\"}",
                "{\"number\":4111}",
                "{\"number\":4111.5}",
                "{\"entry\":{\"4111\":\"high\"}}",
                "{\"4111\":\"high\"}"
            })
    void omitsValueFromError(String json) {
        assertThatThrownBy(() -> JsonFormat.forClass(Payment.class).fromBytes(json.getBytes(UTF_8)))
                .isInstanceOf(MalformedBytesException.class)
                .hasNoCause()
                .hasMessageNotContaining("4111");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{\"card\":\"4111 x\"}",
                "{\"account\":\"4111 x\"}",
                "{\"account\":\"i4111\"}",
                "{\"account\":\"p4111\"}"
            })
    void omitsValueFromFailureOfApplication(String json) {
        assertThatThrownBy(() -> JsonFormat.forClass(Payment.class).fromBytes(json.getBytes(UTF_8)))
                .isInstanceOf(CodecException.class)
                .hasMessageContaining("at JsonErrorsTest.java")
                .hasMessageNotContaining("4111");
    }

    @Test
    void confinesUncheckedExceptionOfDeserializerToItsLine() throws IOException {
        var input = new ByteArrayInputStream("\"1\"\n\"n/a\"\n\"3\"\n".getBytes(UTF_8));
        LineBlock<Account> lines = Objects.requireNonNull(
                JsonFormat.forClass(Account.class).parseLines(input).readBlock(1, 10, 1000));
        lines.parseLines();

        assertThatThrownBy(() -> lines.getValue(1))
                .isInstanceOf(CodecException.class)
                .hasMessageContaining("NumberFormatException at JsonErrorsTest.java");
        assertThat(lines.getValue(2)).isEqualTo(new Account(3));
    }

    @ParameterizedTest
    @CsvSource({
        "outage, java.net.ConnectException",
        "registry, java.lang.IllegalArgumentException",
        "Service unavailable, java.lang.IllegalArgumentException",
        "html response, com.fasterxml.jackson.core.JsonParseException",
        "empty response, com.fasterxml.jackson.databind.exc.MismatchedInputException"
    })
    void passesOnUndeclaredExceptionOfDeserializer(String text, Class<? extends Exception> expectedClass) {
        assertThatThrownBy(() -> JsonFormat.forClass(Account[].class).fromJson("[\"" + text + "\"]"))
                .isInstanceOf(CodecException.class)
                .hasCauseExactlyInstanceOf(expectedClass);
    }
}
