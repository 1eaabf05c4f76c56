package io.keylane.coordinator.state;

import io.keylane.protocol.Failure;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Whether a job's attempt may complete checkpoints, and if not, what starts the next attempt.
 *
 * <pre>
 * From                To                Change        Cause
 * (no job)            Active            CreateJob     a worker or an import; also FinishImport
 * (no job)            LogLost           CreateJob     the name may be that of a lost job
 * Active              Active            StartAttempt  a lost worker or a handover
 * Active              BackingOff        HaltJob       a failure that is not fatal
 * Active              StoppedByRequest  HaltJob       a stop, or all workers leave
 * Active              StoppedForImport  HaltJob       a stop that only an import has requested
 * BackingOff          Active            StartAttempt  the back-off has elapsed
 * Stopped             StoppedByRequest  HaltJob       a stop, while an existing process could resume the job
 * Stopped, Failed     Active            StartAttempt  a new worker process
 * BackingOff, Failed  Active            SkipRecord    a command
 * any but LogLost     Failed            HaltJob       a fatal failure, or input that no attempt can read
 * any but LogLost     LogLost           HaltJob       a node is ahead of the log
 * any                 the backup's      RestoreJob    a backup is ahead of the log
 * any                 (no job)          DeleteJob     a command
 * </pre>
 */
public sealed interface Lifecycle {
    /** Has one method per state, so that the compiler finds each dispatch that lacks one. */
    interface Visitor<R> {
        R visitActive(Active state);

        R visitBackingOff(BackingOff state);

        R visitStopped(Stopped state);

        R visitFailed(Failed state);

        R visitLogLost(LogLost state);
    }

    /**
     * The worker processes that do not resume a halted job.
     *
     * @param includesAllAssigned whether no process that has had an assignment resumes it either. The leader that halts a job
     *     does not know the processes that an earlier leader has given up.
     * @param stopEpochMillis the leader's time of a requested stop, or 0. No process that has started before it resumes the job.
     */
    record FormerWorkers(long[] incarnations, boolean includesAllAssigned, long stopEpochMillis) {
        static final FormerWorkers NONE = new FormerWorkers(new long[0], false, 0);

        public boolean includesProcess(long incarnation, boolean hasHadAssignment) {
            return (includesAllAssigned && hasHadAssignment)
                    || Arrays.stream(incarnations).anyMatch(known -> known == incarnation);
        }

        public FormerWorkers addIncarnations(long[] added) {
            return new FormerWorkers(
                    LongStream.concat(Arrays.stream(incarnations), Arrays.stream(added))
                            .distinct()
                            .toArray(),
                    includesAllAssigned,
                    stopEpochMillis);
        }

        public FormerWorkers withStopTime(long epochMillis) {
            return new FormerWorkers(incarnations, includesAllAssigned, epochMillis);
        }
    }

    /** {@code failure} stays through the attempts that follow it. */
    record Active(@Nullable Failure failure, int failureCount) implements Lifecycle {
        static final Active INITIAL = new Active(null, 0);

        @Override
        public <R> R accept(Visitor<R> visitor) {
            return visitor.visitActive(this);
        }
    }

    /** The next attempt starts after a delay. */
    record BackingOff(Failure failure, int failureCount) implements Lifecycle {
        @Override
        public <R> R accept(Visitor<R> visitor) {
            return visitor.visitBackingOff(this);
        }
    }

    /** All output is published. */
    sealed interface Stopped extends Lifecycle {
        @Override
        default @Nullable Failure failure() {
            return null;
        }

        @Override
        default int failureCount() {
            return 0;
        }

        @Override
        default <R> R accept(Visitor<R> visitor) {
            return visitor.visitStopped(this);
        }
    }

    /** A new worker process starts the next attempt. */
    record StoppedByRequest(FormerWorkers formerWorkers) implements Stopped {}

    /** Any worker starts the next attempt, once no import runs. */
    record StoppedForImport() implements Stopped {}

    /** A new worker process starts the next attempt. */
    record Failed(Failure failure, int failureCount, FormerWorkers formerWorkers) implements Lifecycle {
        @Override
        public <R> R accept(Visitor<R> visitor) {
            return visitor.visitFailed(this);
        }
    }

    /** The log lacks commands that other nodes have acted on. A backup, an import or a deletion ends this state. */
    record LogLost(Failure failure, int failureCount) implements Lifecycle {
        public static Failure createFailure(String evidence) {
            String message =
                    ("The coordinators have lost committed log entries: %s. Start all storage nodes, which hold"
                                    + " backups. If the job stays FAILED, run 'keylane savepoint restore --replace --repeat-output'")
                            .formatted(evidence);
            return new Failure(true, message, "", -1, -1);
        }

        @Override
        public <R> R accept(Visitor<R> visitor) {
            return visitor.visitLogLost(this);
        }
    }

    <R> R accept(Visitor<R> visitor);

    /** Returns the last failure. */
    @Nullable
    Failure failure();

    /** Returns the consecutive failures, which determine the back-off. */
    int failureCount();

    default FormerWorkers formerWorkers() {
        return FormerWorkers.NONE;
    }

    default boolean isActive() {
        return this instanceof Active;
    }

    default boolean needsNewWorker() {
        return this instanceof Stopped || this instanceof Failed;
    }
}
