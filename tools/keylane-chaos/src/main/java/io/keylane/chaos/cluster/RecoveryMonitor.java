package io.keylane.chaos.cluster;

import io.keylane.admin.ClusterUnavailableException;
import io.keylane.admin.Polling;
import io.keylane.chaos.check.Promise;
import io.keylane.chaos.check.Violations;
import io.keylane.coordinator.admin.CheckpointSummary;
import io.keylane.coordinator.admin.JobState;
import io.keylane.coordinator.admin.StatusResponse;
import io.keylane.launcher.local.LocalNode;
import io.keylane.launcher.process.Role;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Waits until the cluster has recovered from all faults by itself, so that it tolerates the next lost disk. */
public final class RecoveryMonitor {
    private static final Duration TIMEOUT = Duration.ofMinutes(3);

    /** The status may rest on reports from before the fault until these are older than the failure timeout. */
    private static final Duration MIN_OBSERVATION_TIME = Duration.ofSeconds(3);

    /** The job has caught up when its visible output is at most this far behind the schedule of the input. */
    private static final Duration MAX_OUTPUT_LAG = Duration.ofSeconds(2);

    private static final Duration LOG_INTERVAL = Duration.ofSeconds(20);

    private static final String VERIFIED_METRIC = "keylane_coordinator_verified";

    /** The output of the job. */
    public interface Output {
        /** Returns whether the scores of the events that were sent up to {@code epochMillis} are visible. */
        boolean hasCaughtUp(long epochMillis);
    }

    private final SystemUnderTest system;
    private final Output output;
    private final Violations violations;
    private final EventLog log;

    public RecoveryMonitor(SystemUnderTest system, Output output, Violations violations, EventLog log) {
        this.log = log;
        this.system = system;
        this.output = output;
        this.violations = violations;
    }

    /** Like {@link #waitForRecovery}, but also waits until the readmission delays of all workers have passed. */
    public @Nullable StatusResponse waitForAllWorkers() {
        StatusResponse status = waitForRecovery();
        while (status != null
                && status.workers().stream().anyMatch(worker -> worker.isAlive() && worker.taskCount() == 0)) {
            status = waitForRecovery();
        }
        return status;
    }

    /** Returns the status of the healthy cluster, or null after it has reported a violation. A worker may lack tasks only during its readmission delay. */
    public @Nullable StatusResponse waitForRecovery() {
        long startEpochMillis = System.currentTimeMillis();
        long logEpochMillis = startEpochMillis;
        Polling.sleepFor(MIN_OBSERVATION_TIME);
        while (violations.isEmpty()) {
            String defect;
            try {
                StatusResponse status = system.getClient().getStatus();
                defect = findDefect(status, startEpochMillis);
                if (defect == null) {
                    return status;
                }
            } catch (ClusterUnavailableException exception) {
                defect = exception.getMessage();
            }
            if (System.currentTimeMillis() - logEpochMillis > LOG_INTERVAL.toMillis()) {
                logEpochMillis = System.currentTimeMillis();
                log.logEvent("Not yet healthy: " + defect);
            }
            if (System.currentTimeMillis() - startEpochMillis > TIMEOUT.toMillis()) {
                violations.addViolation(
                        Promise.P5,
                        "no recovery %d s after the last fault ended: %s".formatted(TIMEOUT.toSeconds(), defect));
            }
            Polling.sleepFor(Duration.ofMillis(200));
        }
        return null;
    }

    private static boolean hasReadmissionDelay(StatusResponse status, String workerName) {
        return status.incidents().stream()
                .anyMatch(incident -> incident.node().equals(workerName)
                        && incident.epochMillis() + incident.readmissionDelayMillis() > System.currentTimeMillis());
    }

    private @Nullable String findDefect(StatusResponse status, long startEpochMillis) {
        CheckpointSummary checkpoint = status.lastCheckpoint();
        long activeWorkerCount = status.workers().stream()
                .filter(worker ->
                        worker.isAlive() && (worker.taskCount() > 0 || hasReadmissionDelay(status, worker.name())))
                .count();
        long liveStorageNodeCount = status.storageNodes().stream()
                .filter(node -> node.isAlive() && node.diskFailure().isEmpty())
                .count();
        if (status.jobState() != JobState.RUNNING
                || checkpoint == null
                || checkpoint.triggerEpochMillis() < startEpochMillis
                || status.underReplicatedShardCount() > 0
                || status.movingShardCount() > 0
                || activeWorkerCount != system.getNodeNames(Role.WORKER).size()
                || liveStorageNodeCount != system.getNodeNames(Role.STORAGE).size()) {
            return "%s (%s), %d active workers, %d live storage nodes, %d shards under-replicated, %d moving"
                    .formatted(
                            status.jobState(),
                            status.reason(),
                            activeWorkerCount,
                            liveStorageNodeCount,
                            status.underReplicatedShardCount(),
                            status.movingShardCount());
        }
        for (LocalNode node : system.getNodes()) {
            if (node.role() == Role.COORDINATOR && system.sumMetric(node.name(), VERIFIED_METRIC) < 1) {
                return node.name() + " has not caught up";
            }
        }
        if (!system.getClient().describeCluster().isBalanced()) {
            return "further shards are about to move";
        }
        return output.hasCaughtUp(System.currentTimeMillis() - MAX_OUTPUT_LAG.toMillis())
                ? null
                : "the output lags by more than %d s".formatted(MAX_OUTPUT_LAG.toSeconds());
    }
}
