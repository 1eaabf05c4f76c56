package io.keylane.launcher.local;

import io.keylane.admin.ClusterClient;
import io.keylane.admin.ExitAction;
import io.keylane.admin.Polling;
import io.keylane.api.JobGraph;
import io.keylane.coordinator.admin.JobState;
import io.keylane.launcher.local.ClusterDirectory.FileOperation;
import io.keylane.launcher.process.Jobs;
import io.keylane.launcher.process.Role;
import io.keylane.node.StartupException;
import io.keylane.node.admin.AdminJson;
import io.keylane.node.config.Configuration;
import io.keylane.transfer.state.PinnedScan;
import io.keylane.transfer.state.StateFormat;
import io.keylane.worker.WorkerConfiguration;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;

/** Restarts some nodes of a local cluster: to load state before the workers start, or to change what they run. */
public final class ClusterMaintenance {
    /** Longer than a worker waits for its handover, and than a storage node needs to close its store. */
    private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(65);

    private static final Duration ELECTION_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(30);
    private static final String ARGUMENTS_SETTING = WorkerConfiguration.JOB_ARGUMENTS.name();

    private final LocalCluster cluster;
    private final ClusterDirectory directory;
    private final NodeLauncher launcher;

    /** What a job's workers run. {@code arguments} and {@code removals} are the texts of their settings. */
    private record Version(List<String> classPath, String arguments, String removals) {}

    ClusterMaintenance(LocalCluster cluster, ClusterDirectory directory, NodeLauncher launcher) {
        this.cluster = cluster;
        this.directory = directory;
        this.launcher = launcher;
    }

    /** Starts the coordinators and storage nodes of a stopped cluster for the duration of {@code operation}. */
    public void runWithoutWorkers(FileOperation<?> operation) {
        launcher.launchTemporaryNodes(
                () -> {
                    ClusterManifest manifest = directory.readManifest();
                    // Another command may have begun to start the cluster before this one got the lock.
                    return manifest.findLiveNodes().isEmpty() ? listStatefulNodes(manifest) : List.of();
                },
                nodes -> runAfterElection(nodes, operation));
    }

    /** Starts a cluster as {@link LocalCluster#startCluster} does, but runs {@code load} before any worker. */
    public void startWithState(ClusterSpec spec, FileOperation<?> load) {
        launcher.launchNodes(
                () -> listStatefulNodes(cluster.prepareCluster(spec)),
                nodes -> runAfterElection(nodes, () -> {
                    load.runOperation();
                    return launchWorkers(cluster.getJobName(cluster.findWorker(null)));
                }));
    }

    /** Ends a node with SIGTERM, and returns when its next process answers. */
    public void restartNode(String nodeName) {
        endGracefully(List.of(cluster.readManifest().findNode(nodeName)));
        cluster.startNode(nodeName);
    }

    /**
     * Stops a job at a checkpoint and resumes it with other code. A version that cannot read the state is refused while
     * the job still runs. If the new workers complete no checkpoint, the previous version resumes.
     *
     * @param classPath empty to keep it; so is {@code arguments}
     */
    public void upgradeJob(String jobName, List<String> classPath, List<String> arguments, List<String> removals) {
        cluster.requireRunning();
        Version previous = new Version(
                cluster.readManifest().jobClassPath(),
                Objects.requireNonNull(directory
                        .runLocked(() -> directory.readSettings(
                                cluster.findWorker(jobName).name()))
                        .get(ARGUMENTS_SETTING)),
                "");
        Version next = new Version(
                classPath.isEmpty() ? previous.classPath() : classPath,
                arguments.isEmpty()
                        ? previous.arguments()
                        : AdminJson.MAPPER.valueToTree(arguments).toString(),
                String.join(",", removals));
        ClusterClient client = cluster.createClient(jobName);
        // All jobs of a local cluster share its class path.
        for (LocalNode worker : cluster.readManifest().findNodes(Role.WORKER)) {
            Configuration configuration = cluster.loadConfiguration(worker);
            boolean isUpgraded = cluster.getJobName(worker).equals(jobName);
            JobGraph graph = Jobs.buildGraph(
                    configuration.get(WorkerConfiguration.JOB),
                    isUpgraded && !arguments.isEmpty()
                            ? arguments
                            : configuration.get(WorkerConfiguration.JOB_ARGUMENTS),
                    next.classPath());
            if (worker.equals(cluster.findWorker(jobName))) {
                removals.forEach(graph::confirmRemoval);
                StateFormat.checkUpgrade(graph, PinnedScan.readCatalog(client));
            }
        }
        ExitAction.runUninterruptibly("the upgrade", () -> replaceWorkers(jobName, previous, next));
    }

