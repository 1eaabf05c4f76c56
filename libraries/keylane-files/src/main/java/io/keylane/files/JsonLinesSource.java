package io.keylane.files;

import io.keylane.api.connector.LocalPaths;
import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.connector.Source;
import io.keylane.api.connector.SourceReader;
import io.keylane.json.JsonFormat;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads a JSON Lines file, or all files under a directory, and then ends. The files are one sequence in the order of their names, with
 * numbers compared by value. Each file is a partition, and a record's offset is its line number. The input must not change once the job
 * has started.
 */
public final class JsonLinesSource<T> implements Source<T> {
    private final Path path;
    private final FileFormat<T> format;
    private final boolean isSequential;
    private @Nullable List<PartitionOffset> partitions;

    JsonLinesSource(Path path, FileFormat<T> format, boolean isSequential) {
        this.path = LocalPaths.requireLocalPath(path).toAbsolutePath().normalize();
        this.format = format;
        this.isSequential = isSequential;
    }

    /** Files and directories under {@code path} whose names start with a dot or an underscore are not read. */
    public static <T> JsonLinesSource<T> create(Path path, JsonFormat<T> format) {
        return new JsonLinesSource<>(path, new JsonLinesFormat<>(format), true);
    }

    /** Returns a source whose tasks read the files in parallel. Records of different files then have no order, also for one key. */
    public JsonLinesSource<T> withIndependentFiles() {
        return new JsonLinesSource<>(path, format, false);
    }

    @Override
    public boolean isSequential() {
        return isSequential;
    }

    /** The input is fixed, so only the first call reads it. */
    @Override
    public synchronized List<PartitionOffset> discoverPartitions() {
        if (partitions == null) {
            partitions = InputSnapshot.takeSnapshot(path, format).listPartitions();
        }
        return partitions;
    }

    @Override
    public SourceReader<T> openReader(List<PartitionOffset> startOffsets, Runnable wakeUp) {
        return FileSequenceReader.startReader(path, format, List.copyOf(startOffsets), wakeUp);
    }
}
