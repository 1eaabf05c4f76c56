package io.keylane.parquet;

import io.delta.kernel.Snapshot;
import io.delta.kernel.TableManager;
import io.delta.kernel.data.FilteredColumnarBatch;
import io.delta.kernel.data.Row;
import io.delta.kernel.defaults.engine.DefaultEngine;
import io.delta.kernel.defaults.engine.fileio.InputFile;
import io.delta.kernel.defaults.engine.hadoopio.HadoopFileIO;
import io.delta.kernel.engine.Engine;
import io.delta.kernel.internal.InternalScanFileUtils;
import io.delta.kernel.internal.actions.DeletionVectorDescriptor;
import io.delta.kernel.internal.deletionvectors.DeletionVectorUtils;
import io.delta.kernel.utils.CloseableIterator;
import io.keylane.api.connector.ConnectorException;
import io.keylane.files.DataFile;
import io.keylane.files.LakeTable;
import io.keylane.files.PartitionDirectory;
import io.keylane.files.TableFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.regex.Pattern;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.RawLocalFileSystem;
import org.jspecify.annotations.Nullable;

/** The latest version of a Delta Lake table. Delta Kernel replays its log, and refuses a protocol that it does not support. */
final class DeltaTable implements LakeTable {
    private static final Pattern URI_SCHEME = Pattern.compile("[a-zA-Z][a-zA-Z0-9+.-]*:/");
    private static final Pattern LOCAL_URI_PREFIX = Pattern.compile("^file:(//(localhost)?(?=/))?(?=/(?!/))");

    private final Path directory;
    private final String location;
    private final Engine engine;
    private final DeltaSchema schema;
    private final List<DataFile> files = new ArrayList<>();

    DeltaTable(Path directory, Function<Projection.Factory, TableFormat> createFormat) {
        this.directory = directory;
        location = "file:" + directory;
        engine = createEngine();
        try {
            Snapshot snapshot = TableManager.loadSnapshot(location).build(engine);
            schema = new DeltaSchema(directory, snapshot);
            try (CloseableIterator<FilteredColumnarBatch> batches =
                    snapshot.getScanBuilder().build().getScanFiles(engine)) {
                while (batches.hasNext()) {
                    try (CloseableIterator<Row> rows = batches.next().getRows()) {
                        rows.forEachRemaining(row -> files.add(createFile(row, createFormat)));
                    }
                }
            }
        } catch (IOException | RuntimeException exception) {
            throw convertFailure(exception);
        }
    }

    @Override
    public List<DataFile> listFiles(Path scope) {
        List<DataFile> selectedFiles = new ArrayList<>();
        for (DataFile file : files) {
            if (scope.equals(directory) || file.path().startsWith(scope)) {
                if (!Files.exists(file.path())) {
                    throw new ConnectorException(
                            "The Delta Lake table %s lacks its file %s".formatted(directory, file.path()));
                }
                selectedFiles.add(file);
            } else if (Files.isDirectory(scope) && !isInPartitionDirectory(file.path())) {
                throw new ConnectorException(
                        "%s is part of the Delta Lake table %s, whose file %s may have rows of that part. Read the table's directory"
                                .formatted(scope, directory, file.path()));
            }
        }
        if (selectedFiles.isEmpty() && Files.isRegularFile(scope)) {
            throw new ConnectorException(
                    "%s is no current file of the Delta Lake table %s".formatted(scope, directory));
        }
        return selectedFiles;
    }

    private boolean isInPartitionDirectory(Path file) {
        Path relativePath = directory.relativize(file);
        return file.startsWith(directory)
                && relativePath.getNameCount() == schema.getPartitionColumnCount() + 1
                && (relativePath.getNameCount() == 1
                        || relativePath.getName(0).toString().contains("="));
    }

    private DataFile createFile(Row row, Function<Projection.Factory, TableFormat> createFormat) {
        Path file = resolveUri(PartitionDirectory.decodeEscapes(InternalScanFileUtils.getFilePath(row)));
        Map<String, String> partitionValues = InternalScanFileUtils.getPartitionValues(row);
        DeletionVectorDescriptor vector = InternalScanFileUtils.getDeletionVectorDescriptorFromRow(row);
        TableFormat format = createFormat.apply((path, fileSchema, type) ->
                schema.createProjection(path, fileSchema, type, partitionValues, loadDeletedRows(vector)));
        return new DataFile(file, format, schema.getVersion() + (vector == null ? "" : vector.getUniqueId()));
    }

    private LongPredicate loadDeletedRows(@Nullable DeletionVectorDescriptor vector) {
        try {
            return vector == null
                    ? index -> false
                    : DeletionVectorUtils.loadNewDvAndBitmap(engine, location, vector)._2::contains;
        } catch (RuntimeException exception) {
            throw convertFailure(exception);
        }
    }

    /** A shallow clone has the absolute URIs of another table's files. */
    private Path resolveUri(String uri) {
        String path = LOCAL_URI_PREFIX.matcher(uri).replaceFirst("");
        if (URI_SCHEME.matcher(path).lookingAt()) {
            throw LakeTable.createRefusal("Delta Lake", directory, "its file %s is not local".formatted(uri));
        }
        return directory.resolve(path).normalize();
    }

    private ConnectorException convertFailure(Exception failure) {
        return failure instanceof ConnectorException refusal
                ? refusal
                : new ConnectorException(
                        "Cannot read the Delta Lake table %s: %s".formatted(directory, failure.getMessage()), failure);
    }

    /** Opens only local files. The file system is named and uncached, so it needs neither a service file nor a login. */
    private Engine createEngine() {
        var configuration = new Configuration(false);
        configuration.setClassLoader(DeltaTable.class.getClassLoader());
        configuration.setClass("fs.file.impl", RawLocalFileSystem.class, FileSystem.class);
        configuration.setBoolean("fs.file.impl.disable.cache", true);
        return DefaultEngine.create(new HadoopFileIO(configuration) {
            @Override
            public InputFile newInputFile(String path, long fileSize) {
                return super.newInputFile("file:" + resolveUri(path), fileSize);
            }
        });
    }
}
