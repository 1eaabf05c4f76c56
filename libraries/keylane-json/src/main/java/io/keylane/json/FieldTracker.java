package io.keylane.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Records the field names of the open objects, since Jackson does not report which properties an object lacked. */
final class FieldTracker extends JsonParserDelegate {
    private final List<String> names = new ArrayList<>();

    /** By depth, the index in {@code names} of an object's first field. */
    private int[] startIndexes = new int[4];

    private int depth = 1;

    /** The number of {@code names} that belong to open objects. Those of the last closed one follow. */
    private int nameCount;

    /** {@code parser} is at the start of an object, at one of its field names, or at its end. */
    private FieldTracker(JsonParser parser) throws IOException {
        super(parser);
        if (!parser.isExpectedStartObjectToken()) {
            trackToken(parser.currentToken());
        }
    }

    static FieldTracker wrapParser(JsonParser parser) throws IOException {
        return parser instanceof FieldTracker tracker ? tracker : new FieldTracker(parser);
    }

    /** Jackson buffers the fields for an unwrapped parameter of a constructor without the end of their object. */
    boolean isAtEndOfObject() {
        return hasToken(JsonToken.END_OBJECT) || !hasCurrentToken();
    }

    /** Returns whether the object at which tracking began has ended, as opposed to one within it. */
    boolean isAtOutermostEnd() {
        return depth == 0;
    }

    /** Returns the field names of the object that the current token has ended. */
    List<String> getClosedObjectNames() {
        return names.subList(nameCount, names.size());
    }

    @Override
    public @Nullable JsonToken nextToken() throws IOException {
        JsonToken token = delegate.nextToken();
        trackToken(token);
        return token;
    }

    @Override
    public @Nullable JsonToken nextValue() throws IOException {
        JsonToken token = nextToken();
        return token == JsonToken.FIELD_NAME ? nextToken() : token;
    }

    @Override
    public JsonParser skipChildren() throws IOException {
        boolean isObject = isExpectedStartObjectToken();
        delegate.skipChildren();
        if (isObject) {
            trackToken(JsonToken.END_OBJECT);
        }
        return this;
    }

    private void trackToken(@Nullable JsonToken token) throws IOException {
        if (token == JsonToken.FIELD_NAME) {
            removeClosedNames();
            names.add(delegate.currentName());
            nameCount++;
        } else if (token == JsonToken.START_OBJECT) {
            if (depth == startIndexes.length) {
                startIndexes = Arrays.copyOf(startIndexes, 2 * depth);
            }
            startIndexes[depth++] = nameCount;
        } else if ((token == JsonToken.END_OBJECT || token == null) && depth > 0) {
            removeClosedNames();
            nameCount = startIndexes[--depth];
        }
    }

    private void removeClosedNames() {
        while (names.size() > nameCount) {
            names.remove(names.size() - 1);
        }
    }
}
