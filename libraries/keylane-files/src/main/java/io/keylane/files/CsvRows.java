package io.keylane.files;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.dataformat.csv.CsvFactory;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import com.fasterxml.jackson.dataformat.csv.CsvSchema;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.Reader;
import java.io.StringReader;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Splits CSV into rows of cells, and continues after a malformed row. The first row that is not blank is the header. */
final class CsvRows implements Closeable {
    private static final CsvFactory CSV = CsvFactory.builder()
            .enable(CsvParser.Feature.TRIM_SPACES)
            .disable(StreamReadFeature.AUTO_CLOSE_SOURCE)
            .build();
    private static final int MAX_CELL_LENGTH = StreamReadConstraints.DEFAULT_MAX_STRING_LEN;

    private final CsvText text;
    private final CsvSchema schema;
    private final List<String> cells = new ArrayList<>();
    private CsvParser parser;
    private @Nullable String error;
    private int headerCellCount;
    private int rowEnd;
    private long rowNumber;

    CsvRows(InputStream content, char delimiter) throws IOException {
        text = new CsvText(content);
        schema = CsvSchema.emptySchema().withColumnSeparator(delimiter);
        parser = createParser(text);
    }

    /** Moves to the next row that is not blank and whose number is at least {@code minNumber}. Returns that number, or -1 at the end. */
    long readRow(long minNumber) throws IOException {
        while (parseRow()) {
            rowNumber++;
            if (error != null || !cells.stream().allMatch(String::isBlank)) {
                if (headerCellCount == 0) {
                    headerCellCount = cells.size();
                }
                if (rowNumber >= minNumber) {
                    return rowNumber;
                }
            }
        }
        return -1;
    }

    List<String> getCells() {
        return cells;
    }

    /** Returns why the current row is invalid, without quoting it, or null. */
    @Nullable
    String findError() {
        return error != null || cells.size() == headerCellCount
                ? error
                : "the row has %d cells, but the header has %d".formatted(cells.size(), headerCellCount);
    }

    String formatRow() {
        return error != null
                ? text.formatText(rowEnd).stripTrailing()
                : cells.stream()
                        .map(cell -> '"' + cell.replace("\"", "\"\"") + '"')
                        .collect(Collectors.joining(","));
    }

    private boolean parseRow() throws IOException {
        text.beginRow(rowEnd);
        rowEnd = 0;
        cells.clear();
        error = null;
        try {
            if (parser.nextToken() == null) {
                return false;
            }
            while (parser.nextToken() == JsonToken.VALUE_STRING) {
                cells.add(parser.getText());
                // The parser reads the next line only for the token that ends the row.
                rowEnd = text.getPosition();
            }
            if (text.hasMalformedBytes(rowEnd)) {
                error = "the row is not valid " + text.getCharset();
            }
        } catch (JsonProcessingException exception) {
            error = exception instanceof StreamConstraintsException
                    ? "a cell lacks its closing quote, or exceeds %d characters".formatted(MAX_CELL_LENGTH)
                    : "a cell lacks its closing quote, or has text after it; a quote within quotes must be doubled";
            rowEnd = findMalformedRowEnd();
            text.setPosition(rowEnd);
            parser.close();
            parser = createParser(text);
        }
        return true;
    }

    /** Further lines belong to the row while a quote is open, up to one that is a valid row by itself. */
    private int findMalformedRowEnd() throws IOException {
        int end = text.findLineEnd(0);
        boolean isQuoteOpen = hasUnpairedQuote(text.getText(0, end));
        while (isQuoteOpen && end < MAX_CELL_LENGTH) {
            String line = text.getText(end, text.findLineEnd(end));
            isQuoteOpen = !hasUnpairedQuote(line);
            if (line.isEmpty() || (isQuoteOpen && isValidRow(line))) {
                break;
            }
            end += line.length();
        }
        return end;
    }

    private static boolean hasUnpairedQuote(String line) {
        return line.chars().filter(character -> character == '"').count() % 2 == 1;
    }

    private boolean isValidRow(String line) throws IOException {
        try (CsvParser lineParser = createParser(new StringReader(line))) {
            int cellCount = 0;
            lineParser.nextToken();
            while (lineParser.nextToken() == JsonToken.VALUE_STRING) {
                cellCount++;
            }
            return cellCount == headerCellCount;
        } catch (JsonProcessingException malformed) {
            return false;
        }
    }

    private CsvParser createParser(Reader reader) throws IOException {
        CsvParser created = CSV.createParser(reader);
        created.setSchema(schema);
        return created;
    }

    @Override
    public void close() throws IOException {
        try (text) {
            parser.close();
        }
    }
}
