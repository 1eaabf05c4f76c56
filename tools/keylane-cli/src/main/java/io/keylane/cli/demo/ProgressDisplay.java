package io.keylane.cli.demo;

import io.keylane.admin.ClusterClient;
import io.keylane.admin.ClusterUnavailableException;
import io.keylane.admin.Polling;
import io.keylane.coordinator.admin.CheckpointSummary;
import io.keylane.coordinator.admin.JobState;
import io.keylane.coordinator.admin.StatusResponse;
import io.keylane.node.StartupException;
import java.time.Duration;

/** Prints the demo's steps, and the job's committed progress while a step waits. */
final class ProgressDisplay {
    private static final Duration STEP_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration REFRESH_INTERVAL = Duration.ofSeconds(2);
    private static final int RECENT_CHECKPOINT_COUNT = 10;

    private final long startNanos = System.nanoTime();
    private long committedCount;

    void printStep(String description) {
        System.out.printf("[%3d s] %s%n", getElapsedSeconds(), description);
    }

    long getElapsedSeconds() {
        return Duration.ofNanos(System.nanoTime() - startNanos).toSeconds();
    }

    long getCommittedCount() {
        return committedCount;
    }

    /** Returns when the job runs, has committed {@code recordCount} input records and, if required, is replicated. */
    void waitForProgress(ClusterClient client, long recordCount, boolean requiresAllReplicas) {
        boolean isReached = Polling.waitUntil(STEP_TIMEOUT, () -> {
            Polling.sleepFor(REFRESH_INTERVAL);
            try {
                StatusResponse status = printProgress(client);
                return status.jobState() == JobState.RUNNING
                        && committedCount >= recordCount
                        && (!requiresAllReplicas || status.underReplicatedShardCount() == 0);
            } catch (ClusterUnavailableException exception) {
                printStep("  " + exception.getMessage());
                return false;
            }
        });
        if (!isReached) {
            throw new StartupException("The job did not reach %d committed records in a healthy state within %d s"
                    .formatted(recordCount, STEP_TIMEOUT.toSeconds()));
        }
    }

    private StatusResponse printProgress(ClusterClient client) {
        StatusResponse status = client.getStatus();
        for (CheckpointSummary checkpoint :
                client.getCheckpoints(RECENT_CHECKPOINT_COUNT, null).checkpoints()) {
            long offsetSum = checkpoint.sourceOffsets().stream()
                    .mapToLong(CheckpointSummary.SourceOffset::offset)
                    .sum();
            committedCount = Math.max(committedCount, offsetSum);
        }
        CheckpointSummary last = status.lastCheckpoint();
        printStep("  %,7d payments committed | %-10s | checkpoint %-6s | %d shards under-replicated"
                .formatted(
                        committedCount,
                        status.jobState(),
                        last == null ? "none" : last.identifier(),
                        status.underReplicatedShardCount()));
        return status;
    }
}
