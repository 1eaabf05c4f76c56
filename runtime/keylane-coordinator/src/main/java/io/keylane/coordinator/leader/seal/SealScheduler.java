package io.keylane.coordinator.leader.seal;

import io.keylane.coordinator.leader.context.ObservedClock;
import io.keylane.coordinator.leader.membership.StorageRegistry;
import io.keylane.coordinator.leader.membership.WorkerRegistry;
import io.keylane.coordinator.state.Change;
import io.keylane.coordinator.state.JobRecord;
import io.keylane.coordinator.state.Lifecycle;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Decides when the seal of a job's attempt starts. Thread ownership: the main loop. */
public final class SealScheduler {
    /** If a worker is lost, and no next attempt or command waits, it has this time to return to its attempt. */
    private static final Duration RETURN_TIMEOUT = Duration.ofSeconds(2);

    /** After this time, a command learns that the state is unknown. One that replaces a job with a lost shard must still work. */
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

    private final ObservedClock clock;
    private final StorageRegistry storage;
    private final WorkerRegistry workers;

    /** When the attempt last had all its workers. */
    private long intactNanos;

    /** The last attempt whose final state a command has asked for, or -1. */
    private int requestedAttempt = -1;

    private long requestNanos;

    /** Likewise for an import that is about to replace the job. */
    private int replacedAttempt = -1;

    public SealScheduler(ObservedClock clock, StorageRegistry storage, WorkerRegistry workers) {
        this.clock = clock;
        this.storage = storage;
        this.workers = workers;
        this.intactNanos = clock.getNanos();
    }

    /**
     * Precedes an answer with the recovery point of an attempt that has lost a worker, or that {@code isReplaced}. Commands repeat a
     * request after the {@link IllegalStateException}.
     */
    public void requireSeal(JobRecord job, boolean isReplaced) {
        if (!job.mayHaveUnrecordedCommits() || job.lifecycle() instanceof Lifecycle.LogLost) {
            return;
        }
        int attempt = job.attempt().number();
        replacedAttempt = isReplaced ? attempt : replacedAttempt;
        if (requestedAttempt != attempt && (isReplaced || job.hasSeal() || hasLostWorker(job))) {
            requestedAttempt = attempt;
            requestNanos = clock.getNanos();
        }
        if (requestedAttempt == attempt && !isOverdue(job)) {
            throw new IllegalStateException(
                    "The leader is recovering the last commits of job='%s' from the storage nodes"
                            .formatted(job.name()));
        }
    }

    /** Returns whether {@link #requireSeal} no longer waits for the unfinished seal. */
    public boolean isOverdue(JobRecord job) {
        return job.mayHaveUnrecordedCommits()
                && requestedAttempt == job.attempt().number()
                && clock.hasElapsed(requestNanos, REQUEST_TIMEOUT);
    }

    /** Returns whether an import has ended the attempt. */
    public boolean isReplaced(JobRecord job) {
        return replacedAttempt == job.attempt().number();
    }

    /** Returns a seal that no other change asks for, as when no worker is left; or null. {@code isAwaited} says whether a command waits for the job. */
    public @Nullable Change planSeal(JobRecord job, boolean isAwaited) {
        if (!job.permitsLaneCommits() || !hasLostWorker(job)) {
            intactNanos = clock.getNanos();
            return job.permitsLaneCommits() && requestedAttempt == job.attempt().number() ? planStart(job) : null;
        }
        return isAwaited || requestedAttempt == job.attempt().number() || clock.hasElapsed(intactNanos, RETURN_TIMEOUT)
                ? planStart(job)
                : null;
    }

    /** Returns the seal that must precede {@code change}, or else that change. A later update derives it again, from the seal's result. */
    public @Nullable Change prependSeal(JobRecord job, @Nullable Change change) {
        boolean needsSeal = change instanceof Change.StartSeal
                || (change instanceof Change.JobUpdate update && update.needsSeal() && job.mayHaveUnrecordedCommits());
        return needsSeal ? planStart(job) : change;
    }

    /** A seal in a log with lost entries would refuse the backup that has them. */
    private @Nullable Change planStart(JobRecord job) {
        return storage.hasHeardBackupHolders(job) ? new Change.StartSeal() : null;
    }

    private boolean hasLostWorker(JobRecord job) {
        return workers.findLostWorker(job.attempt()) != null;
    }
}
