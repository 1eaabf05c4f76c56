package io.keylane.benchmark.system;

import io.keylane.admin.ClusterAccess;
import io.keylane.admin.ClusterClient;
import io.keylane.benchmark.job.DependentReadsJob;
import io.keylane.benchmark.job.WideReadsJob;
import io.keylane.benchmark.process.ChildProcess;
import io.keylane.benchmark.process.DiskUsage;
import io.keylane.benchmark.process.MemoryCgroup;
import io.keylane.benchmark.report.Metric;
import io.keylane.benchmark.scenario.Case;
import io.keylane.launcher.local.LocalCluster;
import io.keylane.launcher.local.LocalNode;
import io.keylane.launcher.process.Installation;
import io.keylane.launcher.process.Role;
import io.keylane.protocol.NodeEndpoint;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** A local cluster, started and stopped through the commands of the distribution under test. */
public final class KeylaneSystem implements MeasuredSystem {
    private static final String TENFOLD_REMOTE_LATENCY = "uniform:20ms-100ms,1.2%=uniform:500ms-600ms";
    private static final long MEBIBYTE = 1 << 20;

    /** The JVM of a storage node does not work in less. */
    private static final long MIN_STORAGE_NODE_MEBIBYTES = 512;

    private static final long NON_HEAP_MEBIBYTES = 300;

    private final Path distribution;
    private final String jobName;
    private final KeylaneOptions options;
    private final Deployment deployment;
    private final LocalCluster cluster;

    public KeylaneSystem(Path distribution, String jobName, KeylaneOptions options, Deployment deployment) {
        this.distribution = distribution;
        this.jobName = jobName;
        this.options = options;
        this.deployment = deployment;
        this.cluster = new LocalCluster(new Installation(distribution), deployment.directory());
        deployment.processes().addCleanup(cluster::killCluster);
    }

    @Override
    public void startJob(List<String> arguments) throws InterruptedException {
        launchCluster(arguments).waitForSuccess();
    }

    /**
     * Starts the stopped cluster with an empty page cache, and with all storage nodes in one cgroup whose limit is
     * {@code share} of the bytes in their stores. Returns the stored bytes and the limit.
     */
    public Map<Metric, Double> startWithMemoryLimit(List<String> arguments, double share)
            throws IOException, InterruptedException {
        List<LocalNode> stoppedNodes = findStorageNodes();
        long storedBytes = 0;
        for (LocalNode node : stoppedNodes) {
            storedBytes += DiskUsage.countBytes(Path.of(node.dataDirectory(), "store"));
            // Pages that stay cached would be charged to another cgroup. Only clean pages can be evicted.
            ChildProcess.runUtility(List.of(
                    "find",
                    node.dataDirectory(),
                    "-type",
                    "f",
                    "-exec",
                    "sync",
                    "{}",
                    ";",
                    "-exec",
                    "dd",
                    "if={}",
                    "iflag=nocache",
                    "count=0",
                    "status=none",
                    ";"));
        }
        long nodeMebibytes =
                Math.max(MIN_STORAGE_NODE_MEBIBYTES, (long) (share * storedBytes) / stoppedNodes.size() / MEBIBYTE);
        long limitBytes = nodeMebibytes * MEBIBYTE * stoppedNodes.size();
        MemoryCgroup cgroup = options.createCgroup(deployment.basePort(), limitBytes);
        deployment.processes().addCleanup(cgroup::deleteGroup);

        long heapMebibytes = Math.min(nodeMebibytes * 3 / 4, nodeMebibytes - NON_HEAP_MEBIBYTES);
        List<String> sizedArguments = new ArrayList<>(arguments);
        sizedArguments.addAll(List.of(
                "--set=storage.cache=%dMiB".formatted(heapMebibytes * 3 / 5),
                "--storage-jvm-option=-Xms%dm".formatted(heapMebibytes),
                "--storage-jvm-option=-Xmx%dm".formatted(heapMebibytes),
                "--storage-jvm-option=-Xmn%dm".formatted(Math.min(256, nodeMebibytes / 8))));
        ChildProcess start = launchCluster(sizedArguments);
        // The manifest names a pid as soon as the process exists, before its JVM has touched much memory.
        Set<LocalNode> seenNodes = new HashSet<>(stoppedNodes);
        while (!start.process().waitFor(5, TimeUnit.MILLISECONDS)) {
            for (LocalNode node : findStorageNodes()) {
                if (node.pid() != 0 && seenNodes.add(node)) {
                    cgroup.addProcess(node.pid());
                }
            }
        }
        start.waitForSuccess();
        return Map.of(
                Metric.STORED_MIB,
                (double) storedBytes / MEBIBYTE,
                Metric.STORAGE_MEMORY_PERCENT,
                100.0 * limitBytes / storedBytes);
    }

