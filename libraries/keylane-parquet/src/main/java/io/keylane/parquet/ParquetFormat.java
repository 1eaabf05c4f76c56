package io.keylane.parquet;

import io.keylane.api.connector.ConnectorException;
import io.keylane.files.LakeTable;
import io.keylane.files.RowType;
import io.keylane.files.TableFormat;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.ZoneId;
import org.apache.parquet.ParquetReadOptions;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.metadata.ParquetMetadata;
import org.apache.parquet.io.LocalInputFile;
import org.jspecify.annotations.Nullable;

/** Reads the columns that the row class has, one page of each at a time. A timestamp binds to a number as milliseconds since 1970. */
public final class ParquetFormat implements TableFormat {
    private final long maxPageBytes;
    private final @Nullable ZoneId localTimeZone;

    public ParquetFormat() {
        this(Runtime.getRuntime().maxMemory() / 2, null);
    }

    /** {@code maxPageBytes} limits the open pages of all files. */
    ParquetFormat(long maxPageBytes, @Nullable ZoneId localTimeZone) {
        this.maxPageBytes = maxPageBytes;
        this.localTimeZone = localTimeZone;
    }

    /**
     * Returns a format that reads each local timestamp in {@code zone}, so that it also binds to a number or an {@code Instant}. A time that the
     * zone's clocks skip or repeat makes its row invalid.
     */
    public ParquetFormat withLocalTimeZone(ZoneId zone) {
        return new ParquetFormat(maxPageBytes, zone);
    }

    @Override
    public LakeTable openDeltaTable(Path directory) {
        return new DeltaTable(
                directory, projector -> (file, channel, type) -> openFile(file, channel, type, projector));
    }

    @Override
    public RowReader openFile(Path file, FileChannel channel, RowType type) throws IOException {
        return openFile(file, channel, type, Projection::projectPlainFile);
    }

    private RowReader openFile(Path file, FileChannel channel, RowType type, Projection.Factory projector)
            throws IOException {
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
                projector.createProjection(file, footer.getFileMetaData().getSchema(), type),
                new ValueWriter(new ScalarValues(localTimeZone)),
                new PageCodecs(file, options.getCodecFactory()),
                new PageMemory(file, maxPageBytes));
    }
}
