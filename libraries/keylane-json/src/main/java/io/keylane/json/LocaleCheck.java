package io.keylane.json;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.SerializationConfig;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.exc.InvalidDefinitionException;
import com.fasterxml.jackson.databind.node.TextNode;
import com.fasterxml.jackson.databind.ser.BeanSerializerModifier;
import com.fasterxml.jackson.databind.ser.std.StdScalarSerializer;
import java.io.IOException;
import java.util.Locale;

/** Refuses to write a locale that would change. Jackson writes {@link Locale#toString}, on which stored keys depend. */
final class LocaleCheck extends BeanSerializerModifier {
    static final String UNREADABLE_LOCALE =
            "the language tag cannot be read back from the text of Locale.toString; use String";

    private static final long serialVersionUID = 1;
    private static final ObjectReader LOCALE_READER = new ObjectMapper().readerFor(Locale.class);

    static boolean canReadBack(Locale locale) throws IOException {
        return locale.equals(LOCALE_READER.readValue(TextNode.valueOf(locale.toString())));
    }

    @Override
    public JsonSerializer<?> modifySerializer(
            SerializationConfig config, BeanDescription description, JsonSerializer<?> serializer) {
        return description.getBeanClass() == Locale.class && ExactBinding.isFromJackson(serializer)
                ? new CheckedSerializer(false)
                : serializer;
    }

    @Override
    public JsonSerializer<?> modifyKeySerializer(
            SerializationConfig config, JavaType type, BeanDescription description, JsonSerializer<?> serializer) {
        return type.hasRawClass(Locale.class) && ExactBinding.isFromJackson(serializer)
                ? new CheckedSerializer(true)
                : serializer;
    }

    /** Its message has no data. */
    static final class UnreadableLocaleException extends InvalidDefinitionException {
        private static final long serialVersionUID = 1;

        UnreadableLocaleException(JsonGenerator generator, JavaType type) {
            super(generator, UNREADABLE_LOCALE, type);
        }
    }

    private static final class CheckedSerializer extends StdScalarSerializer<Locale> {
        private static final long serialVersionUID = 1;

        private final boolean isMapKey;

        CheckedSerializer(boolean isMapKey) {
            super(Locale.class);
            this.isMapKey = isMapKey;
        }

        @Override
        public void serialize(Locale locale, JsonGenerator generator, SerializerProvider provider) throws IOException {
            if (!canReadBack(locale)) {
                // The job has built this locale, so its record may be valid.
                throw new UnreadableLocaleException(generator, provider.constructType(Locale.class));
            } else if (isMapKey) {
                generator.writeFieldName(locale.toString());
            } else {
                generator.writeString(locale.toString());
            }
        }
    }
}
