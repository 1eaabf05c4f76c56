package io.keylane.benchmark.system;

import io.keylane.admin.ClusterAccess;
import io.keylane.admin.ClusterClient;
import io.keylane.benchmark.lookup.LookupLoad;
import io.keylane.benchmark.process.ChildProcess;
import io.keylane.benchmark.process.CoreSet;
import io.keylane.benchmark.process.MemoryCgroup;
import io.keylane.benchmark.report.Metric;
import io.keylane.benchmark.scenario.Case;
import io.keylane.launcher.local.ClusterDirectory;
import io.keylane.launcher.local.LocalCluster;
import io.keylane.launcher.local.LocalNode;
import io.keylane.launcher.process.Installation;
import io.keylane.launcher.process.Role;
import io.keylane.protocol.NodeEndpoint;
import io.keylane.storage.StorageMemory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** A local cluster, started and stopped through the commands of the distribution under test. */
public final class KeylaneSystem implements MeasuredSystem {
    private static final String TENFOLD_REMOTE_LATENCY = "uniform:20ms-100ms,1.2%=uniform:500ms-600ms";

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
     * Restarts each storage node in a cgroup of its own, with default settings. Its limit is the resident size of an empty
     * node, and an equal part of {@code stateMemoryBytes}.
     */
    public void limitStorageMemory(long stateMemoryBytes) throws IOException, InterruptedException {
        List<LocalNode> nodes = cluster.readManifest().findNodes(Role.STORAGE);
        for (LocalNode node : nodes) {
            MemoryCgroup cgroup = options.createCgroup(
                    node.toAdminAddress().getPort(), StorageMemory.EMPTY_NODE_BYTES + stateMemoryBytes / nodes.size());
            deployment.processes().addCleanup(cgroup::deleteGroup);
            cluster.killNode(node.name());
            List<String> command = cgroup.wrapCommand(createCommand("start-node", List.of(node.name())));
            deployment
                    .processes()
                    .startProcess("cluster-start-node", deployment.cores(), command)
                    .waitForSuccess();
        }
    }

    /** Starts a gateway on the system's cores, and on {@code clientCores} the {@link LookupLoad} of the next measured phase. */
    public ChildProcess startLookups(CoreSet clientCores, String bootstrapServers) {
        ChildProcess gateway = deployment
                .processes()
                .startProcess(
                        "gateway",
                        deployment.cores(),
                        List.of(
                                distribution.resolve("bin/keylane").toString(),
                                "gateway",
                                "--dir=" + deployment.directory()));
        String readyLine = gateway.waitForReportLine();
        // Only the verification needs the large heap.
        return deployment
                .processes()
                .startProcess(
                        "lookups",
                        clientCores,
                        List.of(
                                Path.of(System.getProperty("java.home"), "bin/java")
                                        .toString(),
                                "-XX:+UseSerialGC",
                                "-Xms1g",
                                "-Xmx8g",
                                "-Xmn512m",
                                "-XX:MaxTenuringThreshold=1",
                                "-Dkeylane.home=" + distribution,
                                "-Dorg.slf4j.simpleLogger.defaultLogLevel=error",
                                "-cp",
                                System.getProperty("java.class.path"),
                                LookupLoad.class.getName(),
                                deployment.directory().toString(),
                                bootstrapServers,
                                Long.toString(gateway.process().pid()),
                                readyLine));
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
    public int getTaskCount() throws IOException {
        return cluster.readManifest().findNodes(Role.WORKER).size() * Integer.parseInt(readSetting("worker.tasks"));
    }

    /** Returns the unparsed value, or an empty string, because another version's distribution may have other settings. */
    private String readSetting(String name) throws IOException {
        return new ClusterDirectory(deployment.directory())
                .readSettings("worker-0")
                .getOrDefault(name, "");
    }

    @Override
    public Monitor startMonitor() throws IOException {
        if (options.skipsClusterMetrics) {
            return new Monitor() {
                @Override
                public void takeSample() {}

                @Override
                public Map<Metric, Double> computeFigures(long eventCount) {
                    return Map.of();
                }
            };
        }
        List<NodeEndpoint> endpoints = cluster.readManifest().findNodes(Role.COORDINATOR).stream()
                .map(node -> new NodeEndpoint(
                        node.name(),
                        node.toAdminAddress().getHostString(),
                        node.toAdminAddress().getPort()))
                .toList();
        var access = new ClusterAccess(
                deployment.directory().resolve("security"),
                Boolean.parseBoolean(readSetting("cluster.tls")),
                endpoints);
        return new ClusterMonitor(cluster, new ClusterClient(access, null));
    }

    private ChildProcess launchCluster(List<String> caseArguments) {
        List<String> arguments = new ArrayList<>(List.of("--job=" + jobName, "--base-port=" + deployment.basePort()));
        if (!jobName.equals(Case.DEFAULT_JOB_NAME)) {
            arguments.add("--class-path=" + System.getProperty("keylane.benchmark-classes"));
        }
        if (!caseArguments.contains("--latency")) {
            arguments.add("--latency=remote");
        }
        arguments.addAll(caseArguments);
        arguments.addAll(options.formatArguments(caseArguments));
        arguments.add("--");
        arguments.addAll(deployment.jobArguments());
        return startCommand("start", arguments);
    }

    private ChildProcess startCommand(String name, List<String> arguments) {
        return deployment
                .processes()
                .startProcess("cluster-" + name, deployment.cores(), createCommand(name, arguments));
    }

    private List<String> createCommand(String name, List<String> arguments) {
        List<String> command = new ArrayList<>(List.of(
                distribution.resolve("bin/keylane").toString(), "cluster", name, "--dir=" + deployment.directory()));
        command.addAll(arguments);
        return command;
    }
}
