package io.keylane.launcher.local;

import io.keylane.admin.ClusterAccess;
import io.keylane.admin.ClusterClient;
import io.keylane.admin.ClusterUnavailableException;
import io.keylane.admin.Polling;
import io.keylane.coordinator.admin.JobState;
import io.keylane.coordinator.admin.SavepointLocation;
import io.keylane.launcher.process.Installation;
import io.keylane.launcher.process.Role;
import io.keylane.launcher.process.Settings;
import io.keylane.node.StartupException;
import io.keylane.node.config.Configuration;
import io.keylane.node.security.ClusterAuthority;
import io.keylane.worker.WorkerConfiguration;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Starts and stops the processes of a local cluster. All its state is in the cluster's directory, so any number of
 * commands, in any processes, can operate on one cluster. Thread-safe.
 */
public final class LocalCluster {

    private final NodeLauncher launcher;
    private final ClusterDirectory directory;

    public LocalCluster(Installation installation, Path directory) {
        this.directory = new ClusterDirectory(directory);
        this.launcher = new NodeLauncher(installation, this.directory);
    }

    ClusterDirectory getDirectory() {
        return directory;
    }

    public ClusterManifest readManifest() {
        return directory.readManifest();
    }

    /** Returns whether {@code access} is that of a local cluster, and {@code savepoint} may have been written under another path of its directory. */
    public static boolean mayBeFromOtherPath(
            ClusterAccess access, SavepointLocation savepoint, long creationEpochMillis) {
        var owner =
                new ClusterDirectory(access.securityDirectory().toAbsolutePath().resolveSibling(""));
        return owner.hasManifest() && owner.mayBeOtherPath(savepoint.securityDirectory(), creationEpochMillis);
    }

    /** Returns the settings that tools need to reach the cluster and to load its job. */
    public Configuration loadConfiguration() {
        return loadConfiguration(readManifest().nodes().get(0));
    }

    public Configuration loadConfiguration(LocalNode node) {
        return directory.describeNode(node).loadConfiguration();
    }

