package io.keylane.coordinator.leader.seal;

import io.keylane.coordinator.leader.context.ObservedClock;
import io.keylane.coordinator.state.JobRecord;
import java.time.Duration;

/** The commands that need the final state of an attempt whose lanes commit. They repeat their request until it is known. Thread ownership: the main loop. */
public final class SealRequests {
    /** After this time, a command learns that the state is unknown. One that replaces a job with a lost shard must still work. */
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private final ObservedClock clock;
    private int attempt;
    private long requestNanos;

    public SealRequests(ObservedClock clock) {
        this.clock = clock;
    }

    public boolean hasRequest(JobRecord job) {
        return attempt > 0 && attempt == job.attempt().number();
    }

    public void addRequest(JobRecord job) {
        if (job.mayHaveUnrecordedCommits() && !hasRequest(job)) {
            attempt = job.attempt().number();
            requestNanos = clock.getNanos();
        }
    }

    public boolean isPending(JobRecord job) {
        return hasRequest(job) && job.mayHaveUnrecordedCommits();
    }

    public boolean isOverdue(JobRecord job) {
        return isPending(job) && clock.hasElapsed(requestNanos, TIMEOUT);
    }
}
