package io.keylane.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.ObjectReader;
import io.keylane.api.function.UnattributedException;
import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.serialization.CodecException;
import io.keylane.api.serialization.MalformedBytesException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Consecutive lines of JSON, without the blank ones. Different threads may parse different blocks. Not thread-safe. */
public final class LineBlock<T> {
    private final JsonFormat<T> format;
    private final Charset charset;

    /** Each line is followed by one LF byte. */
    private final ByteWriter bytes = new ByteWriter();

    private final int[] startOffsets;
    private final long[] lineNumbers;
    private final List<@Nullable T> values;
    private final Map<Integer, String> errorsByIndex = new HashMap<>();
    private final Map<Integer, RuntimeException> failuresByIndex = new HashMap<>();
    private int lineCount;

    public LineBlock(JsonFormat<T> format, Charset charset, int maxLineCount) {
        this.format = format;
        this.charset = charset;
        startOffsets = new int[maxLineCount + 1];
        lineNumbers = new long[maxLineCount];
        values = new ArrayList<>(maxLineCount);
    }

    public void addLine(long lineNumber, ByteWriter line) {
        // A separate write of the LF would double the array of a long line.
        line.writeByte('\n');
        bytes.writeBytes(line.getArray(), 0, line.getSize());
        lineNumbers[lineCount++] = lineNumber;
        startOffsets[lineCount] = bytes.getSize();
    }

    /** Adds a record of another format that has no JSON. */
    public void addInvalidLine(long lineNumber, ByteWriter line, String message) {
        errorsByIndex.put(lineCount, message);
        addLine(lineNumber, line);
    }

    public int getByteCount() {
        return bytes.getSize();
    }

    public int getLineCount() {
        return lineCount;
    }

    public long getLineNumber(int index) {
        return lineNumbers[index];
    }

    /** Replaces malformed bytes. */
    public String getLineText(int index) {
        return new String(bytes.getArray(), startOffsets[index], getLength(index), charset);
    }

    /**
     * Requires {@link #parseLines}.
     *
     * @throws MalformedBytesException with the cause, if the line at {@code index} is not one valid value
     * @throws CodecException if the job's own code threw an exception that does not declare the line invalid
     * @throws UnattributedException if a deserializer threw an {@link Error}, such as a stack overflow
     */
    public T getValue(int index) {
        T value = values.get(index);
        RuntimeException failure = value == null ? failuresByIndex.get(index) : null;
        if (failure != null) {
            throw failure;
        } else if (value == null) {
            throw MalformedBytesException.createForFormat(String.valueOf(errorsByIndex.get(index)))
                    .attachInput(getLineText(index).getBytes(StandardCharsets.UTF_8));
        }
        return value;
    }

    public void parseLines() {
        ObjectReader sequenceReader = lineCount > 1 && errorsByIndex.isEmpty() ? format.findSequenceReader() : null;
        if (sequenceReader != null
                && charset.equals(StandardCharsets.UTF_8)
                && bytes.getSize() <= LineReader.MAX_LINE_BYTES
                && TextEncoding.isValid(charset, bytes.getArray(), 0, bytes.getSize())) {
            parseValidPrefix(sequenceReader);
        }
        while (values.size() < lineCount) {
            values.add(parseLine(values.size()));
        }
    }

    /** Shares one parser, for as long as each value ends where its line does. */
    private void parseValidPrefix(ObjectReader sequenceReader) {
        try (JsonParser parser = sequenceReader.createParser(bytes.getArray(), 0, bytes.getSize())) {
            while (values.size() < lineCount && parser.nextToken() != null) {
                T value = sequenceReader.readValue(parser);
                if (value == null || parser.currentLocation().getByteOffset() != startOffsets[values.size() + 1] - 1) {
                    return;
                }
                values.add(value);
            }
        } catch (OutOfMemoryError error) {
            throw error;
        } catch (Exception | Error exception) {
            // parseLine reports the error, unaffected by the following lines.
        }
    }

    private @Nullable T parseLine(int index) {
        if (errorsByIndex.containsKey(index)) {
            return null;
        } else if (getLength(index) > LineReader.MAX_LINE_BYTES) {
            errorsByIndex.put(index, "the line exceeds the limit of %d bytes".formatted(LineReader.MAX_LINE_BYTES));
            return null;
        }
        try {
            return format.read(new ByteReader(bytes.getArray(), startOffsets[index], getLength(index)));
        } catch (MalformedBytesException exception) {
            String message = String.valueOf(exception.getMessage());
            errorsByIndex.put(
                    index,
                    message.contains(JsonErrors.INCOMPLETE_VALUE)
                            ? JsonErrors.INCOMPLETE_VALUE + " at the end of the line; JSON Lines has one value per line"
                            : message);
            return null;
        } catch (CodecException exception) {
            failuresByIndex.put(index, exception);
            return null;
        } catch (OutOfMemoryError error) {
            throw error;
        } catch (Error error) {
            failuresByIndex.put(index, new UnattributedException(error));
            return null;
        }
    }

    private int getLength(int index) {
        return startOffsets[index + 1] - 1 - startOffsets[index];
    }
}
