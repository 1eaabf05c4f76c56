package io.keylane.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import com.fasterxml.jackson.databind.deser.std.FromStringDeserializer;
import java.io.IOException;
import java.util.IllformedLocaleException;
import java.util.Locale;
import java.util.Set;
import java.util.TimeZone;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Reads a type such as UUID, Currency or ZoneId. Jackson alone reads "" as null, a number as text, and Base64 as a UUID. */
final class TextDeserializer extends DelegatingDeserializer {
    private static final long serialVersionUID = 1;

    TextDeserializer(JsonDeserializer<?> delegate) {
        super(delegate);
    }

    @Override
    protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> delegate) {
        return new TextDeserializer(delegate);
    }

    @Override
    public @Nullable Object deserialize(JsonParser parser, DeserializationContext context) throws IOException {
        boolean isText = parser.hasToken(JsonToken.VALUE_STRING);
        boolean isCoerced = _delegatee instanceof FromStringDeserializer
                && (parser.currentToken().isNumeric() || parser.currentToken().isBoolean());
        Object value = _delegatee.deserialize(parser, context);
        if (StoredJsonDecoder.isStored(context)) {
            return value;
        } else if (value == null
                || (isText && value instanceof TimeZone zone && isUnknownZone(zone, parser.getText()))
                || isCoerced
                || (isText && value instanceof UUID && !parser.getText().contains("-"))) {
            throw new RefusedValueException(
                    parser, "the value is not a valid " + handledType().getSimpleName());
        }
        return isText && value instanceof Locale locale ? correctLocale(locale, parser.getText()) : value;
    }

    /** Jackson reads the script of a language tag as the country of {@code locale}, and an extension as its variant. */
    static Locale correctLocale(Locale locale, String text) {
        if (locale.toString().equals(text)) {
            return locale;
        }
        try {
            Locale tagged = new Locale.Builder()
                    .setLanguageTag(text.strip().replace('_', '-'))
                    .build();
            return tagged.getScript().isEmpty() && !tagged.hasExtensions() ? locale : tagged;
        } catch (IllformedLocaleException notLanguageTag) {
            return locale;
        }
    }

    /** {@link TimeZone#getTimeZone} returns GMT for any name that it does not know. */
    private static boolean isUnknownZone(TimeZone zone, String name) {
        return zone.getID().equals("GMT") && !Set.of("GMT", "Z", "UT", "+00:00").contains(name.strip());
    }
}
