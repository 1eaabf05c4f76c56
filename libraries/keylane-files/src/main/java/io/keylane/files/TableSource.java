package io.keylane.files;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.serialization.MalformedBytesException;
import io.keylane.json.JsonFormat;
import io.keylane.json.LineBlock;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Objects;

/**
 * Reads CSV or Parquet files as {@link JsonLinesSource} reads its own. Each row binds by the rules of {@link JsonFormat}, and its offset
 * is its number.
 */
public final class TableSource {
    private TableSource() {}

    /** Each property of {@code rowClass} must have a column. Other columns are ignored. */
    public static <T> JsonLinesSource<T> create(Path path, TableFormat format, Class<T> rowClass) {
        return new JsonLinesSource<>(
                path, new RowFormat<>(format, new RowType(rowClass), JsonFormat.forClass(rowClass)), true);
    }

    private record RowFormat<T>(TableFormat tableFormat, RowType type, JsonFormat<T> format) implements FileFormat<T> {
        @Override
        public BlockReader<T> openFile(DataFile file, FileChannel channel) throws IOException {
            TableFormat fileFormat = Objects.requireNonNullElse(file.format(), tableFormat);
            return new RowBlockReader<>(fileFormat.openFile(file.path(), channel, type), format);
        }

        @Override
        public LakeTable openDeltaTable(Path directory) {
            return tableFormat.openDeltaTable(directory);
        }

        @Override
        public String getRecordName() {
            return "row";
        }
    }

    private record RowBlockReader<T>(TableFormat.RowReader rows, JsonFormat<T> format)
            implements FileFormat.BlockReader<T> {
        private static final JsonFactory JSON = new JsonFactory();

        @Override
        public LineBlock<T> readBlock(long firstLineNumber, int maxLineCount, int maxByteCount) throws IOException {
            LineBlock<T> block = new LineBlock<>(format, StandardCharsets.UTF_8, maxLineCount);
            ByteWriter line = new ByteWriter();
            while (block.getLineCount() < maxLineCount && block.getByteCount() < maxByteCount) {
                long rowNumber = rows.readRow(firstLineNumber);
                if (rowNumber < 0) {
                    break;
                }
                try {
                    writeRow(line);
                    block.addLine(rowNumber, line);
                } catch (MalformedBytesException exception) {
                    line.truncate(0);
                    line.writeBytes(rows.formatRow().getBytes(StandardCharsets.UTF_8));
                    block.addInvalidLine(rowNumber, line, String.valueOf(exception.getMessage()));
                }
                line.truncate(0);
            }
            return block;
        }

        private void writeRow(ByteWriter line) throws IOException {
            try (JsonGenerator generator = JSON.createGenerator(line.asOutputStream())) {
                generator.writeStartObject();
                rows.writeFields(generator);
                generator.writeEndObject();
            }
        }

        @Override
        public void close() throws IOException {
            rows.close();
        }
    }
}
