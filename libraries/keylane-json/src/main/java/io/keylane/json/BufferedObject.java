package io.keylane.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.util.TokenBuffer;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The tokens of one object, from which the redundant names of a property can be removed. Buffering is slow, so it applies
 * only to input that was refused for such names.
 */
final class BufferedObject {
    private final DeserializationContext context;

    /** The fields of the object, and its end. */
    private TokenBuffer tokens;

    /** Consumes the object. {@code parser} is at its start, at one of its field names, or at its end. */
    BufferedObject(JsonParser parser, DeserializationContext context) throws IOException {
        this.context = context;
        tokens = context.bufferForInputBuffering(parser);
        tokens.writeStartObject();
        JsonToken token = parser.isExpectedStartObjectToken() ? parser.nextToken() : parser.currentToken();
        for (; token == JsonToken.FIELD_NAME; token = parser.nextToken()) {
            tokens.copyCurrentStructure(parser);
        }
        tokens.writeEndObject();
    }

    static ObjectReader enableBuffering(ObjectReader reader) {
        return reader.withAttribute(BufferedObject.class, true);
    }

    static boolean isEnabled(DeserializationContext context) {
        return context.getAttribute(BufferedObject.class) != null;
    }

    /** Returns a parser at the start of the object. */
    JsonParser createParser() throws IOException {
        return tokens.asParserOnFirstToken();
    }

    /** Returns the fields that {@code nameFilter} accepts, in input order. A null is {@link JsonToken#VALUE_NULL}. */
    Map<String, Object> readCanonicalValues(Predicate<String> nameFilter) throws IOException {
        Map<String, Object> values = new LinkedHashMap<>();
        JsonParser fields = createParser();
        while (fields.nextToken() == JsonToken.FIELD_NAME) {
            String name = fields.currentName();
            fields.nextToken();
            if (nameFilter.test(name)) {
                values.put(name, readCanonicalValue(fields));
            } else {
                fields.skipChildren();
            }
        }
        return values;
    }

    /** Returns a value whose equality ignores the order of fields and the notation of numbers. */
    private static Object readCanonicalValue(JsonParser parser) throws IOException {
        JsonToken token = parser.currentToken();
        if (token == JsonToken.START_OBJECT) {
            Map<String, Object> fields = new HashMap<>();
            while (parser.nextToken() == JsonToken.FIELD_NAME) {
                String name = parser.currentName();
                parser.nextToken();
                fields.put(name, readCanonicalValue(parser));
            }
            return fields;
        } else if (token == JsonToken.START_ARRAY) {
            List<Object> elements = new ArrayList<>();
            while (parser.nextToken() != JsonToken.END_ARRAY) {
                elements.add(readCanonicalValue(parser));
            }
            return elements;
        } else if (token.isNumeric()) {
            try {
                return new BigDecimal(parser.getText()).stripTrailingZeros();
            } catch (NumberFormatException | ArithmeticException outOfRange) {
                return List.of(token, parser.getText());
            }
        }
        return token == JsonToken.VALUE_STRING ? parser.getText() : token;
    }

    void removeFields(Set<String> names) throws IOException {
        JsonParser fields = createParser();
        tokens = context.bufferForInputBuffering(fields);
        tokens.writeStartObject();
        while (fields.nextToken() == JsonToken.FIELD_NAME) {
            if (names.contains(fields.currentName())) {
                fields.nextToken();
                fields.skipChildren();
            } else {
                tokens.copyCurrentStructure(fields);
            }
        }
        tokens.writeEndObject();
    }
}
