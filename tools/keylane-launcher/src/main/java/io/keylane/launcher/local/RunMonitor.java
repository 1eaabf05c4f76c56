package io.keylane.launcher.local;

import io.keylane.admin.ClusterClient;
import io.keylane.admin.ClusterUnavailableException;
import io.keylane.admin.Polling;
import io.keylane.coordinator.admin.CheckpointSummary;
import io.keylane.coordinator.admin.Finding;
import io.keylane.coordinator.admin.JobState;
import io.keylane.coordinator.admin.StatusResponse;
import io.keylane.engine.keyed.RedactedException;
import io.keylane.node.StartupException;
import io.keylane.protocol.Failure;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Follows the job of an {@link EmbeddedCluster}, and prints its progress. */
final class RunMonitor {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(5);

    private final ClusterClient client;
    private final Path directory;
    private final Path logFile;
    private final CompletableFuture<Throwable> nodeFailure;
    private final long startNanos = System.nanoTime();
    private long progressNanos = startNanos;
    private long lastNonFailedNanos = startNanos;

    /** The first status, which may show how an earlier run ended. */
    private @Nullable StatusResponse firstStatus;

    private int failureCount;

    RunMonitor(ClusterClient client, Path directory, Path logFile, CompletableFuture<Throwable> nodeFailure) {
        this.client = client;
        this.directory = directory;
        this.logFile = logFile;
        this.nodeFailure = nodeFailure;
    }

    /** Returns when the job has finished or stopped, and throws {@link StartupException} if it has failed. */
    void waitForEnd() {
        while (true) {
            if (nodeFailure.isDone()) {
                Throwable failure = nodeFailure.join();
                throw createError(
                        failure instanceof StartupException
                                ? String.valueOf(failure.getMessage())
                                : "A node failed: " + RedactedException.describeException(failure));
            }
            StatusResponse status = findStatus();
            if (status != null && hasEnded(status)) {
                return;
            }
            Polling.sleepFor(POLL_INTERVAL);
        }
    }

    /** Any thread may call it. */
    void stopJob(Duration timeout) {
        try {
            String checkpoint = client.stopJob(timeout).lastCheckpoint();
            System.out.printf("Stopped at checkpoint %s. The same command resumes the job.%n", checkpoint);
            printRecordCounts(findStatus());
        } catch (ClusterUnavailableException | StartupException exception) {
            System.out.println(
                    "Stopped without a last checkpoint. The same command resumes the job from the one before.");
        }
    }

    private @Nullable StatusResponse findStatus() {
        try {
            return client.withRetryTimeout(Duration.ZERO).getStatus();
        } catch (ClusterUnavailableException | StartupException exception) {
            lastNonFailedNanos = System.nanoTime();
            printProgress("Waiting for a leading coordinator that knows the job");
            return null;
        }
    }

    private boolean hasEnded(StatusResponse status) {
        if (firstStatus == null) {
            firstStatus = status;
            failureCount = status.restartCount();
            CheckpointSummary checkpoint = status.lastCheckpoint();
            System.out.printf(
                    "Running job %s%s. Its state and log are in %s.%n",
                    status.job(), checkpoint == null ? "" : " from checkpoint " + checkpoint.identifier(), directory);
        }
        checkFailure(status);
        for (Finding finding : status.findings()) {
            // Nobody watches the status of a run, which would never finish.
            if (finding.cause() == Finding.Cause.BACKFILL_SUSPENDED) {
                throw createError("The job cannot finish, because " + finding.description());
            }
        }
        if (StartupMonitor.hasFinishedAgain(status)) {
            System.out.println(
                    firstStatus.jobState() == JobState.FINISHED && sumOffsets(firstStatus) == sumOffsets(status)
                            ? "Job %s had already finished, so nothing was processed. %s"
                                    .formatted(status.job(), describeFreshStart())
                            : "Job %s has finished, and all its output is published.".formatted(status.job()));
            printRecordCounts(status);
            return true;
        }
        printProgress("%s, %,d input offsets committed %s"
                .formatted(status.jobState(), sumOffsets(status), status.reason())
                .strip());
        return false;
    }

    private static long sumOffsets(StatusResponse status) {
        CheckpointSummary checkpoint = status.lastCheckpoint();
        return checkpoint == null
                ? 0
                : checkpoint.sourceOffsets().stream()
                        .mapToLong(CheckpointSummary.SourceOffset::offset)
                        .sum();
    }

    /** An exception in the job's own code would recur at each restart, so it ends the run. Others are retried. */
    private void checkFailure(StatusResponse status) {
        Failure failure = status.failure();
        boolean isNewFailure = status.restartCount() > failureCount;
        failureCount = status.restartCount();
        if (status.jobState() != JobState.FAILED) {
            lastNonFailedNanos = System.nanoTime();
        }
        if (failure == null) {
            return;
        }
        boolean isConfirmed =
                System.nanoTime() - lastNonFailedNanos > StartupMonitor.FAILURE_CONFIRMATION_DELAY.toNanos();
        if (failure.isFatal() && (isNewFailure || isConfirmed)) {
            throw createError("The job failed: " + failure.message() + describeSkip(failure));
        } else if (isNewFailure && !failure.operator().isEmpty()) {
            String location = failure.partition() < 0
                    ? "a timer"
                    : "partition=%d, offset=%d".formatted(failure.partition(), failure.offset());
            throw new StartupException(
                    "The job failed in '%s' at %s: %s%nThe stack trace is in %s. The same command resumes the job, also with corrected code."
                            .formatted(
                                    failure.operator(), location, failure.message() + describeSkip(failure), logFile));
        } else if (isNewFailure) {
            System.out.println("Restarting from the last checkpoint: " + failure.message());
        }
    }

    private static String describeSkip(Failure failure) {
        return failure.source().isEmpty()
                ? ""
                : ". To go on without this record: " + failure.formatSkipCommand() + ", with --dir";
    }

    private static void printRecordCounts(@Nullable StatusResponse status) {
        if (status != null) {
            status.recordCounts().forEach(count -> System.out.println("Warning: " + count.describeCount()));
        }
    }

    private void printProgress(String description) {
        if (System.nanoTime() - progressNanos >= PROGRESS_INTERVAL.toNanos()) {
            progressNanos = System.nanoTime();
            System.out.printf("[%3d s] %s%n", TimeUnit.NANOSECONDS.toSeconds(progressNanos - startNanos), description);
        }
    }

    private StartupException createError(String message) {
        return new StartupException("%s%nThe log is %s. %s".formatted(message, logFile, describeFreshStart()));
    }

    private String describeFreshStart() {
        return "To start anew, delete %s and the job's output.".formatted(directory);
    }
}
