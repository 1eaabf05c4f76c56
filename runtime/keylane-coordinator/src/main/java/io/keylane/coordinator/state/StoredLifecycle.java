package io.keylane.coordinator.state;

import io.keylane.protocol.Failure;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of a {@link Lifecycle}. Earlier releases also filled the fields that a phase does not use.
 *
 * @param replayFailureCount how often a record has failed the pending replay of the exchange log
 * @param stopRenewalCount how often a stop of the stopped job has added former workers
 */
public record StoredLifecycle(
        Phase phase,
        @Nullable Failure failure,
        int failureCount,
        long[] knownIncarnations,
        boolean ignoresFormerWorkers,
        int replayFailureCount,
        int stopRenewalCount,
        long stopEpochMillis) {
    /** The ordinals are stored. */
    public enum Phase {
        ACTIVE,
        BACKING_OFF,
        STOPPED,
        FAILED,
        LOG_LOST
    }

    static StoredLifecycle encodeLifecycle(Lifecycle lifecycle) {
        return encodeLifecycle(lifecycle, 0, 0);
    }

    static StoredLifecycle encodeLifecycle(Lifecycle lifecycle, int replayFailureCount, int stopRenewalCount) {
        Phase phase = lifecycle.accept(new Lifecycle.Visitor<Phase>() {
            @Override
            public Phase visitActive(Lifecycle.Active state) {
                return Phase.ACTIVE;
            }

            @Override
            public Phase visitBackingOff(Lifecycle.BackingOff state) {
                return Phase.BACKING_OFF;
            }

            @Override
            public Phase visitStopped(Lifecycle.Stopped state) {
                return Phase.STOPPED;
            }

            @Override
            public Phase visitFailed(Lifecycle.Failed state) {
                return Phase.FAILED;
            }

            @Override
            public Phase visitLogLost(Lifecycle.LogLost state) {
                return Phase.LOG_LOST;
            }
        });
        Lifecycle.FormerWorkers workers = lifecycle.formerWorkers();
        return new StoredLifecycle(
                phase,
                lifecycle.failure(),
                lifecycle.failureCount(),
                workers.incarnations(),
                workers.includesAllAssigned(),
                replayFailureCount,
                stopRenewalCount,
                workers.stopEpochMillis());
    }

    Lifecycle decodeLifecycle() {
        var workers = new Lifecycle.FormerWorkers(knownIncarnations, ignoresFormerWorkers, stopEpochMillis);
        return switch (phase) {
            case ACTIVE -> new Lifecycle.Active(failure, failureCount);
            case BACKING_OFF -> new Lifecycle.BackingOff(Objects.requireNonNull(failure), failureCount);
            case STOPPED ->
                knownIncarnations.length == 0 && !ignoresFormerWorkers
                        ? new Lifecycle.StoppedForImport()
                        : new Lifecycle.StoppedByRequest(workers);
            case FAILED -> new Lifecycle.Failed(Objects.requireNonNull(failure), failureCount, workers);
            case LOG_LOST -> new Lifecycle.LogLost(Objects.requireNonNull(failure), failureCount);
        };
    }
}
