package io.keylane.launcher.local;

import io.keylane.launcher.process.Jobs;
import io.keylane.launcher.process.ProcessIdentity;
import io.keylane.launcher.process.Role;
import io.keylane.launcher.process.Settings;
import io.keylane.node.StartupException;
import io.keylane.node.admin.AdminJson;
import io.keylane.worker.WorkerConfiguration;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Adds nodes to a running local cluster, and removes them. */
public final class ClusterResizer {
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
        return addNodes(template, count, checkSettings(settings), UnaryOperator.identity(), nodes -> new StartupMonitor(
                        cluster.createClient(null), nodes)
                .waitForNodes());
    }

    /** Starts workers like the first one of the job, and returns when they have joined. */
    public List<LocalNode> addWorkers(@Nullable String jobName, int count, Map<String, String> settings) {
        return directory.runWorkerChange(() -> {
            LocalNode template = cluster.findWorker(jobName);
            return addWorkers(
                    cluster.getJobName(template), template, count, checkSettings(settings), UnaryOperator.identity());
        });
    }

    /**
     * Starts the first workers of a further job, or resumes it, and returns when it runs. They replace its dead workers,
     * which may have another version.
     */
    public List<LocalNode> addJob(String jobName, JobSpec spec) {
        return directory.runWorkerChange(() -> replaceDeadWorkers(jobName, spec));
    }

    private List<LocalNode> replaceDeadWorkers(String jobName, JobSpec spec) {
        ClusterManifest previous = cluster.readManifest();
        List<String> classPath = selectClassPath(previous, jobName, spec);
        Jobs.buildGraph(
                spec.jobName(),
                spec.jobArguments(),
                classPath,
                WorkerConfiguration.showsExceptionMessages(spec.settings()));
        List<LocalNode> deadWorkers = listDeadWorkers(jobName);
        Map<String, String> settings = new HashMap<>(
                Map.of("worker.tasks", Integer.toString(spec.tasksPerWorker()), "worker.confirmed-removals", ""));
        settings.putAll(checkSettings(spec.settings()));
        settings.put("worker.job", spec.jobName());
        settings.put("worker.job-name", jobName);
        settings.put(
                "worker.job-arguments",
                AdminJson.MAPPER.valueToTree(spec.jobArguments()).toString());
        List<LocalNode> workers;
        try {
            workers = addWorkers(
                    jobName,
                    previous.findNodes(Role.WORKER).get(0),
                    spec.workerCount(),
                    settings,
                    manifest -> manifest.withoutNodes(listDeadWorkers(jobName)).withClassPath(jobName, classPath));
        } catch (StartupException exception) {
            restoreJob(jobName, previous, deadWorkers);
            throw exception;
        }
        directory.runLocked(() -> deleteDataDirectories(deadWorkers));
        return workers;
    }

    /** Without {@code --class-path}, a job keeps the one that it last ran, and a new job gets that of the first job. */
    private List<String> selectClassPath(ClusterManifest manifest, String jobName, JobSpec spec) {
        if (!spec.jobClassPath().isEmpty()) {
            return spec.jobClassPath();
        }
        String firstJobName = cluster.getJobName(manifest.findNodes(Role.WORKER).get(0));
        List<String> classPath = manifest.classPathsByJob().getOrDefault(jobName, manifest.getClassPath(firstJobName));
        // If an entry has been deleted, the version in jobs/ would run instead.
        return Jobs.resolveClassPath(classPath);
    }

    /** Returns all workers of a job, and throws if one of them is alive. */
    private List<LocalNode> listDeadWorkers(String jobName) {
        List<LocalNode> workers = cluster.listWorkers(jobName);
        if (workers.stream().anyMatch(worker -> worker.toProcess().isAlive())) {
            throw new StartupException("Job '%s' is already running. Choose another --name, or use \"cluster add-node\""
                    .formatted(jobName));
        }
        return workers;
    }

    private void restoreJob(String jobName, ClusterManifest previous, List<LocalNode> workers) {
        directory.runLocked(() -> {
            ClusterManifest current = directory.readManifest();
            if (cluster.listWorkers(jobName).isEmpty()) {
                directory.writeManifest(current.withNodes(Stream.concat(current.nodes().stream(), workers.stream())
                                .toList())
                        .withClassPath(jobName, previous.classPathsByJob().get(jobName)));
            }
            return workers;
        });
    }

    /** Ends the node with SIGTERM, at which a worker hands its tasks over, and deletes its data directory. */
    public void removeNode(String nodeName) {
        cluster.requireSeparateProcesses();
        if (cluster.readManifest().findNode(nodeName).role() != Role.WORKER) {
            endAndDeleteNode(nodeName);
            return;
        }
        directory.runWorkerChange(() -> {
            if (cluster.readManifest().findNodes(Role.WORKER).size() == 1) {
                throw new StartupException("%s is the last worker; use \"cluster stop\"".formatted(nodeName));
            }
            cluster.saveJobSettings(cluster.readManifest().findNode(nodeName));
            return endAndDeleteNode(nodeName);
        });
    }

    /** Returns whether some of the node's files are behind a symbolic link, which {@link #removeNode} does not follow. */
    public boolean hasLinkedData(String nodeName) throws IOException {
        Path dataDirectory = directory.getDataDirectory(nodeName);
        if (Files.notExists(dataDirectory, LinkOption.NOFOLLOW_LINKS)) {
            return false;
        }
        try (Stream<Path> paths = Files.walk(dataDirectory)) {
            return paths.anyMatch(Files::isSymbolicLink);
        }
    }

    private List<LocalNode> endAndDeleteNode(String nodeName) {
        ProcessIdentity process = cluster.readManifest().findNode(nodeName).toProcess();
        process.requestExit();
        process.waitForExit(NodeLauncher.WORKER_EXIT_TIMEOUT);
        return directory.runLocked(() -> {
            ClusterManifest current = directory.readManifest();
            // "cluster start-node" may have started another process meanwhile.
            List<LocalNode> nodes = NodeLauncher.killNodes(List.of(current.findNode(nodeName)));
            directory.writeManifest(current.withoutNodes(nodes));
            return deleteDataDirectories(nodes);
        });
    }

    private List<LocalNode> deleteDataDirectories(List<LocalNode> nodes) throws IOException {
        for (LocalNode node : nodes) {
            ClusterDirectory.deleteRecursively(directory.getDataDirectory(node.name()));
        }
        return nodes;
    }

    private List<LocalNode> addWorkers(
            String jobName,
            LocalNode template,
            int count,
            Map<String, String> settings,
            UnaryOperator<ClusterManifest> manifestChange) {
        return addNodes(template, count, settings, manifestChange, nodes -> new StartupMonitor(
                        cluster.createClient(jobName), nodes)
                .waitForJob());
    }

    /**
     * Workers that do not start leave {@code cluster.json} again. A storage node stays, since it may hold shards.
     *
     * @param manifestChange is written together with the new nodes
     */
    private List<LocalNode> addNodes(
            LocalNode template,
            int count,
            Map<String, String> overrides,
            UnaryOperator<ClusterManifest> manifestChange,
            Consumer<List<LocalNode>> startupWait) {
        ClusterSpec.requireAtLeast("--count", count, 1);
        List<LocalNode> addedNodes = new ArrayList<>();
        try {
            return launcher.launchNodes(
                    () -> {
                        cluster.requireStarted();
                        addedNodes.addAll(prepareNodes(template, count, overrides, manifestChange));
                        return addedNodes;
                    },
                    startupWait);
        } catch (StartupException exception) {
            addedNodes.stream()
                    .filter(node -> node.role() == Role.WORKER)
                    .forEach(node -> endAndDeleteNode(node.name()));
            throw exception;
        }
    }

    private List<LocalNode> prepareNodes(
            LocalNode template, int count, Map<String, String> overrides, UnaryOperator<ClusterManifest> manifestChange)
            throws IOException {
        ClusterManifest manifest = directory.readManifest();
        ClusterManifest changed = manifestChange.apply(manifest);
        List<LocalNode> nodes = ClusterPlan.findFreeIndexes(directory, template.role(), manifest.nodes())
                .limit(count)
                .mapToObj(index -> ClusterPlan.createNode(
                        directory, template.role(), index, manifest.basePort(), template.jvmOptions()))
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
        directory.writeManifest(changed.withNodes(
                Stream.concat(changed.nodes().stream(), nodes.stream()).toList()));
        return nodes;
    }

    private static Map<String, String> checkSettings(Map<String, String> settings) {
        ClusterPlan.requireNotDerived(settings, DERIVED_SETTING_NAMES);
        return settings;
    }
}
