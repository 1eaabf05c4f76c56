package io.keylane.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.deser.SettableBeanProperty;
import com.fasterxml.jackson.databind.introspect.AnnotatedField;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.DoubleNode;
import com.fasterxml.jackson.databind.node.IntNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.fasterxml.jackson.databind.util.ClassUtil;
import com.fasterxml.jackson.databind.util.TokenBuffer;
import io.keylane.api.function.FailureAttribution;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the missing primitives of one object whose values follow from its other fields, because another setter fills
 * them or their getter computes them. A probe reads the object again with another initial value for the primitive; if the
 * result is the same, no default has replaced input. That needs buffering, so only input that was refused is probed.
 */
final class DerivedFields {
    private enum Mode {
        ENABLED,
        /** A probe is running, whose nested objects have already passed their own. */
        PROBING
    }

    /** A setter may round, or discard what is outside a range. No number is large, since it may also allocate by it. */
    private static final List<JsonNode> NUMBER_PROBES = Stream.<JsonNode>concat(
                    IntStream.rangeClosed(0, 17).mapToObj(exponent -> IntNode.valueOf(1 << exponent)),
                    Stream.of(
                            IntNode.valueOf(127), IntNode.valueOf(-1), IntNode.valueOf(-128), DoubleNode.valueOf(0.5)))
            .toList();

    private static final List<JsonNode> CHARACTER_PROBES = IntStream.rangeClosed(' ', '~')
            .<JsonNode>mapToObj(character -> TextNode.valueOf(Character.toString(character)))
            .toList();

    private final JsonDeserializer<?> deserializer;
    private final DeserializationContext context;

    /** The fields of the object, and its end. */
    private TokenBuffer tokens;

    /** Consumes the object. {@code parser} is at its start, at one of its field names, or at its end. */
    DerivedFields(JsonDeserializer<?> deserializer, JsonParser parser, DeserializationContext context)
            throws IOException {
        this.deserializer = deserializer;
        this.context = context;
        tokens = context.bufferForInputBuffering(parser);
        tokens.writeStartObject();
        JsonToken token = parser.isExpectedStartObjectToken() ? parser.nextToken() : parser.currentToken();
        for (; token == JsonToken.FIELD_NAME; token = parser.nextToken()) {
            tokens.copyCurrentStructure(parser);
        }
        tokens.writeEndObject();
    }

    static ObjectReader enableProbes(ObjectReader reader) {
        return reader.withAttribute(DerivedFields.class, Mode.ENABLED);
    }

    static boolean isEnabled(DeserializationContext context) {
        return context.getAttribute(DerivedFields.class) == Mode.ENABLED;
    }

    static boolean isProbing(DeserializationContext context) {
        return context.getAttribute(DerivedFields.class) == Mode.PROBING;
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

    /** Returns whether {@code accessor}, which reads {@code property} of {@code bean}, is independent of its initial value. */
    boolean isDerived(Object bean, SettableBeanProperty property, AnnotatedMember accessor) throws IOException {
        context.setAttribute(DerivedFields.class, Mode.PROBING);
        try {
            accessor.fixAccess(true);
            Object value = accessor.getValue(bean);
            boolean acceptsProbe = false;
            for (JsonNode probe : listProbes(value)) {
                Object resultBefore = readProbe(property, accessor, probe, true);
                if (resultBefore != null && !resultBefore.equals(value)) {
                    return false;
                }
                acceptsProbe |= resultBefore != null;
                Object resultAfter = resultBefore == null ? null : readProbe(property, accessor, probe, false);
                if (resultAfter != null && !resultAfter.equals(value)) {
                    // The setter keeps this probe, and the input has replaced it.
                    return true;
                }
            }
            // The setter has no effect, or only for other numbers. A field for it suggests the latter.
            return acceptsProbe && !(value instanceof Number && hasZeroInOwnField(bean, accessor));
        } catch (RuntimeException exception) {
            if (FailureAttribution.isOutage(exception)) {
                throw exception;
            }
            return false;
        } finally {
            context.setAttribute(DerivedFields.class, Mode.ENABLED);
        }
    }

    private static List<JsonNode> listProbes(@Nullable Object value) {
        if (value instanceof Boolean flag) {
            return List.of(BooleanNode.valueOf(!flag));
        }
        return value instanceof Number ? NUMBER_PROBES : CHARACTER_PROBES;
    }

    /** Returns whether the property of {@code accessor} has a primitive field of its name, which is 0. */
    private boolean hasZeroInOwnField(Object bean, AnnotatedMember accessor) {
        BeanDescription description = context.getConfig().introspect(context.constructType(bean.getClass()));
        for (AnnotatedField field : description.getClassInfo().fields()) {
            if (field.getRawType().isPrimitive()
                    && description.findProperties().stream()
                            .anyMatch(property -> accessor.equals(property.getAccessor())
                                    && property.getInternalName().equals(field.getName()))
                    && field.getAnnotated().trySetAccessible()) {
                return field.getValue(bean).equals(ClassUtil.defaultValue(field.getRawType()));
            }
        }
        return false;
    }

    /** Returns what {@code accessor} reads with {@code value} before or after the input, or null if the type or the setter refuses it. */
    private @Nullable Object readProbe(
            SettableBeanProperty property, AnnotatedMember accessor, JsonNode value, boolean isBeforeInput)
            throws IOException {
        TokenBuffer probe = context.bufferForInputBuffering(context.getParser());
        probe.writeStartObject();
        if (isBeforeInput) {
            writeField(probe, property, value);
        }
        JsonParser fields = createParser();
        while (fields.nextToken() == JsonToken.FIELD_NAME) {
            probe.copyCurrentStructure(fields);
        }
        if (!isBeforeInput) {
            writeField(probe, property, value);
        }
        probe.writeEndObject();
        try {
            return accessor.getValue(deserializer.deserialize(probe.asParserOnFirstToken(), context));
        } catch (IOException | RuntimeException exception) {
            if (FailureAttribution.isOutage(exception)) {
                throw exception;
            }
            return null;
        }
    }

    private static void writeField(TokenBuffer probe, SettableBeanProperty property, JsonNode value)
            throws IOException {
        probe.writeFieldName(property.getName());
        try (JsonParser scalar = value.traverse()) {
            scalar.nextToken();
            probe.copyCurrentEvent(scalar);
        }
    }
}
