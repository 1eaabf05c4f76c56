package io.keylane.cli.admin;

import io.keylane.admin.ClusterAccess;
import io.keylane.admin.ClusterClient;
import io.keylane.admin.ClusterUnavailableException;
import io.keylane.admin.Polling;
import io.keylane.admin.ProgressReporter;
import io.keylane.coordinator.admin.ClusterResponse;
import io.keylane.coordinator.admin.JobState;
import io.keylane.coordinator.admin.StatusResponse;
import io.keylane.coordinator.admin.StatusResponse.WorkerStatus;
import io.keylane.launcher.process.Role;
import io.keylane.node.StartupException;
import io.keylane.node.admin.AdminTarget;
import io.keylane.protocol.NodeEndpoint;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Restarts all nodes, one at a time, each only while the cluster can lose one: all coordinators vote, all shards have
 * three current replicas, and each job that ran at the start runs with as many workers.
 */
public final class RollingRestart {
    /** Returns when the node's previous process has ended. */
    public interface NodeRestarter {
        void restartNode(String nodeName, Role role);
    }

    private final ClusterAccess access;
    private final ClusterClient client;
    private final Duration failureTimeout;
    private final Duration recoveryTimeout;
    private final Map<String, List<String>> workersByJob = new TreeMap<>();
    private final List<String> storageNodes = new ArrayList<>();

    /** {@code failureTimeout} is the time after which the leader has noticed that a process has ended. */
    public RollingRestart(ClusterAccess access, Duration failureTimeout, Duration recoveryTimeout) {
        this.access = access;
        this.client = new ClusterClient(access, null);
        this.failureTimeout = failureTimeout;
        this.recoveryTimeout = recoveryTimeout;
    }

    /** Returns the number of nodes. The workers of a stopped job are left alone, since a new one would resume it. */
    public int restartNodes(NodeRestarter restarter) {
        ClusterResponse cluster = client.describeCluster();
        Map<String, Role> rolesByNode = new LinkedHashMap<>();
        access.adminEndpoints().forEach(endpoint -> rolesByNode.put(endpoint.name(), Role.COORDINATOR));
        cluster.storageNodes().stream()
                .filter(node -> !node.isDecommissioned())
                .forEach(node -> storageNodes.add(node.name()));
        storageNodes.forEach(name -> rolesByNode.put(name, Role.STORAGE));
        for (ClusterResponse.JobSummary job : cluster.jobs()) {
            if (job.jobState() != JobState.STOPPED) {
                List<String> workers = getStatus(job.name()).workers().stream()
                        .filter(WorkerStatus::isPossiblyAlive)
                        .map(WorkerStatus::name)
                        .toList();
                workersByJob.put(job.name(), workers);
                workers.forEach(name -> rolesByNode.put(name, Role.WORKER));
            }
        }
        waitUntilHealthy("No node was restarted");
        int index = 0;
        for (Map.Entry<String, Role> node : rolesByNode.entrySet()) {
            System.err.printf("Restarting %s (%d of %d)%n", node.getKey(), ++index, rolesByNode.size());
            restarter.restartNode(node.getKey(), node.getValue());
            if (node.getValue() != Role.COORDINATOR) {
                // Until then, the status may still describe the previous process.
                Polling.sleepFor(failureTimeout);
            }
            waitUntilHealthy("The restart has stopped after " + node.getKey());
        }
        return index;
    }

    private void waitUntilHealthy(String consequence) {
        ProgressReporter progress = new ProgressReporter("Rolling restart");
        AtomicReference<@Nullable String> waitReason = new AtomicReference<>();
        boolean isHealthy = Polling.waitUntil(recoveryTimeout, () -> {
            String reason = findWaitReason();
            waitReason.set(reason);
            if (reason != null) {
                progress.recordWait(reason);
            }
            return reason == null;
        });
        if (!isHealthy) {
            throw new StartupException(
                    "Waited %d s for %s. %s".formatted(recoveryTimeout.toSeconds(), waitReason.get(), consequence));
        }
    }

    private @Nullable String findWaitReason() {
        try {
            for (NodeEndpoint coordinator : access.adminEndpoints()) {
                client.callNode("GET", AdminTarget.forCoordinator(coordinator), "/ready", Map.of());
            }
            ClusterResponse cluster = client.describeCluster();
            for (String name : storageNodes) {
                if (cluster.findNode(name)
                        .filter(ClusterResponse.NodeSummary::isAlive)
                        .isEmpty()) {
                    return name;
                }
            }
            return cluster.jobs().stream()
                    .map(job -> findWaitReason(getStatus(job.name())))
                    .filter(Objects::nonNull)
                    .findFirst()
                    .orElse(null);
        } catch (ClusterUnavailableException exception) {
            return "the coordinators (%s)".formatted(exception.getMessage());
        }
    }

    private @Nullable String findWaitReason(StatusResponse status) {
        List<String> expectedWorkers = workersByJob.get(status.job());
        if (status.underReplicatedShardCount() > 0) {
            return "%d under-replicated shards of job='%s'".formatted(status.underReplicatedShardCount(), status.job());
        } else if (expectedWorkers == null) {
            return null;
        } else if (status.jobState() != JobState.RUNNING && status.jobState() != JobState.FINISHED) {
            return "job='%s', which is %s: %s".formatted(status.job(), status.jobState(), status.reason());
        }
        return expectedWorkers.stream()
                .filter(name -> status.workers().stream()
                        .noneMatch(worker -> worker.name().equals(name) && worker.isAlive() && worker.hasJoined()))
                .findFirst()
                .orElse(null);
    }

    private StatusResponse getStatus(String jobName) {
        return new ClusterClient(access, jobName).getStatus();
    }
}
