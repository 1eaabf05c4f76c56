package io.keylane.coordinator.monitoring;

import io.keylane.coordinator.admin.Finding;
import io.keylane.coordinator.admin.Finding.Cause;
import io.keylane.coordinator.admin.JobState;
import io.keylane.coordinator.admin.StatusResponse;
import io.keylane.coordinator.admin.StatusResponse.WorkerStatus;
import io.keylane.protocol.Failure;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds the step at which the output of a job has stopped.
 *
 * @param checkpointDelay for how long the next checkpoint has been due
 * @param outputDelay for how long the output of a completed checkpoint has been invisible
 */
record ProgressDiagnosis(StatusResponse status, Duration checkpointDelay, Duration outputDelay) {
    private static final Duration MAX_DELAY = Duration.ofSeconds(3);
    private static final int MAX_WORKER_COUNT = 3;

    boolean isCheckpointOverdue() {
        return checkpointDelay.compareTo(MAX_DELAY) >= 0;
    }

    @Nullable
    Finding findHalt() {
        return switch (status.jobState()) {
            case RUNNING -> findDelay();
            case FINISHED ->
                new Finding(Cause.FINISHED, List.of(), "all input is processed and its output is published");
            case STOPPING -> new Finding(Cause.STOPPING, List.of(), status.reason());
            case STOPPED -> new Finding(Cause.STOPPED, List.of(), status.reason());
            case FAILED -> new Finding(Cause.FAILED, List.of(), status.reason());
            case STALLED -> describeStall();
            case STARTING, RESTARTING -> describeStart();
        };
    }

    /** Requires that no worker is admitted. A job that has ended needs none. */
    @Nullable
    Finding findWorkerLoss() {
        return status.jobState() == JobState.RESTARTING
                ? new Finding(Cause.ALL_WORKERS_LOST, List.of(), "no worker is available; start one")
                : null;
    }

    private @Nullable Finding findDelay() {
        if (outputDelay.compareTo(MAX_DELAY) >= 0) {
            return Cause.OUTPUT_DELAYED.createFinding(
                    List.of(),
                    "checkpoints complete, but the destination has not accepted their output for %d s",
                    outputDelay.toSeconds());
        }
        return isCheckpointOverdue() ? describeStall() : null;
    }

    private Finding describeStall() {
        List<WorkerStatus> members = status.workers().stream()
                .filter(worker -> worker.taskCount() > 0)
                .toList();
        long lowestEpoch = members.stream()
                .mapToLong(WorkerStatus::acknowledgedEpoch)
                .min()
                .orElse(0);
        List<WorkerStatus> lateWorkers = members.stream()
                .filter(worker -> worker.acknowledgedEpoch() == lowestEpoch
                        && !worker.waitReason().isEmpty())
                .toList();
        String waits = lateWorkers.stream()
                .limit(MAX_WORKER_COUNT)
                .map(worker -> "; worker '%s' waits for %s".formatted(worker.name(), worker.waitReason()))
                .collect(Collectors.joining());
        String calls = SpeedDiagnosis.describeCalls(status.measurements());
        return Cause.CHECKPOINT_STALLED.createFinding(
                lateWorkers.stream().map(WorkerStatus::name).toList(),
                "No checkpoint completes: the next one is %d s late%s%s",
                checkpointDelay.toSeconds(),
                waits,
                calls == null ? "" : "; " + calls);
    }

    private Finding describeStart() {
        Failure failure = status.failure();
        if (failure == null) {
            return new Finding(Cause.STARTING, List.of(), status.reason());
        }
        return Cause.FAILING.createFinding(
                List.of(),
                "%d attempts in a row have failed%s: %s",
                status.restartCount(),
                failure.partition() < 0
                        ? ""
                        : " at offset %d of partition %d".formatted(failure.offset(), failure.partition()),
                failure.message().lines().findFirst().orElse(""));
    }
}
