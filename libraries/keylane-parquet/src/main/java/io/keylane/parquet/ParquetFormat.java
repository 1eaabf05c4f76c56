package io.keylane.parquet;

import io.keylane.api.connector.ConnectorException;
import io.keylane.files.RowType;
import io.keylane.files.TableFormat;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.apache.parquet.ParquetReadOptions;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.metadata.ParquetMetadata;
import org.apache.parquet.io.LocalInputFile;

/** Reads the columns that the row class has, one page of each at a time. A timestamp binds to a number as milliseconds since 1970. */
public final class ParquetFormat implements TableFormat {
    private final long maxPageBytes;

    public ParquetFormat() {
        this(Runtime.getRuntime().maxMemory() / 2);
    }

    /** {@code maxPageBytes} limits the open pages of all files. */
    ParquetFormat(long maxPageBytes) {
        this.maxPageBytes = maxPageBytes;
    }

    @Override
    public RowReader openFile(Path file, FileChannel channel, RowType type) throws IOException {
        ParquetReadOptions options =
                ParquetReadOptions.builder(new PlainParquetConfiguration()).build();
        ParquetMetadata footer;
        try (ParquetFileReader reader = ParquetFileReader.open(new LocalInputFile(file), options)) {
            footer = reader.getFooter();
        } catch (RuntimeException exception) {
            throw new ConnectorException("%s is not a complete Parquet file".formatted(file), exception);
        }
        return new ParquetRows(
                channel,
                footer,
                type,
                new PageCodecs(file, options.getCodecFactory()),
                new PageMemory(file, maxPageBytes));
    }
}