    /** Takes a last checkpoint and ends all nodes. */
    public void stopJob() throws InterruptedException {
        startCommand("stop", List.of()).waitForSuccess();
    }

    /** A killed worker is started again at once, as a supervisor would. A storage node stays dead or slow. */
    public void injectFault(Case.Fault fault) throws InterruptedException {
        switch (fault) {
            case NONE -> {}
            case STORAGE_KILLED -> cluster.killNode("storage-0");
            case STORAGE_SLOW ->
                startCommand("set-latency", List.of("--node=storage-0", TENFOLD_REMOTE_LATENCY))
                        .waitForSuccess();
            case WORKER_KILLED -> {
                cluster.killNode("worker-0");
                startCommand("start-node", List.of("worker-0")).waitForSuccess();
            }
        }
    }

    @Override
    public Map<String, List<Long>> getProcessIds() {
        return cluster.readManifest().nodes().stream()
                .collect(Collectors.groupingBy(
                        node -> node.role().toString(),
                        LinkedHashMap::new,
                        Collectors.mapping(LocalNode::pid, Collectors.toList())));
    }

    @Override
    public int getTaskCount() {
        return options.workerCount * options.tasksPerWorker;
    }

    @Override
    public Monitor startMonitor() throws IOException {
        // The settings files are not loaded, because another version's distribution may have other settings.
        List<NodeEndpoint> endpoints = cluster.readManifest().findNodes(Role.COORDINATOR).stream()
                .map(node -> new NodeEndpoint(
                        node.name(),
                        node.toAdminAddress().getHostString(),
                        node.toAdminAddress().getPort()))
                .toList();
        var access = new ClusterAccess(deployment.directory().resolve("security"), false, endpoints);
        return new ClusterMonitor(cluster, new ClusterClient(access, null));
    }

    private List<LocalNode> findStorageNodes() {
        return cluster.readManifest().findNodes(Role.STORAGE);
    }

    private ChildProcess launchCluster(List<String> caseArguments) {
        List<String> arguments = new ArrayList<>(List.of("--job=" + jobName, "--base-port=" + deployment.basePort()));
        if (jobName.equals(DependentReadsJob.NAME) || jobName.equals(WideReadsJob.NAME)) {
            arguments.add("--class-path=" + System.getProperty("keylane.benchmark-classes"));
        }
        if (!caseArguments.contains("--latency")) {
            arguments.add("--latency=remote");
        }
        arguments.addAll(caseArguments);
        arguments.addAll(options.formatArguments());
        arguments.add("--");
        arguments.addAll(deployment.jobArguments());
        return startCommand("start", arguments);
    }

    private ChildProcess startCommand(String name, List<String> arguments) {
        List<String> command = new ArrayList<>(List.of(
                distribution.resolve("bin/keylane").toString(), "cluster", name, "--dir=" + deployment.directory()));
        command.addAll(arguments);
        return deployment.processes().startProcess("cluster-" + name, deployment.cores(), command);
    }
}
