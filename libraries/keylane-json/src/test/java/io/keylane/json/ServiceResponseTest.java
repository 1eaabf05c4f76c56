package io.keylane.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import io.keylane.api.serialization.CodecException;
import io.keylane.api.serialization.MalformedBytesException;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Jackson binds trees and buffered tokens with further parsers, both for a record and for a service's response. */
class ServiceResponseTest {
    private static final JsonFormat<Payment> FORMAT = JsonFormat.forClass(Payment.class);

    record Schema(int id) {}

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

            @JsonDeserialize(using = SubtreeDeserializer.class)
            Schema codecSubtree,

            TypedSchema typed) {}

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
                default -> mapper.readValue("{\"id\":5000000000,\"type\":\"schema\"}", TypedSchema.class);
            };
        }
    }

    static final class SubtreeDeserializer extends JsonDeserializer<Schema> {
        @Override
        public Schema deserialize(JsonParser parser, DeserializationContext context) throws IOException {
            return parser.currentName().equals("subtree")
                    ? context.readTreeAsValue(context.readTree(parser), Schema.class)
                    : parser.getCodec().treeToValue(parser.readValueAsTree(), Schema.class);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"treeToValue", "reader", "traverse", "buffered"})
    void keepsRecordIfResponseCannotBeBound(String binding) {
        for (String field : new String[] {"sharedMapper", "separateMapper"}) {
            byte[] json = "{\"%s\":\"%s\"}".formatted(field, binding).getBytes(UTF_8);

            assertThatThrownBy(() -> FORMAT.fromBytes(json))
                    .as(field)
                    .isInstanceOf(CodecException.class)
                    .hasCauseInstanceOf(JsonProcessingException.class);
        }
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
    void refusesInvalidRecordInTreeOrBuffer(String schema) {
        assertThatThrownBy(() -> JsonFormat.forClass(TypedSchema.class).fromBytes(schema.getBytes(UTF_8)))
                .isInstanceOf(MalformedBytesException.class);
        for (String field : new String[] {"subtree", "codecSubtree", "typed"}) {
            byte[] json = "{\"%s\":%s}".formatted(field, schema).getBytes(UTF_8);

            assertThatThrownBy(() -> FORMAT.fromBytes(json)).as(field).isInstanceOf(MalformedBytesException.class);
        }
    }
}
