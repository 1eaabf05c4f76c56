package io.keylane.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Decides whether unusable data may stay on the disk while its replacement is copied from peers. */
public final class Quarantine {
    /** The replacement, its merges and its growth need this many times the size of the data. */
    private static final int MIN_FREE_SPACE_FACTOR = 4;

    private Quarantine() {}

    public static boolean hasSpaceFor(Path directory) throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            long byteCount = paths.mapToLong(path -> path.toFile().length()).sum();
            return byteCount <= Files.getFileStore(directory).getUsableSpace() / MIN_FREE_SPACE_FACTOR;
        }
    }
}
