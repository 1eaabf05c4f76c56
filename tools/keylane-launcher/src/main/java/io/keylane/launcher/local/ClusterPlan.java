package io.keylane.launcher.local;

import io.keylane.launcher.process.LoopbackPorts;
import io.keylane.launcher.process.Role;
import io.keylane.launcher.process.Settings;
import io.keylane.node.StartupException;
import io.keylane.node.admin.AdminJson;
import io.keylane.protocol.Placement;
import io.keylane.worker.WorkerConfiguration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Derives the nodes of a local cluster, with their ports and settings, from a spec and the previous start. */
final class ClusterPlan {
    private static final int COORDINATOR_COUNT = 3;
    private static final int PORTS_PER_NODE = 2;
    private static final int DEFAULT_BASE_PORT = 7000;
    private static final int PORT_BLOCK_SIZE = 100;
    private static final int MAX_PORT = 65535;

    private final ClusterDirectory directory;
    private final ClusterSpec spec;
    private final ClusterManifest manifest;

    ClusterPlan(ClusterDirectory directory, ClusterSpec spec, @Nullable ClusterManifest previous) {
        this.directory = directory;
        this.spec = spec;
        int basePort = selectBasePort(spec, previous);
        List<LocalNode> nodes = new ArrayList<>();
        IntStream.range(0, COORDINATOR_COUNT)
                .forEach(index -> nodes.add(createNode(Role.COORDINATOR, index, basePort)));
        selectStorageIndexes(previous).forEach(index -> nodes.add(createNode(Role.STORAGE, index, basePort)));
        IntStream.range(0, spec.workerCount()).forEach(index -> nodes.add(createNode(Role.WORKER, index, basePort)));
        // Further jobs keep their class paths, for "cluster add-job" to resume them.
        manifest = new ClusterManifest(
                        ClusterManifest.FORMAT_VERSION,
                        basePort,
                        System.getProperty("user.dir"),
                        spec.jobClassPath(),
                        previous == null ? Map.of() : previous.classPathsByJob(),
                        nodes,
                        previous == null ? List.of() : previous.formerDirectories())
                .withClassPath(selectJobName(spec), spec.jobClassPath());
    }

    ClusterManifest getManifest() {
        return manifest;
    }

    /** Returns all settings of {@code node}. Each node has those of all roles, so tools can use any node's file. */
    Map<String, String> createSettings(LocalNode node) {
        Map<String, String> settings = createIdentitySettings(node);
        settings.put("cluster.coordinators", formatCoordinators());
        settings.put(
                "cluster.security-directory", directory.getSecurityDirectory().toString());
        settings.put("worker.job", spec.jobName());
        settings.put(
                "worker.job-arguments",
                AdminJson.MAPPER.valueToTree(spec.jobArguments()).toString());
        requireNotDerived(spec.settings(), settings.keySet());
        settings.put("worker.tasks", Integer.toString(spec.tasksPerWorker()));
        // The workers share this machine's cores, and each further thread costs wake-ups and smaller batches.
        int coreCount = Runtime.getRuntime().availableProcessors();
        settings.put("worker.threads", Integer.toString(1 + (coreCount - 1) / Math.max(1, spec.workerCount())));
        settings.put("storage.latency", spec.latency());
        // "cluster set-latency" requires it.
        settings.put("cluster.fault-injection", "true");
        settings.put("cluster.expected-workers", Integer.toString(spec.workerCount()));
        settings.put(
                "cluster.expected-storage-nodes",
                Integer.toString(manifest.findNodes(Role.STORAGE).size()));
        settings.putAll(spec.settings());
        return settings;
    }

    private String formatCoordinators() {
        return manifest.findNodes(Role.COORDINATOR).stream()
                .map(node -> node.name() + "@" + LocalNode.HOST + ":" + node.getPort())
                .collect(Collectors.joining(","));
    }

