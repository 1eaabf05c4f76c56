package io.keylane.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.cli.demo.Checker;
import io.keylane.launcher.local.ClusterDirectory;
import io.keylane.launcher.local.LocalNode;
import io.keylane.launcher.process.Role;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import org.junit.jupiter.api.Test;

/** Each mistake gives a short error that names its cause, and leaves no process. */
class BadInputIT extends FraudClusterFixture {
    @Test
    void refusesWrongOptions() throws IOException {
        Checker.Workload workload = describeWorkload("smoke");
        startCluster(workload, "--wokers", "2").requireFailure("--wokers");
        startCluster(workload, "--workers", "0").requireFailure("--workers=0");
        startCluster(workload, "--storage-nodes", "2").requireFailure("--storage-nodes=2");
        startCluster(workload, "--latency", "slow").requireFailure("slow");
        startCluster(workload, "--set", "storage.cahce=1GiB").requireFailure("storage.cahce", "storage.cache");
        startCluster(workload, "--set", "checkpoint.interval=soon").requireFailure("checkpoint.interval=soon");
        startCluster(workload, "--class-path", directory.resolve("absent.jar").toString())
                .requireFailure("absent.jar");
        Keylane.runCommand("cluster", "start", getTarget(), "--job", "frod").requireFailure("frod", "fraud");
        Keylane.runCommand("cluster", "start", getTarget(), "--job", "fraud").requireFailure("bootstrap-servers");
        Keylane.runCommand("status", getTarget()).requireFailure("cluster.json");
        startCluster(workload, "--worker-jvm-option=-Xmisspelt").requireFailure("worker-0", "-Xmisspelt");
        requireNoProcesses();
    }

    @Test
    void reportsBusyPort() throws IOException {
        try (var socket = new ServerSocket(basePort + 6, 1, InetAddress.getLoopbackAddress())) {
            startCluster(describeWorkload("smoke")).requireFailure(Integer.toString(socket.getLocalPort()), "in use");
        }
        requireNoProcesses();
    }

    @Test
    void reportsUnreachableBroker() {
        String address = "127.0.0.1:" + (basePort + Keylane.PORT_COUNT - 1);
        Keylane.runCommand(
                        "cluster",
                        "start",
                        getTarget(),
                        "--job",
                        "fraud",
                        "--base-port",
                        basePort,
                        "--",
                        "--bootstrap-servers",
                        address)
                .requireFailure(address);
        requireNoProcesses();
    }

    @Test
    void reportsMissingTopic() throws IOException {
        Checker.Workload workload = describeWorkload("smoke");
        startCluster(workload).requireFailure(workload.topicPrefix());
        requireNoProcesses();
    }

    @Test
    void stopsPausedClusterAndRefusesDataOfAnotherCluster() throws Exception {
        Checker.Workload workload = createTopics("smoke");
        startCluster(workload, "--workers", "1").requireSuccess();
        startCluster(workload).requireFailure("running");
        Keylane.runCommand("cluster", "start-node", getTarget(), "storage-0").requireFailure("already running");
        Keylane.runCommand("cluster", "start-node", getTarget(), "storage-9").requireFailure("storage-9");
        Keylane.runCommand("cluster", "set-latency", getTarget(), "slow").requireFailure("slow");
        for (LocalNode node : cluster.readManifest().findNodes(Role.STORAGE)) {
            Keylane.sendSignal("STOP", node.pid());
        }
        Keylane.runCommand("cluster", "stop", getTarget(), "--timeout", "2")
                .requireFailure("without a last checkpoint");
        requireNoProcesses();
        assertThat(stopCluster().errors()).contains("0 coordinator nodes were running");
        Keylane.runCommand("status", getTarget()).requireFailure("not running");

        var foreignData = Files.move(directory.resolve("storage-0"), directory.resolveSibling("foreign"));
        ClusterDirectory.deleteRecursively(directory);
        Files.move(foreignData, Files.createDirectory(directory).resolve("storage-0"));
        startCluster(workload, "--workers", "1").requireFailure("storage-0", "another cluster");
        requireNoProcesses();
    }
}
