package io.keylane.files;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import io.keylane.api.connector.ConnectorException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** A Delta Lake table keeps files whose rows it has removed. Its directory is valid input only if its log proves that there are none. */
final class DeltaLog {
    private static final String LOG_DIRECTORY = "_delta_log";
    private static final ObjectReader ACTIONS = new ObjectMapper().readerFor(JsonNode.class);

    private final Path tableDirectory;

    /** The files that the latest version has, with all their rows. */
    private final Set<Path> currentFiles = new HashSet<>();

    private DeltaLog(Path tableDirectory) {
        this.tableDirectory = tableDirectory;
        try {
            for (long version = 0; Files.exists(resolveCommit(version)); version++) {
                applyCommit(resolveCommit(version));
            }
        } catch (IOException exception) {
            throw InputFiles.createReadError(tableDirectory.resolve(LOG_DIRECTORY), exception);
        }
    }

    /** @throws ConnectorException if one of {@code files} is in the directory of a table, but not wholly part of it */
    static void checkFiles(List<Path> files) {
        Map<Path, Optional<DeltaLog>> logsByDirectory = new HashMap<>();
        for (Path file : files) {
            for (Path directory = file.getParent(); directory != null; directory = directory.getParent()) {
                logsByDirectory.computeIfAbsent(directory, DeltaLog::findLog).ifPresent(log -> log.checkFile(file));
            }
        }
    }

    private static Optional<DeltaLog> findLog(Path directory) {
        return Files.isDirectory(directory.resolve(LOG_DIRECTORY))
                ? Optional.of(new DeltaLog(directory))
                : Optional.empty();
    }

    private void checkFile(Path file) {
        if (!currentFiles.contains(file)) {
            String cause = Files.exists(resolveCommit(0))
                    ? "has removed all or some rows of " + file
                    : "may have removed rows of %s, and lacks the first commit that would show it".formatted(file);
            throw new ConnectorException(
                    "The Delta Lake table %s %s. Export the table to plain Parquet files, and read those"
                            .formatted(tableDirectory, cause));
        }
    }

    private Path resolveCommit(long version) {
        return tableDirectory.resolve(LOG_DIRECTORY).resolve(String.format(Locale.ROOT, "%020d.json", version));
    }

    /** The actions of a commit have no order, and one file can be both removed and added. */
    private void applyCommit(Path commit) throws IOException {
        Set<Path> addedFiles = new HashSet<>();
        try (MappingIterator<JsonNode> actions = ACTIONS.readValues(commit.toFile())) {
            while (actions.hasNextValue()) {
                JsonNode action = actions.nextValue();
                if (action.has("remove")) {
                    currentFiles.remove(resolveFile(action.get("remove")));
                } else if (action.has("add") && !action.get("add").hasNonNull("deletionVector")) {
                    addedFiles.add(resolveFile(action.get("add")));
                }
            }
        }
        currentFiles.addAll(addedFiles);
    }

    private Path resolveFile(JsonNode action) {
        return tableDirectory.resolve(
                PartitionDirectory.decodeEscapes(action.path("path").asText()));
    }
}
