package io.keylane.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.launcher.local.LocalCluster;
import io.keylane.launcher.process.Installation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A restore into a second cluster fails after it has blocked the original job. */
class FailedRestoreIT extends AccountClusterFixture {
    @Test
    void resumesOriginalJobAfterFailedRestoreIsDiscarded() throws IOException {
        Path savepoint = directory.resolveSibling("savepoint");
        Path faultFile = directory.resolveSibling("fault");
        List<Path> jobArguments = List.of(directory.resolveSibling("output"), faultFile);
        startCluster(FailingRestoreJob.NAME, getTestClasses().toString(), jobArguments);
        runCommand("savepoint create", "--stop", savepoint).requireSuccess();
        runCommand("cluster stop").requireSuccess();

        Files.createFile(faultFile);
        Path otherDirectory = directory.resolveSibling("other-cluster");
        try {
            Keylane.Result restore = Keylane.runCommand(
                    List.of("cluster", "start", "--dir", otherDirectory, "--base-port", Keylane.findFreePorts()),
                    List.of("--job", FailingRestoreJob.NAME, "--class-path", getTestClasses(), "--workers", 1),
                    List.of("--restore", savepoint, "--", jobArguments));
            assertThat(restore.errors()).contains(FailingRestoreJob.FAILURE_MESSAGE);
            Files.delete(faultFile);
            assertThat(Keylane.runCommand("state", "discard-import", "--dir", otherDirectory)
                            .requireSuccess()
                            .output())
                    .contains("The import is discarded");
        } finally {
            new LocalCluster(Installation.getCurrent(), otherDirectory).killCluster();
        }

        startCluster(FailingRestoreJob.NAME, getTestClasses().toString(), jobArguments);
    }
}
