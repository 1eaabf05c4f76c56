package io.keylane.parquet;

import com.fasterxml.jackson.core.JsonGenerator;
import io.keylane.api.connector.ConnectorException;
import io.keylane.files.RowType;
import io.keylane.files.TableFormat;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.apache.parquet.ParquetReadOptions;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.convert.GroupRecordConverter;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.io.ColumnIOFactory;
import org.apache.parquet.io.LocalInputFile;
import org.apache.parquet.io.RecordReader;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.Type;
import org.jspecify.annotations.Nullable;

/** Reads the columns that the row class has, one row group at a time. A timestamp binds to a number as milliseconds since 1970. */
public final class ParquetFormat implements TableFormat {
    @Override
    public RowReader openFile(Path file, FileChannel channel, RowType type) throws IOException {
        ParquetFileReader reader;
        try {
            reader = ParquetFileReader.open(
                    new LocalInputFile(file),
                    ParquetReadOptions.builder(new PlainParquetConfiguration())
                            .usePageChecksumVerification()
                            .build());
        } catch (RuntimeException exception) {
            throw new ConnectorException("%s is not a complete Parquet file".formatted(file), exception);
        }
        try {
            return new ParquetRows(file, reader, type);
        } catch (RuntimeException exception) {
            reader.close();
            throw exception;
        }
    }

    private static final class ParquetRows implements RowReader {
        private final ParquetFileReader reader;
        private final MessageType projection;
        private final List<RowType.Property> properties;
        private @Nullable RecordReader<Group> rows;
        private @Nullable Group row;
        private int groupIndex;
        private long groupEndNumber;
        private long rowNumber;

        ParquetRows(Path file, ParquetFileReader reader, RowType type) {
            this.reader = reader;
            MessageType schema = reader.getFileMetaData().getSchema();
            var propertiesByIndex = type.matchColumns(
                    file, schema.getFields().stream().map(Type::getName).toList());
            properties = List.copyOf(propertiesByIndex.values());
            projection = new MessageType(
                    schema.getName(),
                    propertiesByIndex.keySet().stream()
                            .map(schema.getFields()::get)
                            .toList());
            reader.setRequestedSchema(projection);
        }

        @Override
        public long readRow(long minNumber) throws IOException {
            long nextNumber = Math.max(minNumber, rowNumber + 1);
            try {
                if (nextNumber > groupEndNumber && !openRowGroup(nextNumber)) {
                    return -1;
                }
                for (; rowNumber < nextNumber; rowNumber++) {
                    row = Objects.requireNonNull(rows).read();
                }
                return rowNumber;
            } catch (RuntimeException exception) {
                throw new IOException(
                        "the page after row %d cannot be decoded: %s".formatted(rowNumber, exception), exception);
            }
        }

        private boolean openRowGroup(long number) throws IOException {
            while (number > groupEndNumber) {
                rowNumber = groupEndNumber;
                if (groupIndex == reader.getRowGroups().size()) {
                    return false;
                }
                groupEndNumber += reader.getRowGroups().get(groupIndex++).getRowCount();
            }
            rows = new ColumnIOFactory(reader.getFileMetaData().getCreatedBy())
                    .getColumnIO(projection)
                    .getRecordReader(reader.readRowGroup(groupIndex - 1), new GroupRecordConverter(projection));
            return true;
        }

        @Override
        public void writeFields(JsonGenerator generator) throws IOException {
            for (int index = 0; index < properties.size(); index++) {
                generator.writeFieldName(properties.get(index).name());
                new ValueWriter(generator, properties.get(index)).writeField(Objects.requireNonNull(row), index);
            }
        }

        @Override
        public String formatRow() {
            return String.valueOf(row);
        }

        @Override
        public void close() throws IOException {
            reader.close();
        }
    }
}
