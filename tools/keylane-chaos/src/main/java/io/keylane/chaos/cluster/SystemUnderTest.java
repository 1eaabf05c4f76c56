package io.keylane.chaos.cluster;

import io.keylane.admin.ClusterClient;
import io.keylane.admin.Polling;
import io.keylane.chaos.check.ProcessMonitor;
import io.keylane.cli.demo.Checker;
import io.keylane.cli.local.ClusterDirectory;
import io.keylane.cli.local.LocalCluster;
import io.keylane.cli.local.LocalNode;
import io.keylane.cli.process.ProcessIdentity;
import io.keylane.cli.process.Role;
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
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;

/** A local cluster and its Kafka broker, with the primitive faults. Threads may act on different nodes at once. */
public final class SystemUnderTest {
    /** The usual latency of storage nodes. */
    public static final String NORMAL_LATENCY = "remote";

    private final LocalCluster cluster;
    private final Checker checker;
    private final ProcessMonitor processMonitor;
    private final Path diskImageDirectory;
    private final ClusterClient client;
    private final Set<String> lostNodeNames = ConcurrentHashMap.newKeySet();

    /** A worker exits if the broker is unreachable at its start, so no worker starts during a broker restart. */
    private final ReadWriteLock brokerLock = new ReentrantReadWriteLock();

    private volatile ProcessIdentity broker;

    /** The cluster and {@code broker} are running. */
    public SystemUnderTest(
            LocalCluster cluster,
            Checker checker,
            ProcessIdentity broker,
            ProcessMonitor processMonitor,
            Path diskImageDirectory) {
        this.cluster = cluster;
        this.checker = checker;
        this.broker = broker;
        this.processMonitor = processMonitor;
        this.diskImageDirectory = diskImageDirectory;
        this.client = cluster.createClient(null);
        getNodes().forEach(processMonitor::addNode);
    }

    public ClusterClient getClient() {
        return client;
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
        nodeNames.stream().map(name -> findNode(name).toProcess()).toList().forEach(ProcessIdentity::killProcess);
        nodeNames.forEach(cluster::killNode);
    }

    /** Sends SIGTERM, and SIGKILL if the node outlives its own shutdown timeout. */
    public void terminateNode(String nodeName) {
        processMonitor.removeNode(nodeName);
        ProcessIdentity process = findNode(nodeName).toProcess();
        process.requestExit();
        process.waitForExit(Duration.ofSeconds(30));
        cluster.killNode(nodeName);
    }

    public void startNode(String nodeName) {
        if (findNode(nodeName).role() != Role.WORKER) {
            processMonitor.addNode(cluster.startNode(nodeName));
            return;
        }
        brokerLock.readLock().lock();
        try {
            processMonitor.addNode(cluster.startNode(nodeName));
        } finally {
            brokerLock.readLock().unlock();
        }
    }

    public void pauseNode(String nodeName) throws IOException {
        Signals.pauseProcess(findNode(nodeName).toProcess());
    }

    public void resumeNode(String nodeName) throws IOException {
        Signals.resumeProcess(findNode(nodeName).toProcess());
    }

    /** Replaces the sets of peers to which, and from which, the node drops all messages. */
    public void setPartition(String nodeName, List<String> dropTo, List<String> dropFrom) {
        client.callNode(
                "POST",
                findNode(nodeName).toAdminAddress(),
                "/faults/network",
                Map.of("drop-to", String.join(",", dropTo), "drop-from", String.join(",", dropFrom)));
    }

    public void setLatency(String nodeName, String latency) {
        cluster.setLatency(nodeName, latency);
    }

    /** Kills the broker, and returns when it serves again after {@code downtime}. */
    public void restartBroker(Duration downtime) {
        brokerLock.writeLock().lock();
        try {
            broker.killProcess();
            broker.waitForExit(Duration.ofMinutes(1));
            Polling.sleepFor(downtime);
            broker = checker.startBroker();
        } finally {
            brokerLock.writeLock().unlock();
        }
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

    private Path getDataDirectory(String nodeName) {
        return Path.of(findNode(nodeName).dataDirectory());
    }
}
