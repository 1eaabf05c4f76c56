package io.keylane.json;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonIncludeProperties;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonStreamContext;
import com.fasterxml.jackson.databind.BeanProperty;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.KeyDeserializer;
import com.fasterxml.jackson.databind.deser.std.ContainerDeserializerBase;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import java.io.IOException;
import java.util.HashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Refuses a map in which two field names, such as "1" and "01", become the same key. */
final class MapKeyCheck extends DelegatingDeserializer {
    private static final long serialVersionUID = 1;
    private static final String REPEATED_KEY = "two field names are the same key of the map";

    MapKeyCheck(JsonDeserializer<?> delegate) {
        super(delegate);
    }

    @Override
    protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> delegate) {
        return new MapKeyCheck(delegate);
    }

    /** A property that declares which entries it omits is not checked. */
    @Override
    public JsonDeserializer<?> createContextual(DeserializationContext context, @Nullable BeanProperty property)
            throws JsonMappingException {
        var contextual = super.createContextual(context, property);
        boolean omitsEntries = context.getConfig().getDefaultSetterInfo().getContentNulls() == Nulls.SKIP
                || (property != null
                        && (property.getMetadata().getContentNulls() == Nulls.SKIP
                                || property.getAnnotation(JsonIgnoreProperties.class) != null
                                || property.getAnnotation(JsonIncludeProperties.class) != null));
        return omitsEntries ? contextual.getDelegatee() : contextual;
    }

    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context) throws IOException {
        // A parser that is past the object's start has also counted a type id.
        boolean isCounted =
                parser.isExpectedStartObjectToken() && context.getAttribute(StoredJsonDecoder.class) == null;
        JsonStreamContext object = parser.getParsingContext();
        Object value = _delegatee.deserialize(parser, context);
        if (isCounted && value instanceof Map<?, ?> map && map.size() < object.getEntryCount()) {
            throw new RefusedValueException(parser, REPEATED_KEY);
        }
        return value;
    }

    /** The size of a {@code @JsonMerge} map shows no repeated key, since the input may replace initial entries. */
    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context, Object mergedMap) throws IOException {
        JavaType keyType = _delegatee instanceof ContainerDeserializerBase<?> container
                ? container.getValueType().getKeyType()
                : null;
        // A value handler is the application's own key deserializer.
        if (keyType == null
                || keyType.getValueHandler() != null
                || !parser.isExpectedStartObjectToken()
                || context.getAttribute(StoredJsonDecoder.class) != null) {
            return super.deserialize(parser, context, mergedMap);
        }
        FieldTracker tracker = FieldTracker.wrapParser(parser);
        Object value = super.deserialize(tracker, context, mergedMap);
        KeyDeserializer keyDeserializer = context.findKeyDeserializer(keyType, null);
        Set<Object> keys = new HashSet<>();
        for (String name : tracker.getClosedObjectNames()) {
            if (!keys.add(keyDeserializer.deserializeKey(name, context))) {
                throw new RefusedValueException(parser, REPEATED_KEY);
            }
        }
        return value;
    }

    /** Applies the checks of values to one key. */
    static final class ExactKeyDeserializer extends KeyDeserializer {
        private final KeyDeserializer delegate;
        private final Class<?> keyClass;

        ExactKeyDeserializer(KeyDeserializer delegate, Class<?> keyClass) {
            this.delegate = delegate;
            this.keyClass = keyClass;
        }

        @Override
        public Object deserializeKey(String text, DeserializationContext context) throws IOException {
            JsonParser parser = context.getParser();
            Object time = TimeDeserializer.isTimeClass(keyClass)
                    ? TimeDeserializer.checkAndParseText(text, keyClass, context.getTimeZone(), parser, context)
                    : null;
            Object key = time == null ? delegate.deserializeKey(text, context) : time;
            if ((key instanceof Byte || key instanceof Float || key instanceof Double)
                    && !text.equals(key.toString())) {
                ExactParser.checkDigits(parser, text, (Number) key);
            }
            return key instanceof Locale locale && !StoredJsonDecoder.isStored(context)
                    ? TextDeserializer.correctLocale(locale, text, context)
                    : key;
        }
    }
}
