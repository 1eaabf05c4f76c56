package io.keylane.json;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.serialization.MalformedBytesException;
import java.io.IOException;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;

/** Reads one JSON value per line, and can continue after a malformed line. Not thread-safe. */
public final class JsonLinesParser<T> {
    private final JsonFormat<T> format;
    private final LineReader lines;
    private final ByteReader lineReader = new ByteReader(new byte[0]);
    private long lineNumber;
    private long position;

    JsonLinesParser(JsonFormat<T> format, InputStream input) throws IOException {
        this.format = format;
        this.lines = new LineReader(input);
    }

    /**
     * Returns the next value on a line from {@code firstLineNumber} on, or null at the end of the input.
     *
     * @throws MalformedBytesException with the cause, if the line at {@link #getLineNumber} is not one valid value
     */
    public @Nullable T readValue(long firstLineNumber) throws IOException {
        while (lines.readLine()) {
            ByteWriter line = lines.getLine();
            position += line.getSize();
            if (++lineNumber >= firstLineNumber && !lines.isBlank()) {
                if (line.getSize() > LineReader.MAX_LINE_BYTES) {
                    throw new MalformedBytesException(
                            "the line exceeds the limit of %d bytes".formatted(LineReader.MAX_LINE_BYTES));
                }
                return parseLine(line);
            }
        }
        return null;
    }

    /** Returns the line of the last value or error. The first line is 1. */
    public long getLineNumber() {
        return lineNumber;
    }

    /** Returns the text of that line. */
    public String getLineText() {
        return lines.decodeLine();
    }

    /** Returns approximately the number of bytes through that line. */
    public long getPosition() {
        return position;
    }

    private T parseLine(ByteWriter line) {
        try {
            return format.read(lineReader.reset(line.getArray(), 0, line.getSize()));
        } catch (MalformedBytesException exception) {
            throw String.valueOf(exception.getMessage()).contains(JsonErrors.INCOMPLETE_VALUE)
                    ? new MalformedBytesException(
                            JsonErrors.INCOMPLETE_VALUE + " at the end of the line; JSON Lines has one value per line")
                    : exception;
        }
    }
}
