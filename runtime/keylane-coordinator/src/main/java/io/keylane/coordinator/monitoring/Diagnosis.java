package io.keylane.coordinator.monitoring;

import io.keylane.coordinator.admin.CheckpointSummary;
import io.keylane.coordinator.admin.JobState;
import io.keylane.coordinator.admin.KeyStatus;
import io.keylane.coordinator.admin.StatusResponse;
import io.keylane.protocol.Failure;
import io.keylane.protocol.Measurements;
import io.keylane.protocol.SourcePosition;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Answers "why is the job slow or stuck?" in one line. Causes are tried from the most severe.
 *
 * @param keys the worst first
 * @param outputDelay for how long the output of a completed checkpoint has been invisible
 * @param watermarkDelay for how long records have run without the watermark advancing
 * @param slowestPartition the partition with the lowest watermark
 * @param futureWatermark from {@link EventTimeDiagnosis}; so is {@code recentCount}
 */
record Diagnosis(
        StatusResponse status,
        Measurements figures,
        List<KeyStatus> keys,
        Duration outputDelay,
        Duration watermarkDelay,
        @Nullable SourcePosition slowestPartition,
        @Nullable String futureWatermark,
        @Nullable String recentCount) {
    private static final Duration MAX_OUTPUT_DELAY = Duration.ofSeconds(3);
    private static final Duration MAX_WATERMARK_DELAY = Duration.ofSeconds(30);
    private static final double MAX_READ_LATENCY_MILLIS = 100;
    private static final long MAX_CHECKPOINT_MILLIS = 1000;
    private static final double MAX_BUSY_FRACTION = 0.85;
    private static final long MAX_LAG_SECONDS = 2;
    private static final long MIN_LAG = 1000;

    String describeCondition() {
        return Stream.<Supplier<@Nullable String>>of(
                        this::findSlowKey,
                        this::findHalt,
                        this::futureWatermark,
                        this::findDelayedOutput,
                        this::findSlowStorage,
                        this::findBacklog,
                        this::findSlowCalls,
                        this::findStuckWatermark,
                        () -> status.reason().isEmpty() ? recentCount : null)
                .map(Supplier::get)
                .filter(Objects::nonNull)
                .findFirst()
                .orElseGet(this::describeHealth);
    }

    /** A slow key also stalls checkpoints, which only shows as records that are pending. */
    private @Nullable String findSlowKey() {
        boolean isOnlyCause = status.jobState() == JobState.RUNNING
                || (status.jobState() == JobState.STALLED && status.underReplicatedShardCount() == 0);
        if (!isOnlyCause
                || keys.isEmpty()
                || !keys.get(0).isSlow()
                || figures.readLatencyMillis() > MAX_READ_LATENCY_MILLIS) {
            return null;
        }
        KeyStatus key = keys.get(0);
        return formatText(
                "Slow: %s waits for one read after another, and its %,d queued records need %,d ms",
                describeKey(key), key.queueLength(), key.drainMillis());
    }

    private @Nullable String findHalt() {
        Failure failure = status.failure();
        return switch (status.jobState()) {
            case RUNNING -> null;
            case FINISHED -> "Finished: all input is processed and its output is published";
            case STOPPING -> "Stopping: " + status.reason();
            case STOPPED -> "Stopped: " + status.reason();
            case FAILED -> "Failed: " + status.reason();
            case STALLED -> "Stuck: " + status.reason() + (isWaitingForCalls() ? "; " + describeCalls() : "");
            case STARTING, RESTARTING ->
                failure == null
                        ? "Starting: " + status.reason()
                        : formatText(
                                "Failing: %d attempts in a row have failed%s: %s",
                                status.restartCount(),
                                failure.partition() < 0
                                        ? ""
                                        : " at offset %d of partition %d"
                                                .formatted(failure.offset(), failure.partition()),
                                failure.message().lines().findFirst().orElse(""));
        };
    }

    private @Nullable String findDelayedOutput() {
        return outputDelay.compareTo(MAX_OUTPUT_DELAY) < 0
                ? null
                : formatText(
                        "Stuck: checkpoints complete, but the destination has not accepted their output for %d s",
                        outputDelay.toSeconds());
    }

    private @Nullable String findSlowStorage() {
        return figures.readLatencyMillis() <= MAX_READ_LATENCY_MILLIS
                ? null
                : formatText(
                        "Slow: a state read takes %,.0f ms on average; check the storage nodes",
                        figures.readLatencyMillis());
    }

    private @Nullable String findBacklog() {
        boolean isBusy = figures.busyFraction() >= MAX_BUSY_FRACTION;
        boolean isBehind = figures.sourceLag() < 0
                ? isBusy
                : figures.sourceLag() > Math.max(MIN_LAG, MAX_LAG_SECONDS * figures.recordsPerSecond());
        if (!isBehind) {
            return null;
        }
        String prefix = figures.sourceLag() < 0
                ? "Slow: "
                : formatText("Slow: %,d records behind, because ", figures.sourceLag());
        int taskCount = status.workers().stream()
                .mapToInt(StatusResponse.WorkerStatus::taskCount)
                .sum();
        if (isBusy
                && !keys.isEmpty()
                && taskCount > 1
                && keys.get(0).recordsPerSecond() * taskCount > figures.recordsPerSecond()) {
            return prefix
                    + formatText(
                            "%s saturates its task with %,d records/s",
                            describeKey(keys.get(0)), keys.get(0).recordsPerSecond());
        } else if (isBusy) {
            return prefix
                    + formatText(
                            "a task is busy %.0f%% of the time at %,d records/s; add workers",
                            100 * figures.busyFraction(), figures.recordsPerSecond());
        } else if (isWaitingForCalls()) {
            return prefix + describeCalls();
        } else if (figures.readsInFlight() > 0) {
            return prefix
                    + formatText(
                            "the tasks wait for %,d state reads of %.0f ms",
                            figures.readsInFlight(), figures.readLatencyMillis());
        }
        return prefix + "the tasks wait for their source or for checkpoints";
    }

    /** A checkpoint waits for the calls of its records, so slow calls also show if the source reports no lag. */
    private @Nullable String findSlowCalls() {
        CheckpointSummary checkpoint = status.lastCheckpoint();
        return (checkpoint == null || checkpoint.durationMillis() <= MAX_CHECKPOINT_MILLIS || !isWaitingForCalls())
                ? null
                : formatText(
                        "Slow: a checkpoint takes %,d ms, because %s", checkpoint.durationMillis(), describeCalls());
    }

    private @Nullable String findStuckWatermark() {
        return (slowestPartition == null || watermarkDelay.compareTo(MAX_WATERMARK_DELAY) < 0)
                ? null
                : formatText(
                        "Stuck: no timer has become due for %d s, because partition %d of source '%s' holds back the watermark",
                        watermarkDelay.toSeconds(), slowestPartition.partition(), slowestPartition.source());
    }

    private String describeHealth() {
        String activity = figures.recordsPerSecond() == 0 && figures.pendingRecordCount() == 0
                ? "no new input"
                : formatText("%,d records/s", figures.recordsPerSecond());
        return status.reason().isEmpty()
                ? "Healthy: " + activity
                : "Degraded: %s; %s".formatted(status.reason(), activity);
    }

    private boolean isWaitingForCalls() {
        return figures.callsInFlight() > figures.readsInFlight();
    }

    private String describeCalls() {
        return formatText("the tasks wait for %,d external calls", figures.callsInFlight());
    }

    private static String describeKey(KeyStatus key) {
        return "key '%s' of operator '%s'".formatted(key.key(), key.operator());
    }

    @SuppressWarnings("AnnotateFormatMethod") // The annotation would be a dependency.
    private static String formatText(String format, Object... arguments) {
        return String.format(Locale.ROOT, format, arguments);
    }
}
