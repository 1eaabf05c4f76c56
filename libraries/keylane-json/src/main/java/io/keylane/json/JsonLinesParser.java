package io.keylane.json;

import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectReader;
import io.keylane.api.serialization.MalformedBytesException;
import java.io.CharConversionException;
import java.io.IOException;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads one JSON value per line. One Jackson parser reads the whole input, so it handles the encoding, a byte order
 * mark, line endings and blank lines. Not thread-safe.
 */
public final class JsonLinesParser<T> implements AutoCloseable {
    private final ObjectReader objectReader;
    private final JsonParser parser;
    private long lineNumber;
    private long position;

    JsonLinesParser(ObjectReader objectReader, InputStream input) throws IOException {
        this.objectReader = objectReader;
        this.parser = objectReader.createParser(input);
    }

    /**
     * Returns the next value on a line from {@code firstLineNumber} on, or null at the end of the input.
     *
     * @throws MalformedBytesException with the cause, if the line at {@link #getLineNumber} is not one valid value
     */
    public @Nullable T readValue(long firstLineNumber) throws IOException {
        boolean isInsideValue = false;
        try {
            while (moveToNextValue()) {
                isInsideValue = true;
                if (lineNumber >= firstLineNumber) {
                    T value = JsonErrors.requireValue(objectReader.readValue(parser));
                    requireSameLine(parser.currentTokenLocation());
                    return value;
                }
                parser.skipChildren();
                isInsideValue = false;
            }
            return null;
        } catch (JsonProcessingException | CharConversionException exception) {
            if (!isInsideValue) {
                moveToLine(parser.currentLocation());
            } else if (!parser.getParsingContext().inRoot()) {
                requireSameLine(parser.currentLocation());
            }
            throw new MalformedBytesException(JsonErrors.describeError(exception));
        }
    }

    /** Returns the line of the last value or error. The first line is 1. */
    public long getLineNumber() {
        return lineNumber;
    }

    /** Returns approximately the number of bytes before the last value. */
    public long getPosition() {
        return position;
    }

    @Override
    public void close() throws IOException {
        parser.close();
    }

    private boolean moveToNextValue() throws IOException {
        if (parser.nextToken() == null) {
            return false;
        }
        JsonLocation start = parser.currentTokenLocation();
        if (start.getLineNr() == (int) lineNumber) {
            throw new MalformedBytesException("another JSON value follows the first");
        }
        moveToLine(start);
        position = Math.max(start.getByteOffset(), start.getCharOffset());
        return true;
    }

    /** Jackson counts lines in an int, which may overflow. */
    private void moveToLine(JsonLocation location) {
        int lineCount = location.getLineNr() - (int) lineNumber;
        lineNumber += lineCount;
    }

    private void requireSameLine(JsonLocation location) {
        if (location.getLineNr() != (int) lineNumber) {
            throw new MalformedBytesException(
                    JsonErrors.INCOMPLETE_VALUE + " at the end of the line; JSON Lines has one value per line");
        }
    }
}
