package io.keylane.transfer.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Writes the lines of an export, and marks the last one so that an import can refuse a truncated file. The marks are line
 * endings, since programs take each line after the header for an entry, and compare entries as JSON or as lines of text.
 *
 * <pre>
 * header:     JSON, space, CRLF; or JSON, LF if no entry follows
 * entry:      JSON, LF
 * last entry: JSON, CRLF
 * </pre>
 *
 * <p>The last entry is the greatest line, so that two exports of one state have the same lines in any order of the scan.
 */
public final class ExportLines {
    /** Follows the header. A program that rewrites all lines or their endings removes both marks. */
    public static final String HEADER_MARK = " \r";

    interface LineContent {
        void writeJson(JsonGenerator generator) throws IOException;
    }

    private final JsonGenerator output;
    private final ByteArrayOutputStream line = new ByteArrayOutputStream();
    private final JsonGenerator lineGenerator;
    private byte @Nullable [] greatestLine;

    ExportLines(JsonGenerator output, ExportHeader header) throws IOException {
        this.output = output;
        lineGenerator = ValueJson.MAPPER.createGenerator(line).setRootValueSeparator(null);
        output.writePOJO(header);
    }

    void writeEntry(LineContent content) throws IOException {
        line.reset();
        content.writeJson(lineGenerator);
        lineGenerator.flush();
        byte[] bytes = line.toByteArray();
        byte[] previous = greatestLine;
        if (previous == null) {
            output.writeRaw(HEADER_MARK + "\n");
            greatestLine = bytes;
        } else if (Arrays.compareUnsigned(bytes, previous) > 0) {
            writeLine(previous, "\n");
            greatestLine = bytes;
        } else {
            writeLine(bytes, "\n");
        }
    }

    void finishExport() throws IOException {
        if (greatestLine == null) {
            output.writeRaw('\n');
        } else {
            writeLine(greatestLine, "\r\n");
        }
    }

    private void writeLine(byte[] json, String ending) throws IOException {
        output.writeRaw(new String(json, UTF_8));
        output.writeRaw(ending);
    }
}
