package io.keylane.chaos.cluster;

import io.keylane.admin.ClusterClient;
import io.keylane.chaos.check.ProcessMonitor;
import io.keylane.launcher.local.ClusterDirectory;
import io.keylane.launcher.local.LocalCluster;
import io.keylane.launcher.local.LocalNode;
import io.keylane.launcher.process.ProcessIdentity;
import io.keylane.launcher.process.Role;
import io.keylane.protocol.Placement;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** A local cluster and its Kafka, with the primitive faults. Threads may act on different nodes at once. */
public final class SystemUnderTest {
    /** The usual latency of storage nodes. */
    public static final String NORMAL_LATENCY = "remote";

    private final LocalCluster cluster;
    private final KafkaUnderTest kafka;
    private final CommandRunner commands;
    private final ProcessMonitor processMonitor;
    private final Path diskImageDirectory;
    private final ClusterClient client;
    private final Set<String> lostNodeNames = ConcurrentHashMap.newKeySet();

    /** The cluster and {@code kafka} are running. */
    public SystemUnderTest(
            LocalCluster cluster,
            KafkaUnderTest kafka,
            CommandRunner commands,
            ProcessMonitor processMonitor,
            Path diskImageDirectory) {
        this.cluster = cluster;
        this.kafka = kafka;
        this.commands = commands;
        this.processMonitor = processMonitor;
        this.diskImageDirectory = diskImageDirectory;
        this.client = cluster.createClient(null);
        getNodes().forEach(processMonitor::addNode);
    }

    public ClusterClient getClient() {
        return client;
    }

    public KafkaUnderTest getKafka() {
        return kafka;
    }

    public CommandRunner getCommands() {
        return commands;
    }

    public ProcessIdentity getProcess(String nodeName) {
        return findNode(nodeName).toProcess();
    }

    /** Returns the nodes that are not lost for good. */
    public List<LocalNode> getNodes() {
        return cluster.readManifest().nodes().stream()
                .filter(node -> !lostNodeNames.contains(node.name()))
                .toList();
    }

    public List<String> getNodeNames(Role role) {
        return getNodes().stream()
                .filter(node -> node.role() == role)
                .map(LocalNode::name)
                .toList();
    }

    /** Returns whether each storage node holds a replica of each shard. */
    public boolean hasAllShardsOnEachNode() {
        return cluster.readManifest().findNodes(Role.STORAGE).size() == Placement.REPLICA_COUNT;
    }

    /** Sends SIGKILL to all the nodes before it waits for any. */
    public void killNodes(List<String> nodeNames) {
        nodeNames.forEach(processMonitor::removeNode);
        nodeNames.stream().map(this::getProcess).toList().forEach(ProcessIdentity::killProcess);
        nodeNames.forEach(cluster::killNode);
    }

    /** Sends SIGTERM, and SIGKILL if the node outlives its own shutdown timeout. */
    public void terminateNode(String nodeName) {
        processMonitor.removeNode(nodeName);
        ProcessIdentity process = getProcess(nodeName);
        process.requestExit();
        process.waitForExit(Duration.ofSeconds(30));
        cluster.killNode(nodeName);
    }

    public void startNode(String nodeName) {
        processMonitor.addNode(cluster.startNode(nodeName));
    }

    /** Runs {@code action}, which may end the nodes. They must run when it returns. */
    public void replaceProcesses(List<String> nodeNames, Action action) throws Exception {
        nodeNames.forEach(processMonitor::removeNode);
        action.runAction();
        nodeNames.forEach(name -> processMonitor.addNode(findNode(name)));
    }

    public void pauseNode(String nodeName) throws IOException {
        Signals.pauseProcess(getProcess(nodeName));
    }

    public void resumeNode(String nodeName) throws IOException {
        Signals.resumeProcess(getProcess(nodeName));
    }

    /** Replaces the sets of peers to which, and from which, the node drops all messages. */
    public void setPartition(String nodeName, List<String> dropTo, List<String> dropFrom) {
        client.callNode(
                "POST",
                findNode(nodeName).toAdminTarget(),
                "/faults/network",
                Map.of("drop-to", String.join(",", dropTo), "drop-from", String.join(",", dropFrom)));
    }

    /** Returns the sum of the node's series of {@code metricName}. */
    public double sumMetric(String nodeName, String metricName) {
        return client.callNode("GET", findNode(nodeName).toAdminTarget(), "/metrics", Map.of())
                .lines()
                .filter(line -> line.startsWith(metricName + " ") || line.startsWith(metricName + "{"))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)))
                .sum();
    }

    public void setLatency(String nodeName, String latency) {
        cluster.setLatency(nodeName, latency);
    }

    public boolean hasDiskImage(String nodeName) {
        return Files.exists(diskImageDirectory.resolve(nodeName));
    }

    /** Pauses the node while it copies its data directory. It keeps one image per node. */
    public void captureDiskImage(String nodeName) throws IOException {
        pauseNode(nodeName);
        DataDirectories.copyDirectory(getDataDirectory(nodeName), diskImageDirectory.resolve(nodeName));
        resumeNode(nodeName);
    }

    public void restoreDiskImage(String nodeName) throws IOException {
        DataDirectories.copyDirectory(diskImageDirectory.resolve(nodeName), getDataDirectory(nodeName));
    }

    /** Also deletes the node's image, which may contain an earlier corruption. */
    public void wipeDisk(String nodeName) throws IOException {
        ClusterDirectory.deleteRecursively(getDataDirectory(nodeName));
        ClusterDirectory.deleteRecursively(diskImageDirectory.resolve(nodeName));
    }

    /** Returns the damaged ranges. */
    public List<String> corruptDisk(String nodeName, Random random) throws IOException {
        return DataDirectories.corruptFiles(getDataDirectory(nodeName), random);
    }

    /** Excludes a dead node from {@link #getNodes}. */
    public void abandonNode(String nodeName) {
        lostNodeNames.add(nodeName);
    }

    private LocalNode findNode(String nodeName) {
        return cluster.readManifest().findNode(nodeName);
    }

    public Path getDataDirectory(String nodeName) {
        return Path.of(findNode(nodeName).dataDirectory());
    }
}