    /** Returns the settings of a job's workers, or those of its last one if it has none. {@code jobName} is as for {@link #findWorker}. */
    public Configuration loadJobConfiguration(@Nullable String jobName) {
        try {
            Map<String, String> settings =
                    jobName != null && listWorkers(jobName).isEmpty() ? directory.findJobSettings(jobName) : null;
            if (settings == null) {
                return loadConfiguration(findWorker(jobName));
            }
            // The ports and the directory may have changed since.
            Map<String, String> current =
                    directory.readSettings(readManifest().nodes().get(0).name());
            current.keySet().retainAll(List.of("cluster.coordinators", "cluster.security-directory"));
            settings.putAll(current);
            return Settings.validateSettings(settings);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Returns the first worker of a job, whose workers all have the same version. {@code jobName} may be null if all workers run the same one. */
    public LocalNode findWorker(@Nullable String jobName) {
        Map<String, LocalNode> workersByJob = new TreeMap<>();
        readManifest().findNodes(Role.WORKER).forEach(node -> workersByJob.putIfAbsent(getJobName(node), node));
        LocalNode worker = workersByJob.get(
                jobName == null && workersByJob.size() == 1
                        ? workersByJob.keySet().iterator().next()
                        : Objects.requireNonNullElse(jobName, ""));
        if (worker == null) {
            throw new StartupException("--job='%s' must be one of %s"
                    .formatted(Objects.requireNonNullElse(jobName, ""), workersByJob.keySet()));
        }
        return worker;
    }

    List<LocalNode> listWorkers(String jobName) {
        return readManifest().findNodes(Role.WORKER).stream()
                .filter(worker -> getJobName(worker).equals(jobName))
                .toList();
    }

    /** Refuses to end single nodes of {@code keylane run}, since that would end all. */
    void requireSeparateProcesses() {
        List<LocalNode> liveNodes = readManifest().findLiveNodes();
        if (liveNodes.stream().map(LocalNode::pid).distinct().count() < liveNodes.size()) {
            throw new StartupException(
                    "The nodes in %s share the process of \"keylane run\". End that command, and run it again"
                            .formatted(directory.getRoot()));
        }
    }

    public ClusterResizer createResizer() {
        return new ClusterResizer(this, directory, launcher);
    }

    public ClusterMaintenance createMaintenance() {
        return new ClusterMaintenance(this, directory, launcher);
    }

    public String getJobName(LocalNode worker) {
        return WorkerConfiguration.getJobName(loadConfiguration(worker));
    }

    /** {@code jobName} may be null if the cluster has one job. */
    public ClusterClient createClient(@Nullable String jobName) {
        return new ClusterClient(ClusterAccess.fromConfiguration(loadConfiguration()), jobName);
    }

    /** Fails at once if no node runs, where a request would fail only after its retries. */
    public void requireRunning() {
        if (readManifest().findLiveNodes().isEmpty()) {
            throw new ClusterUnavailableException("The cluster in %s is not running".formatted(directory.getRoot()));
        }
    }

    /** Returns whether nodes run, and none of them only for a command on the stored state. */
    public boolean isStarted() {
        directory.requireManifest();
        return directory.runLocked(() -> !readManifest().findLiveNodes().isEmpty() && !hasTemporaryNodes());
    }

    private boolean hasTemporaryNodes() {
        return readManifest().findLiveNodes().stream().anyMatch(directory::isTemporary);
    }

    /** Like {@link #requireRunning}, but also refuses nodes that end with the command that has started them. */
    void requireStarted() {
        requireRunning();
        if (hasTemporaryNodes()) {
            throw new ClusterUnavailableException(
                    "The cluster in %s is stopped, and its nodes run only for a command on its stored state. Run \"cluster start\" first"
                            .formatted(directory.getRoot()));
        }
    }

    /** Creates or resumes the cluster and returns when its job runs. A failure or SIGINT leaves no process. */
    public void startCluster(ClusterSpec spec) {
        startCluster(spec, node -> Map.of());
    }

    /** {@code nodeSettings} returns the settings in which a node differs from {@code spec}. */
    public void startCluster(ClusterSpec spec, Function<LocalNode, Map<String, String>> nodeSettings) {
        spec.buildGraph();
        launcher.launchNodes(
                () -> {
                    List<LocalNode> nodes = prepareCluster(spec).nodes();
                    for (LocalNode node : nodes) {
                        for (var setting : nodeSettings.apply(node).entrySet()) {
                            directory.updateSetting(node.name(), setting.getKey(), setting.getValue());
                        }
                    }
                    return nodes;
                },
                nodes -> new StartupMonitor(createClient(getJobName(findWorker(null))), nodes).waitForNewJob());
    }

    /** Starts a dead node on whatever its data directory holds, and returns when it answers admin requests. */
    public LocalNode startNode(String nodeName) {
        return startNode(nodeName, () -> {});
    }

    /** {@code precondition} runs under the directory's lock, which a concurrent {@link #stopCluster} holds until all nodes have ended. */
    LocalNode startNode(String nodeName, Runnable precondition) {
        directory.requireManifest();
        launcher.launchNodes(
                () -> {
                    precondition.run();
                    return adoptTemporaryNode(nodeName) ? List.of() : List.of(findDeadNode(nodeName));
                },
                nodes -> new StartupMonitor(
                                createClient(null), List.of(readManifest().findNode(nodeName)))
                        .waitForNodes());
        return readManifest().findNode(nodeName);
    }

    /** Ends a node with SIGKILL, and returns when its process has ended. */
    public void killNode(String nodeName) {
        NodeLauncher.killNodes(List.of(readManifest().findNode(nodeName)));
    }

    /** Ends all nodes with SIGKILL. */
    public void killCluster() {
        if (directory.hasManifest()) {
            directory.runLocked(() -> NodeLauncher.killNodes(readManifest().nodes()));
        }
    }

    /**
     * Sets the injected latency of one storage node, or of all if {@code nodeName} is null. It also holds after
     * {@link #startNode}.
     */
    public void setLatency(@Nullable String nodeName, String latency) {
        ClusterManifest manifest = readManifest();
        List<LocalNode> nodes =
                nodeName == null ? manifest.findNodes(Role.STORAGE) : List.of(manifest.findNode(nodeName));
        if (nodes.get(0).role() != Role.STORAGE) {
            throw new StartupException("--node=%s must be a storage node".formatted(nodeName));
        }
        Settings.validateSettings(Map.of("storage.latency", latency));
        directory.runLocked(() -> {
            for (LocalNode node : nodes) {
                directory.updateSetting(node.name(), "storage.latency", latency);
            }
            return nodes;
        });
        ClusterClient client = createClient(null);
        List<String> failures = new ArrayList<>();
        // The original of a copied directory may run on the port of a dead node. One that starts now has the new
        // setting.
        List<String> names = nodes.stream().map(LocalNode::name).toList();
        for (LocalNode node : readManifest().findLiveNodes().stream()
                .filter(live -> names.contains(live.name()))
                .toList()) {
            try {
                client.callNode("POST", node.toAdminTarget(), "/latency", Map.of("spec", latency));
            } catch (ClusterUnavailableException exception) {
                if (node.toProcess().isAlive()) {
                    failures.add(node.name() + ": " + exception.getMessage());
                }
            }
        }
        if (!failures.isEmpty()) {
            throw new ClusterUnavailableException("The latency is unchanged on " + String.join("; ", failures));
        }
    }

    /**
     * How a cluster ended.
     *
     * @param lastCheckpoint null if it took no last checkpoint, for {@code reason}
     * @param hasInterruptedJob whether a job that may have been running ended without one
     */
    public record StopResult(@Nullable String lastCheckpoint, String reason, boolean hasInterruptedJob) {}

    /** Tries to take and publish a last checkpoint within {@code timeout}, then ends all nodes in any case. */
    public StopResult stopCluster(Duration timeout) {
        ClusterManifest manifest = readManifest();
        try {
            return stopJob(manifest, timeout);
        } finally {
            directory.runLocked(() -> NodeLauncher.endNodes(readManifest().findLiveNodes()));
        }
    }

    private StopResult stopJob(ClusterManifest manifest, Duration timeout) {
        List<LocalNode> liveNodes = manifest.findLiveNodes();
        for (Role role : Role.values()) {
            long liveCount =
                    liveNodes.stream().filter(node -> node.role() == role).count();
            if (liveCount < (role == Role.WORKER ? 1 : 2)) {
                return new StopResult(
                        null, "%d %s nodes were running".formatted(liveCount, role), mayHaveRunningJob(liveNodes));
            }
        }
        try {
            List<String> jobNames = liveNodes.stream()
                    .filter(node -> node.role() == Role.WORKER)
                    .map(this::getJobName)
                    .distinct()
                    .toList();
            List<CompletableFuture<String>> stops = jobNames.stream()
                    .map(name -> CompletableFuture.supplyAsync(
                            () -> createClient(name).stopJob(timeout).lastCheckpoint()
                                    + (jobNames.size() > 1 ? " of " + name : ""),
                            action -> new Thread(action, "stop-" + name).start()))
                    .toList();
            // One job's failure does not cut the last checkpoint of another short.
            CompletableFuture.allOf(stops.toArray(CompletableFuture[]::new)).join();
            List<String> unstoppedNames = manifest.findNodes(Role.WORKER).stream()
                    .map(this::getJobName)
                    .filter(name -> !jobNames.contains(name))
                    .distinct()
                    .toList();
            if (!unstoppedNames.isEmpty() && mayHaveRunningJob(liveNodes, unstoppedNames::contains)) {
                return new StopResult(
                        null,
                        "no worker of jobs=%s was running; jobs=%s stopped at a checkpoint"
                                .formatted(unstoppedNames, jobNames),
                        true);
            }
            return new StopResult(
                    stops.stream().map(CompletableFuture::join).collect(Collectors.joining(", ")), "", false);
        } catch (CompletionException exception) {
            return new StopResult(
                    null,
                    String.valueOf(Objects.requireNonNullElse(exception.getCause(), exception)
                            .getMessage()),
                    mayHaveRunningJob(liveNodes));
        }
    }

    private boolean mayHaveRunningJob(List<LocalNode> liveNodes) {
        return mayHaveRunningJob(liveNodes, name -> true);
    }

    private boolean mayHaveRunningJob(List<LocalNode> liveNodes, Predicate<String> isSelectedJob) {
        if (liveNodes.stream().filter(node -> node.role() == Role.COORDINATOR).count() < 2) {
            return !liveNodes.isEmpty();
        }
        Set<JobState> haltedStates = Set.of(JobState.STOPPED, JobState.FAILED, JobState.FINISHED);
        try {
            var cluster = createClient(null).describeCluster();
            return (cluster.jobs().isEmpty() && cluster.mayHaveUnknownShards())
                    || !cluster.jobs().stream()
                            .filter(job -> isSelectedJob.test(job.name()))
                            .allMatch(job -> haltedStates.contains(job.jobState()));
        } catch (ClusterUnavailableException exception) {
            return true;
        }
    }

    /** Validates everything that can be validated without a node, then writes the cluster's files. */
    ClusterManifest prepareCluster(ClusterSpec spec) throws IOException {
        ClusterManifest previous = directory.hasManifest() ? readManifest() : null;
        if (previous != null) {
            NodeLauncher.endNodes(previous.findLiveNodes().stream()
                    .filter(directory::isTemporary)
                    .toList());
        }
        if (previous != null
                && !Polling.waitUntil(NodeLauncher.GRACEFUL_EXIT_TIMEOUT, () -> previous.findLiveNodes()
                        .isEmpty())) {
            throw new StartupException("The cluster in %s still has the running nodes %s; run \"cluster stop\" first"
                    .formatted(
                            directory.getRoot(),
                            previous.findLiveNodes().stream()
                                    .map(LocalNode::name)
                                    .toList()));
        }
        ClusterPlan plan = new ClusterPlan(directory, spec, previous);
        ClusterManifest manifest = plan.getManifest();
        for (LocalNode node : manifest.nodes()) {
            directory.setTemporary(node, false);
            Settings.validateSettings(plan.createSettings(node));
            node.requireFreePorts();
        }
        if (!ClusterAuthority.isInitialized(directory.getSecurityDirectory())) {
            ClusterAuthority.createCluster(directory.getSecurityDirectory());
        }
        if (previous != null) {
            for (LocalNode worker : previous.findNodes(Role.WORKER)) {
                saveJobSettings(worker);
            }
        }
        for (LocalNode node : manifest.nodes()) {
            directory.writeSettings(node.name(), plan.createSettings(node));
        }
        directory.writeManifest(manifest);
        return manifest;
    }

    /** Precedes the removal of {@code worker} from the manifest. Invalid settings, as after an edit, must not prevent that. */
    void saveJobSettings(LocalNode worker) throws IOException {
        try {
            directory.saveJobSettings(getJobName(worker), worker);
        } catch (StartupException invalidSettings) {
            System.err.printf("The settings of %s are not kept: %s%n", worker.name(), invalidSettings.getMessage());
        }
    }

    /** Returns whether a command on the stored state had started the node, which now outlives that command. */
    boolean adoptTemporaryNode(String nodeName) throws IOException {
        LocalNode node = readManifest().findNode(nodeName);
        boolean isAdopted = (directory.isTemporary(node) || directory.isRetained(node))
                && node.toProcess().isAlive();
        directory.setTemporary(node, false);
        if (node.role() == Role.WORKER) {
            // A worker makes a job run, which needs the other nodes beyond the end of any command.
            for (LocalNode other : readManifest().nodes()) {
                directory.retainIfTemporary(other);
            }
        }
        return isAdopted;
    }

    private LocalNode findDeadNode(String nodeName) {
        LocalNode node = readManifest().findNode(nodeName);
        // A process that has just received a signal takes some time to end.
        if (!node.toProcess().waitForExit(NodeLauncher.GRACEFUL_EXIT_TIMEOUT)) {
            throw new StartupException("%s is already running with pid=%d".formatted(nodeName, node.pid()));
        }
        node.requireFreePorts();
        return node;
    }
}
