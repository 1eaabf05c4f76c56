package io.keylane.json;

import com.fasterxml.jackson.annotation.JsonFormat.Value;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.BeanProperty;
import com.fasterxml.jackson.databind.DatabindContext;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.KeyDeserializer;
import com.fasterxml.jackson.databind.cfg.CoercionAction;
import com.fasterxml.jackson.databind.cfg.CoercionInputShape;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.deser.BeanDeserializerBase;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.deser.std.FromStringDeserializer;
import com.fasterxml.jackson.databind.deser.std.NumberDeserializers;
import com.fasterxml.jackson.databind.deser.std.StdKeyDeserializer;
import com.fasterxml.jackson.databind.deser.std.StringDeserializer;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.type.ArrayType;
import com.fasterxml.jackson.databind.type.LogicalType;
import com.fasterxml.jackson.databind.type.MapType;
import com.fasterxml.jackson.databind.type.ReferenceType;
import com.fasterxml.jackson.databind.util.StdDateFormat;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.sql.Time;
import org.jspecify.annotations.Nullable;

/** Configures Jackson so that a value is either bound unchanged or refused. */
final class ExactBinding extends BeanDeserializerModifier {
    private static final long serialVersionUID = 1;

    static JsonMapper.Builder configureMapper(JsonMapper.Builder builder) {
        // Jackson applies the modifiers of later modules first.
        return builder.addModule(
                        new SimpleModule(DateFractions.class.getName()).setSerializerModifier(new DateFractions()))
                .addModule(new SimpleModule(TreeKeys.class.getName()).setSerializerModifier(new TreeKeys()))
                .addModule(new SimpleModule(ExactBinding.class.getName())
                        .setDeserializerModifier(new ExactBinding())
                        .setSerializerModifier(new LegacyTimes())
                        .addDeserializer(Number.class, new UntypedNumberDeserializer()))
                .addModule(new SimpleModule(ZonedPatterns.class.getName()).setSerializerModifier(new ZonedPatterns()))
                .addModule(new SimpleModule(LocaleCheck.class.getName()).setSerializerModifier(new LocaleCheck()))
                .addModule(StoredKeyNumbers.createModule())
                .addHandler(new FieldNameCheck.Collector())
                // A lenient format reads 2026-02-31 as 2026-03-03.
                .defaultDateFormat(new StdDateFormat().withLenient(false))
                .disable(
                        DeserializationFeature.ACCEPT_FLOAT_AS_INT,
                        DeserializationFeature.ADJUST_DATES_TO_CONTEXT_TIME_ZONE)
                .enable(
                        DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES,
                        DeserializationFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
                .enable(JsonNodeFeature.USE_BIG_DECIMAL_FOR_FLOATS)
                .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
                .withCoercionConfig(LogicalType.Textual, coercions -> coercions
                        .setCoercion(CoercionInputShape.Integer, CoercionAction.Fail)
                        .setCoercion(CoercionInputShape.Float, CoercionAction.Fail)
                        .setCoercion(CoercionInputShape.Boolean, CoercionAction.Fail));
    }

    /** Returns what annotations and the mapper's overrides declare. {@code property} is null at the root. */
    static Value findFormat(DatabindContext context, @Nullable BeanProperty property, Class<?> type) {
        return property == null
                ? context.getDefaultPropertyFormat(type)
                : property.findPropertyFormat(context.getConfig(), type);
    }

    /** Returns whether {@code converter}, a serializer or deserializer, is not the application's own. */
    static boolean isFromJackson(Object converter) {
        return isJacksonClass(converter.getClass());
    }

    static boolean isJacksonClass(Class<?> type) {
        return type.getName().startsWith("com.fasterxml.jackson.");
    }

    @Override
    public KeyDeserializer modifyKeyDeserializer(
            DeserializationConfig config, JavaType type, KeyDeserializer deserializer) {
        if (isFromJackson(deserializer)
                && deserializer instanceof StdKeyDeserializer standard
                && !ApplicationFailures.isFromJdk(type.getRawClass())) {
            return new CreatedKeyDeserializer(standard);
        }
        return isFromJackson(deserializer) && !type.isTypeOrSuperTypeOf(String.class)
                ? new MapKeyCheck.ExactKeyDeserializer(deserializer, type.getRawClass())
                : deserializer;
    }

    @Override
    public JsonDeserializer<?> modifyMapDeserializer(
            DeserializationConfig config, MapType type, BeanDescription description, JsonDeserializer<?> deserializer) {
        return isFromJackson(deserializer) && !type.getKeyType().isTypeOrSuperTypeOf(String.class)
                ? new MapKeyCheck(deserializer)
                : deserializer;
    }

    @Override
    public JsonDeserializer<?> modifyDeserializer(
            DeserializationConfig config, BeanDescription description, JsonDeserializer<?> deserializer) {
        Class<?> type = description.getBeanClass();
        if (deserializer instanceof BeanDeserializerBase && type != Time.class) {
            return new FieldNameCheck(deserializer);
        } else if (!isFromJackson(deserializer)) {
            // The application's own deserializer decides what it accepts.
            return deserializer;
        } else if (deserializer instanceof StringDeserializer) {
            return new StoredTextDeserializer();
        } else if (TimeDeserializer.isTimeClass(type)) {
            return new TimeDeserializer(deserializer, type);
        } else if (deserializer instanceof FromStringDeserializer
                || type == Path.class
                || type.getPackageName().equals("java.time")) {
            return new TextDeserializer(deserializer);
        }
        return ScalarDeserializer.isScalar(type) ? new ScalarDeserializer(deserializer, type) : deserializer;
    }

    @Override
    public JsonDeserializer<?> modifyReferenceDeserializer(
            DeserializationConfig config,
            ReferenceType type,
            BeanDescription description,
            JsonDeserializer<?> deserializer) {
        return isFromJackson(deserializer) && ScalarDeserializer.isScalar(type.getRawClass())
                ? new ScalarDeserializer(deserializer, type.getRawClass())
                : deserializer;
    }

    @Override
    public JsonDeserializer<?> modifyArrayDeserializer(
            DeserializationConfig config,
            ArrayType type,
            BeanDescription description,
            JsonDeserializer<?> deserializer) {
        boolean isText = type.hasRawClass(byte[].class) || type.hasRawClass(char[].class);
        return type.getContentType().isPrimitive() && !isText
                ? new ScalarDeserializer(deserializer, type.getRawClass())
                : deserializer;
    }

    /** Reads a fraction in an {@code Object} or {@code Number} as a Double if that keeps its value, else as a BigDecimal. */
    private static final class UntypedNumberDeserializer extends JsonDeserializer<Number> {
        @Override
        public Number deserialize(JsonParser parser, DeserializationContext context) throws IOException {
            try {
                return readNumber(parser, context);
            } catch (RuntimeException quotesValue) {
                throw RefusedValueException.forType(parser, Number.class);
            }
        }

        private static Number readNumber(JsonParser parser, DeserializationContext context) throws IOException {
            boolean isWrittenText = parser.hasToken(JsonToken.VALUE_STRING) && StoredJsonDecoder.isStored(context);
            if (!parser.currentToken().isNumeric() && !isWrittenText) {
                return (Number) context.handleUnexpectedToken(Number.class, parser);
            }
            String text = parser.hasToken(JsonToken.VALUE_NUMBER_FLOAT) ? parser.getText() : null;
            Number number = (Number) NumberDeserializers.NumberDeserializer.instance.deserialize(parser, context);
            if (text == null) {
                return number;
            } else if (StoredKeyNumbers.isStoredKey(context)) {
                return StoredKeyNumbers.matchNotation(text, selectExactNumber(text, number));
            }
            return selectExactNumber(text, number);
        }

        private static Number selectExactNumber(String text, Number number) {
            BigDecimal exact = new BigDecimal(text);
            return (Double.isFinite(number.doubleValue()) && new BigDecimal(number.toString()).compareTo(exact) == 0)
                    ? number
                    : exact;
        }
    }
}
