package io.keylane.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.deser.BeanDeserializer;
import com.fasterxml.jackson.databind.deser.SettableBeanProperty;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.IntNode;
import com.fasterxml.jackson.databind.node.LongNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.fasterxml.jackson.databind.util.TokenBuffer;
import io.keylane.api.function.FailureAttribution;
import java.io.IOException;
import java.util.List;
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

    /** A setter that rounds or clamps maps some initial values to the default. They are small, since it may allocate by them. */
    private static final List<Long> PROBE_NUMBERS = List.of(-128L, 127L, 32_767L);

    private final JsonDeserializer<?> deserializer;
    private final DeserializationContext context;

    /** The fields of the object, and its end. */
    private final TokenBuffer tokens;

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

    /** Returns whether {@code accessor}, which reads {@code property} of {@code bean}, is independent of its initial value. */
    boolean isDerived(Object bean, SettableBeanProperty property, AnnotatedMember accessor) throws IOException {
        context.setAttribute(DerivedFields.class, Mode.PROBING);
        try {
            accessor.fixAccess(true);
            Object value = accessor.getValue(bean);
            if (value == null || dependsOnInitialField(bean, accessor, value)) {
                return false;
            } else if (value instanceof Boolean flag) {
                return value.equals(readProbe(property, accessor, BooleanNode.valueOf(!flag)));
            } else if (value instanceof Number number) {
                for (long initialValue : PROBE_NUMBERS) {
                    Object result = readProbe(property, accessor, LongNode.valueOf(initialValue));
                    if (result != null && !result.equals(value)) {
                        return false;
                    }
                }
                return value.equals(readProbe(property, accessor, IntNode.valueOf(number.doubleValue() == 1 ? 2 : 1)));
            }
            return value.equals(readProbe(property, accessor, TextNode.valueOf(value.equals('a') ? "b" : "a")));
        } catch (RuntimeException exception) {
            if (FailureAttribution.isOutage(exception)) {
                throw exception;
            }
            return false;
        } finally {
            context.setAttribute(DerivedFields.class, Mode.ENABLED);
        }
    }

    /** A setter may discard every probe. So this one bypasses it, and changes the primitive fields of a new instance. */
    private boolean dependsOnInitialField(Object bean, AnnotatedMember accessor, Object value) throws IOException {
        if (!(deserializer instanceof BeanDeserializer beans)
                || !beans.getValueInstantiator().canCreateUsingDefault()
                || beans.getValueInstantiator().canCreateFromObjectWith()) {
            // No instance exists before the input is bound, so nothing shows that the input has set such a field.
            return InitialFields.hasDefaultInOwnField(bean, accessor, context.getConfig());
        }
        Object instance = beans.getValueInstantiator().createUsingDefault(context);
        try {
            // Otherwise the input has changed the value, perhaps by adding to a field.
            if (!value.equals(accessor.getValue(instance))) {
                return false;
            }
        } catch (IllegalArgumentException getterNeedsInput) {
            return false;
        }
        InitialFields.changePrimitives(instance, accessor, context.getConfig());
        return !value.equals(accessor.getValue(beans.deserialize(createParser(), context, instance)));
    }

    /** Returns what {@code accessor} reads after a probe, or null if the type or the setter refuses {@code initialValue}. */
    private @Nullable Object readProbe(SettableBeanProperty property, AnnotatedMember accessor, JsonNode initialValue)
            throws IOException {
        TokenBuffer probe = context.bufferForInputBuffering(context.getParser());
        probe.writeStartObject();
        probe.writeFieldName(property.getName());
        try (JsonParser scalar = initialValue.traverse()) {
            scalar.nextToken();
            probe.copyCurrentEvent(scalar);
        }
        JsonParser fields = createParser();
        while (fields.nextToken() == JsonToken.FIELD_NAME) {
            probe.copyCurrentStructure(fields);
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
}
