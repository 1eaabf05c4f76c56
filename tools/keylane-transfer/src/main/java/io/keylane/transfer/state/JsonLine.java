package io.keylane.transfer.state;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The fields of one line of an export, as ranges of its bytes, since their order is free. Reused for each line. */
public final class JsonLine {
    /** The fields of entries, and the one that identifies the header. */
    enum Field {
        OPERATOR,
        KEY,
        STATE,
        MAP_KEY,
        INDEX,
        VALUE,
        EXPIRY,
        TIMER,
        PROCESSING_TIMER,
        TAG,
        IS_REMOVED,
        SOURCE_OFFSETS;

        final String jsonName = name().toLowerCase(Locale.ROOT);
    }

    private static final Map<String, Field> FIELDS_BY_NAME =
            Arrays.stream(Field.values()).collect(Collectors.toMap(field -> field.jsonName, field -> field));

    private final byte[] bytes;
    private final JsonParser parser;
    private final int[] starts = new int[FIELDS_BY_NAME.size()];
    private final int[] ends = new int[FIELDS_BY_NAME.size()];
    private final @Nullable Object[] scalars = new Object[FIELDS_BY_NAME.size()];
    private final Set<Field> unusedFields = EnumSet.noneOf(Field.class);
    private @Nullable String unknownField;
    private int lineStart;
    private int lineEnd;

    /** Reads the whole lines in the first {@code length} bytes, which are UTF-8. */
    public JsonLine(byte[] bytes, int length) throws IOException {
        this.bytes = bytes;
        this.parser = ValueJson.MAPPER.createParser(bytes, 0, length);
    }

    /**
     * Moves to the next line that is not blank, and returns whether there is one.
     *
     * @throws IllegalArgumentException if it is not one JSON object
     */
    public boolean readNextLine() throws IOException {
        lineStart = lineEnd;
        while (lineStart < bytes.length && Character.isWhitespace(bytes[lineStart])) {
            lineStart++;
        }
        try {
            JsonToken token = parser.nextToken();
            if (token == null) {
                return false;
            }
            int lineNumber = parser.currentTokenLocation().getLineNr();
            if (token != JsonToken.START_OBJECT) {
                throw new IllegalArgumentException("a line must be one JSON object");
            }
            readFields();
            lineEnd = (int) parser.currentLocation().getByteOffset();
            if (parser.currentLocation().getLineNr() != lineNumber) {
                throw new IllegalArgumentException("the JSON object must end on the line on which it starts");
            }
            return true;
        } catch (JacksonException exception) {
            // Its message quotes the input, which is state data.
            String cause = String.valueOf(exception.getOriginalMessage()).startsWith("Duplicate field")
                    ? "a JSON object has the same field twice"
                    : "the line is not complete, valid JSON in UTF-8";
            throw new IllegalArgumentException(cause, exception);
        }
    }

    /** Returns the index of the current line's first byte, also after an exception. */
    public int getStart() {
        return lineStart;
    }

    /** Returns the header if the current line is one, otherwise null. */
    public @Nullable ExportHeader findHeader() {
        return hasField(Field.SOURCE_OFFSETS) ? ExportHeader.parseHeader(bytes, lineStart, lineEnd - lineStart) : null;
    }

    /** Returns whether the line has {@code field}, and it has not been read yet. */
    boolean hasField(Field field) {
        return unusedFields.contains(field);
    }

    String readString(Field field) {
        return readScalar(field, String.class, "a string");
    }

    long readLong(Field field) {
        return readScalar(field, Long.class, "a 64-bit integer");
    }

    boolean readBoolean(Field field) {
        return readScalar(field, Boolean.class, "true or false");
    }

    <T> T readValue(Field field, ValueJson<T> json) {
        int index = useField(field);
        Class<T> valueClass = json.getSerializer().getValueClass();
        if (valueClass != null && valueClass.isInstance(scalars[index])) {
            return Objects.requireNonNull(valueClass.cast(scalars[index]));
        }
        return json.parseValue(field.jsonName, bytes, starts[index], ends[index] - starts[index]);
    }

    /** Reads {@code field} only if {@link ValueJson#findStoredKey} accepts it, and otherwise returns null. */
    byte @Nullable [] findStoredKey(Field field, ValueJson<?> json) {
        int index = field.ordinal();
        byte[] key = hasField(field) ? json.findStoredKey(bytes, starts[index], ends[index] - starts[index]) : null;
        if (key != null) {
            useField(field);
        }
        return key;
    }

    void requireNoOtherField() {
        if (unknownField != null || !unusedFields.isEmpty()) {
            throw new IllegalArgumentException("this kind of entry has no field '%s'"
                    .formatted(
                            unknownField != null
                                    ? unknownField
                                    : unusedFields.iterator().next().jsonName));
        }
    }

    private <T> T readScalar(Field field, Class<T> type, String description) {
        Object scalar = scalars[useField(field)];
        if (scalar == null || !type.isInstance(scalar)) {
            throw new IllegalArgumentException("%s must be %s".formatted(field.jsonName, description));
        }
        return type.cast(scalar);
    }

    private int useField(Field field) {
        if (!unusedFields.remove(field)) {
            throw new IllegalArgumentException("the field '%s' is missing".formatted(field.jsonName));
        }
        return field.ordinal();
    }

    private void readFields() throws IOException {
        unusedFields.clear();
        unknownField = null;
        for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
            JsonToken token = parser.nextToken();
            int start = (int) parser.currentTokenLocation().getByteOffset();
            Object scalar = parseScalar(token);
            parser.skipChildren();
            Field field = FIELDS_BY_NAME.get(name);
            if (field == null) {
                unknownField = name;
            } else {
                unusedFields.add(field);
                starts[field.ordinal()] = start;
                ends[field.ordinal()] = (int) parser.currentLocation().getByteOffset();
                scalars[field.ordinal()] = scalar;
            }
        }
    }

    private @Nullable Object parseScalar(JsonToken token) throws IOException {
        if (token == JsonToken.VALUE_STRING) {
            return parser.getText();
        } else if (token.isBoolean()) {
            return parser.getBooleanValue();
        }
        boolean isLong =
                token == JsonToken.VALUE_NUMBER_INT && parser.getNumberType() != JsonParser.NumberType.BIG_INTEGER;
        return isLong ? parser.getLongValue() : null;
    }
}
