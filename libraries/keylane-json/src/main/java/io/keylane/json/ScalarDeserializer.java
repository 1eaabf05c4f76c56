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
import java.util.Map;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Reads a number, boolean, character or primitive array only from JSON of its own type, and only without a loss. */
final class ScalarDeserializer extends DelegatingDeserializer {
    private static final long serialVersionUID = 1;
    private static final Set<String> NON_FINITE_NUMBERS = Set.of("NaN", "Infinity", "-Infinity");

    private static final Map<Class<?>, Class<?>> HELD_TYPES = Map.of(
            OptionalInt.class, int.class,
            OptionalLong.class, long.class,
            OptionalDouble.class, double.class,
            AtomicBoolean.class, boolean.class,
            AtomicInteger.class, int.class,
            AtomicLong.class, long.class);

    private final Class<?> scalarClass;
    private final boolean mayChangeValue;

    /** Whether the property declares another JSON type: a string, or a number for a boolean. */
    private final boolean declaresType;

    ScalarDeserializer(JsonDeserializer<?> delegate, Class<?> valueClass) {
        this(delegate, valueClass, false);
    }

    private ScalarDeserializer(JsonDeserializer<?> delegate, Class<?> valueClass, boolean declaresType) {
        super(delegate);
        this.declaresType = declaresType;
        scalarClass = valueClass.isArray()
                ? valueClass.getComponentType()
                : HELD_TYPES.getOrDefault(
                        valueClass, MethodType.methodType(valueClass).unwrap().returnType());
        mayChangeValue = scalarClass == byte.class || scalarClass == float.class || scalarClass == double.class;
    }

    static boolean isScalar(Class<?> type) {
        return type.isPrimitive()
                || type == Boolean.class
                || type == Character.class
                || HELD_TYPES.containsKey(type)
                || (Number.class.isAssignableFrom(type) && type.getName().startsWith("java."));
    }

    /** Leaves null, objects and arrays to Jackson. */
    static void checkToken(JsonParser parser, Class<?> scalarClass, boolean declaresType) throws IOException {
        JsonToken token = parser.currentToken();
        if (declaresType && token == JsonToken.VALUE_STRING && scalarClass != char.class) {
            checkText(parser, scalarClass, parser.getText().strip());
            return;
        } else if (declaresType
                && token == JsonToken.VALUE_NUMBER_INT
                && scalarClass == boolean.class
                && Set.of("0", "1").contains(parser.getText())) {
            return;
        }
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

    /** Jackson reads "" and "null" as a missing value, and a number in quotes with whatever rounding it needs. */
    private static void checkText(JsonParser parser, Class<?> scalarClass, String text) throws IOException {
        try {
            if (text.isEmpty() || text.equals("null")) {
                throw new RefusedValueException(
                        parser,
                        "the value is not a valid %s: its string has no value".formatted(scalarClass.getSimpleName()));
            } else if (scalarClass == byte.class && Integer.parseInt(text) > Byte.MAX_VALUE) {
                throw new RefusedValueException(parser, "the number is out of the range of byte");
            } else if (scalarClass == float.class && !NON_FINITE_NUMBERS.contains(text)) {
                ExactParser.checkDigits(parser, text, Float.parseFloat(text));
            } else if (scalarClass == double.class && !NON_FINITE_NUMBERS.contains(text)) {
                ExactParser.checkDigits(parser, text, Double.parseDouble(text));
            }
        } catch (NumberFormatException quotesValue) {
            throw new RefusedValueException(parser, "the value is not a valid " + scalarClass);
        }
    }

    @Override
    protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> delegate) {
        return new ScalarDeserializer(delegate, scalarClass, declaresType);
    }

    @Override
    public JsonDeserializer<?> createContextual(DeserializationContext context, @Nullable BeanProperty property)
            throws JsonMappingException {
        var contextual = super.createContextual(context, property);
        Shape shape = ExactBinding.findFormat(context, property, handledType()).getShape();
        boolean hasOtherType = shape == Shape.STRING
                || (shape.isNumeric() && scalarClass == boolean.class)
                || (property != null && property.getAnnotation(JsonSerialize.class) != null);
        return hasOtherType ? new ScalarDeserializer(contextual.getDelegatee(), scalarClass, true) : contextual;
    }

    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context) throws IOException {
        try {
            return _delegatee.deserialize(checkInput(parser, context), context);
        } catch (RuntimeException quotesValue) {
            throw RefusedValueException.forType(parser, scalarClass);
        }
    }

    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context, Object mergedValue)
            throws IOException {
        return super.deserialize(checkInput(parser, context), context, mergedValue);
    }

    /** Returns the parser to read with. */
    private JsonParser checkInput(JsonParser parser, DeserializationContext context) throws IOException {
        // Stored state has whatever the mapper wrote.
        if (StoredJsonDecoder.isStored(context)) {
            return parser;
        }
        checkToken(parser, scalarClass, declaresType);
        return mayChangeValue || parser.isExpectedStartArrayToken()
                ? new ExactParser(parser, scalarClass, declaresType)
                : parser;
    }
}
