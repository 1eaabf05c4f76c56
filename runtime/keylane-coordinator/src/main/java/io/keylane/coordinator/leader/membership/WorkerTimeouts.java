package io.keylane.coordinator.leader.membership;

import io.keylane.coordinator.leader.context.LeaderContext;
import io.keylane.coordinator.state.Attempt;
import java.time.Duration;

/**
 * Extends the failure timeout of one job's workers while their machines are overloaded. A false death there starts an
 * attempt, whose cold caches and clients cause the next one. A closed connection still ends a worker at once.
 */
public final class WorkerTimeouts {
    private static final double MAX_TIMEOUT_FACTOR = 2.5;

    /** The timeout is this multiple of the longest recent gap between two reports of a live worker. */
    private static final int GAP_FACTOR = 4;

    private static final Duration MEMORY = Duration.ofSeconds(10);

    private final LeaderContext context;
    private long extendedTimeoutNanos;
    private long extensionNanos;
    private int workerCount;

    WorkerTimeouts(LeaderContext context) {
        this.context = context;
    }

    /** Processes that enlarge a job compile it, often on the machines of the others. */
    public void handleAttemptStart(Attempt attempt) {
        if (workerCount > 0 && attempt.workers().size() > workerCount) {
            extendTimeout(Long.MAX_VALUE);
        }
        workerCount = Math.max(workerCount, attempt.workers().size());
    }

    /** Returns the timeout after a message of {@code session}, which its detector has not yet recorded. */
    long computeTimeoutNanos(WorkerSession session) {
        long gapNanos = context.clock.getNanos() - session.detector.getLastMessageNanos();
        extendTimeout(session.detector.isAlive() && session.exclusion == null ? GAP_FACTOR * gapNanos : 0);
        long baseNanos = context.timeouts.silence().toNanos();
        return Math.max(baseNanos, Math.min(extendedTimeoutNanos, (long) (MAX_TIMEOUT_FACTOR * baseNanos)));
    }

    private void extendTimeout(long timeoutNanos) {
        if (timeoutNanos >= extendedTimeoutNanos || context.clock.hasElapsed(extensionNanos, MEMORY)) {
            extendedTimeoutNanos = timeoutNanos;
            extensionNanos = context.clock.getNanos();
        }
    }
}
