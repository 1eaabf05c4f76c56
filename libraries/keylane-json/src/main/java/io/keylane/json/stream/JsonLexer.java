package io.keylane.json.stream;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keylane.api.serialization.MalformedBytesException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** Validates and decodes the tokens of RFC 8259. Not thread-safe. */
final class JsonLexer {
    /** Lets each operation read two words at any position of the input. */
    static final int PADDING_BYTES = 24;

    private static final int MAX_RETAINED_BYTES = 64 << 10;
    private static final String ESCAPE_LETTERS = "\"\\/bfnrt";
    private static final String ESCAPED_CHARACTERS = "\"\\/\b\f\n\r\t";
    private static final long[] POWERS_OF_TEN = {1, 10, 100, 1000, 10_000, 100_000, 1_000_000, 10_000_000};

    /** A copy of the input, followed by a zero byte. No token may contain one, so no loop compares with {@code length}. */
    byte[] bytes = new byte[1024];

    int position;
    int length;

    void resetInput(byte[] input, int offset, int newLength) {
        int requiredBytes = Math.addExact(newLength, PADDING_BYTES);
        if (requiredBytes > bytes.length || bytes.length > MAX_RETAINED_BYTES) {
            bytes = new byte[requiredBytes > MAX_RETAINED_BYTES / 2 ? requiredBytes : 2 * requiredBytes];
        }
        System.arraycopy(input, offset, bytes, 0, newLength);
        bytes[newLength] = 0;
        length = newLength;
        position = 0;
    }

    /** Skips whitespace, and returns the byte at {@code position}. */
    byte peekByte() {
        byte next = bytes[position];
        return next > ' ' ? next : skipWhitespace();
    }

    private byte skipWhitespace() {
        byte next = bytes[position];
        while (next == ' ' || next == '\n' || next == '\r' || next == '\t') {
            next = bytes[++position];
        }
        return next;
    }

    void skipByte(char expected) {
        if (peekByte() != expected) {
            throw createSyntaxError();
        }
        position++;
    }

    void skipLiteral(String literal) {
        for (int index = 0; index < literal.length(); index++) {
            if (bytes[position++] != literal.charAt(index)) {
                throw createSyntaxError();
            }
        }
    }

    /** Returns the index of the first byte from {@code start} on that is not unescaped ASCII text within a string. */
    int findPlainEnd(int start) {
        int end = start;
        int count;
        do {
            count = Words.countPlainBytes(Words.readWord(bytes, end));
            // Adds the second word's count only if the first is 8.
            count += Words.countPlainBytes(Words.readWord(bytes, end + Long.BYTES)) & -(count >>> 3);
            end += count;
        } while (count == 2 * Long.BYTES);
        return end;
    }

    /** Moves from within a string to after its closing quote, and appends the characters to {@code text} unless it is null. */
    void scanString(@Nullable StringBuilder text) {
        while (true) {
            int start = position;
            position = findPlainEnd(position);
            if (text != null) {
                text.append(new String(bytes, start, position - start, UTF_8));
            }
            byte next = bytes[position];
            if (next == '"') {
                position++;
                return;
            } else if (next == '\\') {
                char character = readEscape();
                if (text != null) {
                    text.append(character);
                }
            } else if (next < 0) {
                CharSequence characters = readNonAscii();
                if (text != null) {
                    text.append(characters);
                }
            } else {
                throw createSyntaxError();
            }
        }
    }

    /** Decodes up to the next quote, backslash or control character. */
    private CharSequence readNonAscii() {
        int start = position;
        while (bytes[position] < 0 || (bytes[position] >= ' ' && bytes[position] != '"' && bytes[position] != '\\')) {
            position++;
        }
        try {
            return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes, start, position - start));
        } catch (CharacterCodingException exception) {
            throw createError("The value is malformed UTF-8");
        }
    }

    private char readEscape() {
        byte letter = bytes[position + 1];
        position += 2;
        int letterIndex = ESCAPE_LETTERS.indexOf(letter);
        if (letterIndex >= 0) {
            return ESCAPED_CHARACTERS.charAt(letterIndex);
        }
        int character = 0;
        for (int count = 0; count < 4; count++) {
            if (letter != 'u' || !HexFormat.isHexDigit(bytes[position])) {
                throw createSyntaxError();
            }
            character = character * 16 + HexFormat.fromHexDigit(bytes[position++]);
        }
        return (char) character;
    }

    /** Skips the integer part of a number without its sign, and returns its value, or -1 if it has over 15 digits. */
    long readIntegerPart() {
        long word = Words.readWord(bytes, position);
        int digitCount = Words.countDigits(word);
        if (digitCount == 0 || ((byte) word == '0' && digitCount > 1)) {
            throw createSyntaxError();
        }
        position += digitCount;
        long value = Words.parseDigits(word, digitCount);
        return digitCount < Long.BYTES ? value : appendDigits(value);
    }

    private long appendDigits(long leadingValue) {
        long word = Words.readWord(bytes, position);
        int digitCount = Words.countDigits(word);
        if (digitCount == Long.BYTES) {
            skipDigits();
            return -1;
        }
        position += digitCount;
        return leadingValue * POWERS_OF_TEN[digitCount] + Words.parseDigits(word, digitCount);
    }

    boolean hasFractionOrExponent() {
        return bytes[position] == '.' || (bytes[position] | 0x20) == 'e';
    }

    void skipFractionAndExponent() {
        if (bytes[position] == '.') {
            position++;
            skipDigits();
        }
        if ((bytes[position] | 0x20) == 'e') {
            position += bytes[position + 1] == '+' || bytes[position + 1] == '-' ? 2 : 1;
            skipDigits();
        }
    }

    private void skipDigits() {
        int start = position;
        while (bytes[position] >= '0' && bytes[position] <= '9') {
            position++;
        }
        if (position == start) {
            throw createSyntaxError();
        }
    }

    MalformedBytesException createError(String message) {
        return MalformedBytesException.createForFormat(message).attachInput(Arrays.copyOf(bytes, length));
    }

    MalformedBytesException createSyntaxError() {
        return createError("The value is malformed JSON");
    }
}
