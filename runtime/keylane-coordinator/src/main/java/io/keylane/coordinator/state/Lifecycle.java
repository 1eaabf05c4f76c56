package io.keylane.coordinator.state;

import io.keylane.protocol.Failure;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Whether a job's attempt may complete checkpoints, and if not, what starts the next attempt.
 *
 * @param failure the last failure; it stays through the attempts that follow it
 * @param failureCount the consecutive failures, which determine the back-off
 * @param knownIncarnations in STOPPED and FAILED, the worker processes that do not resume the job
 * @param ignoresFormerWorkers whether no process that has had an assignment resumes it either. The leader that halts a job
 *     does not know the processes that an earlier leader has given up.
 */
public record Lifecycle(
        Phase phase,
        @Nullable Failure failure,
        int failureCount,
        long[] knownIncarnations,
        boolean ignoresFormerWorkers) {
    static final Lifecycle INITIAL = new Lifecycle(Phase.ACTIVE, null, 0, new long[0]);

    /** Any worker resumes the job, once no import runs. */
    public static final Lifecycle STOPPED_FOR_IMPORT = new Lifecycle(Phase.STOPPED, null, 0, new long[0]);

    public Lifecycle(Phase phase, @Nullable Failure failure, int failureCount, long[] knownIncarnations) {
        this(phase, failure, failureCount, knownIncarnations, false);
    }

    /** The ordinals are stored. */
    public enum Phase {
        ACTIVE,
        /** The next attempt starts after a delay. */
        BACKING_OFF,
        /** All output is published. A new worker process starts the next attempt. */
        STOPPED,
        /** A new worker process starts the next attempt. */
        FAILED,
        /** The log lacks commands that other nodes have acted on. A backup, an import or a deletion ends this phase. */
        LOG_LOST
    }

    /** Returns the failure of a job in {@link Phase#LOG_LOST}. */
    public static Failure describeLogLoss(String evidence) {
        String message = ("The coordinators have lost committed log entries: %s. Start all storage nodes, which hold"
                        + " backups. If the job stays FAILED, run 'keylane savepoint restore --replace --repeat-output'")
                .formatted(evidence);
        return new Failure(true, message, "", -1, -1);
    }

    public boolean isActive() {
        return phase == Phase.ACTIVE;
    }

    public boolean isStoppedForImport() {
        return phase == Phase.STOPPED && knownIncarnations.length == 0;
    }

    public boolean needsNewWorker() {
        return phase == Phase.STOPPED || phase == Phase.FAILED;
    }

    public boolean isKnown(long incarnation) {
        return Arrays.stream(knownIncarnations).anyMatch(known -> known == incarnation);
    }

    public Lifecycle addKnownIncarnations(long[] incarnations) {
        long[] union = LongStream.concat(Arrays.stream(knownIncarnations), Arrays.stream(incarnations))
                .distinct()
                .toArray();
        return new Lifecycle(phase, failure, failureCount, union, ignoresFormerWorkers);
    }

    Lifecycle activate() {
        return needsNewWorker() ? INITIAL : new Lifecycle(Phase.ACTIVE, failure, failureCount, new long[0]);
    }
}
