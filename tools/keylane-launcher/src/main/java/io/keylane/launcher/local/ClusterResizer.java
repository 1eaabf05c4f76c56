package io.keylane.launcher.local;

import io.keylane.launcher.process.Jobs;
import io.keylane.launcher.process.Role;
import io.keylane.launcher.process.Settings;
import io.keylane.node.StartupException;
import io.keylane.node.admin.AdminJson;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Adds nodes to a running local cluster, and removes them. */
public final class ClusterResizer {
    /** Longer than a worker waits for its handover. */
    private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(25);

    private static final Set<String> DERIVED_SETTING_NAMES = Set.of(
            "cluster.coordinators",
            "cluster.security-directory",
            "worker.job",
            "worker.job-name",
            "worker.job-arguments");

    private final LocalCluster cluster;
    private final ClusterDirectory directory;
    private final NodeLauncher launcher;

    ClusterResizer(LocalCluster cluster, ClusterDirectory directory, NodeLauncher launcher) {
        this.cluster = cluster;
        this.directory = directory;
        this.launcher = launcher;
    }

    /** Starts nodes like the first storage node, and returns when they run. Shards move to them afterwards. */
    public List<LocalNode> addStorageNodes(int count, Map<String, String> settings) {
        LocalNode template = cluster.readManifest().findNodes(Role.STORAGE).get(0);
        return addNodes(Role.STORAGE, template, count, checkSettings(settings), List.of(), nodes -> new StartupMonitor(
                        cluster.createClient(null), nodes)
                .waitForNodes());
    }

    /** Starts workers like the first one of the job, and returns when they have tasks. */
    public List<LocalNode> addWorkers(@Nullable String jobName, int count, Map<String, String> settings) {
        LocalNode template = cluster.findWorker(jobName);
        return addWorkers(cluster.getJobName(template), template, count, checkSettings(settings), List.of());
    }

    /** Starts the first workers of a further job, or resumes it, and returns when it runs. */
    public List<LocalNode> addJob(String jobName, JobSpec spec) {
        Jobs.buildGraph(
                spec.jobName(),
                spec.jobArguments(),
                Stream.concat(cluster.readManifest().jobClassPath().stream(), spec.jobClassPath().stream())
                        .toList());
        ClusterManifest manifest = cluster.readManifest();
        if (manifest.findLiveNodes().stream()
                .anyMatch(node ->
                        node.role() == Role.WORKER && cluster.getJobName(node).equals(jobName))) {
            throw new StartupException("Job '%s' is already running. Choose another --name, or use \"cluster add-node\""
                    .formatted(jobName));
        }
        Map<String, String> settings = new HashMap<>(Map.of("worker.tasks", Integer.toString(spec.tasksPerWorker())));
        settings.putAll(checkSettings(spec.settings()));
        settings.put("worker.job", spec.jobName());
        settings.put("worker.job-name", jobName);
        settings.put(
                "worker.job-arguments",
                AdminJson.MAPPER.valueToTree(spec.jobArguments()).toString());
        List<LocalNode> workers = manifest.findNodes(Role.WORKER);
        return addWorkers(jobName, workers.get(0), spec.workerCount(), settings, spec.jobClassPath());
    }

    /** Ends the node with SIGTERM, at which a worker hands its tasks over, and deletes its data directory. */
    public void removeNode(String nodeName) {
        ClusterManifest manifest = cluster.readManifest();
        LocalNode node = manifest.findNode(nodeName);
        if (node.role() == Role.WORKER && manifest.findNodes(Role.WORKER).size() == 1) {
            throw new StartupException("%s is the last worker; use \"cluster stop\"".formatted(nodeName));
        }
        node.toProcess().requestExit();
        node.toProcess().waitForExit(EXIT_TIMEOUT);
        NodeLauncher.killNodes(List.of(node));
        directory.runLocked(() -> {
            ClusterManifest current = directory.readManifest();
            directory.writeManifest(current.withNodes(
                    current.nodes().stream()
                            .filter(other -> !other.name().equals(nodeName))
                            .toList(),
                    List.of()));
            ClusterDirectory.deleteRecursively(directory.getDataDirectory(nodeName));
            return node;
        });
    }

    private List<LocalNode> addWorkers(
            String jobName, LocalNode template, int count, Map<String, String> settings, List<String> classPath) {
        return addNodes(Role.WORKER, template, count, settings, classPath, nodes -> new StartupMonitor(
                        cluster.createClient(jobName), nodes)
                .waitForJob());
    }

    /** Workers that do not start leave {@code cluster.json} again. A storage node stays, since it may hold shards. */
    private List<LocalNode> addNodes(
            Role role,
            LocalNode template,
            int count,
            Map<String, String> overrides,
            List<String> classPath,
            Consumer<List<LocalNode>> startupWait) {
        ClusterSpec.requireAtLeast("--count", count, 1);
        cluster.requireRunning();
        List<LocalNode> addedNodes = new ArrayList<>();
        try {
            return launcher.launchNodes(
                    () -> {
                        addedNodes.addAll(prepareNodes(role, template, count, overrides, classPath));
                        return addedNodes;
                    },
                    startupWait);
        } catch (StartupException exception) {
            addedNodes.stream().filter(node -> node.role() == Role.WORKER).forEach(node -> removeNode(node.name()));
            throw exception;
        }
    }

    private List<LocalNode> prepareNodes(
            Role role, LocalNode template, int count, Map<String, String> overrides, List<String> classPath)
            throws IOException {
        ClusterManifest manifest = directory.readManifest();
        List<LocalNode> nodes = ClusterPlan.findFreeIndexes(directory, role, manifest.nodes())
                .limit(count)
                .mapToObj(index ->
                        ClusterPlan.createNode(directory, role, index, manifest.basePort(), template.jvmOptions()))
                .toList();
        for (LocalNode node : nodes) {
            Map<String, String> identity = ClusterPlan.createIdentitySettings(node);
            ClusterPlan.requireNotDerived(overrides, identity.keySet());
            Map<String, String> settings = directory.readSettings(template.name());
            settings.putAll(overrides);
            settings.putAll(identity);
            Settings.validateSettings(settings);
            node.requireFreePorts();
            directory.writeSettings(node.name(), settings);
        }
        directory.writeManifest(manifest.withNodes(
                Stream.concat(manifest.nodes().stream(), nodes.stream()).toList(), classPath));
        return nodes;
    }

    private static Map<String, String> checkSettings(Map<String, String> settings) {
        ClusterPlan.requireNotDerived(settings, DERIVED_SETTING_NAMES);
        return settings;
    }
}
