package io.keylane.json;

import com.fasterxml.jackson.annotation.JsonRawValue;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.deser.SettableBeanProperty;
import com.fasterxml.jackson.databind.type.LogicalType;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A field that no property of its class has read.
 *
 * @param token the first token of its value
 * @param text the value if it is a stored string, otherwise empty
 */
record IgnoredField(String name, @Nullable JsonToken token, String text) {
    private static final Pattern QUOTED_NUMBER = Pattern.compile("-?(\\d[\\d.eE+-]*|Infinity)|NaN");

    /** Returns false if {@code property} cannot have written this stored value under another name, or if it is null. */
    boolean mayBeValueOf(SettableBeanProperty property) {
        JsonDeserializer<?> deserializer = property.getValueDeserializer();
        LogicalType type =
                deserializer == null || property.hasValueTypeDeserializer() ? null : deserializer.logicalType();
        if (token == JsonToken.VALUE_NULL) {
            return false;
        } else if (token == null || type == null || property.getAnnotation(JsonRawValue.class) != null) {
            return true;
        }
        return switch (type) {
            case Integer, Float ->
                token.isNumeric() || QUOTED_NUMBER.matcher(text).matches() || isCharacter(property);
            case Boolean -> token.isBoolean() || token.isNumeric() || text.equals("true") || text.equals("false");
            case Textual -> token == JsonToken.VALUE_STRING;
            case Collection, Map -> token.isStructStart();
            default -> true;
        };
    }

    /** Jackson classifies a character as an integer. */
    private static boolean isCharacter(SettableBeanProperty property) {
        return property.getType().hasRawClass(char.class) || property.getType().hasRawClass(Character.class);
    }
}
