package io.keylane.files;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** Converts the rows of a kind of file to JSON objects, for a {@link TableSource}. */
public interface TableFormat {
    /** Reads one file from its start. */
    interface RowReader extends Closeable {
        /** Moves to the next row whose number is at least {@code minNumber}. Returns that number, or -1 at the end. */
        long readRow(long minNumber) throws IOException;

        /** Writes the fields of the current row, or throws {@code MalformedBytesException}. */
        void writeFields(JsonGenerator generator) throws IOException;

        /** Returns the current row for a dead letter. */
        String formatRow();
    }

    /** {@code channel} is open for {@code file}. */
    RowReader openFile(Path file, FileChannel channel, RowType type) throws IOException;

    /** Reads the log of the Delta Lake table in {@code directory}, which needs a reader for Parquet. */
    default LakeTable openDeltaTable(Path directory) {
        throw LakeTables.createDeltaFormatError(directory);
    }
}
