package io.keylane.coordinator.monitoring;

import io.keylane.coordinator.admin.CheckpointSummary;
import io.keylane.coordinator.admin.Finding;
import io.keylane.coordinator.admin.Finding.Cause;
import io.keylane.coordinator.admin.JobState;
import io.keylane.coordinator.admin.KeyStatus;
import io.keylane.coordinator.admin.PhaseDuration;
import io.keylane.coordinator.admin.StatusResponse;
import io.keylane.coordinator.health.Symptom;
import io.keylane.coordinator.health.WorkerSpeeds;
import io.keylane.protocol.Measurements;
import io.keylane.protocol.message.HealthMessage.ProcessorSample;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether a running job is slow, and why.
 *
 * @param processors the latest sample of each worker that has tasks
 * @param readMillisByWorker the mean read latency of each worker that has read in the last second
 * @param longestPhase from {@link RecentPhases#findLongestPhase}
 * @param isMerging whether one task merges a source after added partitions
 */
record SpeedDiagnosis(
        StatusResponse status,
        Map<String, ProcessorSample> processors,
        Map<String, Double> readMillisByWorker,
        @Nullable PhaseDuration longestPhase,
        boolean isMerging) {
    private static final double MAX_READ_LATENCY_MILLIS = 100;

    /** All workers read from the same storage nodes, so those do not explain latencies that differ by this factor. */
    private static final double MAX_READ_LATENCY_RATIO = 4;

    private static final double MIN_WORKER_SPEED = 0.25;
    private static final long MAX_STARVED_PHASE_MILLIS = 100;
    private static final long MAX_PHASE_MILLIS = 500;
    private static final long MAX_CHECKPOINT_MILLIS = 1000;
    private static final double MAX_BUSY_FRACTION = 0.85;
    private static final long MAX_LAG_SECONDS = 2;
    private static final long MIN_LAG = 1000;

    List<Finding> listFindings() {
        if (status.jobState() != JobState.RUNNING
                && (status.jobState() != JobState.STALLED || status.underReplicatedShardCount() > 0)) {
            return List.of();
        }
        // A worker without CPU time also measures slow reads, slow keys and busy tasks.
        Finding starvation =
                hasSlowReads() || hasPhaseOver(MAX_STARVED_PHASE_MILLIS) || isBehind() ? findStarvedWorker() : null;
        if (starvation != null) {
            return List.of(starvation);
        }
        return Stream.of(findSlowKey(), findSlowReads(), findBacklog(), findSlowCalls(), findLongPhase())
                .filter(Objects::nonNull)
                .toList();
    }

    /** Returns null unless the tasks mostly wait for external calls. */
    static @Nullable String describeCalls(Measurements figures) {
        return figures.callsInFlight() > figures.readsInFlight()
                ? String.format(Locale.ROOT, "the tasks wait for %,d external calls", figures.callsInFlight())
                : null;
    }

    private @Nullable Finding findStarvedWorker() {
        var speeds = new WorkerSpeeds(processors);
        for (String name : processors.keySet()) {
            Symptom symptom = speeds.findSymptom(name);
            symptom = symptom == null && isBehind() ? speeds.findBottleneck(name) : symptom;
            if (symptom != null) {
                return Cause.WORKER_SLOW.createFinding(List.of(name), "worker '%s' %s", name, symptom.description());
            }
        }
        List<String> names = processors.entrySet().stream()
                .filter(entry -> WorkerSpeeds.computeSpeed(entry.getValue()) < MIN_WORKER_SPEED)
                .map(Map.Entry::getKey)
                .toList();
        return names.isEmpty()
                ? null
                : Cause.WORKER_SLOW.createFinding(
                        names,
                        "the threads of %s are paused or wait for a core over %.0f%% of the time",
                        NodeNames.formatNames(names),
                        100 * (1 - MIN_WORKER_SPEED));
    }

    /** A slow key also stalls checkpoints, which only shows as records that are pending. */
    private @Nullable Finding findSlowKey() {
        if (status.keys().isEmpty() || !status.keys().get(0).isSlow() || hasSlowReads()) {
            return null;
        }
        KeyStatus key = status.keys().get(0);
        return Cause.SLOW_KEY.createFinding(
                List.of(),
                "%s waits for one read or call after another, and its %,d queued records need %,d ms",
                describeKey(key),
                key.queueLength(),
                key.drainMillis());
    }

    private @Nullable Finding findSlowReads() {
        if (!hasSlowReads()) {
            return null;
        }
        double slowestMillis = status.measurements().readLatencyMillis();
        double fastestMillis = readMillisByWorker.values().stream().reduce(slowestMillis, Math::min);
        List<String> names = readMillisByWorker.entrySet().stream()
                .filter(entry -> entry.getValue() > MAX_READ_LATENCY_MILLIS)
                .map(Map.Entry::getKey)
                .toList();
        return slowestMillis > MAX_READ_LATENCY_RATIO * fastestMillis && 2 * names.size() <= readMillisByWorker.size()
                ? Cause.WORKER_SLOW.createFinding(
                        names,
                        "a state read takes %,.0f ms on %s and %,.0f ms elsewhere; check the CPU and network there",
                        slowestMillis,
                        NodeNames.formatNames(names),
                        fastestMillis)
                : Cause.STORAGE_SLOW.createFinding(
                        List.of(), "a state read takes %,.0f ms on average; check the storage nodes", slowestMillis);
    }

    private @Nullable Finding findBacklog() {
        long lag = status.measurements().sourceLag();
        if (!isBehind()) {
            return null;
        }
        return lag < 0
                ? new Finding(Cause.BACKLOG, List.of(), describeBottleneck())
                : Cause.BACKLOG.createFinding(List.of(), "%,d records behind, because %s", lag, describeBottleneck());
    }

    private String describeBottleneck() {
        Measurements figures = status.measurements();
        List<KeyStatus> keys = status.keys();
        int taskCount = status.workers().stream()
                .mapToInt(StatusResponse.WorkerStatus::taskCount)
                .sum();
        String calls = describeCalls(figures);
        if (isMerging && calls == null) {
            return figures.recordsPerSecond() == 0
                    ? "a merge scans its backlog first, and waits for each partition and open transaction"
                    : String.format(
                            Locale.ROOT,
                            "a merge reads %,d records/s, which further workers cannot raise",
                            figures.recordsPerSecond());
        } else if (isBusy()
                && !keys.isEmpty()
                && taskCount > 1
                && keys.get(0).recordsPerSecond() * taskCount > figures.recordsPerSecond()) {
            return String.format(
                    Locale.ROOT,
                    "%s saturates its task with %,d records/s",
                    describeKey(keys.get(0)),
                    keys.get(0).recordsPerSecond());
        } else if (isBusy()) {
            return String.format(
                    Locale.ROOT,
                    "a task is busy %.0f%% of the time at %,d records/s; add workers",
                    100 * figures.busyFraction(),
                    figures.recordsPerSecond());
        } else if (calls != null) {
            return calls;
        } else if (figures.readsInFlight() > 0) {
            return String.format(
                    Locale.ROOT,
                    "the tasks wait for %,d state reads of %.0f ms",
                    figures.readsInFlight(),
                    figures.readLatencyMillis());
        } else if (figures.recordsPerSecond() == 0 && figures.pendingRecordCount() == 0) {
            return "the tasks receive none of them; check the input for an open transaction or a quota, and the checkpoints";
        }
        return "the tasks wait for their source or for checkpoints";
    }

    /** A checkpoint waits for the calls of its records, so slow calls also show if the source reports no lag. */
    private @Nullable Finding findSlowCalls() {
        CheckpointSummary checkpoint = status.lastCheckpoint();
        String calls = describeCalls(status.measurements());
        return checkpoint == null || checkpoint.durationMillis() <= MAX_CHECKPOINT_MILLIS || calls == null
                ? null
                : Cause.CALLS_SLOW.createFinding(
                        List.of(), "a checkpoint takes %,d ms, because %s", checkpoint.durationMillis(), calls);
    }

    private @Nullable Finding findLongPhase() {
        if (longestPhase == null || !hasPhaseOver(MAX_PHASE_MILLIS)) {
            return null;
        }
        String node = longestPhase.slowestNode();
        long millis = longestPhase.durationMicros() / 1000;
        return switch (longestPhase.phase()) {
            case BARRIER ->
                Cause.CHECKPOINT_SLOW.createFinding(
                        List.of(node),
                        "a checkpoint waits %,d ms for barriers, mostly for those of worker '%s'",
                        millis,
                        node);
            case DRAIN ->
                Cause.CHECKPOINT_SLOW.createFinding(
                        List.of(node),
                        "a checkpoint waits %,d ms for its records and timers, mostly on worker '%s'",
                        millis,
                        node);
            case STAGING ->
                Cause.STORAGE_SLOW.createFinding(
                        List.of(),
                        "a checkpoint waits %,d ms for a storage quorum; check the storage nodes' disks and network",
                        millis);
            case COMMIT ->
                Cause.CHECKPOINT_SLOW.createFinding(
                        List.of(node),
                        "a checkpoint waits %,d ms for its commit by '%s'; check the disks and network of the coordinators and storage nodes",
                        millis,
                        node);
            case PUBLICATION ->
                Cause.CHECKPOINT_SLOW.createFinding(
                        List.of(), "the destination takes %,d ms to accept the output of a checkpoint", millis);
        };
    }

    private boolean hasSlowReads() {
        return status.measurements().readLatencyMillis() > MAX_READ_LATENCY_MILLIS;
    }

    private boolean hasPhaseOver(long millis) {
        return longestPhase != null && longestPhase.durationMicros() / 1000 > millis;
    }

    private boolean isBusy() {
        return status.measurements().busyFraction() >= MAX_BUSY_FRACTION;
    }

    private boolean isBehind() {
        return hasSourceBacklog(status.measurements());
    }

    /** A source that reports no lag, such as a file, has a backlog while it keeps a task busy. */
    static boolean hasSourceBacklog(Measurements figures) {
        return figures.sourceLag() < 0
                ? figures.busyFraction() >= MAX_BUSY_FRACTION
                : figures.sourceLag() > Math.max(MIN_LAG, MAX_LAG_SECONDS * figures.recordsPerSecond());
    }

    private static String describeKey(KeyStatus key) {
        return "key '%s' of operator '%s'".formatted(key.key(), key.operator());
    }
}
