package io.keylane.json.stream;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.keylane.api.serialization.MalformedBytesException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Reads one JSON object in UTF-8 at a time. It accepts exactly RFC 8259, also in the values that it skips, and otherwise throws a
 * {@link MalformedBytesException} that does not quote the input. Reuse an instance for all records; it is not thread-safe.
 *
 * <pre>{@code
 * json.beginDocument(bytes);
 * while (json.hasNextField()) {
 *     switch (json.readFieldName(FIELDS)) {
 *         case 0 -> id = json.readString();
 *         case 1 -> amount = json.readLong(-1);
 *         default -> json.skipValue();
 *     }
 * }
 * }</pre>
 *
 * Each method that reads a value skips one of another type, and reports that in its result. The caller detects repeated fields.
 */
public final class JsonReader {
    public static final int MAX_DEPTH = 1000;
    public static final int MAX_NUMBER_DIGITS = 1000;

    /** In UTF-8, after escapes are resolved. */
    public static final int MAX_NAME_BYTES = 50_000;

    private static final JsonNames NO_NAMES = JsonNames.forNames();
    private static final int BYTE_ORDER_MARK = 0xbfbbef;

    private final JsonLexer lexer = new JsonLexer();
    private int depth;

    /** Whether the innermost open object or array has had no field or element yet. */
    private boolean isEmpty;

    /** Starts to read {@code bytes}, and opens their outermost object. */
    public void beginDocument(byte[] bytes) {
        beginDocument(bytes, 0, bytes.length);
    }

    public void beginDocument(byte[] bytes, int offset, int length) {
        lexer.resetInput(bytes, offset, length);
        depth = 0;
        if (lexer.peekByte() != '{') {
            throw lexer.createError(
                    (Words.readWord(lexer.bytes, 0) & 0xffffff) == BYTE_ORDER_MARK
                            ? "The value starts with a byte order mark, which JSON does not allow"
                            : "The value is not a JSON object");
        }
        openContainer();
    }

    /** Opens the value and returns true if it is an object. */
    public boolean beginObject() {
        return beginContainer('{');
    }

    /** Opens the value and returns true if it is an array. */
    public boolean beginArray() {
        return beginContainer('[');
    }

    /** Moves to the open object's next field, or closes the object and returns false. Nothing may follow the outermost one. */
    public boolean hasNextField() {
        return moveToNext('}');
    }

    /** Moves to the open array's next element, or closes the array and returns false. */
    public boolean hasNextElement() {
        return moveToNext(']');
    }

    /** Returns the index of the field's name in {@code names}, or {@link JsonNames#UNKNOWN}. Its value must be read next. */
    public int readFieldName(JsonNames names) {
        lexer.skipByte('"');
        int start = lexer.position;
        int index = matchString(names);
        if (lexer.position - 1 - start > MAX_NAME_BYTES) {
            checkNameLength(start);
        }
        lexer.skipByte(':');
        return index;
    }

    /** Returns the index of the value in {@code names}, or {@link JsonNames#UNKNOWN} if it is another string or no string. */
    public int readName(JsonNames names) {
        return beginString() ? matchString(names) : JsonNames.UNKNOWN;
    }

    /** Returns null if the value is not a string, or has an escaped surrogate that is unpaired. */
    @SuppressWarnings("deprecation") // That constructor is correct for ASCII, and small enough to be inlined.
    public @Nullable String readString() {
        if (!beginString()) {
            return null;
        }
        int start = lexer.position;
        return skipPlainString() ? new String(lexer.bytes, 0, start, lexer.position - 1 - start) : decodeString();
    }

    /** Like {@link #readString}, but returns the string in UTF-8. */
    public byte @Nullable [] readUtf8() {
        if (!beginString()) {
            return null;
        }
        int start = lexer.position;
        if (skipPlainString()) {
            return Arrays.copyOfRange(lexer.bytes, start, lexer.position - 1);
        }
        String text = decodeString();
        return text == null ? null : text.getBytes(UTF_8);
    }

    /** Returns {@code defaultValue} unless the value is a number in the range of long, without a fraction or an exponent. */
    public long readLong(long defaultValue) {
        if (!beginNumber()) {
            return defaultValue;
        }
        int start = lexer.position;
        boolean isNegative = lexer.bytes[start] == '-';
        lexer.position += isNegative ? 1 : 0;
        long magnitude = lexer.readIntegerPart();
        if (magnitude < 0 || lexer.hasFractionOrExponent()) {
            return finishLong(start, defaultValue);
        }
        return isNegative ? -magnitude : magnitude;
    }

    /** Returns null if the value is not a number, or if its exponent is beyond the range of int. */
    public @Nullable BigDecimal readDecimal() {
        if (!beginNumber()) {
            return null;
        }
        int start = lexer.position;
        readLong(0);
        try {
            return new BigDecimal(getNumberText(start));
        } catch (NumberFormatException exponentOverflow) {
            return null;
        }
    }

    /** Returns null if the value is not a boolean. */
    public @Nullable Boolean readBoolean() {
        byte first = lexer.peekByte();
        skipValue();
        return (first == 't' || first == 'f') ? Boolean.valueOf(first == 't') : null;
    }

