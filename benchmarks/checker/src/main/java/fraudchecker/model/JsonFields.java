package fraudchecker.model;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import fraudchecker.util.Utf8;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The top-level string and 64-bit integer fields of one JSON object. Types are never coerced. */
public final class JsonFields {
    private static final JsonFactory FACTORY =
            JsonFactory.builder().disable(JsonFactory.Feature.CHARSET_DETECTION).build();

    private final List<String> names;
    private final Object[] values;
    private @Nullable String unknownName;

    private JsonFields(List<String> names) {
        this.names = names;
        this.values = new Object[names.size()];
    }

    /** Parses {@code json} and retains the fields listed in {@code names}. */
    public static JsonFields parseObject(byte[] json, List<String> names) throws InvalidRecordException {
        if (json == null) {
            throw new InvalidRecordException("value is null");
        }
        if (!Utf8.isWellFormed(json)) {
            throw new InvalidRecordException("value is not well-formed UTF-8");
        }
        JsonFields fields = new JsonFields(names);
        try (JsonParser parser = FACTORY.createParser(json)) {
            if (parser.nextToken() != JsonToken.START_OBJECT) {
                throw new InvalidRecordException("value is not a JSON object");
            }
            for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
                Object value = readValue(parser);
                int index = names.indexOf(name);
                if (index < 0) {
                    fields.unknownName = name;
                } else if (fields.values[index] != null) {
                    throw new InvalidRecordException(name + " occurs twice");
                } else {
                    fields.values[index] = value;
                }
            }
            if (parser.nextToken() != null) {
                throw new InvalidRecordException("value has content after the JSON object");
            }
        } catch (IOException exception) {
            throw new InvalidRecordException("value is not valid JSON");
        }
        return fields;
    }

    /** Like {@link #parseObject}, but a field that is not listed in {@code names} is an error. */
    public static JsonFields parseExactObject(byte[] json, List<String> names) throws InvalidRecordException {
        JsonFields fields = parseObject(json, names);
        if (fields.unknownName != null) {
            throw new InvalidRecordException("unknown field " + fields.unknownName);
        }
        return fields;
    }

    public String getString(String name) throws InvalidRecordException {
        if (values[names.indexOf(name)] instanceof String text && !text.isEmpty()) {
            return text;
        }
        throw new InvalidRecordException(name + " is not a non-empty string");
    }

    public long getLong(String name) throws InvalidRecordException {
        if (values[names.indexOf(name)] instanceof Long number) {
            return number;
        }
        throw new InvalidRecordException(name + " is not a 64-bit integer");
    }

    public <E extends Enum<E>> E getEnum(String name, Class<E> type) throws InvalidRecordException {
        String text = getString(name);
        try {
            return Enum.valueOf(type, text);
        } catch (IllegalArgumentException exception) {
            throw new InvalidRecordException(name + " has the unknown value " + text);
        }
    }

    /** Returns a String, a Long, or the token for a value of any other type. */
    private static Object readValue(JsonParser parser) throws IOException {
        JsonToken token = parser.nextToken();
        if (token == JsonToken.VALUE_STRING) {
            return parser.getText();
        }
        if (token == JsonToken.VALUE_NUMBER_INT && parser.getNumberType() != JsonParser.NumberType.BIG_INTEGER) {
            return parser.getLongValue();
        }
        parser.skipChildren();
        return token;
    }
}
