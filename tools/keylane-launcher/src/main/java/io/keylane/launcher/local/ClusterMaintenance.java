package io.keylane.launcher.local;

import io.keylane.admin.ClusterClient;
import io.keylane.admin.ClusterUnavailableException;
import io.keylane.admin.ExitAction;
import io.keylane.admin.Polling;
import io.keylane.api.JobGraph;
import io.keylane.coordinator.admin.JobState;
import io.keylane.coordinator.admin.StatusResponse;
import io.keylane.launcher.local.ClusterDirectory.FileOperation;
import io.keylane.launcher.process.Jobs;
import io.keylane.launcher.process.Role;
import io.keylane.launcher.process.Settings;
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
import java.util.Map;
import java.util.Objects;

/** Restarts some nodes of a local cluster: to load state before the workers start, or to change what they run. */
public final class ClusterMaintenance {
    /** Longer than a worker waits for its handover, and than a storage node needs to close its store. */
    private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(65);

    private static final Duration ELECTION_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(30);
    private static final String ARGUMENTS_SETTING = WorkerConfiguration.JOB_ARGUMENTS.name();
    private static final String REMOVALS_SETTING = WorkerConfiguration.CONFIRMED_REMOVALS.name();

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
                    List<LocalNode> nodes =
                            manifest.findLiveNodes().isEmpty() ? listStatefulNodes(manifest) : List.of();
                    // Otherwise the command would reach the running original of a copied directory.
                    nodes.forEach(LocalNode::requireFreePorts);
                    return nodes;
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
        cluster.requireSeparateProcesses();
        directory.runWorkerChange(() -> {
            endGracefully(List.of(cluster.readManifest().findNode(nodeName)));
            return cluster.startNode(nodeName, cluster::requireRunning);
        });
    }

    /**
     * Stops a job at a checkpoint and resumes it with other code. A version that cannot read the state is refused while
     * the job still runs. If the new workers complete no checkpoint, the previous version resumes.
     *
     * @param classPath empty to keep it; so is {@code arguments}
     */
    public void upgradeJob(String jobName, List<String> classPath, List<String> arguments, List<String> removals) {
        directory.runWorkerChange(() -> {
            cluster.requireStarted();
            cluster.requireSeparateProcesses();
            Map<String, String> settings =
                    directory.readSettings(cluster.findWorker(jobName).name());
            Version previous = new Version(
                    cluster.readManifest().getClassPath(jobName),
                    Objects.requireNonNull(settings.get(ARGUMENTS_SETTING)),
                    settings.getOrDefault(REMOVALS_SETTING, ""));
            Version next = new Version(
                    classPath.isEmpty() ? previous.classPath() : classPath,
                    arguments.isEmpty()
                            ? previous.arguments()
                            : AdminJson.MAPPER.valueToTree(arguments).toString(),
                    String.join(",", removals));
            if (!classPath.isEmpty()) {
                Jobs.requireJob(getCodeName(jobName), classPath);
            }
            checkVersion(jobName, next);
            ExitAction.runUninterruptibly("the upgrade", () -> replaceWorkers(jobName, previous, next));
            return next;
        });
    }

    /** Throws {@link StartupException} unless {@code version} loads, and can read the stored state. */
    private void checkVersion(String jobName, Version version) {
        Configuration configuration = Settings.validateSettings(
                Map.of(ARGUMENTS_SETTING, version.arguments(), REMOVALS_SETTING, version.removals()));
        JobGraph graph = Jobs.buildGraph(
                getCodeName(jobName),
                configuration.get(WorkerConfiguration.JOB_ARGUMENTS),
                version.classPath(),
                cluster.loadConfiguration(cluster.findWorker(jobName))
                        .get(WorkerConfiguration.SHOW_EXCEPTION_MESSAGES));
        StateFormat.checkUpgrade(
                WorkerConfiguration.confirmRemovals(configuration, graph),
                PinnedScan.describeCheckpoint(cluster.createClient(jobName)));
    }

    private String getCodeName(String jobName) {
        return cluster.loadConfiguration(cluster.findWorker(jobName)).get(WorkerConfiguration.JOB);
    }

    private void replaceWorkers(String jobName, Version previous, Version next) {
        ClusterClient client = cluster.createClient(jobName);
        StatusResponse status = client.getStatus();
        if (status.jobState() == JobState.RUNNING) {
            try {
                client.stopJob(STOP_TIMEOUT);
            } catch (ClusterUnavailableException | StartupException failure) {
                // The job may have stopped nevertheless, and only new worker processes resume it.
                System.err.printf(
                        "The job did not confirm its stop (%s). The new version resumes from the last completed checkpoint.%n",
                        failure.getMessage());
            }
        }
        try {
            switchVersion(jobName, next);
        } catch (StartupException | UncheckedIOException failure) {
            if (isRunningAfterAttempt(jobName, status.attempt())) {
                throw new StartupException(
                        "The new version runs, but not on all workers: %s. \"cluster start-node\" starts a worker again"
                                .formatted(failure.getMessage()),
                        failure);
            }
            resumeAfterFailure(jobName, previous, next);
            throw failure;
        }
    }

    private boolean isRunningAfterAttempt(String jobName, int attempt) {
        try {
            StatusResponse status = cluster.createClient(jobName).getStatus();
            // The leader may not have noticed yet that a worker has exited.
            List<String> liveNames = cluster.readManifest().findLiveNodes().stream()
                    .map(LocalNode::name)
                    .toList();
            return status.jobState() == JobState.RUNNING
                    && status.lastCheckpoint() != null
                    && status.lastCheckpoint().attempt() > attempt
                    && status.workers().stream()
                            .allMatch(worker -> worker.taskCount() == 0 || liveNames.contains(worker.name()));
        } catch (ClusterUnavailableException exception) {
            return false;
        }
    }

    /** Resumes {@code previous}, or {@code next} if that has changed the state so that {@code previous} is refused. */
    private void resumeAfterFailure(String jobName, Version previous, Version next) {
        System.err.println("The new version did not start, so the previous one resumes.");
        if (trySwitchVersion(jobName, previous)) {
            return;
        }
        try {
            checkVersion(jobName, previous);
        } catch (StartupException refusal) {
            System.err.println("The previous version cannot run any more, so the new one starts again.");
            trySwitchVersion(jobName, next);
        } catch (ClusterUnavailableException exception) {
            System.err.println("Cannot check the previous version: " + exception.getMessage());
        }
    }

    private boolean trySwitchVersion(String jobName, Version version) {
        NodeLauncher.killNodes(cluster.listWorkers(jobName));
        try {
            switchVersion(jobName, version);
            return true;
        } catch (StartupException failure) {
            System.err.println("That version did not start either: " + failure.getMessage());
            return false;
        }
    }

    private void switchVersion(String jobName, Version version) {
        endGracefully(cluster.listWorkers(jobName));
        List<LocalNode> workers = directory.runLocked(() -> {
            // A worker that "cluster start-node" has started meanwhile runs the other version.
            List<LocalNode> deadWorkers = NodeLauncher.killNodes(cluster.listWorkers(jobName));
            // After a concurrent "cluster stop", no process may remain.
            cluster.requireStarted();
            for (LocalNode worker : deadWorkers) {
                directory.updateSetting(worker.name(), ARGUMENTS_SETTING, version.arguments());
                directory.updateSetting(worker.name(), REMOVALS_SETTING, version.removals());
            }
            directory.writeManifest(directory.readManifest().withClassPath(jobName, version.classPath()));
            return launcher.launchWithoutRollback(deadWorkers);
        });
        new StartupMonitor(cluster.createClient(jobName), workers).waitForJob();
    }

    /** A worker that {@code cluster start-node} has started meanwhile is killed, or its pid would be overwritten. */
    private List<LocalNode> launchWorkers(String jobName) {
        return launcher.launchNodes(
                () -> NodeLauncher.killNodes(cluster.listWorkers(jobName)),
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

    private static void endGracefully(List<LocalNode> nodes) {
        nodes.forEach(node -> node.toProcess().requestExit());
        Polling.waitUntil(EXIT_TIMEOUT, () -> nodes.stream()
                .noneMatch(node -> node.toProcess().isAlive()));
        NodeLauncher.killNodes(nodes);
    }
}
