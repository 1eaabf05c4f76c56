package io.keylane.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import com.fasterxml.jackson.databind.deser.std.JsonNodeDeserializer;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.DoubleNode;
import com.fasterxml.jackson.databind.node.FloatNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.math.BigDecimal;

/**
 * Reads a fraction in a stored key as a type that writes the same text, where the key's class leaves the type open. A key
 * is found by its bytes, and the double 1.0E7 has other bytes than the decimal 1.0E+7.
 */
final class StoredKeyNumbers {
    private static final JsonDeserializer<? extends JsonNode> ANY_NODE =
            JsonNodeDeserializer.getDeserializer(JsonNode.class);

    private StoredKeyNumbers() {}

    @SuppressWarnings("unchecked") // Each one returns what Jackson's deserializer of that class does.
    static SimpleModule createModule() {
        return new SimpleModule(StoredKeyNumbers.class.getName())
                .addDeserializer(JsonNode.class, (JsonDeserializer<JsonNode>) createDeserializer(JsonNode.class))
                .addDeserializer(ObjectNode.class, (JsonDeserializer<ObjectNode>) createDeserializer(ObjectNode.class))
                .addDeserializer(ArrayNode.class, (JsonDeserializer<ArrayNode>) createDeserializer(ArrayNode.class));
    }

    static ObjectReader toKeyReader(ObjectReader storedReader) {
        return storedReader.withAttribute(StoredKeyNumbers.class, true);
    }

    static boolean isStoredKey(DeserializationContext context) {
        return context.getAttribute(StoredKeyNumbers.class) != null;
    }

    /** Returns a number whose text is {@code text}, or else {@code preferred}, which has its value. */
    static Number matchNotation(String text, Number preferred) {
        for (Number candidate :
                new Number[] {preferred, Double.valueOf(text), Float.valueOf(text), new BigDecimal(text)}) {
            if (candidate.toString().equals(text)) {
                return candidate;
            }
        }
        return preferred;
    }

    private static JsonDeserializer<?> createDeserializer(Class<? extends JsonNode> nodeClass) {
        return new TreeDeserializer(JsonNodeDeserializer.getDeserializer(nodeClass));
    }

    private static JsonNode readNode(JsonParser parser, DeserializationContext context) throws IOException {
        if (parser.hasToken(JsonToken.START_ARRAY)) {
            ArrayNode array = context.getNodeFactory().arrayNode();
            while (parser.nextToken() != JsonToken.END_ARRAY) {
                array.add(readNode(parser, context));
            }
            return array;
        } else if (parser.hasToken(JsonToken.START_OBJECT)) {
            ObjectNode object = context.getNodeFactory().objectNode();
            for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
                parser.nextToken();
                object.set(name, readNode(parser, context));
            }
            return object;
        }
        String text = parser.hasToken(JsonToken.VALUE_NUMBER_FLOAT) ? parser.getText() : null;
        JsonNode node = ANY_NODE.deserialize(parser, context);
        if (text == null) {
            return node;
        }
        Number number = matchNotation(text, node.numberValue());
        if (number instanceof BigDecimal decimal) {
            return DecimalNode.valueOf(decimal);
        }
        return number instanceof Float
                ? FloatNode.valueOf(number.floatValue())
                : DoubleNode.valueOf(number.doubleValue());
    }

    private static final class TreeDeserializer extends DelegatingDeserializer {
        private static final long serialVersionUID = 1;

        TreeDeserializer(JsonDeserializer<?> delegate) {
            super(delegate);
        }

        @Override
        protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> delegate) {
            return new TreeDeserializer(delegate);
        }

        @Override
        public Object deserialize(JsonParser parser, DeserializationContext context) throws IOException {
            if (!isStoredKey(context)) {
                try {
                    return super.deserialize(parser, context);
                } catch (NumberFormatException quotesValue) {
                    throw RefusedValueException.forType(parser, Number.class);
                }
            }
            JsonNode node = readNode(parser, context);
            return handledType().isInstance(node) ? node : context.handleUnexpectedToken(handledType(), parser);
        }
    }
}
