package io.keylane.endtoend;

import io.keylane.launcher.local.LocalCluster;
import io.keylane.launcher.process.Installation;
import io.keylane.s3server.LocalS3Server;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A local cluster that runs a job without Kafka, by default {@link AccountJob}, on one worker. */
abstract class AccountClusterFixture {
    Path directory;
    LocalCluster cluster;

    /** The commands and their nodes get these variables. */
    final Map<String, String> environment = new HashMap<>();

    @BeforeEach
    void prepareCluster(@TempDir Path testDirectory) {
        directory = testDirectory.resolve("cluster");
        cluster = new LocalCluster(Installation.getCurrent(), directory);
    }

    @AfterEach
    void killCluster() {
        cluster.killCluster();
    }

    void startCluster(long recordCount) {
        startCluster(AccountJob.NAME, getTestClasses().toString(), "original", recordCount);
    }

    void startCluster(String jobName, String classPath, Object... jobArguments) {
        runInStartDirectory(
                        "cluster start",
                        "--job",
                        jobName,
                        "--class-path",
                        classPath,
                        "--base-port",
                        Keylane.findFreePorts(),
                        "--latency",
                        "REMOTE",
                        "--workers",
                        1,
                        "--set",
                        "job.key-groups=16",
                        "--",
                        List.of(jobArguments))
                .requireSuccess();
    }

    /** Returns when the input is committed. */
    void startBulkJob(LocalS3Server server, int recordCount) throws IOException {
        startJob(server, BulkJob.NAME, recordCount);
        Keylane.waitUntil(
                "the input is committed", () -> Keylane.getCommittedCount(List.of("--dir", directory)) == recordCount);
    }

    void startJob(LocalS3Server server, String jobName, int jobArgument) throws IOException {
        // With these settings, no start of a node can fall back to the client's default endpoint, region or
        // credentials.
        runCommand(
                        "cluster start",
                        List.of("--job", jobName, "--class-path", getTestClasses()),
                        List.of("--base-port", Keylane.findFreePorts(), "--workers", 1),
                        server.createSettings().stream()
                                .map(setting -> List.of("--set", setting))
                                .toList(),
                        List.of("--set", "job.key-groups=3", "--", jobArgument))
                .requireSuccess();
    }

    static Path getTestClasses() {
        return Path.of(System.getProperty("keylane.test-classes"));
    }

    Keylane.Result runCommand(String command, Object... arguments) {
        return Keylane.runProcess(prepareCommand(command, arguments));
    }

    /** Runs a command in the working directory of {@code cluster start}, the parent of the cluster's directory. */
    Keylane.Result runInStartDirectory(String command, Object... arguments) {
        return Keylane.runProcess(prepareCommand(command, arguments)
                .directory(directory.getParent().toFile()));
    }

    ProcessBuilder prepareCommand(String command, Object... arguments) {
        ProcessBuilder builder =
                Keylane.prepareCommand(List.of(command.split(" ", -1)), "--dir", directory, List.of(arguments));
        builder.environment().putAll(environment);
        return builder;
    }
}
