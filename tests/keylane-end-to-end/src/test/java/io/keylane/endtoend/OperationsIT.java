package io.keylane.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.keylane.cli.demo.Checker;
import io.keylane.launcher.local.LocalCluster;
import io.keylane.launcher.local.LocalNode;
import io.keylane.launcher.process.Installation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Operates the fraud job on real processes under load. The checker then verifies that each result appeared once. */
class OperationsIT extends FraudClusterFixture {
    private static final String[] SMALL_CLUSTER = {"--set", "job.key-groups=32", "--set", "worker.warm-up=0s"};

    @Test
    void keepsOutputExactThroughSavepointsUpgradeRollingRestartAndRestore() throws IOException {
        Checker.Workload workload = createTopics("smoke");
        Path running = directory.resolveSibling("taken while running");
        Path stopped = directory.resolveSibling("taken at the stop");
        startCluster(workload, SMALL_CLUSTER).requireSuccess();
        var producer = checker.startCommand("produce", workload, "--rate", "3000");
        Keylane.waitUntil("input is committed", () -> Keylane.getCommittedCount(getTarget()) > 0);

        int attempt = getStatus().path("attempt").asInt();
        Keylane.runCommand("savepoint", "create", getTarget(), running).requireSuccess();
        assertThat(getStatus().path("attempt").asInt()).isEqualTo(attempt);
        long savedCount = Keylane.getCommittedCount(getTarget());
        Keylane.waitUntil("the job is past the savepoint", () -> Keylane.getCommittedCount(getTarget()) > savedCount);
        Keylane.runCommand("savepoint", "restore", getTarget(), "--replace", running)
                .requireFailure("up to offset=", "--repeat-output");
        assertThat(getStatus().path("attempt").asInt()).isEqualTo(attempt);
        List<Long> pids = listPids();
        Keylane.runCommand("cluster", "upgrade", getTarget(), "--", checker.getJobArguments(workload))
                .requireSuccess();
        Keylane.runCommand("cluster", "restart", getTarget()).requireSuccess();
        assertThat(listPids()).doesNotContainAnyElementsOf(pids);
        Keylane.runCommand("savepoint", "create", getTarget(), "--stop", "--base", running, stopped)
                .requireSuccess();
        Path successor = directory.resolveSibling("based on a damaged savepoint");
        damageRunFile(stopped);
        Keylane.runCommand("savepoint", "verify", stopped).requireFailure("is damaged");
        Keylane.runCommand("savepoint", "create", getTarget(), "--base", stopped, successor)
                .requireSuccess();
        Keylane.runCommand("savepoint", "verify", successor).requireSuccess();
        stopCluster();

        directory = directory.resolveSibling("cluster 2");
        cluster = new LocalCluster(Installation.getCurrent(), directory);
        startCluster(workload, "--restore", running.toString())
                .requireFailure("after the savepoint", "--repeat-output");
        startCluster(workload, "--restore", successor.toString()).requireSuccess();
        assertThat(cluster.createClient(null).listSavepoints(cluster.getJobName(cluster.findWorker(null))))
                .extracting(location -> Path.of(location.path()).getFileName())
                .containsExactly(successor.getFileName());
        producer.waitForReport();
        verifyOutput(workload);
        stopCluster();

        directory = directory.resolveSibling("empty cluster");
        cluster = new LocalCluster(Installation.getCurrent(), directory);
        startCluster(workload, "--workers", "1").requireFailure("has claimed topic", "--repeat-output");
        startCluster(workload, "--workers", "1", "--repeat-output").requireSuccess();
        stopCluster();
    }

    private static void damageRunFile(Path savepoint) throws IOException {
        try (var files = Files.newDirectoryStream(savepoint, "*.run")) {
            Path file = files.iterator().next();
            byte[] bytes = Files.readAllBytes(file);
            bytes[bytes.length / 2]++;
            Files.write(file, bytes);
        }
    }

    @Test
    void replacesWorkerThatIsStartedDuringUpgrade() throws Exception {
        startCluster(createTopics("smoke"), SMALL_CLUSTER).requireSuccess();
        LocalNode first = cluster.readManifest().findNode("worker-0");
        long pausedPid = cluster.readManifest().findNode("worker-1").pid();
        // The upgrade waits for the exit of a paused worker.
        Keylane.sendSignal("STOP", pausedPid);
        Keylane.waitUntil("the job runs without the paused worker", () -> {
            JsonNode status = getStatus();
            return status.path("attempt").asInt() > 1
                    && status.path("job_state").asText().equals("RUNNING");
        });
        var upgrade = CompletableFuture.supplyAsync(() -> Keylane.runCommand("cluster", "upgrade", getTarget()));
        Keylane.waitUntil("worker-0 has exited", () -> !first.toProcess().isAlive());

        LocalNode restarted = cluster.startNode("worker-0");
        cluster.killNode("worker-1");

        upgrade.get().requireSuccess();
        assertThat(restarted.toProcess().isAlive()).isFalse();
        stopCluster();
    }

    private List<Long> listPids() {
        return cluster.readManifest().nodes().stream().map(LocalNode::pid).toList();
    }
}
