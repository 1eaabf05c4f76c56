package io.keylane.gateway;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import io.keylane.api.serialization.MalformedBytesException;
import io.keylane.api.serialization.Serializers;
import io.keylane.gateway.RequestException.Code;
import io.keylane.stateclient.lookup.LaneCheckpoint;
import io.keylane.stateclient.lookup.Lookup.InputRule;
import io.keylane.stateclient.lookup.LookupClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The fields of the JSON body of a lookup. A field that is null counts as absent. */
final class LookupBody {
    /** {@code string} is the content of {@code json} if that is a string. */
    record KeyText(String json, @Nullable String string) {}

    private static final int DEFAULT_PAGE_SIZE = 100;
    private static final int MAX_PAGE_SIZE = 1000;
    private static final JsonFactory JSON = JsonFactory.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .build();

    String operator = "";
    final List<KeyText> keys = new ArrayList<>();

    /** Null for all that the reader may read. */
    @Nullable
    Set<String> states;

    int pageSize = DEFAULT_PAGE_SIZE;
    byte[] pageStart = {};

    @Nullable
    String jobInstanceId;

    InputRule inputRule = InputRule.LANE_CHECKPOINT;

    private boolean hasKeys;
    private LaneCheckpoint commonMinCheckpoint = LaneCheckpoint.INITIAL;
    private @Nullable List<LaneCheckpoint> keyMinCheckpoints;

    private LookupBody() {}

    /** Throws {@link RequestException} for an invalid body. */
    static LookupBody parseBody(byte[] bytes) {
        String text;
        try {
            text = Serializers.STRING.fromBytes(bytes);
        } catch (MalformedBytesException exception) {
            throw createRefusal("The body must be JSON in UTF-8");
        }
        text = text.startsWith("\uFEFF") ? text.substring(1) : text;
        LookupBody body = new LookupBody();
        try (JsonParser parser = JSON.createParser(text.toCharArray())) {
            requireCondition(parser.nextToken() == JsonToken.START_OBJECT, "The body must be a JSON object");
            for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
                if (parser.nextToken() != JsonToken.VALUE_NULL) {
                    body.parseField(name, parser, text);
                }
            }
            requireCondition(parser.nextToken() == null, "The body must end after its JSON object");
        } catch (IOException exception) {
            // The parser's message may quote a key.
            JsonLocation location = exception instanceof JsonProcessingException invalid ? invalid.getLocation() : null;
            throw createRefusal("The body has malformed JSON or a duplicate field"
                    + (location == null
                            ? ""
                            : " at line %d, column %d".formatted(location.getLineNr(), location.getColumnNr())));
        }
        body.checkFields();
        return body;
    }

    List<LaneCheckpoint> getMinCheckpoints() {
        return keyMinCheckpoints != null ? keyMinCheckpoints : Collections.nCopies(keys.size(), commonMinCheckpoint);
    }

    private void checkFields() {
        requireCondition(!operator.isEmpty(), "operator is required");
        requireCondition(hasKeys, "keys is required");
        requireCondition(
                getMinCheckpoints().size() == keys.size(), "An array in min_checkpoint must have one element per key");
        requireCondition(
                pageStart.length == 0 || (keys.size() == 1 && states != null && states.size() == 1),
                "cursor requires exactly one key and one state");
        requireCondition(
                jobInstanceId != null
                        || (commonMinCheckpoint.equals(LaneCheckpoint.INITIAL) && keyMinCheckpoints == null),
                "min_checkpoint requires the job_instance_id of the same response, because a restored job has other checkpoints");
    }

    private void parseField(String name, JsonParser parser, String text) throws IOException {
        switch (name) {
            case "operator" -> operator = parseString(name, parser);
            case "keys" -> parseKeys(parser, text);
            case "states" -> states = parseStates(parser);
            case "job_instance_id" -> jobInstanceId = parseString(name, parser);
            case "min_checkpoint" -> parseMinCheckpoints(parser);
            case "cursor" ->
                pageStart =
                        convertString(name, parser, Base64.getUrlDecoder()::decode, "the next_cursor of a response");
            case "accepts_applied_offsets" -> {
                requireCondition(parser.currentToken().isBoolean(), "accepts_applied_offsets must be true or false");
                inputRule = parser.getBooleanValue() ? InputRule.APPLIED_OFFSETS : InputRule.ALL_INPUT;
            }
            case "limit" -> {
                boolean isInt = parser.hasToken(JsonToken.VALUE_NUMBER_INT)
                        && parser.getNumberType() == JsonParser.NumberType.INT;
                pageSize = isInt ? parser.getIntValue() : 0;
                requireCondition(
                        pageSize >= 1 && pageSize <= MAX_PAGE_SIZE,
                        "limit must be an integer from 1 to " + MAX_PAGE_SIZE);
            }
            default ->
                throw createRefusal(
                        "Unknown field '%s'; expected operator, keys, states, limit, cursor, min_checkpoint, job_instance_id or accepts_applied_offsets"
                                .formatted(name));
        }
    }

    private void parseKeys(JsonParser parser, String text) throws IOException {
        requireCondition(parser.isExpectedStartArrayToken(), "keys must be an array");
        hasKeys = true;
        while (parser.nextToken() != JsonToken.END_ARRAY) {
            if (keys.size() == LookupClient.MAX_KEY_COUNT) {
                throw new RequestException(
                        Code.REQUEST_TOO_LARGE,
                        "keys must have at most %d elements".formatted(LookupClient.MAX_KEY_COUNT));
            }
            int start = (int) parser.currentTokenLocation().getCharOffset();
            String string = parser.hasToken(JsonToken.VALUE_STRING) ? parser.getText() : null;
            parser.skipChildren();
            keys.add(new KeyText(
                    text.substring(start, (int) parser.currentLocation().getCharOffset()), string));
        }
    }

    private void parseMinCheckpoints(JsonParser parser) throws IOException {
        if (!parser.isExpectedStartArrayToken()) {
            commonMinCheckpoint = parseCheckpoint(parser);
            return;
        }
        keyMinCheckpoints = new ArrayList<>();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
            keyMinCheckpoints.add(parseCheckpoint(parser));
        }
    }

    private static LaneCheckpoint parseCheckpoint(JsonParser parser) throws IOException {
        return convertString("min_checkpoint", parser, LaneCheckpoint::parseIdentifier, "a checkpoint such as 1-57");
    }

    private static Set<String> parseStates(JsonParser parser) throws IOException {
        requireCondition(parser.isExpectedStartArrayToken(), "states must be an array");
        Set<String> names = new LinkedHashSet<>();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
            names.add(parseString("Each element of states", parser));
        }
        requireCondition(!names.isEmpty(), "states must not be empty; omit it to read all states");
        return names;
    }

    private static <T> T convertString(String name, JsonParser parser, Function<String, T> converter, String expected)
            throws IOException {
        try {
            return converter.apply(parseString(name, parser));
        } catch (IllegalArgumentException exception) {
            throw createRefusal(name + " must be " + expected);
        }
    }

    private static String parseString(String name, JsonParser parser) throws IOException {
        if (!parser.hasToken(JsonToken.VALUE_STRING)) {
            throw createRefusal(name + " must be a string");
        }
        return parser.getText();
    }

    private static void requireCondition(boolean isValid, String message) {
        if (!isValid) {
            throw createRefusal(message);
        }
    }

    private static RequestException createRefusal(String message) {
        return new RequestException(Code.INVALID_REQUEST, message);
    }
}