    private void replaceWorkers(String jobName, Version previous, Version next) {
        ClusterClient client = cluster.createClient(jobName);
        if (client.getStatus().jobState() == JobState.RUNNING) {
            client.stopJob(STOP_TIMEOUT);
        }
        try {
            switchVersion(jobName, next);
        } catch (StartupException failure) {
            System.err.println("The new version did not start, so the previous one resumes.");
            NodeLauncher.killNodes(listWorkers(jobName));
            try {
                switchVersion(jobName, previous);
            } catch (StartupException secondFailure) {
                System.err.println("The previous version did not start either: " + secondFailure.getMessage());
            }
            throw failure;
        }
    }

    private void switchVersion(String jobName, Version version) {
        endGracefully(listWorkers(jobName));
        List<LocalNode> workers = directory.runLocked(() -> {
            for (LocalNode worker : listWorkers(jobName)) {
                directory.updateSetting(worker.name(), ARGUMENTS_SETTING, version.arguments());
                directory.updateSetting(
                        worker.name(), WorkerConfiguration.CONFIRMED_REMOVALS.name(), version.removals());
            }
            ClusterManifest manifest = directory.readManifest();
            directory.writeManifest(new ClusterManifest(
                    manifest.formatVersion(),
                    manifest.basePort(),
                    manifest.workingDirectory(),
                    version.classPath(),
                    manifest.nodes()));
            // A worker that "cluster start-node" has started meanwhile runs the other version.
            return launcher.launchWithoutRollback(NodeLauncher.killNodes(listWorkers(jobName)));
        });
        new StartupMonitor(cluster.createClient(jobName), workers).waitForJob();
    }

    /** A worker that {@code cluster start-node} has started meanwhile is killed, or its pid would be overwritten. */
    private List<LocalNode> launchWorkers(String jobName) {
        return launcher.launchNodes(
                () -> NodeLauncher.killNodes(listWorkers(jobName)),
                workers -> new StartupMonitor(cluster.createClient(jobName), workers).waitForJob());
    }

    private void runAfterElection(List<LocalNode> launchedNodes, FileOperation<?> operation) {
        ClusterClient client = cluster.createClient(null);
        new StartupMonitor(client, launchedNodes).waitForNodes();
        client.withRetryTimeout(ELECTION_TIMEOUT).describeCluster();
        try {
            operation.runOperation();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private static List<LocalNode> listStatefulNodes(ClusterManifest manifest) {
        return manifest.nodes().stream()
                .filter(node -> node.role() != Role.WORKER)
                .toList();
    }

    private List<LocalNode> listWorkers(String jobName) {
        return cluster.readManifest().findNodes(Role.WORKER).stream()
                .filter(worker -> cluster.getJobName(worker).equals(jobName))
                .toList();
    }

    private static void endGracefully(List<LocalNode> nodes) {
        nodes.forEach(node -> node.toProcess().requestExit());
        Polling.waitUntil(EXIT_TIMEOUT, () -> nodes.stream()
                .noneMatch(node -> node.toProcess().isAlive()));
        NodeLauncher.killNodes(nodes);
    }
}
