package io.keylane.cli.command;

import io.keylane.admin.ClusterAccess;
import io.keylane.admin.ClusterClient;
import io.keylane.admin.ClusterUnavailableException;
import io.keylane.admin.Polling;
import io.keylane.coordinator.admin.JobState;
import io.keylane.coordinator.admin.OutputResponse;
import io.keylane.coordinator.admin.StatusResponse;
import io.keylane.engine.keyed.RedactedException;
import io.keylane.launcher.process.Installation;
import io.keylane.launcher.process.Jobs;
import io.keylane.node.ClientEnvironment;
import io.keylane.node.StartupException;
import io.keylane.node.config.Configuration;
import io.keylane.node.security.CertificateScope;
import io.keylane.protocol.CheckpointId;
import io.keylane.worker.ReplayWorker;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Brings a crashed job to an aligned checkpoint with the same offsets, in this process. If it has one already, it publishes its output. */
final class LogReplayer {
    private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(60);

    private LogReplayer() {}

    static void replayLog(ClusterClient client, Configuration configuration, List<String> classPath) {
        StatusResponse status = client.getStatus();
        if (status.jobState() != JobState.FAILED
                && status.workers().stream().anyMatch(StatusResponse.WorkerStatus::isAlive)) {
            return;
        }
        boolean isUnaligned = client.describeOutput().isUnaligned();
        System.err.println("The job has no running worker. "
                + (isUnaligned
                        ? "Applying the records that its last checkpoint has logged."
                        : "Publishing the output of its last checkpoint."));
        var failure = new AtomicReference<String>();
        ClusterAccess access = client.getAccess();
        int crashedAttempt = status.attempt();
        try (var environment = ClientEnvironment.open(
                access.securityDirectory(),
                access.isTlsEnabled(),
                cause -> failure.set(RedactedException.redactException(cause).toString()))) {
            var worker = new ReplayWorker(
                    environment,
                    access.coordinators(),
                    configuration,
                    Jobs.appendJobJars(classPath).stream().map(Path::of).toList(),
                    Installation.getCurrent().homeDirectory(),
                    client.describeOutput().positions(),
                    failure::set);
            try (worker) {
                Supplier<@Nullable String> findFailure = () ->
                        failure.get() != null ? failure.get() : findJobFailure(client.getStatus(), crashedAttempt);
                if (isUnaligned) {
                    awaitReplay(client, crashedAttempt, findFailure);
                } else {
                    awaitPublication(client, crashedAttempt, findFailure);
                }
            }
        }
    }

    private static void awaitReplay(ClusterClient client, int crashedAttempt, Supplier<@Nullable String> findFailure) {
        // The coordinators also stop a job whose logged record fails.
        BooleanSupplier isStopped = () -> {
            StatusResponse status = client.getStatus();
            return status.jobState() == JobState.STOPPED && status.attempt() > crashedAttempt;
        };
        for (OutputResponse output = client.describeOutput();
                output.isUnaligned() && !hasWorker(client.getStatus());
                output = client.describeOutput()) {
            CheckpointId commit = output.checkpoint();
            Polling.waitUntil(
                    PROGRESS_TIMEOUT,
                    () -> findFailure.get() != null
                            || isStopped.getAsBoolean()
                            || client.describeOutput().checkpoint().isAfter(commit));
            String failure = findFailure.get();
            if (failure != null && client.describeOutput().isReplayBlocked()) {
                // An edit needs the output of the replay's last step.
                Polling.waitUntil(
                        PROGRESS_TIMEOUT,
                        () -> client.describeOutput().pendingEpochs().isEmpty());
                return;
            } else if (failure != null && client.describeOutput().isUnaligned()) {
                throw new StartupException("Cannot apply the job's logged records: " + failure);
            } else if (isStopped.getAsBoolean()) {
                return;
            } else if (!client.describeOutput().checkpoint().isAfter(commit)) {
                throw new ClusterUnavailableException("No logged record was applied in %d s: %s"
                        .formatted(
                                PROGRESS_TIMEOUT.toSeconds(), client.getStatus().reason()));
            }
        }
        awaitHalt(client);
    }

    private static void awaitPublication(
            ClusterClient client, int crashedAttempt, Supplier<@Nullable String> findFailure) {
        BooleanSupplier isFinished =
                () -> client.describeOutput().pendingEpochs().isEmpty() || hasWorker(client.getStatus());
        Polling.waitUntil(PROGRESS_TIMEOUT, () -> isFinished.getAsBoolean() || findFailure.get() != null);
        if (!isFinished.getAsBoolean()) {
            throw new StartupException("Cannot publish the job's output: "
                    + Objects.requireNonNullElse(
                            findFailure.get(), client.getStatus().reason()));
        } else if (client.getStatus().attempt() > crashedAttempt) {
            awaitHalt(client);
        }
    }

    /** Leaving before the stop would count as the loss of a worker. */
    private static void awaitHalt(ClusterClient client) {
        Polling.waitUntil(PROGRESS_TIMEOUT, () -> hasReplayAttemptEnded(client.getStatus()));
    }

    /** An edit that was waiting, even one that this command has withdrawn, replaces the attempt by one without tasks. No stop follows then. */
    static boolean hasReplayAttemptEnded(StatusResponse status) {
        return status.jobState() == JobState.STOPPED
                || status.jobState() == JobState.FINISHED
                || status.jobState() == JobState.FAILED
                || (status.jobState() == JobState.STARTING
                        && status.workers().stream().allMatch(worker -> worker.taskCount() == 0))
                || hasWorker(status);
    }

    /** Returns whether a worker process has resumed the job meanwhile. */
    private static boolean hasWorker(StatusResponse status) {
        return status.jobState() == JobState.RUNNING
                && status.workers().stream()
                        .anyMatch(worker -> worker.isAlive()
                                && worker.taskCount() > 0
                                && !worker.name().startsWith(CertificateScope.TOOL_NAME_PREFIX));
    }

    private static @Nullable String findJobFailure(StatusResponse status, int crashedAttempt) {
        return status.jobState() == JobState.FAILED && status.attempt() > crashedAttempt ? status.reason() : null;
    }
}
