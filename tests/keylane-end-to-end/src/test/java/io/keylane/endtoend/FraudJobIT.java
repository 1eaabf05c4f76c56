package io.keylane.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.keylane.cli.demo.Checker;
import io.keylane.launcher.local.ClusterDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;

class FraudJobIT extends FraudClusterFixture {
    @Test
    void scoresSmokeWorkloadAndExportsItsState() throws IOException {
        Checker.Workload workload = createTopics("smoke");
        checker.startCommand("produce", workload).waitForReport();
        startCluster(workload).requireSuccess();
        long recordCount = verifyOutput(workload);

        JsonNode status = getStatus();
        assertThat(status.path("job_state").asText()).isEqualTo("RUNNING");
        assertThat(status.path("leader").asText()).startsWith("coordinator-");
        assertThat(status.path("attempt").asInt()).isPositive();
        assertThat(Keylane.getCommittedCount(getTarget())).isEqualTo(recordCount);
        for (String name : List.of("cluster.json", "config", "logs", "security", "storage-0")) {
            assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(directory.resolve(name))))
                    .endsWith("------");
        }

        List<JsonNode> lines =
                Keylane.runCommand("state", "export", getTarget()).parseJsonLines();
        assertThat(Keylane.sumOffsets(lines.get(0))).isEqualTo(recordCount);
        List<JsonNode> hotCardEntries = lines.stream()
                .filter(line -> line.path("key").asText().equals("card-hot"))
                .toList();
        assertThat(hotCardEntries).isNotEmpty();
        String operator = hotCardEntries.get(0).path("operator").asText();
        JsonNode keyState = Keylane.runCommand("state", "get", getTarget(), operator, "card-hot")
                .parseJson();
        assertThat(keyState.path("entries")).containsExactlyInAnyOrderElementsOf(hotCardEntries);
        assertThat(Keylane.runCommand("state", "get", getTarget(), operator, "absent")
                        .parseJson()
                        .path("entries"))
                .isEmpty();
        Keylane.runCommand("state", "get", getTarget(), "misspelt", "card-hot").requireFailure("misspelt", operator);

        assertThat(stopCluster().output()).contains("stopped at checkpoint");
    }

    @Test
    void resumesLongHorizonWorkloadWithOtherWorkerCountsAndTls() throws IOException {
        Checker.Workload workload = createTopics("long-horizon");
        startCluster(workload, "--workers", "3", "--tasks-per-worker", "1").requireSuccess();
        Checker.Run producer = checker.startCommand("produce", workload, "--rate", "5000");
        waitForCommits();
        assertThat(stopCluster().output()).contains("stopped at checkpoint");

        // The base port is remembered.
        Keylane.runCommand(
                        "cluster",
                        "start",
                        getTarget(),
                        "--job",
                        "fraud",
                        "--workers",
                        1,
                        "--tasks-per-worker",
                        3,
                        "--set",
                        "cluster.tls=true",
                        "--",
                        checker.getJobArguments(workload))
                .requireSuccess();
        assertThat(cluster.readManifest().basePort()).isEqualTo(basePort);
        assertThat(cluster.readManifest().nodes()).hasSize(7);
        producer.waitForReport();
        verifyOutput(workload);
        stopCluster();
    }

    @Test
    void keepsOutputExactWhenEachRoleIsKilledUnderLoad() throws IOException {
        Checker.Workload workload = createTopics("smoke");
        startCluster(workload).requireSuccess();
        Checker.Run producer = checker.startCommand("produce", workload, "--rate", "4000");
        waitForCommits();
        for (String nodeName :
                List.of("worker-1", "storage-2", getStatus().path("leader").asText())) {
            long oldPid = cluster.readManifest().findNode(nodeName).pid();
            cluster.killNode(nodeName);
            if (nodeName.startsWith("storage")) {
                ClusterDirectory.deleteRecursively(
                        Path.of(cluster.readManifest().findNode(nodeName).dataDirectory()));
            }
            Keylane.runCommand("cluster", "start-node", getTarget(), nodeName).requireSuccess();
            assertThat(cluster.readManifest().findNode(nodeName).pid()).isNotEqualTo(oldPid);
            Keylane.waitUntil("the cluster is healthy after the restart of " + nodeName, () -> {
                JsonNode status = getStatus();
                return status.path("job_state").asText().equals("RUNNING")
                        && status.path("under_replicated_shard_count").asInt() == 0;
            });
        }
        Keylane.runCommand("cluster", "set-latency", getTarget(), "--node", "storage-0", "fixed:50ms")
                .requireSuccess();
        producer.waitForReport();
        verifyOutput(workload);
        stopCluster();
    }

    private void waitForCommits() {
        Keylane.waitUntil("input is committed", () -> Keylane.getCommittedCount(getTarget()) >= 20_000);
    }
}
