package io.keylane.files;

import io.keylane.json.LineBlock;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** Splits a kind of file into numbered lines of JSON. */
interface FileFormat<T> {
    /** Reads one file from its start. */
    interface BlockReader<T> extends Closeable {
        /** Returns the next lines from {@code firstLineNumber} on, or none at the end. */
        LineBlock<T> readBlock(long firstLineNumber, int maxLineCount, int maxByteCount) throws IOException;
    }

    /** {@code channel} is open for {@code file}. */
    BlockReader<T> openFile(DataFile file, FileChannel channel) throws IOException;

    /** See {@link TableFormat#openDeltaTable}. */
    default LakeTable openDeltaTable(Path directory) {
        throw LakeTables.createDeltaFormatError(directory);
    }

    /** Returns what error messages call a record. */
    String getRecordName();
}
