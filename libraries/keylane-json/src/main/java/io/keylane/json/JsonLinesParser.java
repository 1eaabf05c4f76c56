package io.keylane.json;

import io.keylane.api.serialization.MalformedBytesException;
import java.io.IOException;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;

/** Reads one JSON value per line, and can continue after a malformed line. Not thread-safe. */
public final class JsonLinesParser<T> {
    private final JsonFormat<T> format;
    private final LineReader lines;
    private long lineNumber;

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
        LineBlock<T> block = readBlock(firstLineNumber, 1, 1);
        block.parseLines();
        return block.getLineCount() == 0 ? null : block.getValue(0);
    }

    /** Returns the next lines from {@code firstLineNumber} on, unparsed, through the one that reaches a limit; none at the end of the input. */
    public LineBlock<T> readBlock(long firstLineNumber, int maxLineCount, int maxByteCount) throws IOException {
        var block = new LineBlock<>(format, lines.getCharset(), maxLineCount);
        while (block.getLineCount() < maxLineCount && block.getByteCount() < maxByteCount && lines.readLine()) {
            if (++lineNumber >= firstLineNumber && !lines.isBlank()) {
                block.addLine(lineNumber, lines.getLine());
            }
        }
        return block;
    }

    /** Returns the line of the last value or error. The first line is 1. */
    public long getLineNumber() {
        return lineNumber;
    }
}
