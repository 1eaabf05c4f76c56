package io.keylane.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.annotation.JacksonStdImpl;
import com.fasterxml.jackson.databind.deser.std.StringDeserializer;
import java.io.IOException;

/** Reads a String. In state, it also takes the number or boolean that {@code @JsonRawValue} wrote for one. */
@JacksonStdImpl
final class StoredTextDeserializer extends StringDeserializer {
    private static final long serialVersionUID = 1;

    @Override
    public String deserialize(JsonParser parser, DeserializationContext context) throws IOException {
        boolean isRaw = parser.currentToken() != null
                && (parser.currentToken().isNumeric() || parser.currentToken().isBoolean());
        return isRaw && StoredJsonDecoder.isStored(context) ? parser.getText() : super.deserialize(parser, context);
    }
}
