package io.keylane.files;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.dataformat.csv.CsvFactory;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import com.fasterxml.jackson.dataformat.csv.CsvSchema;
import io.keylane.api.connector.ConnectorException;
import io.keylane.api.serialization.MalformedBytesException;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * CSV with a header, in UTF-8 or UTF-16, and optionally in gzip. The delimiter is whichever of comma, semicolon, tab and bar gives the
 * header the most columns. Spaces around a cell count only inside quotes. An empty cell is null, except in a {@code String}. Rows are numbered as in a spreadsheet.
 */
public final class CsvFormat implements TableFormat {
    private static final CsvFactory CSV = new CsvFactory().enable(CsvParser.Feature.TRIM_SPACES);
    private static final List<Character> DELIMITERS = List.of(',', ';', '\t', '|');
    private static final int MAX_NUMBER_LENGTH = 1000;

    @Override
    public RowReader openFile(Path file, FileChannel channel, RowType type) throws IOException {
        CsvRows rows = new CsvRows(file, channel, selectDelimiter(file));
        if (rows.readRow(0) >= 0) {
            rows.columnCount = rows.cells.size();
            try {
                rows.propertiesByIndex = type.matchColumns(file, rows.cells);
            } catch (ConnectorException exception) {
                throw new ConnectorException(
                        exception.getMessage()
                                + ". The first row must be the header, without a title or \"sep=\" line above it",
                        exception);
            }
        }
        return rows;
    }

    private static char selectDelimiter(Path file) throws IOException {
        char selected = DELIMITERS.get(0);
        int maxColumnCount = 1;
        for (char delimiter : DELIMITERS) {
            try (FileChannel channel = FileChannel.open(file);
                    CsvRows rows = new CsvRows(file, channel, delimiter)) {
                if (rows.readRow(0) >= 0 && rows.cells.size() > maxColumnCount) {
                    maxColumnCount = rows.cells.size();
                    selected = delimiter;
                }
            } catch (JsonProcessingException exception) {
                // A quoted name precedes another delimiter.
            }
        }
        return selected;
    }

    /** Writes any other value as a string, which the binding then refuses with the field's name. */
    private static void writeCell(String cell, RowType.Property property, JsonGenerator generator) throws IOException {
        String text = cell.strip();
        if (property.valueClass() == String.class) {
            generator.writeString(cell);
        } else if (text.isEmpty()) {
            generator.writeNull();
        } else if (property.valueClass() == Boolean.class && (text.equalsIgnoreCase("true") || text.equals("1"))) {
            generator.writeBoolean(true);
        } else if (property.valueClass() == Boolean.class && (text.equalsIgnoreCase("false") || text.equals("0"))) {
            generator.writeBoolean(false);
        } else if (property.isNumber() && text.length() <= MAX_NUMBER_LENGTH) {
            generator.writeNumber(parseNumber(text, property));
        } else {
            generator.writeString(text);
        }
    }

    /** Accepts the suffix ".0" for an integer, as pandas writes it. A longer one could be a group of thousands. */
    private static BigDecimal parseNumber(String text, RowType.Property property) {
        try {
            boolean hasZeroSuffix =
                    text.endsWith(".0") && text.length() > 2 && property.valueClass() != BigDecimal.class;
            return new BigDecimal(hasZeroSuffix ? text.substring(0, text.length() - 2) : text);
        } catch (NumberFormatException exception) {
            throw new MalformedBytesException(
                    "field '%s': the cell is no number such as -1234.5, without grouping, a unit or a decimal comma"
                            .formatted(property.name()));
        }
    }

    private static final class CsvRows implements RowReader {
        private final CsvParser parser;
        private final List<String> cells = new ArrayList<>();
        private Map<Integer, RowType.Property> propertiesByIndex = Map.of();
        private int columnCount;
        private long rowNumber;

        CsvRows(Path file, FileChannel channel, char delimiter) throws IOException {
            parser = CSV.createParser(InputFiles.openContent(file, channel, signature -> "%s is %s, but must be CSV"
                    .formatted(file, signature.getDescription())));
            parser.setSchema(CsvSchema.emptySchema().withColumnSeparator(delimiter));
        }

        @Override
        public long readRow(long minNumber) throws IOException {
            while (parser.nextToken() != null) {
                cells.clear();
                boolean isBlank = true;
                while (parser.nextToken() == JsonToken.VALUE_STRING) {
                    cells.add(parser.getText());
                    isBlank &= parser.getText().isBlank();
                }
                if (++rowNumber >= minNumber && !isBlank) {
                    return rowNumber;
                }
            }
            return -1;
        }

        @Override
        public void writeFields(JsonGenerator generator) throws IOException {
            if (cells.size() != columnCount) {
                throw new MalformedBytesException(
                        "the row has %d cells, but the header has %d".formatted(cells.size(), columnCount));
            }
            for (Map.Entry<Integer, RowType.Property> column : propertiesByIndex.entrySet()) {
                generator.writeFieldName(column.getValue().name());
                writeCell(cells.get(column.getKey()), column.getValue(), generator);
            }
        }

        @Override
        public String formatRow() {
            return cells.stream()
                    .map(cell -> '"' + cell.replace("\"", "\"\"") + '"')
                    .collect(Collectors.joining(","));
        }

        @Override
        public void close() throws IOException {
            parser.close();
        }
    }
}
