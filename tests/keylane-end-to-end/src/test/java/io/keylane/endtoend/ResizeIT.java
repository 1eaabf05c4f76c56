package io.keylane.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.keylane.cli.demo.Checker;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ResizeIT extends FraudClusterFixture {
    @Test
    void replacesWorkerAndStorageNodeUnderLoadBesideSecondJob() throws IOException {
        Checker.Workload workload = createTopics("smoke", "--events", "50000");
        Checker.Workload secondWorkload = createTopics("smoke", "--events", "10000", "--seed", "7");
        startCluster(workload, "--workers", "1", "--set", "job.key-groups=64").requireSuccess();
        Checker.Run producer = checker.startCommand("produce", workload, "--rate", "2000");
        runClusterCommand("decommission", "storage-0").requireFailure("storage-0", "Add a node first");
        runClusterCommand("decommission", "worker-0").requireFailure("last worker");
        runClusterCommand("add-node", "coordinator").requireFailure("worker or storage");

        runClusterCommand("add-node", "worker").requireSuccess();
        runClusterCommand("decommission", "worker-0").requireSuccess();
        assertThat(getStatus()
                        .path("workers")
                        .valueStream()
                        .filter(worker -> worker.path("task_count").asInt() > 0))
                .map(worker -> worker.path("name").asText())
                .containsExactly("worker-1");

        List<String> secondArguments = checker.getJobArguments(secondWorkload);
        runClusterCommand("add-job", "--job", "fraud", "--", secondArguments)
                .requireFailure("already running", "--name");
        runClusterCommand("add-job", "--job", "fraud", "--name", "second", "--workers", 1, "--", secondArguments)
                .requireSuccess();
        Checker.Run secondProducer = checker.startCommand("produce", secondWorkload, "--rate", "2000");
        Keylane.runCommand("status", getTarget()).requireFailure("fraud", "second");

        runClusterCommand("add-node", "storage").requireSuccess();
        assertThat(getShardCounts()).containsExactly(96, 96, 96, 96);
        runClusterCommand("decommission", "storage-0").requireSuccess();
        assertThat(getShardCounts()).endsWith(128, 128, 128);
        assertThat(directory.resolve("storage-0")).doesNotExist();

        // Each shard now depends on the replica that was copied.
        cluster.killNode("storage-1");
        producer.waitForReport();
        secondProducer.waitForReport();
        verifyOutput(workload);
        verifyOutput(secondWorkload);
        assertThat(getHotCard("fraud")).isNotEmpty().isNotEqualTo(getHotCard("second"));

        runClusterCommand("decommission", "worker-0").requireSuccess();
        runClusterCommand("delete-job", "--job", "second").requireSuccess();
        assertThat(getShardCounts()).endsWith(64, 64, 64);
        assertThat(getStatus().path("job").asText()).isEqualTo("fraud");
        assertThat(stopCluster().output()).contains("stopped at checkpoint");

        startCluster(workload, "--workers", "1").requireSuccess();
        runClusterCommand(
                        "add-job",
                        "--job",
                        "fraud",
                        "--name",
                        "third",
                        "--workers",
                        1,
                        "--",
                        checker.getJobArguments(createTopics("smoke", "--seed", "8")))
                .requireSuccess();
        cluster.killNode("worker-1");
        runClusterCommand("stop").requireFailure("without a last checkpoint", "third");
        requireNoProcesses();
    }

    private Keylane.Result runClusterCommand(String name, Object... arguments) {
        return Keylane.runCommand(Stream.concat(Stream.of("cluster", name, getTarget()), Arrays.stream(arguments))
                .toArray());
    }

    private List<Integer> getShardCounts() {
        return runClusterCommand("show", "--json")
                .parseJson()
                .path("storage_nodes")
                .valueStream()
                .map(node -> node.path("shard_count").asInt())
                .toList();
    }

    private JsonNode getHotCard(String jobName) {
        return Keylane.runCommand("state", "get", getTarget(), "--job", jobName, "card", "card-hot")
                .parseJson()
                .path("entries");
    }
}