    static Map<String, String> createIdentitySettings(LocalNode node) {
        Map<String, String> settings = new LinkedHashMap<>();
        settings.put("node.name", node.name());
        settings.put("node.data-directory", node.dataDirectory());
        settings.put("node.port", Integer.toString(node.getPort()));
        settings.put("node.admin-port", Integer.toString(node.getAdminPort()));
        return settings;
    }

    static void requireNotDerived(Map<String, String> userSettings, Set<String> derivedNames) {
        for (String name : userSettings.keySet()) {
            if (derivedNames.contains(name)) {
                throw new StartupException(
                        "--set %s is not allowed: a local cluster derives it from the other options".formatted(name));
            }
        }
    }

    static LocalNode createNode(
            ClusterDirectory directory, Role role, int index, int basePort, List<String> jvmOptions) {
        String name = role + "-" + index;
        int port = basePort + PORTS_PER_NODE * getPortPairIndex(role, index);
        if (basePort < 1 || basePort > MAX_PORT || port + 1 > MAX_PORT) {
            throw new StartupException(
                    "--base-port=%d gives %s a port outside 1 to %d".formatted(basePort, name, MAX_PORT));
        }
        return new LocalNode(
                name,
                role,
                0,
                "",
                List.of(port, port + 1),
                directory.getDataDirectory(name).toString(),
                directory.getLogFile(name).toString(),
                jvmOptions);
    }

    /** Returns the indexes of {@code role} that no node in {@code nodes} has, and that no removed storage node had. */
    static IntStream findFreeIndexes(ClusterDirectory directory, Role role, List<LocalNode> nodes) {
        return IntStream.iterate(0, index -> index + 1).filter(index -> {
            String name = role + "-" + index;
            return nodes.stream().noneMatch(node -> node.name().equals(name))
                    && !(role == Role.STORAGE && directory.isNameUsed(name));
        });
    }

    private LocalNode createNode(Role role, int index, int basePort) {
        return createNode(directory, role, index, basePort, spec.jvmOptions().getOrDefault(role, List.of()));
    }

    private IntStream selectStorageIndexes(@Nullable ClusterManifest previous) {
        int count = selectStorageNodeCount(spec, previous);
        if (previous == null) {
            return IntStream.range(0, count);
        }
        List<LocalNode> existing = previous.findNodes(Role.STORAGE);
        return IntStream.concat(
                existing.stream().mapToInt(LocalNode::getIndex),
                findFreeIndexes(directory, Role.STORAGE, existing).limit(count - existing.size()));
    }

    /** Storage nodes and workers alternate, so a node's ports do not depend on the number of other nodes. */
    private static int getPortPairIndex(Role role, int index) {
        return switch (role) {
            case COORDINATOR -> index;
            case STORAGE -> COORDINATOR_COUNT + 2 * index;
            case WORKER -> COORDINATOR_COUNT + 2 * index + 1;
        };
    }

    private static String selectJobName(ClusterSpec spec) {
        return Settings.validateSettings(spec.settings())
                .get(WorkerConfiguration.JOB_NAME)
                .orElse(spec.jobName());
    }

    private static int selectBasePort(ClusterSpec spec, @Nullable ClusterManifest previous) {
        if (spec.basePort() != null) {
            return spec.basePort();
        }
        return previous != null ? previous.basePort() : LoopbackPorts.findFreeBlock(DEFAULT_BASE_PORT, PORT_BLOCK_SIZE);
    }

    private static int selectStorageNodeCount(ClusterSpec spec, @Nullable ClusterManifest previous) {
        int previousCount =
                previous == null ? 0 : previous.findNodes(Role.STORAGE).size();
        Integer count = spec.storageNodeCount();
        if (count == null) {
            return Math.max(previousCount, Placement.REPLICA_COUNT);
        }
        ClusterSpec.requireAtLeast("--storage-nodes", count, Placement.REPLICA_COUNT);
        if (count < previousCount) {
            throw new StartupException(
                    "--storage-nodes=%d is below the %d nodes that hold this cluster's data; use \"cluster decommission\""
                            .formatted(count, previousCount));
        }
        return count;
    }
}
