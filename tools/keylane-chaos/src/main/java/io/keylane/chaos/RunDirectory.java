package io.keylane.chaos;

import io.keylane.node.StartupException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The files of one run. */
record RunDirectory(Path root) {
    /** Creates {@code path}, which must not have content, or a temporary directory if it is null. */
    static RunDirectory createDirectory(@Nullable Path path) throws IOException {
        Path root = path == null
                ? Files.createTempDirectory("keylane-chaos-")
                : Files.createDirectories(path).toAbsolutePath();
        try (Stream<Path> content = Files.list(root)) {
            if (content.findAny().isPresent()) {
                throw new StartupException("--dir=%s must be empty or absent".formatted(path));
            }
        }
        return new RunDirectory(root);
    }

    Path getCluster() {
        return root.resolve("cluster");
    }

    Path getDiskImages() {
        return root.resolve("disk-images");
    }

    Path getArchive() {
        return root.resolve("archive");
    }

    Path getEventLog() {
        return root.resolve("events.log");
    }

    Path getCheckpoints() {
        return root.resolve("checkpoints.json");
    }
}
