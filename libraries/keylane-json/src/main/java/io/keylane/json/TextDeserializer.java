package io.keylane.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import com.fasterxml.jackson.databind.deser.std.FromStringDeserializer;
import com.fasterxml.jackson.databind.exc.ValueInstantiationException;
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
        Object value;
        try {
            value = _delegatee.deserialize(parser, context);
        } catch (ValueInstantiationException | RuntimeException quotesValue) {
            throw RefusedValueException.forType(parser, handledType());
        }
        if (StoredJsonDecoder.isStored(context)) {
            return value;
        } else if (value == null
                || (isText && value instanceof TimeZone zone && isUnknownZone(zone, parser.getText()))
                || isCoerced
                || (isText && value instanceof UUID && !parser.getText().contains("-"))) {
            throw RefusedValueException.forType(parser, handledType());
        }
        return isText && value instanceof Locale locale ? correctLocale(locale, parser.getText(), context) : value;
    }

    /**
     * Jackson reads the script or variant of a language tag as the country of {@code locale}, and an extension as its
     * variant. A tag is refused if its locale would change between operators or in state, which use {@link Locale#toString}.
     */
    static Locale correctLocale(Locale locale, String text, DeserializationContext context) throws IOException {
        if (locale.toString().equals(text)) {
            return locale;
        }
        Locale tagged;
        try {
            tagged = new Locale.Builder()
                    .setLanguageTag(text.strip().replace('_', '-'))
                    .build();
        } catch (IllformedLocaleException notLanguageTag) {
            return locale;
        }
        boolean hasVariantAsCountry = text.contains("-")
                && tagged.getCountry().isEmpty()
                && !tagged.getVariant().isEmpty();
        if (tagged.getScript().isEmpty() && !tagged.hasExtensions() && !hasVariantAsCountry) {
            return locale;
        } else if (!LocaleCheck.canReadBack(tagged)) {
            throw new RefusedValueException(context.getParser(), LocaleCheck.UNREADABLE_LOCALE);
        }
        return tagged;
    }

    /** {@link TimeZone#getTimeZone} returns GMT for any name that it does not know. */
    private static boolean isUnknownZone(TimeZone zone, String name) {
        return zone.getID().equals("GMT") && !Set.of("GMT", "Z", "UT", "+00:00").contains(name.strip());
    }
}
