package io.keylane.files;

import com.fasterxml.jackson.core.JsonGenerator;
import io.keylane.api.connector.ConnectorException;
import io.keylane.api.serialization.MalformedBytesException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * CSV with a header, in UTF-8 or UTF-16, and optionally in gzip. The delimiter is whichever of comma, semicolon, tab and bar gives the
 * header the most columns that match the row class. Spaces around a cell count only inside quotes. An empty cell is null, except in a
 * {@code String}. Rows are numbered as in a spreadsheet.
 */
public final class CsvFormat implements TableFormat {
    private static final List<Character> DELIMITERS = List.of(',', ';', '\t', '|');

    private record Header(char delimiter, List<String> columnNames) {}

    @Override
    public RowReader openFile(Path file, FileChannel channel, RowType type) throws IOException {
        List<Header> headers = readHeaders(file);
        if (headers.isEmpty()) {
            return new CsvReader(
                    new CsvRows(InputStream.nullInputStream(), DELIMITERS.get(0)),
                    new RowType.Columns(new TreeMap<>(), Map.of()));
        }
        ConnectorException refusal = null;
        for (Header header : headers) {
            RowType.Columns columns;
            try {
                columns = type.matchColumns(file, header.columnNames);
            } catch (ConnectorException exception) {
                refusal = Objects.requireNonNullElse(refusal, exception);
                continue;
            }
            CsvRows rows = openRows(file, channel, header.delimiter);
            rows.readRow(0);
            return new CsvReader(rows, columns);
        }
        throw new ConnectorException(
                Objects.requireNonNull(refusal).getMessage()
                        + ". The first row must be the header, without a title or \"sep=\" line above it",
                refusal);
    }

    /** Returns the header for each delimiter with which it is well-formed, the longest first. A blank file has none. */
    private static List<Header> readHeaders(Path file) throws IOException {
        List<Header> headers = new ArrayList<>();
        String error = null;
        for (char delimiter : DELIMITERS) {
            try (FileChannel channel = FileChannel.open(file);
                    CsvRows rows = openRows(file, channel, delimiter)) {
                if (rows.readRow(0) < 0) {
                    // Such a file may have rows of only this delimiter.
                    return List.of();
                } else if (rows.findError() == null) {
                    headers.add(new Header(delimiter, List.copyOf(rows.getCells())));
                } else {
                    // A quoted name may precede another delimiter.
                    error = rows.findError();
                }
            }
        }
        if (headers.isEmpty()) {
            throw new ConnectorException("%s has a malformed header: %s".formatted(file, error));
        }
        headers.sort(Comparator.comparingInt(header -> -header.columnNames.size()));
        return headers;
    }

    private static CsvRows openRows(Path file, FileChannel channel, char delimiter) throws IOException {
        return new CsvRows(
                InputFiles.openContent(file, channel, signature -> "%s is %s, but must be CSV"
                        .formatted(file, signature.getDescription())),
                delimiter);
    }

    private record CsvReader(CsvRows rows, RowType.Columns columns) implements RowReader {
        @Override
        public long readRow(long minNumber) throws IOException {
            return rows.readRow(minNumber);
        }

        @Override
        public void writeFields(JsonGenerator generator) throws IOException {
            String error = rows.findError();
            if (error != null) {
                throw new MalformedBytesException(error);
            }
            for (Map.Entry<Integer, RowType.Property> column :
                    columns.propertiesByIndex().entrySet()) {
                TextCells.writeField(rows.getCells().get(column.getKey()), column.getValue(), generator);
            }
            columns.writeDirectoryFields(generator);
        }

        @Override
        public String formatRow() {
            return rows.formatRow();
        }

        @Override
        public void close() throws IOException {
            rows.close();
        }
    }
}
