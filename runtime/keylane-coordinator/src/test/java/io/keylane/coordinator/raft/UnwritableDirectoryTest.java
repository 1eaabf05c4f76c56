package io.keylane.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class UnwritableDirectoryTest {
    /** The renamed directory simulates a full disk: open segments stay writable, but no file can be created. */
    @Test
    void reportsFailureWhileFileCreationFails(@TempDir Path directory) throws IOException {
        Path dataDirectory = Files.createDirectory(directory.resolve("data"));
        // A single node cannot win a pre-vote, so no election writes a file during the test.
        try (var cluster = new RaftCluster(dataDirectory, RaftSettings.DEFAULTS)) {
            cluster.startNode("a");
            assertThat(cluster.describeFailure("a")).isEmpty();

            Path renamedDirectory = Files.move(dataDirectory, directory.resolve("renamed"));
            RaftCluster.waitUntil("the failure is reported", () -> cluster.describeFailure("a")
                    .startsWith("has an unwritable disk"));

            Files.move(renamedDirectory, dataDirectory);
            RaftCluster.waitUntil(
                    "the failure has ended", () -> cluster.describeFailure("a").isEmpty());
        }
    }
}
