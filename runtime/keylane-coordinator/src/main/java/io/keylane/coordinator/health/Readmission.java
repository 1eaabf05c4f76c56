package io.keylane.coordinator.health;

import io.keylane.coordinator.state.StoredIncident;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The growing delay before a failed worker gets tasks again. It derives from replicated incidents alone. */
public final class Readmission {
    private static final long FIRST_DELAY_MILLIS = 15_000;
    private static final long MAX_DELAY_MILLIS = 120_000;
    private static final int GROWTH_FACTOR = 3;

    /** A worker that lasts this long after its delay starts again without one: at most 6 attempts a minute. */
    private static final long STABLE_MILLIS = 20_000;

    /** The same for a slow worker, whose detection delays more output. */
    private static final long SLOW_STABLE_MILLIS = 120_000;

    /** The job's time that a handover costs: a gap of up to 3 s, and as much again for the caches. */
    private static final long HANDOVER_COST_MILLIS = 6_000;

    private Readmission() {}

    /** {@code previous} is the worker's last incident. */
    public static StoredIncident createIncident(
            String workerName, Symptom symptom, @Nullable StoredIncident previous, long nowMillis) {
        long delayMillis = symptom.cause() == StoredIncident.Cause.WORKER_SLOW ? FIRST_DELAY_MILLIS : 0;
        long stableMillis = symptom.cause() == StoredIncident.Cause.WORKER_SLOW ? SLOW_STABLE_MILLIS : STABLE_MILLIS;
        if (previous != null && getAgeMillis(previous, nowMillis) < previous.readmissionDelayMillis() + stableMillis) {
            delayMillis = Math.min(
                    MAX_DELAY_MILLIS, Math.max(FIRST_DELAY_MILLIS, GROWTH_FACTOR * previous.readmissionDelayMillis()));
        }
        return new StoredIncident(
                workerName,
                symptom.cause(),
                "worker '%s' %s".formatted(workerName, symptom.description()),
                nowMillis,
                delayMillis,
                StoredIncident.UNFINISHED_GAP);
    }

    /** Returns the symptom of a worker whose delay after {@code incident} has not ended, or null. */
    public static @Nullable Symptom findDelay(StoredIncident incident, long nowMillis) {
        return describeDelay(incident.cause(), incident.readmissionDelayMillis() - getAgeMillis(incident, nowMillis));
    }

    /**
     * Returns the symptom of the workers of {@code incidents} until their absence has cost as much CPU time as a handover of
     * {@code memberCount} workers, and then null.
     */
    public static @Nullable Symptom findHandoverDelay(List<StoredIncident> incidents, int memberCount, long nowMillis) {
        long absentMillis = incidents.stream()
                .mapToLong(incident -> getAgeMillis(incident, nowMillis))
                .sum();
        return describeDelay(
                StoredIncident.Cause.WORKER_SLOW,
                (memberCount * HANDOVER_COST_MILLIS - absentMillis) / incidents.size());
    }

    private static @Nullable Symptom describeDelay(StoredIncident.Cause cause, long remainingMillis) {
        return remainingMillis <= 0
                ? null
                : new Symptom(cause, "may rejoin in %d s".formatted((remainingMillis + 999) / 1000));
    }

    /** A clock that was set back far must not extend a delay. */
    private static long getAgeMillis(StoredIncident incident, long nowMillis) {
        return Math.abs(nowMillis - incident.epochMillis());
    }
}
