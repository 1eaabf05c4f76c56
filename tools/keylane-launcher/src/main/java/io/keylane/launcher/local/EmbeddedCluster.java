package io.keylane.launcher.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keylane.admin.ClusterClient;
import io.keylane.admin.ExitAction;
import io.keylane.admin.Polling;
import io.keylane.engine.keyed.RedactedException;
import io.keylane.launcher.process.Installation;
import io.keylane.launcher.process.ProcessIdentity;
import io.keylane.node.NodeProcess;
import io.keylane.node.NodeRole;
import io.keylane.node.PrivateFiles;
import io.keylane.node.StartupException;
import io.keylane.worker.WorkerRole;
import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;

/**
 * Runs all nodes of a local cluster in this process. The directory has the layout of {@link LocalCluster}, so the other
 * commands work on it, and either kind of cluster resumes the other's data.
 */
public final class EmbeddedCluster {
    /** The nodes share one heap and fail together, and one process needs few shards. */
    public static final Map<String, String> DEFAULT_SETTINGS = Map.of(
            "job.key-groups", "64",
            "storage.cache", "256MiB",
            "storage.log-flush-size", "256MiB",
            "storage.log-retention-size", "64MiB",
            "coordinator.failure-timeout", "10s",
            // A file is one long backlog, so throughput counts for more than the duration of a checkpoint.
            "checkpoint.interval", "100ms",
            "worker.max-drain-time", "1s",
            "worker.warm-up", "0s");

    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(30);
    private static final Executor NEW_THREAD = action -> new Thread(action, "embedded-node").start();

    private final LocalCluster cluster;
    private final ClusterDirectory directory;
    private final List<WorkerRole> workerRoles = new CopyOnWriteArrayList<>();
    private final CompletableFuture<Throwable> nodeFailure = new CompletableFuture<>();

    public EmbeddedCluster(Installation installation, Path directory) {
        this.cluster = new LocalCluster(installation, directory);
        this.directory = new ClusterDirectory(directory);
    }

    /**
     * Returns when the job has finished or stopped. A signal stops the job with a last checkpoint. The process must
     * exit afterwards: the other nodes are left running, and recover from that exit as from any crash.
     *
     * @throws StartupException if the job or a node fails
     */
    public void runJob(ClusterSpec spec) {
        // Each thread of the nodes inherits the class loader that this sets.
        spec.buildGraph();
        Path logFile = directory.getLogFile("run");
        ClusterManifest manifest = directory.runLocked(() -> claimDirectory(spec, logFile));
        redirectErrors(logFile);
        Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> recordFailure(failure));
        startNodes(manifest);
        ClusterClient client = cluster.createClient(cluster.getJobName(cluster.findWorker(null)));
        RunMonitor monitor = new RunMonitor(client, directory.getRoot(), logFile, nodeFailure);
        try (var stop = new ExitAction(() -> {
            monitor.stopJob(STOP_TIMEOUT);
            closeTasks();
        })) {
            try {
                monitor.waitForEnd();
            } finally {
                stop.cancelAction();
                closeTasks();
            }
        }
    }

    /** After a node's failure, its loops may no longer run. */
    private void closeTasks() {
        if (!nodeFailure.isDone()) {
            workerRoles.forEach(WorkerRole::closeTasks);
        }
    }

    private NodeProcess startNode(LocalNode node) {
        NodeRole role = node.role().createNodeRole();
        if (role instanceof WorkerRole workerRole) {
            workerRoles.add(workerRole);
        }
        return NodeProcess.startEmbedded(role, cluster.loadConfiguration(node), this::recordFailure);
    }

    private ClusterManifest claimDirectory(ClusterSpec spec, Path logFile) throws IOException {
        ClusterManifest manifest = cluster.prepareCluster(spec);
        ProcessIdentity process =
                ProcessIdentity.identifyProcess(ProcessHandle.current().pid());
        for (LocalNode node : manifest.nodes()) {
            manifest = manifest.withNode(node.withProcess(process).withLogFile(logFile));
        }
        PrivateFiles.createDirectory(logFile.resolveSibling(""));
        directory.writeManifest(manifest);
        return manifest;
    }

    /** The logger writes to whatever {@code System.err} is at the time. */
    private static void redirectErrors(Path logFile) {
        try {
            System.setErr(new PrintStream(
                    Files.newOutputStream(logFile, StandardOpenOption.CREATE, StandardOpenOption.APPEND), true, UTF_8));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private void startNodes(ClusterManifest manifest) {
        List<CompletableFuture<NodeProcess>> starts = manifest.nodes().stream()
                .map(node -> CompletableFuture.supplyAsync(() -> startNode(node), NEW_THREAD))
                .toList();
        Polling.waitUntil(Duration.ofDays(1), () -> {
            manifest.nodes().forEach(StartupMonitor::requireConnectors);
            return starts.stream().allMatch(CompletableFuture::isDone);
        });
        try {
            starts.forEach(CompletableFuture::join);
        } catch (CompletionException exception) {
            Throwable cause = Objects.requireNonNullElse(exception.getCause(), exception);
            throw cause instanceof StartupException failure
                    ? failure
                    : new StartupException("A node cannot start: " + cause, cause);
        }
    }

    private void recordFailure(Throwable failure) {
        RedactedException.redactException(failure).printStackTrace(System.err);
        nodeFailure.complete(failure);
    }
}
