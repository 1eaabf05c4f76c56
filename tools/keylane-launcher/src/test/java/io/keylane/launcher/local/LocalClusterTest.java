package io.keylane.launcher.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.keylane.admin.ClusterAccess;
import io.keylane.admin.Polling;
import io.keylane.coordinator.admin.SavepointLocation;
import io.keylane.launcher.process.Installation;
import io.keylane.launcher.process.LoopbackPorts;
import io.keylane.launcher.process.ProcessIdentity;
import io.keylane.node.admin.AdminJson;
import io.keylane.node.security.ClusterCredentials;
import io.keylane.worker.WorkerConfiguration;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs {@code sleep} instead of nodes. */
class LocalClusterTest {
    private static final ClusterSpec SPEC = new ClusterSpec(
            "job",
            List.of(),
            List.of("first.jar"),
            2,
            1,
            null,
            LoopbackPorts.findFreeBlock(Integer.getInteger("firstPort", 11_000), 100),
            "none",
            Map.of(),
            Map.of());

    private final List<Process> processes = new ArrayList<>();
    private ClusterDirectory directory;
    private LocalCluster cluster;
    private ClusterResizer resizer;

    @BeforeEach
    void prepareCluster(@TempDir Path root) throws IOException {
        var installation = new Installation(root);
        directory = new ClusterDirectory(root);
        cluster = new LocalCluster(installation, root);
        resizer = new ClusterResizer(cluster, directory, new NodeLauncher(installation, directory));
        cluster.prepareCluster(SPEC);
    }

