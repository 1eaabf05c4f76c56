package io.keylane.cli.demo;

import com.fasterxml.jackson.databind.JsonNode;
import io.keylane.admin.ClusterClient;
import io.keylane.admin.ExitAction;
import io.keylane.launcher.local.ClusterDirectory;
import io.keylane.launcher.local.ClusterSpec;
import io.keylane.launcher.local.LocalCluster;
import io.keylane.launcher.process.Installation;
import io.keylane.launcher.process.LoopbackPorts;
import io.keylane.launcher.process.Role;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;

/** Streams payments through the fraud job on a temporary cluster, kills two nodes, and verifies the output. */
public final class Demo {
    private static final int PORT_COUNT = 100;
    private static final int EVENT_COUNT = 200_000;
    private static final int EVENTS_PER_SECOND = 5_000;
    private static final int EVENTS_PER_STEP = 20_000;
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(30);
    /** Small heaps, and no optimizing compiler: with it, the demo took twice as long on 2 cores. */
    private static final List<String> NODE_JVM_OPTIONS = List.of("-XX:TieredStopAtLevel=1", "-Xmx768m", "-Xmn64m");

    private final ProgressDisplay display = new ProgressDisplay();
    private final long seed = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);
    private final Checker.Workload workload = new Checker.Workload(
            "smoke", "demo-", List.of("--seed", Long.toString(seed), "--events", Integer.toString(EVENT_COUNT)));
    private final int basePort;
    private final Path directory;
    private final Checker checker;
    private final LocalCluster cluster;
    private volatile boolean hasFailed;

    /** Uses the first free block of ports from {@code firstPort}. */
    public Demo(Installation installation, int firstPort) throws IOException {
        basePort = LoopbackPorts.findFreeBlock(firstPort, PORT_COUNT);
        directory = Files.createTempDirectory("keylane-demo-");
        checker = new Checker(installation, directory, basePort + PORT_COUNT - 2);
        cluster = new LocalCluster(installation, directory.resolve("cluster"));
    }

    /** Returns whether every result was right. No process remains, and files remain only after a failure. */
    public boolean runDemo() throws IOException {
        try (var cleanup = new ExitAction(this::cleanUp)) {
            try {
                hasFailed = !runSteps();
            } catch (IOException | RuntimeException exception) {
                // After a signal, the steps fail because the cleanup has killed their processes.
                if (!cleanup.isPending()) {
                    return false;
                }
                hasFailed = true;
                throw exception;
            }
        }
        return !hasFailed;
    }

    private boolean runSteps() throws IOException {
        display.printStep("Starting Kafka in " + directory);
        checker.startBroker();
        checker.startCommand("produce", workload, "--topics-only").waitForReport();
        display.printStep("Starting 3 coordinators, 3 storage nodes with remote latency, and 2 workers");
        cluster.startCluster(createSpec());
        ClusterClient client = cluster.createClient(null);

        display.printStep("Sending payments at %,d per second (seed %d)".formatted(EVENTS_PER_SECOND, seed));
        Checker.Run producer = checker.startCommand("produce", workload, "--rate", Integer.toString(EVENTS_PER_SECOND));
        display.waitForProgress(client, EVENTS_PER_STEP, true);
        killAndRestartNode(client, "storage-1");
        killAndRestartNode(client, "worker-0");
        display.waitForProgress(client, EVENT_COUNT, true);
        producer.waitForReport();

        display.printStep("Comparing every output record with a sequential model of the job");
        Checker.Run verifier = checker.startCommand("verify", workload);
        JsonNode report = verifier.waitForReport();
        int attempt = client.getStatus().attempt();
        display.printStep("Stopping the cluster");
        cluster.stopCluster(STOP_TIMEOUT);
        return printSummary(report, attempt);
    }

    private ClusterSpec createSpec() throws IOException {
        Map<Role, List<String>> jvmOptions = new EnumMap<>(Role.class);
        for (Role role : Role.values()) {
            jvmOptions.put(role, NODE_JVM_OPTIONS);
        }
        Map<String, String> settings = Map.of("storage.cache", "128MiB", "worker.state-cache", "32MiB");
        return new ClusterSpec(
                "fraud",
                checker.getJobArguments(workload),
                List.of(),
                2,
                2,
                null,
                basePort,
                "remote",
                settings,
                jvmOptions);
    }

    private void killAndRestartNode(ClusterClient client, String nodeName) {
        display.printStep("Killing %s with SIGKILL".formatted(nodeName));
        cluster.killNode(nodeName);
        display.waitForProgress(client, getNextTargetCount(), false);
        display.printStep("Restarting " + nodeName);
        cluster.startNode(nodeName);
        display.waitForProgress(client, getNextTargetCount(), true);
    }

    private long getNextTargetCount() {
        return Math.min(EVENT_COUNT, display.getCommittedCount() + EVENTS_PER_STEP);
    }

    private boolean printSummary(JsonNode report, int attempt) {
        String rowFormat = "%-20s %9s %9s  %s%n";
        System.out.println();
        System.out.printf(rowFormat, "TOPIC", "EXPECTED", "ACTUAL", "DEFECTS");
        for (Map.Entry<String, JsonNode> topic : report.path("topics").properties()) {
            JsonNode counts = topic.getValue();
            long defectCount = counts.path("defects")
                    .valueStream()
                    .mapToLong(JsonNode::asLong)
                    .sum();
            System.out.printf(
                    rowFormat,
                    topic.getKey(),
                    counts.path("expected_count"),
                    counts.path("actual_count"),
                    defectCount == 0 ? "none" : counts.path("defects"));
        }
        boolean hasPassed = report.path("passed").asBoolean();
        System.out.printf(
                "%n%s: %,d input records, 2 nodes killed, %d job attempts, %d s%n",
                hasPassed ? "PASS" : "FAIL",
                report.path("input_record_count").asLong(),
                attempt,
                display.getElapsedSeconds());
        return hasPassed;
    }

    private void cleanUp() {
        checker.close();
        cluster.killCluster();
        if (hasFailed) {
            System.err.println("The logs are in " + directory);
            return;
        }
        try {
            ClusterDirectory.deleteRecursively(directory);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
