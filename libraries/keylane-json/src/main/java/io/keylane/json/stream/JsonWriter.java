package io.keylane.json.stream;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.serialization.Serializers;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.HexFormat;

/**
 * Writes one line of JSON in UTF-8 at a time. The caller nests the calls correctly. Reuse an instance for all records; it is not
 * thread-safe.
 *
 * <pre>{@code
 * json.beginDocument().writeName(ID).writeString(id).writeName(AMOUNT).writeLong(amount).endObject().copyTo(writer);
 * }</pre>
 */
public final class JsonWriter {
    private static final int INITIAL_BYTES = 512;
    private static final int MAX_RETAINED_BYTES = 64 << 10;

    /** Covers a long, punctuation, and the unused part of a word. */
    private static final int SPARE_BYTES = 32;

    /** Each value is followed by a comma, which the end of its object or array overwrites. */
    private byte[] bytes = new byte[INITIAL_BYTES];

    private int size;

    /** Discards the previous document, and opens the outermost object. */
    public JsonWriter beginDocument() {
        if (bytes.length > MAX_RETAINED_BYTES) {
            bytes = new byte[INITIAL_BYTES];
        }
        size = 0;
        return beginObject();
    }

    public JsonWriter beginObject() {
        return openContainer('{');
    }

    public JsonWriter endObject() {
        return closeContainer('}');
    }

    public JsonWriter beginArray() {
        return openContainer('[');
    }

    public JsonWriter endArray() {
        return closeContainer(']');
    }

    /** Precedes each value of an object. */
    public JsonWriter writeName(JsonField field) {
        reserveBytes(field.length);
        if (field.length <= 2 * Long.BYTES) {
            Words.writeWord(bytes, size, Words.readWord(field.bytes, 0));
            Words.writeWord(bytes, size + Long.BYTES, Words.readWord(field.bytes, Long.BYTES));
        } else {
            System.arraycopy(field.bytes, 0, bytes, size, field.length);
        }
        size += field.length;
        return this;
    }

    /** @throws IllegalArgumentException if {@code value} has an unpaired surrogate */
    public JsonWriter writeString(String value) {
        int length = value.length();
        reserveBytes(length);
        byte[] target = bytes;
        int start = size + 1;
        for (int index = 0; index < length; index++) {
            char character = value.charAt(index);
            if (character >= 0x80 || needsEscape(character)) {
                return writeUtf8(Serializers.STRING.toBytes(value));
            }
            target[start + index] = (byte) character;
        }
        target[size] = '"';
        size = start + length;
        return finishValue('"');
    }

    /** Writes the string that {@code value} has in valid UTF-8. */
    public JsonWriter writeUtf8(byte[] value) {
        reserveBytes(value.length);
        bytes[size++] = '"';
        for (int index = 0; index < value.length; index++) {
            if (needsEscape(value[index] & 0xff)) {
                reserveBytes(value.length - index);
                writeEscape(value[index]);
            } else {
                bytes[size++] = value[index];
            }
        }
        return finishValue('"');
    }

    public JsonWriter writeLong(long value) {
        long magnitude = Math.abs(value);
        if (magnitude < 0 || magnitude >= Words.EIGHT_DIGITS * Words.EIGHT_DIGITS) {
            return writeLiteral(Long.toString(value));
        }
        reserveBytes(0);
        bytes[size] = '-';
        size += (int) (value >>> 63);
        if (magnitude < Words.EIGHT_DIGITS) {
            writeLeadingDigits((int) magnitude);
        } else {
            writeLeadingDigits((int) (magnitude / Words.EIGHT_DIGITS));
            Words.writeWord(bytes, size, Words.splitDigits((int) (magnitude % Words.EIGHT_DIGITS)) | Words.ZERO_DIGITS);
            size += Long.BYTES;
        }
        bytes[size++] = ',';
        return this;
    }

    public JsonWriter writeDecimal(BigDecimal value) {
        return writeLiteral(value.toString());
    }

    /** Writes NaN and the infinities as strings, since JSON has no such numbers. */
    public JsonWriter writeDouble(double value) {
        return Double.isFinite(value) ? writeLiteral(Double.toString(value)) : writeString(Double.toString(value));
    }

    public JsonWriter writeBoolean(boolean value) {
        return writeLiteral(Boolean.toString(value));
    }

    public JsonWriter writeNull() {
        return writeLiteral("null");
    }

    /** Appends the document, whose outermost object must be closed. */
    public void copyTo(ByteWriter writer) {
        writer.writeBytes(bytes, 0, size - 1);
    }

    /** Returns the document, whose outermost object must be closed. */
    public byte[] toByteArray() {
        return Arrays.copyOf(bytes, size - 1);
    }

    private static boolean needsEscape(int character) {
        return character < ' ' || character == '"' || character == '\\';
    }

    private void writeEscape(byte character) {
        bytes[size++] = '\\';
        if (character < ' ') {
            appendAscii("u00" + HexFormat.of().toHexDigits(character));
        } else {
            bytes[size++] = character;
        }
    }

    private void writeLeadingDigits(int value) {
        long digits = Words.splitDigits(value);
        int zeroCount = Long.numberOfTrailingZeros(digits | (1L << 56)) >>> 3;
        Words.writeWord(bytes, size, (digits | Words.ZERO_DIGITS) >>> (Byte.SIZE * zeroCount));
        size += Long.BYTES - zeroCount;
    }

    private JsonWriter writeLiteral(String text) {
        appendAscii(text);
        bytes[size++] = ',';
        return this;
    }

    private void appendAscii(String text) {
        reserveBytes(text.length());
        System.arraycopy(text.getBytes(US_ASCII), 0, bytes, size, text.length());
        size += text.length();
    }

    private JsonWriter openContainer(char opening) {
        reserveBytes(0);
        bytes[size++] = (byte) opening;
        return this;
    }

    private JsonWriter closeContainer(char closing) {
        reserveBytes(0);
        size -= bytes[size - 1] == ',' ? 1 : 0;
        return finishValue(closing);
    }

    private JsonWriter finishValue(char closing) {
        bytes[size] = (byte) closing;
        bytes[size + 1] = ',';
        size += 2;
        return this;
    }

    private void reserveBytes(int byteCount) {
        if (byteCount > bytes.length - size - SPARE_BYTES) {
            bytes = Arrays.copyOf(bytes, Math.max(2 * bytes.length, Math.addExact(size + SPARE_BYTES, byteCount)));
        }
    }
}
