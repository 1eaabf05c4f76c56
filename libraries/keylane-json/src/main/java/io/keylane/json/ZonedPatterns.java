package io.keylane.json;

import com.fasterxml.jackson.annotation.JsonFormat.Feature;
import com.fasterxml.jackson.annotation.JsonFormat.Shape;
import com.fasterxml.jackson.annotation.JsonFormat.Value;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.BeanProperty;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializationConfig;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.cfg.MapperConfig;
import com.fasterxml.jackson.databind.jsontype.TypeSerializer;
import com.fasterxml.jackson.databind.ser.BeanSerializerModifier;
import com.fasterxml.jackson.databind.ser.ContextualSerializer;
import java.io.IOException;
import java.time.ZonedDateTime;
import org.jspecify.annotations.Nullable;

/**
 * Writes a {@code ZonedDateTime} with its declared pattern. A mapper that writes zone ids does that only for the shape
 * {@code STRING}, although it always reads with the pattern.
 */
final class ZonedPatterns extends BeanSerializerModifier {
    /** A writer's attribute: values have Jackson's text, with which earlier releases stored their keys. */
    static final String KEEPS_JACKSON_TEXT = "keylane.keeps-zoned-text";

    private static final long serialVersionUID = 1;

    @Override
    public JsonSerializer<?> modifySerializer(
            SerializationConfig config, BeanDescription description, JsonSerializer<?> serializer) {
        return description.getBeanClass() == ZonedDateTime.class && ExactBinding.isFromJackson(serializer)
                ? new PatternSerializer(serializer, serializer)
                : serializer;
    }

    private static final class PatternSerializer extends JsonSerializer<Object> implements ContextualSerializer {
        private final JsonSerializer<Object> original;
        private final JsonSerializer<Object> patterned;

        @SuppressWarnings("unchecked") // Jackson passes only a ZonedDateTime.
        PatternSerializer(JsonSerializer<?> original, JsonSerializer<?> patterned) {
            this.original = (JsonSerializer<Object>) original;
            this.patterned = (JsonSerializer<Object>) patterned;
        }

        @Override
        public JsonSerializer<?> createContextual(SerializerProvider provider, @Nullable BeanProperty property)
                throws JsonMappingException {
            JsonSerializer<?> contextual = provider.handlePrimaryContextualization(original, property);
            Value format = ExactBinding.findFormat(provider, property, ZonedDateTime.class);
            if (!format.hasPattern()
                    || format.getShape().isNumeric()
                    || format.getShape() == Shape.ARRAY
                    || format.getFeature(Feature.WRITE_DATES_WITH_ZONE_ID) != null) {
                return contextual;
            }
            BeanProperty textProperty = new BeanProperty.Bogus() {
                @Override
                public Value findPropertyFormat(MapperConfig<?> config, Class<?> type) {
                    return format.withShape(Shape.STRING);
                }
            };
            return new PatternSerializer(contextual, provider.handlePrimaryContextualization(original, textProperty));
        }

        @Override
        public void serialize(Object value, JsonGenerator generator, SerializerProvider provider) throws IOException {
            selectSerializer(provider).serialize(value, generator, provider);
        }

        @Override
        public void serializeWithType(
                Object value, JsonGenerator generator, SerializerProvider provider, TypeSerializer types)
                throws IOException {
            selectSerializer(provider).serializeWithType(value, generator, provider, types);
        }

        private JsonSerializer<Object> selectSerializer(SerializerProvider provider) {
            return provider.getAttribute(KEEPS_JACKSON_TEXT) == null ? patterned : original;
        }
    }
}
