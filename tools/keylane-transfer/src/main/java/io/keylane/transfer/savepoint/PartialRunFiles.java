package io.keylane.transfer.savepoint;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The longest unfinished file of each run in a savepoint's directory. Thread-safe. */
final class PartialRunFiles {
    private final Map<Path, Path> partialFilesByFile = new HashMap<>();

    /** Deletes nothing, since other machines may be writing these files. */
    synchronized void scanDirectory(Path directory) throws IOException {
        partialFilesByFile.clear();
        try (Stream<Path> files = Files.list(directory)) {
            files.filter(RunFile::isPartialFile).forEach(this::addFile);
        }
    }

    synchronized void addFile(Path partialFile) {
        partialFilesByFile.merge(
                RunFile.getFinalPath(partialFile),
                partialFile,
                (first, second) -> first.toFile().length() > second.toFile().length() ? first : second);
    }

    synchronized @Nullable Path takeLongestFile(Path file) {
        return partialFilesByFile.remove(file);
    }
}
