package io.keylane.benchmark.process;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Measures directories. */
public final class DiskUsage {
    private DiskUsage() {}

    /** Returns the total length of the files under {@code directory}, which must not change meanwhile. */
    public static long countBytes(Path directory) throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            return paths.filter(Files::isRegularFile)
                    .mapToLong(path -> path.toFile().length())
                    .sum();
        }
    }
}
