package io.keylane.json;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonIncludeProperties;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonStreamContext;
import com.fasterxml.jackson.databind.BeanProperty;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.KeyDeserializer;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import java.io.IOException;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Refuses a map in which two field names, such as "1" and "01", become the same key. */
final class MapKeyCheck extends DelegatingDeserializer {
    private static final long serialVersionUID = 1;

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
            throw new RefusedValueException(parser, "two field names are the same key of the map");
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
            return key;
        }
    }
}
