package io.keylane.json;

import com.fasterxml.jackson.annotation.JsonFormat.Shape;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.BeanProperty;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import java.io.IOException;
import java.lang.invoke.MethodType;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads a number, boolean, character or primitive array only from JSON of its own type, and only without a loss. */
final class ScalarDeserializer extends DelegatingDeserializer {
    private static final long serialVersionUID = 1;
    private static final Set<String> NON_FINITE_NUMBERS = Set.of("NaN", "Infinity", "-Infinity");

    private final Class<?> scalarClass;
    private final boolean mayChangeValue;

    ScalarDeserializer(JsonDeserializer<?> delegate, Class<?> valueClass) {
        super(delegate);
        scalarClass = valueClass.isArray()
                ? valueClass.getComponentType()
                : MethodType.methodType(valueClass).unwrap().returnType();
        mayChangeValue = scalarClass == byte.class || scalarClass == float.class || scalarClass == double.class;
    }

    static boolean isScalar(Class<?> type) {
        return type.isPrimitive()
                || type == Boolean.class
                || type == Character.class
                || (Number.class.isAssignableFrom(type) && type.getName().startsWith("java."));
    }

    /** Leaves null, objects and arrays to Jackson. */
    static void checkToken(JsonParser parser, Class<?> scalarClass) throws IOException {
        JsonToken token = parser.currentToken();
        if (token == JsonToken.VALUE_STRING
                && scalarClass != char.class
                && !NON_FINITE_NUMBERS.contains(parser.getText())) {
            throw new RefusedValueException(
                    parser,
                    "the value is not a valid %s: it is a string. To accept that, add @JsonFormat(shape = STRING)"
                            .formatted(scalarClass.getSimpleName()));
        } else if (token.isNumeric() && (scalarClass == boolean.class || scalarClass == char.class)) {
            throw new RefusedValueException(
                    parser, "the value is not a valid %s: it is a number".formatted(scalarClass));
        } else if (token == JsonToken.VALUE_NUMBER_FLOAT && (scalarClass == long.class || scalarClass == int.class)) {
            throw new RefusedValueException(
                    parser,
                    "the value is not a valid %s: it has a decimal point or an exponent".formatted(scalarClass));
        }
    }

    @Override
    protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> delegate) {
        return new ScalarDeserializer(delegate, scalarClass);
    }

    /** A property that declares its own JSON type is not checked. */
    @Override
    public JsonDeserializer<?> createContextual(DeserializationContext context, @Nullable BeanProperty property)
            throws JsonMappingException {
        var contextual = super.createContextual(context, property);
        Shape shape = ExactBinding.findFormat(context, property, handledType()).getShape();
        boolean declaresType = shape == Shape.STRING
                || (shape.isNumeric() && scalarClass == boolean.class)
                || (property != null && property.getAnnotation(JsonSerialize.class) != null);
        return declaresType ? contextual.getDelegatee() : contextual;
    }

    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context) throws IOException {
        // Stored state has whatever type the mapper wrote.
        if (!parser.hasToken(JsonToken.VALUE_STRING) || context.getAttribute(StoredJsonDecoder.class) == null) {
            checkToken(parser, scalarClass);
        }
        return _delegatee.deserialize(
                mayChangeValue || parser.isExpectedStartArrayToken() ? new ExactParser(parser, scalarClass) : parser,
                context);
    }
}
