package io.keylane.launcher.local;

import io.keylane.admin.ClusterAccess;
import io.keylane.admin.ClusterClient;
import io.keylane.admin.ExitAction;
import io.keylane.admin.Polling;
import io.keylane.launcher.process.DetachedProcess;
import io.keylane.launcher.process.Installation;
import io.keylane.launcher.process.NodeConfiguration;
import io.keylane.launcher.process.ProcessIdentity;
import io.keylane.launcher.process.Role;
import io.keylane.node.PrivateFiles;
import io.keylane.node.StartupException;
import io.keylane.worker.WorkerConfiguration;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Creates and ends node processes. Each process that it creates is recorded in {@code cluster.json} or killed. */
final class NodeLauncher {
    static final Duration GRACEFUL_EXIT_TIMEOUT = Duration.ofSeconds(5);

    /** Longer than a worker waits for its handover and for the closing of its functions. */
    static final Duration WORKER_EXIT_TIMEOUT = Duration.ofSeconds(25);

    private static final Duration FORCED_EXIT_TIMEOUT = Duration.ofSeconds(60);
    private static final int MAX_STARTING_NODE_COUNT = 12;

    private final Installation installation;
    private final ClusterDirectory directory;

    NodeLauncher(Installation installation, ClusterDirectory directory) {
        this.installation = installation;
        this.directory = directory;
    }

    /**
     * Launches the nodes that {@code preparation} returns under the directory's lock, then passes them to
     * {@code startupWait}. If that throws, or a signal ends this JVM first, they are killed.
     */
    List<LocalNode> launchNodes(
            ClusterDirectory.FileOperation<List<LocalNode>> preparation, Consumer<List<LocalNode>> startupWait) {
        return launchWithRollback(preparation, startupWait, false);
    }

    /** Like {@link #launchNodes}, but also ends the nodes after {@code action}, except those that another command has adopted. The last of several such commands ends the nodes of all. */
    void launchTemporaryNodes(
            ClusterDirectory.FileOperation<List<LocalNode>> preparation, Consumer<List<LocalNode>> action) {
        launchWithRollback(preparation, action, true);
    }

    /** Launches nodes that keep running whatever happens to this JVM. Requires the directory's lock. */
    List<LocalNode> launchWithoutRollback(List<LocalNode> nodes) throws IOException {
        List<LocalNode> launchedNodes = new ArrayList<>();
        for (LocalNode node : nodes) {
            launchedNodes.add(launchNode(node));
            waitForStartSlot(launchedNodes);
        }
        return launchedNodes;
    }

    private List<LocalNode> launchWithRollback(
            ClusterDirectory.FileOperation<List<LocalNode>> preparation,
            Consumer<List<LocalNode>> startupWait,
            boolean isTemporary) {
        List<LocalNode> launchedNodes = new ArrayList<>();
        var user = new TemporaryNodeUser(directory);
        try (var rollback = new ExitAction(
                () -> directory.runLocked(() -> isTemporary ? endUnusedNodes(user) : killNodes(launchedNodes)))) {
            directory.runLocked(() -> {
                if (isTemporary) {
                    user.registerUser();
                }
                for (LocalNode node : preparation.runOperation()) {
                    if (!rollback.isPending()) {
                        throw new StartupException("The start was interrupted");
                    }
                    launchedNodes.add(launchNode(node));
                    directory.setTemporary(node, isTemporary);
                    waitForStartSlot(launchedNodes);
                }
                return launchedNodes;
            });
            startupWait.accept(launchedNodes);
            if (!isTemporary) {
                rollback.cancelAction();
            }
        }
        return launchedNodes;
    }

    private List<LocalNode> endUnusedNodes(TemporaryNodeUser user) throws IOException {
        return user.unregisterUser()
                ? endNodes(directory.readManifest().findLiveNodes().stream()
                        .filter(directory::isTemporary)
                        .toList())
                : List.of();
    }

    /** Sends SIGTERM, and then SIGKILL to the nodes that remain, such as paused ones. */
    static List<LocalNode> endNodes(List<LocalNode> nodes) {
        nodes.forEach(node -> node.toProcess().requestExit());
        Polling.waitUntil(GRACEFUL_EXIT_TIMEOUT, () -> nodes.stream()
                .noneMatch(node -> node.toProcess().isAlive()));
        Polling.waitUntil(WORKER_EXIT_TIMEOUT.minus(GRACEFUL_EXIT_TIMEOUT), () -> nodes.stream()
                .noneMatch(
                        node -> node.role() == Role.WORKER && node.toProcess().isAlive()));
        return killNodes(nodes);
    }

    static List<LocalNode> killNodes(List<LocalNode> nodes) {
        nodes.forEach(node -> node.toProcess().killProcess());
        for (LocalNode node : nodes) {
            if (!node.toProcess().waitForExit(FORCED_EXIT_TIMEOUT)) {
                throw new StartupException(
                        "%s with pid=%d did not end after SIGKILL".formatted(node.name(), node.pid()));
            }
        }
        return nodes;
    }

    /** Bounds the JVMs that start at once. With many per core, their checks of the brokers would time out. */
    private void waitForStartSlot(List<LocalNode> launchedNodes) {
        int oldestIndex = launchedNodes.size() - MAX_STARTING_NODE_COUNT;
        if (oldestIndex >= 0) {
            LocalNode oldest = launchedNodes.get(oldestIndex);
            ClusterClient client = new ClusterClient(
                    ClusterAccess.fromConfiguration(
                            directory.describeNode(oldest).loadConfiguration()),
                    null);
            new StartupMonitor(client, List.of(oldest)).waitForNodes();
        }
    }

    private LocalNode launchNode(LocalNode node) throws IOException {
        Path logFile = directory.getLogFile(node.name());
        PrivateFiles.createDirectory(logFile.resolveSibling(""));
        // A killed JVM leaves the native libraries that it extracted.
        Path temporaryDirectory = directory.getTemporaryDirectory(node.name());
        ClusterDirectory.deleteRecursively(temporaryDirectory);
        PrivateFiles.createDirectory(temporaryDirectory);
        List<String> jvmOptions = new ArrayList<>(List.of(
                "-Djava.io.tmpdir=" + temporaryDirectory,
                "-XX:ErrorFile=" + logFile.resolveSibling(node.name() + "-crash-%p.log")));
        jvmOptions.addAll(node.jvmOptions());

        ClusterManifest manifest = directory.readManifest();
        directory.relocateSettings(manifest.nodes());
        NodeConfiguration configuration = directory.describeNode(node);
        List<String> classPath = node.role() == Role.WORKER
                ? manifest.getClassPath(WorkerConfiguration.getJobName(configuration.loadConfiguration()))
                : List.of();
        List<String> command =
                installation.createNodeCommand(configuration, manifest.nodes().size(), jvmOptions, classPath);
        // A deleted working directory holds no file of the job, so it need not prevent the start.
        Path workingDirectory = Path.of(manifest.workingDirectory());
        Process process = DetachedProcess.startProcess(
                command, Files.isDirectory(workingDirectory) ? workingDirectory : directory.getRoot(), logFile);
        LocalNode launchedNode = node.withProcess(ProcessIdentity.identifyProcess(process.pid()));
        try {
            directory.writeManifest(manifest.withNode(launchedNode));
        } catch (IOException exception) {
            process.destroyForcibly();
            throw exception;
        }
        return launchedNode;
    }
}
