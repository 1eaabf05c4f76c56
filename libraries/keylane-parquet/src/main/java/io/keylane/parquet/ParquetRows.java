package io.keylane.parquet;

import com.fasterxml.jackson.core.JsonGenerator;
import io.keylane.api.connector.ConnectorException;
import io.keylane.api.serialization.MalformedBytesException;
import io.keylane.files.RowType;
import io.keylane.files.TableFormat;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.page.PageReadStore;
import org.apache.parquet.column.page.PageReader;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.convert.GroupRecordConverter;
import org.apache.parquet.hadoop.metadata.BlockMetaData;
import org.apache.parquet.hadoop.metadata.ColumnChunkMetaData;
import org.apache.parquet.hadoop.metadata.ColumnPath;
import org.apache.parquet.hadoop.metadata.ParquetMetadata;
import org.apache.parquet.io.ColumnIOFactory;
import org.apache.parquet.io.RecordReader;
import org.jspecify.annotations.Nullable;

/** Assembles the rows of one Parquet file. */
final class ParquetRows implements TableFormat.RowReader {
    private final Path file;
    private final FileChannel channel;
    private final ParquetMetadata footer;
    private final PageCodecs codecs;
    private final PageMemory memory;
    private final Projection projection;
    private final ValueWriter writer;
    private @Nullable RecordReader<Group> rows;
    private @Nullable Group row;
    private int groupIndex;
    private long groupEndNumber;
    private long rowNumber;

    ParquetRows(
            FileChannel channel,
            ParquetMetadata footer,
            Projection projection,
            ValueWriter writer,
            PageCodecs codecs,
            PageMemory memory) {
        this.file = codecs.file();
        this.channel = channel;
        this.footer = footer;
        this.codecs = codecs;
        this.memory = memory;
        this.projection = projection;
        this.writer = writer;
    }

    @Override
    public long readRow(long minNumber) throws IOException {
        long nextNumber = Math.max(minNumber, rowNumber + 1);
        while (projection.isDeleted().test(nextNumber - 1)) {
            nextNumber++;
        }
        try {
            if (nextNumber > groupEndNumber && !openRowGroup(nextNumber)) {
                return -1;
            }
            for (; rowNumber < nextNumber; rowNumber++) {
                row = Objects.requireNonNull(rows).read();
            }
            return rowNumber;
        } catch (ConnectorException exception) {
            throw exception;
        } catch (RuntimeException | LinkageError exception) {
            throw new IOException(
                    "the page after row %d cannot be decoded: %s".formatted(rowNumber, exception), exception);
        }
    }

    private boolean openRowGroup(long number) {
        rows = null;
        memory.releaseAll();
        while (number > groupEndNumber) {
            rowNumber = groupEndNumber;
            if (groupIndex == footer.getBlocks().size()) {
                return false;
            }
            groupEndNumber += footer.getBlocks().get(groupIndex++).getRowCount();
        }
        rows = new ColumnIOFactory(footer.getFileMetaData().getCreatedBy())
                .getColumnIO(projection.storedSchema())
                .getRecordReader(
                        openPages(footer.getBlocks().get(groupIndex - 1)),
                        new GroupRecordConverter(projection.schema()));
        return true;
    }

    private PageReadStore openPages(BlockMetaData rowGroup) {
        Map<ColumnPath, ColumnChunkMetaData> chunksByPath = new HashMap<>();
        rowGroup.getColumns().forEach(chunk -> chunksByPath.put(chunk.getPath(), chunk));
        return new PageReadStore() {
            @Override
            public PageReader getPageReader(ColumnDescriptor column) {
                return new ColumnPages(
                        channel,
                        Objects.requireNonNull(chunksByPath.get(ColumnPath.get(column.getPath()))),
                        codecs,
                        memory);
            }

            @Override
            public long getRowCount() {
                return rowGroup.getRowCount();
            }
        };
    }

    @Override
    public void writeFields(JsonGenerator generator) throws IOException {
        for (int index = 0; index < projection.properties().size(); index++) {
            RowType.Property property = projection.properties().get(index);
            generator.writeFieldName(property.name());
            try {
                writer.writeField(Objects.requireNonNull(row), index, property.type(), generator);
            } catch (ScalarValues.TypeMismatchException exception) {
                throw new ConnectorException("In the column '%s' of %s, %s"
                        .formatted(projection.schema().getFieldName(index), file, exception.getMessage()));
            } catch (MalformedBytesException exception) {
                throw new MalformedBytesException("field '%s': %s".formatted(property.name(), exception.getMessage()));
            } catch (DateTimeException | ArithmeticException | NumberFormatException exception) {
                throw new MalformedBytesException(
                        "field '%s': the value is out of the range of its Parquet type".formatted(property.name()));
            }
        }
        projection.constantFields().writeFields(generator);
    }

    @Override
    public String formatRow() {
        return String.valueOf(row);
    }

    @Override
    public void close() {
        memory.releaseAll();
        codecs.factory().release();
    }
}
