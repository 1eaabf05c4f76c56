package io.keylane.coordinator;

import io.keylane.coordinator.admin.StatusResponse;
import io.keylane.node.NodeContext;
import io.keylane.node.NodeProcess;
import io.keylane.node.NodeRole;
import io.keylane.node.admin.AdminClient;
import io.keylane.node.admin.AdminTarget;
import io.keylane.node.config.ConfigurationFile;
import io.keylane.node.config.Setting;
import io.keylane.node.security.ClusterAuthority;
import io.keylane.protocol.runtime.Environment;
import io.keylane.protocol.testing.TestPorts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** The configuration of three coordinators on loopback ports, and scripted nodes on the real transport. */
final class LoopbackCluster implements AutoCloseable {
    private static final TestPorts PORTS = new TestPorts(Integer.getInteger("firstPort", 12_000));

    final List<Throwable> failures = new CopyOnWriteArrayList<>();

    private final Path directory;
    private final List<String> settings = new ArrayList<>();
    private final Map<String, Integer> ports = new HashMap<>();
    private final Map<String, Integer> adminPorts = new HashMap<>();
    private final Map<String, NodeProcess> nodes = new HashMap<>();
    private final AdminClient client;

    LoopbackCluster(Path directory, boolean isTlsEnabled) throws IOException {
        this.directory = directory;
        Path securityDirectory = directory.resolve("security");
        ClusterAuthority.createCluster(securityDirectory);
        client = AdminClient.create(securityDirectory, isTlsEnabled);
        for (String name : ScriptedCluster.COORDINATOR_NAMES) {
            ports.put(name, PORTS.takePort());
            adminPorts.put(name, PORTS.takePort());
        }
        settings.add("cluster.security-directory=" + securityDirectory);
        settings.add("cluster.tls=" + isTlsEnabled);
        settings.add(ScriptedCluster.COORDINATOR_NAMES.stream()
                .map(name -> name + "@127.0.0.1:" + ports.get(name))
                .collect(Collectors.joining(",", "cluster.coordinators=", "")));
    }

    List<String> getSettings(String name) {
        List<String> nodeSettings = new ArrayList<>(settings);
        nodeSettings.add("node.name=" + name);
        nodeSettings.add("node.port=" + ports.getOrDefault(name, 0));
        nodeSettings.add("node.admin-port=" + adminPorts.getOrDefault(name, 0));
        nodeSettings.add("node.data-directory=" + directory.resolve(name));
        return nodeSettings;
    }

    void startNode(String name, NodeRole role) {
        nodes.put(
                name,
                NodeProcess.startEmbedded(
                        role, ConfigurationFile.fromOverrides(getSettings(name), role.getSettings()), failures::add));
    }

    void stopNode(String name) {
        nodes.remove(name).close();
    }

    void startStorageNodes(int nodeCount) {
        for (int index = 0; index < nodeCount; index++) {
            startNode(
                    "storage-" + index,
                    new ScriptedRole(
                            "storage",
                            environment -> new ScriptedStorageNode(environment, ScriptedCluster.COORDINATOR_NAMES)
                                    .reportsBackups = true));
        }
    }

    void startWorker(String name, int partitionCount, int taskCount) {
        startNode(name, new ScriptedRole("worker", environment -> {
            ScriptedWorker worker = new ScriptedWorker(environment, ScriptedCluster.COORDINATOR_NAMES);
            worker.taskCount = taskCount;
            worker.startPositions = ScriptedWorker.createPositions(partitionCount, "0123456789abcdefghijkl", 0);
        }));
    }

    <T> T getJson(String name, String path, Map<String, String> parameters, Class<T> type) throws IOException {
        return client.getJson(getAdminTarget(name), path, parameters, type);
    }

    <T> T postJson(String name, String path, Map<String, String> parameters, Class<T> type) throws IOException {
        return client.postJson(getAdminTarget(name), path, parameters, type);
    }

    /** Polls all coordinators until a leader's status meets {@code condition}. */
    StatusResponse waitForStatus(Predicate<StatusResponse> condition) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(60);
        Object lastResult = null;
        while (System.nanoTime() - deadlineNanos < 0) {
            for (String name : ScriptedCluster.COORDINATOR_NAMES) {
                try {
                    StatusResponse status = getJson(name, "/status", Map.of(), StatusResponse.class);
                    if (condition.test(status)) {
                        return status;
                    }
                    lastResult = status;
                } catch (IOException e) {
                    lastResult = lastResult instanceof StatusResponse ? lastResult : e;
                }
            }
            Thread.sleep(10);
        }
        throw new AssertionError("No status met the condition; the last result was " + lastResult);
    }

    boolean isVerified(String name) {
        try {
            return client.sendRequest("GET", getAdminTarget(name), "/metrics", Map.of())
                    .lines()
                    .anyMatch(line -> line.matches("keylane_coordinator_verified.* 1(\\.0)?"));
        } catch (IOException e) {
            return false;
        }
    }

    @Override
    public void close() {
        nodes.values().parallelStream().forEach(NodeProcess::close);
    }

    private AdminTarget getAdminTarget(String name) {
        return new AdminTarget(
                "coordinator", name, new InetSocketAddress(InetAddress.getLoopbackAddress(), adminPorts.get(name)));
    }

    private record ScriptedRole(String name, Consumer<Environment> starter) implements NodeRole {
        @Override
        public String getName() {
            return name;
        }

        @Override
        public List<Setting<?>> getSettings() {
            return List.of();
        }

        @Override
        public AutoCloseable start(NodeContext context) {
            context.getEnvironment().getMainLoop().execute(() -> starter.accept(context.getEnvironment()));
            return () -> {};
        }
    }
}
