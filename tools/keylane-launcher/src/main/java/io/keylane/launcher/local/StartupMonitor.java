package io.keylane.launcher.local;

import io.keylane.admin.ClusterClient;
import io.keylane.admin.ClusterUnavailableException;
import io.keylane.admin.Polling;
import io.keylane.coordinator.admin.JobState;
import io.keylane.coordinator.admin.StatusResponse;
import io.keylane.launcher.process.DetachedProcess;
import io.keylane.launcher.process.Role;
import io.keylane.node.StartupException;
import io.keylane.worker.WorkerRole;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Waits for newly launched nodes, and reports the cause if they do not start. One instance serves one wait. */
final class StartupMonitor {
    private static final Duration TIMEOUT = Duration.ofMinutes(3);
    /** A job that failed before this start stays FAILED until the leader has committed a new attempt. */
    static final Duration FAILURE_CONFIRMATION_DELAY = Duration.ofSeconds(5);

    private final ClusterClient client;
    private final List<LocalNode> nodes;
    private String waitReason = "the admin API does not answer";
    private long lastNonFailedNanos = System.nanoTime();

    StartupMonitor(ClusterClient client, List<LocalNode> nodes) {
        this.client = client;
        this.nodes = nodes;
    }

    /** Returns when each node has started its role. */
    void waitForNodes() {
        waitUntil(this::areNodesHealthy);
    }

    /** Returns when the job has completed a checkpoint with the new workers. */
    void waitForJob() {
        waitUntil(() -> isJobRunning() && areNodesHealthy());
    }

    /** Like {@link #waitForJob}, but does not wait for a connector: its address may be misspelled. */
    void waitForNewJob() {
        waitUntil(() -> {
            nodes.forEach(StartupMonitor::requireConnectors);
            return isJobRunning() && areNodesHealthy();
        });
    }

    static void requireConnectors(LocalNode node) {
        String line = node.role() == Role.WORKER ? DetachedProcess.readLastLine(Path.of(node.logFile())) : "";
        if (line.contains(WorkerRole.LONG_WAIT_MESSAGE)) {
            throw new StartupException("%s cannot start%s (log: %s)"
                    .formatted(
                            node.name(),
                            line.substring(
                                    line.indexOf(WorkerRole.LONG_WAIT_MESSAGE) + WorkerRole.LONG_WAIT_MESSAGE.length()),
                            node.logFile()));
        }
    }

    private void waitUntil(BooleanSupplier condition) {
        boolean isStarted = Polling.waitUntil(TIMEOUT, () -> {
            nodes.forEach(StartupMonitor::requireAlive);
            return condition.getAsBoolean();
        });
        if (!isStarted) {
            throw new StartupException("The start timed out after %d s: %s".formatted(TIMEOUT.toSeconds(), waitReason));
        }
    }

    private static void requireAlive(LocalNode node) {
        if (!node.toProcess().isAlive()) {
            throw new StartupException("%s exited: %s (log: %s)"
                    .formatted(node.name(), DetachedProcess.readLastLine(Path.of(node.logFile())), node.logFile()));
        }
    }

    private boolean areNodesHealthy() {
        return nodes.stream().allMatch(node -> client.isHealthy(node.toAdminTarget()));
    }

    /** A job that finished before this start stays FINISHED while the new workers have yet to check its input. */
    static boolean hasFinishedAgain(StatusResponse status) {
        return status.jobState() == JobState.FINISHED
                && status.lastCheckpoint() != null
                && status.lastCheckpoint().attempt() == status.attempt()
                && status.workers().stream().anyMatch(worker -> worker.isAlive() && worker.acknowledgedEpoch() > 0);
    }

    private boolean isJobRunning() {
        StatusResponse status;
        try {
            status = client.withRetryTimeout(Duration.ZERO).getStatus();
        } catch (ClusterUnavailableException | StartupException exception) {
            // The coordinators refuse the name of a job until its first worker has registered.
            waitReason = String.valueOf(exception.getMessage());
            lastNonFailedNanos = System.nanoTime();
            return false;
        }
        String cause = status.failure() != null ? status.failure().message() : status.reason();
        waitReason = "job_state=%s: %s".formatted(status.jobState(), cause);
        boolean hasAllWorkers = nodes.stream()
                .filter(node -> node.role() == Role.WORKER)
                .allMatch(node -> status.workers().stream()
                        .anyMatch(worker -> worker.isAlive() && worker.name().equals(node.name())));
        if (!hasAllWorkers || status.jobState() != JobState.FAILED) {
            lastNonFailedNanos = System.nanoTime();
        } else if (System.nanoTime() - lastNonFailedNanos > FAILURE_CONFIRMATION_DELAY.toNanos()) {
            throw new StartupException("The job failed: " + cause);
        }
        boolean haveJoined = status.workers().stream()
                .filter(worker -> nodes.stream().anyMatch(node -> node.name().equals(worker.name())))
                .allMatch(StatusResponse.WorkerStatus::hasJoined);
        return hasAllWorkers && haveJoined && (status.jobState() == JobState.RUNNING || hasFinishedAgain(status));
    }
}
