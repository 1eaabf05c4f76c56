package io.keylane.endtoend;

import io.keylane.cli.local.LocalCluster;
import io.keylane.cli.process.Installation;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A local cluster that runs {@link AccountJob} on one worker. */
abstract class AccountClusterFixture {
    Path directory;
    LocalCluster cluster;

    @BeforeEach
    void prepareCluster(@TempDir Path testDirectory) {
        directory = testDirectory.resolve("cluster");
        cluster = new LocalCluster(Installation.getCurrent(), directory);
    }

    @AfterEach
    void killCluster() {
        cluster.killCluster();
    }

    void startCluster(long recordCount) throws URISyntaxException {
        Path classes = Path.of(AccountJob.class
                .getProtectionDomain()
                .getCodeSource()
                .getLocation()
                .toURI());
        runCommand(
                        "cluster start",
                        "--job",
                        AccountJob.NAME,
                        "--class-path",
                        classes,
                        "--base-port",
                        Keylane.findFreePorts(),
                        "--workers",
                        1,
                        "--set",
                        "job.key-groups=16",
                        "--",
                        "original",
                        recordCount)
                .requireSuccess();
    }

    Keylane.Result runCommand(String command, Object... arguments) {
        return Keylane.runCommand(List.of(command.split(" ", -1)), "--dir", directory, List.of(arguments));
    }
}
