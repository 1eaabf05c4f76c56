package io.keylane.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import com.fasterxml.jackson.databind.deser.std.FromStringDeserializer;
import java.io.IOException;
import java.util.UUID;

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
    public Object deserialize(JsonParser parser, DeserializationContext context) throws IOException {
        boolean isText = parser.hasToken(JsonToken.VALUE_STRING);
        boolean isCoerced = _delegatee instanceof FromStringDeserializer
                && (parser.currentToken().isNumeric() || parser.currentToken().isBoolean());
        Object value = _delegatee.deserialize(parser, context);
        if (value == null
                || isCoerced
                || (isText && value instanceof UUID && !parser.getText().contains("-"))) {
            throw new RefusedValueException(
                    parser, "the value is not a valid " + handledType().getSimpleName());
        }
        return value;
    }
}