    /** Returns whether the value is null, without reading it. */
    public boolean isNull() {
        return lexer.peekByte() == 'n';
    }

    public void skipValue() {
        byte first = lexer.peekByte();
        switch (first) {
            case '"' -> {
                lexer.position++;
                lexer.scanString(null);
            }
            case '{' -> {
                for (openContainer(); hasNextField(); skipValue()) {
                    readFieldName(NO_NAMES);
                }
            }
            case '[' -> {
                openContainer();
                while (hasNextElement()) {
                    skipValue();
                }
            }
            case 't' -> lexer.skipLiteral("true");
            case 'f' -> lexer.skipLiteral("false");
            case 'n' -> lexer.skipLiteral("null");
            default -> {
                if (!startsNumber(first)) {
                    throw lexer.createSyntaxError();
                }
                readLong(0);
            }
        }
    }

    private boolean beginContainer(char opening) {
        boolean matches = lexer.peekByte() == opening;
        if (matches) {
            openContainer();
        } else {
            skipValue();
        }
        return matches;
    }

    private void openContainer() {
        if (++depth > MAX_DEPTH) {
            throw createLimitError("its nesting depth is above " + MAX_DEPTH);
        }
        lexer.position++;
        isEmpty = true;
    }

    private boolean moveToNext(char closing) {
        boolean wasEmpty = isEmpty;
        isEmpty = false;
        if (lexer.peekByte() == closing) {
            closeContainer();
            return false;
        } else if (!wasEmpty) {
            lexer.skipByte(',');
        }
        return true;
    }

    private void closeContainer() {
        lexer.position++;
        if (--depth == 0 && lexer.position != lexer.length) {
            lexer.peekByte();
            if (lexer.position != lexer.length) {
                throw lexer.createError("The value has content after the JSON object");
            }
        }
    }

    private boolean beginString() {
        if (lexer.peekByte() != '"') {
            skipValue();
            return false;
        }
        lexer.position++;
        return true;
    }

    /** Skips the rest of a string if that is ASCII without escapes. */
    private boolean skipPlainString() {
        int end = lexer.findPlainEnd(lexer.position);
        if (lexer.bytes[end] != '"') {
            return false;
        }
        lexer.position = end + 1;
        return true;
    }

    private int matchString(JsonNames names) {
        int start = lexer.position;
        return skipPlainString()
                ? names.findIndex(lexer.bytes, start, lexer.position - 1 - start)
                : matchDecodedString(names);
    }

    private int matchDecodedString(JsonNames names) {
        String text = decodeString();
        if (text == null) {
            return JsonNames.UNKNOWN;
        }
        byte[] bytes = text.getBytes(UTF_8);
        return names.findIndex(Arrays.copyOf(bytes, bytes.length + JsonLexer.PADDING_BYTES), 0, bytes.length);
    }

    private @Nullable String decodeString() {
        StringBuilder text = new StringBuilder();
        lexer.scanString(text);
        // codePointAt returns a surrogate only if it is unpaired.
        for (int index = 0; index < text.length(); index++) {
            if (Character.isSurrogate(text.charAt(index))
                    && !Character.isSupplementaryCodePoint(text.codePointAt(index++))) {
                return null;
            }
        }
        return text.toString();
    }

    private boolean beginNumber() {
        if (startsNumber(lexer.peekByte())) {
            return true;
        }
        skipValue();
        return false;
    }

    private static boolean startsNumber(byte first) {
        return (first >= '0' && first <= '9') || first == '-';
    }

    /** Completes a number that has over 15 digits, a fraction or an exponent. */
    private long finishLong(int start, long defaultValue) {
        boolean isInteger = !lexer.hasFractionOrExponent();
        lexer.skipFractionAndExponent();
        if (lexer.position - start > MAX_NUMBER_DIGITS && countDigits(start) > MAX_NUMBER_DIGITS) {
            throw createLimitError("a number has over " + MAX_NUMBER_DIGITS + " digits");
        } else if (!isInteger) {
            return defaultValue;
        }
        BigInteger value = new BigInteger(getNumberText(start));
        return value.bitLength() < Long.SIZE ? value.longValue() : defaultValue;
    }

    private long countDigits(int start) {
        return getNumberText(start).chars().filter(Character::isDigit).count();
    }

    /** Reads the name at {@code start} again, since escapes make it shorter than its JSON text. */
    private void checkNameLength(int start) {
        StringBuilder name = new StringBuilder();
        lexer.position = start;
        lexer.scanString(name);
        if (name.toString().getBytes(UTF_8).length > MAX_NAME_BYTES) {
            throw createLimitError("a field name is longer than " + MAX_NAME_BYTES + " bytes");
        }
    }

    private String getNumberText(int start) {
        return new String(lexer.bytes, start, lexer.position - start, ISO_8859_1);
    }

    private MalformedBytesException createLimitError(String cause) {
        return lexer.createError("The value exceeds a JSON limit: " + cause);
    }
}
