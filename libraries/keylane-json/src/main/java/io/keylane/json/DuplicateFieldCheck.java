package io.keylane.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Refuses duplicate fields other than {@code exemptNames}. Jackson's own detection allows no exemption. */
record DuplicateFieldCheck(List<String> exemptNames) {
    JsonParser wrapParser(JsonParser parser) {
        Map<Integer, Set<String>> namesByDepth = new HashMap<>();
        return new JsonParserDelegate(parser) {
            @Override
            public JsonToken nextToken() throws IOException {
                JsonToken token = delegate.nextToken();
                int depth = getParsingContext().getNestingDepth();
                if (token == JsonToken.START_OBJECT) {
                    namesByDepth.remove(depth);
                } else if (token == JsonToken.FIELD_NAME && !exemptNames.contains(currentName())) {
                    Set<String> names = namesByDepth.computeIfAbsent(depth, unused -> new HashSet<>());
                    if (!names.add(currentName())) {
                        throw new RefusedValueException(this, "an object has a duplicate field");
                    }
                }
                return token;
            }

            @Override
            public JsonToken nextValue() throws IOException {
                JsonToken token = nextToken();
                return token == JsonToken.FIELD_NAME ? nextToken() : token;
            }
        };
    }
}
