package io.keylane.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.protocol.runtime.ReportSender;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class UnwritableDirectoryTest {
    /**
     * Expected to fail once space-2 is fixed: a log that cannot record a vote must report a failure. The renamed
     * directory simulates a full disk: open segments stay writable, but no file can be created.
     */
    @Test
    void reportsNoFailureAlthoughFileCreationFails(@TempDir Path directory) throws IOException, InterruptedException {
        Path dataDirectory = Files.createDirectory(directory.resolve("data"));
        // A single node cannot win a pre-vote, so no election writes a file during the test.
        try (var cluster = new RaftCluster(dataDirectory, RaftSettings.DEFAULTS)) {
            cluster.startNode("a");
            Path renamedDirectory = Files.move(dataDirectory, directory.resolve("renamed"));
            TimeUnit.NANOSECONDS.sleep(ReportSender.CONTACT_TIMEOUT_NANOS);
            String failure = cluster.describeFailure("a");
            Files.move(renamedDirectory, dataDirectory);

            assertThat(failure).isEmpty();
        }
    }
}
