package io.keylane.files;

import io.keylane.api.connector.ConnectorException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Recognizes a table by the metadata directory that its format specifies. */
final class LakeTables {
    private LakeTables() {}

    /** Delta Lake comes first, because such a table can also have a copy of its metadata in another format. */
    static @Nullable LakeTable findTable(Path directory, Function<Path, LakeTable> openDeltaTable) {
        if (Files.isDirectory(directory.resolve("_delta_log"))) {
            return openDeltaTable.apply(directory);
        } else if (Files.isDirectory(directory.resolve(HudiTable.METADATA_DIRECTORY))) {
            return new HudiTable(directory);
        } else if (Files.isRegularFile(directory.resolve("schema/schema-0"))) {
            throw LakeTable.createRefusal(
                    "Apache Paimon",
                    directory,
                    "its files can have several versions of a row, which only Paimon can merge");
        } else if (Files.isDirectory(directory.resolve(SparkStreamOutput.LOG_DIRECTORY))) {
            return new SparkStreamOutput(directory);
        }
        return IcebergTable.findTable(directory);
    }

    static ConnectorException createDeltaFormatError(Path directory) {
        return new ConnectorException(
                "%s is a Delta Lake table. Read it with TableSource and ParquetFormat".formatted(directory));
    }

    /** Returns the sorted names in {@code directory}, or none if it does not exist. */
    static List<String> listNames(Path directory) {
        if (!Files.isDirectory(directory) || !Files.isReadable(directory)) {
            return List.of();
        }
        try (Stream<Path> entries = Files.list(directory)) {
            return entries.map(entry -> String.valueOf(entry.getFileName()))
                    .sorted()
                    .toList();
        } catch (IOException exception) {
            throw InputFiles.createReadError(directory, exception);
        }
    }
}
