package io.keylane.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchException;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.deser.std.FromStringDeserializer;
import io.keylane.api.function.InvalidRecordException;
import io.keylane.api.function.SideOutput;
import io.keylane.api.graph.DeadLetterPolicy;
import io.keylane.api.serialization.CodecException;
import io.keylane.api.serialization.MalformedBytesException;
import io.keylane.json.stream.JsonNames;
import io.keylane.json.stream.JsonReader;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The job's code may bind a service's response, so an error that passes through it needs a declaration. */
class ServiceResponseTest {
    private static final ObjectMapper MAPPER = JsonFormat.createMapperBuilder().build();
    private static final JsonFormat<Payment> FORMAT = JsonFormat.forClass(Payment.class, MAPPER);

    record Schema(int id) {}

    record ServiceError(ServiceError cause) {}

    @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type", defaultImpl = TypedSchema.class)
    @JsonTypeName("schema")
    record TypedSchema(int id) {}

    record Payment(
            @JsonDeserialize(using = ResponseDeserializer.class)
            Object sharedMapper,

            @JsonDeserialize(using = ResponseDeserializer.class)
            Object separateMapper,

            @JsonDeserialize(using = SubtreeDeserializer.class)
            Schema subtree,

            @JsonDeserialize(using = UndeclaredSubtreeDeserializer.class)
            Schema contextSubtree,

            @JsonDeserialize(using = UndeclaredSubtreeDeserializer.class)
            Schema codecSubtree,

            @JsonDeserialize(using = NameDeserializer.class) String name,
            TypedSchema typed,
            Account account,
            Merchant merchant,
            Network network,
            Map<Account, Long> byAccount,
            Map<Network, Long> byNetwork) {}

    private static void callService(String text) throws IOException {
        if (text.equals("invalid")) {
            throw new InvalidRecordException("The service refused the value");
        }
        MAPPER.readValue("{\"error\":503}", TypedSchema.class);
    }

    public static final class Account {
        public Account(String text) throws IOException {
            callService(text);
        }
    }

    public static final class Merchant {
        public void setName(String text) throws IOException {
            callService(text);
        }
    }

    enum Network {
        DEBIT;

        @JsonCreator
        static Network findNetwork(String text) throws IOException {
            callService(text);
            return DEBIT;
        }
    }

    static final class NameDeserializer extends FromStringDeserializer<String> {
        private static final long serialVersionUID = 1;

        NameDeserializer() {
            super(String.class);
        }

        @Override
        protected String _deserialize(String text, DeserializationContext context) {
            throw text.equals("invalid") ? new InvalidRecordException(text) : new IllegalArgumentException(text);
        }
    }

    static final class ResponseDeserializer extends JsonDeserializer<Object> {
        @Override
        public Object deserialize(JsonParser parser, DeserializationContext context) throws IOException {
            ObjectMapper mapper =
                    parser.currentName().equals("sharedMapper") ? (ObjectMapper) parser.getCodec() : new ObjectMapper();
            var response = mapper.readTree("{\"error\":503}");
            return switch (context.readTree(parser).asText()) {
                case "treeToValue" -> mapper.treeToValue(response, Schema.class);
                case "reader" -> mapper.readerFor(Schema.class).readValue(response);
                case "traverse" -> mapper.readValue(response.traverse(), Schema.class);
                case "context" -> context.readTreeAsValue(response, Schema.class);
                case "format" -> JsonFormat.forClass(Schema.class).fromBytes("<html>".getBytes(UTF_8));
                case "nested" ->
                    new ObjectMapper().readValue("{\"cause\":".repeat(400) + "1" + "}".repeat(400), ServiceError.class);
                case "declared" -> throw new MalformedBytesException("The service refused the value");
                case "defaultImpl" -> mapper.readValue("{\"error\":503}", TypedSchema.class);
                default -> mapper.readValue("{\"id\":5000000000,\"type\":\"schema\"}", TypedSchema.class);
            };
        }
    }

    static final class SubtreeDeserializer extends JsonDeserializer<Schema> {
        @Override
        public Schema deserialize(JsonParser parser, DeserializationContext context) throws IOException {
            try {
                return context.readTreeAsValue(context.readTree(parser), Schema.class);
            } catch (JsonProcessingException exception) {
                throw new InvalidRecordException("The schema is invalid", exception);
            }
        }
    }

