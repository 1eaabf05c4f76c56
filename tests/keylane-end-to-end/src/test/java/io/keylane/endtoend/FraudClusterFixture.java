package io.keylane.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.keylane.cli.demo.Checker;
import io.keylane.launcher.local.LocalCluster;
import io.keylane.launcher.process.Installation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** One broker per test class, and one cluster directory per test. */
abstract class FraudClusterFixture {
    static Checker checker;
    static long brokerPid;

    Path directory;
    LocalCluster cluster;
    int basePort;

    @BeforeAll
    static void startBroker(@TempDir Path brokerDirectory) {
        checker = new Checker(Installation.getCurrent(), brokerDirectory, Keylane.findFreePorts());
        brokerPid = checker.startBroker().pid();
    }

    @AfterAll
    static void stopBroker() {
        checker.close();
    }

    @BeforeEach
    void prepareCluster(@TempDir Path testDirectory) {
        directory = testDirectory.resolve("cluster 1");
        cluster = new LocalCluster(Installation.getCurrent(), directory);
        basePort = Keylane.findFreePorts();
    }

    @AfterEach
    void killCluster() {
        cluster.killCluster();
    }

    static Checker.Workload describeWorkload(String name, String... options) {
        return new Checker.Workload(name, UUID.randomUUID() + "-", List.of(options));
    }

    static Checker.Workload createTopics(String name, String... options) {
        Checker.Workload workload = describeWorkload(name, options);
        checker.startCommand("produce", workload, "--topics-only").waitForReport();
        return workload;
    }

    /** Returns the number of input records. */
    static long verifyOutput(Checker.Workload workload) {
        JsonNode report = checker.startCommand("verify", workload).waitForReport();
        assertThat(report.path("passed").asBoolean()).as(report.toString()).isTrue();
        return report.path("input_record_count").asLong();
    }

    Keylane.Result startCluster(Checker.Workload workload, String... options) throws IOException {
        return Keylane.runCommand(
                "cluster",
                "start",
                getTarget(),
                "--job",
                "fraud",
                "--base-port",
                basePort,
                List.of(options).contains("--latency") ? List.of() : List.of("--latency", "remote"),
                List.of(options),
                "--",
                checker.getJobArguments(workload));
    }

    List<?> getTarget() {
        return List.of("--dir", directory);
    }

    JsonNode getStatus() {
        return Keylane.runCommand("status", getTarget(), "--json").parseJson();
    }

    Keylane.Result stopCluster(String... options) {
        Keylane.Result result = Keylane.runCommand("cluster", "stop", getTarget(), List.of(options))
                .requireSuccess();
        requireNoProcesses();
        return result;
    }

    void requireNoProcesses() {
        assertThat(Keylane.findProcesses(directory.getParent())).isEmpty();
    }
}