    @AfterEach
    void killProcesses() {
        processes.forEach(Process::destroyForcibly);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void keepsArgumentsOfJobWithoutWorkers(boolean isRestarted) throws IOException {
        directory.updateSetting("worker-1", "worker.job-name", "eu");
        directory.updateSetting("worker-1", "worker.job-arguments", "[\"eu-topic\"]");

        if (isRestarted) {
            cluster.prepareCluster(SPEC);
        } else {
            resizer.removeNode("worker-1");
        }

        assertThat(cluster.listWorkers("eu")).isEmpty();
        assertThat(cluster.loadJobConfiguration("eu").get(WorkerConfiguration.JOB_ARGUMENTS))
                .containsExactly("eu-topic");
        assertThatThrownBy(() -> cluster.loadJobConfiguration("us")).hasMessageContaining("--job='us'");
    }

    @Test
    void waitsForWorkerThatClosesItsFunctions() throws Exception {
        String script = "trap 'sleep %d; exit 0' TERM; echo; while true; do sleep 0.1; done"
                .formatted(NodeLauncher.GRACEFUL_EXIT_TIMEOUT.toSeconds() + 1);
        Process worker = new ProcessBuilder("sh", "-c", script).start();
        registerProcess(worker, "worker-0");
        assertThat(worker.getInputStream().read()).isEqualTo('\n');

        NodeLauncher.endNodes(directory.readManifest().findLiveNodes());

        assertThat(worker.waitFor()).isZero();
    }

    @Test
    void endsProcessThatStartsWhileItsNodeIsRemoved() throws IOException {
        ProcessIdentity first = startProcess("worker-1");
        List<CompletableFuture<Void>> removals = new ArrayList<>();
        ProcessIdentity second = directory.runLocked(() -> {
            removals.add(CompletableFuture.runAsync(() -> resizer.removeNode("worker-1")));
            assertThat(first.waitForExit(Duration.ofSeconds(30))).isTrue();
            return startProcess("worker-1");
        });
        removals.get(0).join();
        assertThat(second.isAlive()).isFalse();
        assertThat(cluster.listWorkers("job")).extracting(LocalNode::name).containsExactly("worker-0");
    }

    @ParameterizedTest(name = "isCopy={0}")
    @ValueSource(booleans = {true, false})
    void usesOnlyItsOwnFilesAndProcessesAfterCopyOrMove(boolean isCopy, @TempDir Path newRoot) throws IOException {
        startProcess("storage-0");
        Files.move(directory.getRoot().resolve("config"), newRoot.resolve("config"));
        Files.copy(directory.getRoot().resolve("cluster.json"), newRoot.resolve("cluster.json"));
        if (!isCopy) {
            Files.delete(directory.getRoot().resolve("cluster.json"));
        }
        var relocated = new ClusterDirectory(newRoot);

        ClusterManifest manifest = relocated.readManifest();
        relocated.relocateSettings(manifest.nodes());

        assertThat(manifest.findLiveNodes()).hasSize(isCopy ? 0 : 1);
        assertThat(manifest.findNode("storage-0").dataDirectory())
                .isEqualTo(newRoot.resolve("storage-0").toString());
        assertThat(relocated.readSettings("storage-0").values())
                .contains(newRoot.resolve("storage-0").toString())
                .noneMatch(value -> value.contains(directory.getRoot().toString()));
    }

    @Test
    void attributesSavepointFromBeforeCopyToOtherPathAfterOriginalHasMoved(@TempDir Path parent) throws IOException {
        ClusterDirectory original = copyCluster(directory, parent.resolve("original"));
        ClusterDirectory copy = copyCluster(original, parent.resolve("copy"));
        Files.move(original.getRoot(), parent.resolve("moved"));

        assertThat(copy.mayBeOtherPath(original.getSecurityDirectory().toString(), Long.MAX_VALUE))
                .isTrue();
        assertThat(copy.mayBeOtherPath(copy.getSecurityDirectory().toString(), Long.MAX_VALUE))
                .isFalse();
    }

    @Test
    void attributesSavepointToOriginalWhenCopyTakesItsPath(@TempDir Path parent) throws IOException {
        ClusterDirectory cluster = copyCluster(directory, parent.resolve("cluster"));
        String writer = ClusterAccess.readDirectoryIdentity(cluster.getSecurityDirectory());
        assertThat(cluster.mayBeOtherPath(writer, Long.MAX_VALUE)).isFalse();

        copyCluster(new ClusterDirectory(Files.move(cluster.getRoot(), parent.resolve("original"))), cluster.getRoot());

        assertThat(cluster.mayBeOtherPath(writer, Long.MAX_VALUE)).isTrue();
    }

    @Test
    void attributesSavepointOfEarlierReleaseToOriginalWhenCopyTakesItsPath(@TempDir Path parent) throws IOException {
        ClusterDirectory cluster = copyCluster(directory, parent.resolve("cluster"));
        String writer = cluster.getSecurityDirectory().toFile().getCanonicalPath();
        long creationEpochMillis = System.currentTimeMillis();
        assertThat(cluster.mayBeOtherPath(writer, creationEpochMillis)).isFalse();
        // File times have the resolution of the kernel's tick.
        Polling.sleepFor(Duration.ofMillis(50));

        copyCluster(new ClusterDirectory(Files.move(cluster.getRoot(), parent.resolve("original"))), cluster.getRoot());

        assertThat(cluster.mayBeOtherPath(writer, creationEpochMillis)).isTrue();
    }

    @Test
    void attributesRestoredSavepointToOriginalWhenCopyTakesItsPath(@TempDir Path parent) throws IOException {
        String restorer = SavepointLocation.RESTORER_PREFIX
                + ClusterAccess.readDirectoryIdentity(directory.getSecurityDirectory());
        assertThat(directory.mayBeOtherPath(restorer, 0)).isFalse();
        Path idFile = directory.getSecurityDirectory().resolve(ClusterCredentials.CLUSTER_ID_FILE);

        Files.copy(Files.move(idFile, parent.resolve("original.id")), idFile, StandardCopyOption.COPY_ATTRIBUTES);

        assertThat(directory.mayBeOtherPath(restorer, 0)).isTrue();
    }

    @Test
    void attributesSavepointOfUnknownWriterToOtherPathOnlyAfterCopy(@TempDir Path parent) throws IOException {
        assertThat(copyCluster(directory, parent.resolve("copy")).mayBeOtherPath("", Long.MAX_VALUE))
                .isTrue();
        assertThat(directory.mayBeOtherPath("", Long.MAX_VALUE)).isFalse();
    }

    /** Also prepares a start of the copy, which rewrites its manifest. */
    private static ClusterDirectory copyCluster(ClusterDirectory source, Path root) throws IOException {
        try (var paths = Files.walk(source.getRoot())) {
            for (Path path : paths.toList()) {
                Files.copy(path, root.resolve(source.getRoot().relativize(path)), StandardCopyOption.COPY_ATTRIBUTES);
            }
        }
        new LocalCluster(new Installation(root), root).prepareCluster(SPEC);
        return new ClusterDirectory(root.toRealPath());
    }

    @Test
    void refusesCommandOnStoppedClusterWhosePortIsInUse() throws IOException {
        int port = cluster.readManifest().findNode("coordinator-0").getPort();
        try (var listener = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            assertThatThrownBy(() -> cluster.createMaintenance().runWithoutWorkers(() -> listener))
                    .hasMessageContaining("Port %d of coordinator-0 is in use", port);
        }
    }

    @Test
    void sendsNoLatencyToPortOfDeadNode() throws IOException {
        int port = cluster.readManifest().findNode("storage-0").getAdminPort();
        try (var listener = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            cluster.setLatency("storage-0", "fixed:5ms");

            listener.setSoTimeout(1);
            assertThatThrownBy(listener::accept).isInstanceOf(SocketTimeoutException.class);
        }
        assertThat(directory.readSettings("storage-0")).containsEntry("storage.latency", "fixed:5ms");
    }

    @Test
    void findsDataBehindSymbolicLink(@TempDir Path volume) throws IOException {
        Files.createSymbolicLink(directory.getDataDirectory("storage-0"), volume);
        Files.createDirectories(directory.getDataDirectory("storage-1").resolve("log"));

        assertThat(resizer.hasLinkedData("storage-0")).isTrue();
        assertThat(resizer.hasLinkedData("storage-1")).isFalse();
        assertThat(resizer.hasLinkedData("storage-2")).isFalse();

        Files.createSymbolicLink(directory.getDataDirectory("storage-1").resolve("store"), volume);
        assertThat(resizer.hasLinkedData("storage-1")).isTrue();
    }

    @Test
    void clearsTemporaryMarkersAtStart() throws IOException {
        LocalNode node = cluster.readManifest().findNode("storage-0");
        Files.createDirectories(directory.getTemporaryDirectory(node.name()));
        directory.setTemporary(node, true);
        cluster.prepareCluster(SPEC);
        assertThat(directory.isTemporary(node)).isFalse();
    }

    @Test
    void refusesToEndOneNodeOfSharedProcess() throws IOException {
        ProcessIdentity process = startProcess("worker-0", "worker-1");
        assertThatThrownBy(() -> resizer.removeNode("worker-1")).hasMessageContaining("keylane run");
        assertThat(process.isAlive()).isTrue();
    }

    @Test
    void readsVersionOneAndKeepsClassPathsOfFurtherJobs() throws IOException {
        ObjectNode released = AdminJson.MAPPER.valueToTree(cluster.readManifest());
        released.put("format_version", 1).remove("class_paths_by_job");
        Files.writeString(directory.getRoot().resolve("cluster.json"), released.toString());
        assertThat(cluster.readManifest().getClassPath("eu")).containsExactly("first.jar");

        directory.writeManifest(cluster.readManifest()
                .withClassPath("eu", List.of("eu.jar"))
                .withClassPath("job", List.of("second.jar")));
        ClusterManifest restarted = cluster.prepareCluster(SPEC);
        assertThat(restarted.getClassPath("eu")).containsExactly("eu.jar");
        assertThat(restarted.getClassPath("job")).containsExactly("first.jar");
    }

    @Test
    void endsTemporaryNodesOnlyAfterTheirLastUser() throws IOException {
        ProcessIdentity process = startTemporaryProcess("storage-0");
        var launcher = new NodeLauncher(new Installation(directory.getRoot()), directory);

        launcher.launchTemporaryNodes(List::of, nodes -> {
            launcher.launchTemporaryNodes(List::of, otherNodes -> {});
            assertThat(process.isAlive()).isTrue();
        });

        assertThat(process.isAlive()).isFalse();
    }

    @Test
    void adoptsAllTemporaryNodesWhenWorkerStarts() throws IOException {
        ProcessIdentity storage = startTemporaryProcess("storage-0");

        // This installation has no program, so the worker itself does not start.
        assertThatThrownBy(() -> cluster.startNode("worker-0")).isInstanceOf(RuntimeException.class);
        new NodeLauncher(new Installation(directory.getRoot()), directory).launchTemporaryNodes(List::of, nodes -> {});

        assertThat(storage.isAlive()).isTrue();
    }

    @Test
    void acceptsOneStartOfNodeThatWorkerHasRetained() throws IOException {
        startTemporaryProcess("storage-0");
        assertThatThrownBy(() -> cluster.startNode("worker-0")).isInstanceOf(RuntimeException.class);
        assertThatThrownBy(() -> cluster.startNode("worker-1")).isInstanceOf(RuntimeException.class);

        assertThat(cluster.adoptTemporaryNode("storage-0")).isTrue();
        assertThat(cluster.adoptTemporaryNode("storage-0")).isFalse();
    }

    @Test
    void refusesToChangeWorkersOfClusterWithTemporaryNodes() throws IOException {
        startTemporaryProcess("storage-0");

        assertThat(cluster.isStarted()).isFalse();
        assertThatThrownBy(() -> resizer.addWorkers("job", 1, Map.of())).hasMessageContaining("is stopped");
        assertThatThrownBy(() -> cluster.createMaintenance().upgradeJob("job", List.of(), List.of(), List.of()))
                .hasMessageContaining("is stopped");
    }

    @Test
    void refusesRestartOnceConcurrentStopHasEndedAllNodes() throws Exception {
        ProcessIdentity worker = startProcess("worker-0");
        ProcessIdentity storage = startProcess("storage-0");
        var restart = new FutureTask<>(() -> cluster.createMaintenance().restartNode("worker-0"), true);
        var thread = new Thread(restart);

        cluster.getDirectory().runLocked(() -> {
            thread.start();
            assertThat(worker.waitForExit(Duration.ofSeconds(30))).isTrue();
            assertThat(Polling.waitUntil(Duration.ofSeconds(30), () -> thread.getState() == Thread.State.BLOCKED))
                    .isTrue();
            storage.killProcess();
            return storage.waitForExit(Duration.ofSeconds(30));
        });

        assertThatThrownBy(restart::get).hasMessageContaining("is not running");
    }

    private ProcessIdentity startTemporaryProcess(String nodeName) throws IOException {
        Files.createDirectories(directory.getTemporaryDirectory(nodeName));
        directory.setTemporary(cluster.readManifest().findNode(nodeName), true);
        return startProcess(nodeName);
    }

    private ProcessIdentity startProcess(String... nodeNames) throws IOException {
        return registerProcess(new ProcessBuilder("sleep", "120").start(), nodeNames);
    }

    private ProcessIdentity registerProcess(Process process, String... nodeNames) throws IOException {
        processes.add(process);
        ProcessIdentity identity = ProcessIdentity.identifyProcess(process.pid());
        for (String name : nodeNames) {
            ClusterManifest manifest = directory.readManifest();
            directory.writeManifest(manifest.withNode(manifest.findNode(name).withProcess(identity)));
        }
        return identity;
    }
}