    static final class UndeclaredSubtreeDeserializer extends JsonDeserializer<Schema> {
        @Override
        public Schema deserialize(JsonParser parser, DeserializationContext context) throws IOException {
            return parser.currentName().equals("contextSubtree")
                    ? context.readTreeAsValue(context.readTree(parser), Schema.class)
                    : parser.getCodec().treeToValue(parser.readValueAsTree(), Schema.class);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"treeToValue", "reader", "traverse", "context", "defaultImpl", "buffered", "nested"})
    void keepsRecordIfResponseCannotBeBound(String binding) {
        for (String field : new String[] {"sharedMapper", "separateMapper"}) {
            byte[] json = "{\"%s\":\"%s\"}".formatted(field, binding).getBytes(UTF_8);

            assertThatThrownBy(() -> FORMAT.fromBytes(json))
                    .as(field)
                    .isInstanceOf(CodecException.class)
                    .hasCauseInstanceOf(JsonProcessingException.class);
        }
    }

    @Test
    void keepsRecordIfNestedFormatRefusesResponse() {
        var policy = new DeadLetterPolicy(new SideOutput<>("letters"), exception -> false);

        for (String binding : List.of("format", "declared")) {
            byte[] json = "{\"sharedMapper\":\"%s\"}".formatted(binding).getBytes(UTF_8);

            assertThat(policy.acceptsException(catchException(() -> FORMAT.fromBytes(json)), () -> json))
                    .isEqualTo(binding.equals("declared"));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"<html>503</html>", "503", "", "null", "{\"id\":"})
    void discardsRecordOnlyIfFormatRefusesItsOwnBytes(String text) {
        record Envelope(List<Object> payloads) {}
        var policy = new DeadLetterPolicy(new SideOutput<>("letters"), exception -> false);
        JsonFormat<Schema> format = JsonFormat.forClass(Schema.class);
        byte[] bytes = text.getBytes(UTF_8);
        List<ThrowingCallable> calls = List.of(() -> format.fromJson(text), () -> format.fromBytes(bytes), () -> {
            var reader = new JsonReader();
            reader.beginDocument(bytes);
            reader.hasNextField();
            reader.readFieldName(JsonNames.forNames("id"));
            reader.skipValue();
        });

        for (ThrowingCallable call : calls) {
            Exception failure = catchException(call);

            assertThat(policy.acceptsException(failure, () -> "{\"id\":503,\"note\":null}"))
                    .isFalse();
            assertThat(policy.acceptsException(failure, () -> text)).isTrue();
            assertThat(policy.acceptsException(failure, () -> new Envelope(List.of(1, bytes.clone()))))
                    .isTrue();
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{\"name\":\"#\"}",
                "{\"account\":\"#\"}",
                "{\"merchant\":{\"name\":\"#\"}}",
                "{\"network\":\"#\"}",
                "{\"byAccount\":{\"#\":1}}",
                "{\"byNetwork\":{\"#\":1}}"
            })
    void discardsRecordOnlyIfCallbackDeclaresItInvalid(String template) {
        assertThatThrownBy(
                        () -> FORMAT.fromBytes(template.replace("#", "outage").getBytes(UTF_8)))
                .isInstanceOf(CodecException.class);
        assertThatThrownBy(
                        () -> FORMAT.fromBytes(template.replace("#", "invalid").getBytes(UTF_8)))
                .isInstanceOf(MalformedBytesException.class);
    }

    @ParameterizedTest
    @ValueSource(strings = {"{\"id\":x}}", "{\"id\":", "{\"id\":1,\"id\":2}}", "\"a\\q\"}", "\"context\"} 1"})
    void refusesMalformedJsonThatDeserializerReads(String suffix) {
        assertThatThrownBy(() -> FORMAT.fromBytes(("{\"sharedMapper\":" + suffix).getBytes(UTF_8)))
                .isInstanceOf(MalformedBytesException.class);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{}",
                "{\"error\":503}",
                "{\"id\":[]}",
                "{\"id\":\"x\"}",
                "{\"id\":5000000000}",
                "{\"id\":5000000000,\"type\":\"schema\"}"
            })
    void refusesInvalidRecordInBufferOrDeclaredTree(String schema) {
        assertThatThrownBy(() -> JsonFormat.forClass(TypedSchema.class).fromBytes(schema.getBytes(UTF_8)))
                .isInstanceOf(MalformedBytesException.class);
        for (String field : new String[] {"subtree", "typed"}) {
            byte[] json = "{\"%s\":%s}".formatted(field, schema).getBytes(UTF_8);

            assertThatThrownBy(() -> FORMAT.fromBytes(json)).as(field).isInstanceOf(MalformedBytesException.class);
        }
        for (String field : new String[] {"contextSubtree", "codecSubtree"}) {
            byte[] json = "{\"%s\":%s}".formatted(field, schema).getBytes(UTF_8);

            assertThatThrownBy(() -> FORMAT.fromBytes(json)).as(field).isInstanceOf(CodecException.class);
        }
    }
}
