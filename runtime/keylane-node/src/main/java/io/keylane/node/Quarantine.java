package io.keylane.node;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Decides whether unusable data may stay on the disk while its replacement is copied from peers. */
public final class Quarantine {
    /** Starts the name of each subdirectory of a data directory that holds unusable data. */
    public static final String DIRECTORY_PREFIX = "corrupt-";

    /** The replacement, its merges and its growth need this many times the size of the data. */
    private static final int MIN_FREE_SPACE_FACTOR = 4;

    private Quarantine() {}

    public static void deleteDirectories(Path dataDirectory) throws IOException {
        try (DirectoryStream<Path> directories = Files.newDirectoryStream(dataDirectory, DIRECTORY_PREFIX + "*")) {
            for (Path directory : directories) {
                PrivateFiles.deleteRecursively(directory);
            }
        }
        PrivateFiles.forcePath(dataDirectory);
    }

    public static boolean hasSpaceFor(Path directory) throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            long byteCount = paths.mapToLong(path -> path.toFile().length()).sum();
            return byteCount <= Files.getFileStore(directory).getUsableSpace() / MIN_FREE_SPACE_FACTOR;
        }
    }
}
