package io.keylane.coordinator.monitoring;

import io.keylane.coordinator.admin.CheckpointPhase;
import io.keylane.coordinator.admin.PhaseDuration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Summarizes the phases of the checkpoints of the last seconds. */
final class RecentPhases {
    private static final long RETENTION_NANOS = TimeUnit.SECONDS.toNanos(4);

    /** One long checkpoint, such as the first of an attempt, does not make a job slow. */
    private static final int MIN_CHECKPOINT_COUNT = 2;

    private record TimedCheckpoint(long nanos, List<PhaseDuration> phases) {}

    private final ArrayDeque<TimedCheckpoint> checkpoints = new ArrayDeque<>();

    void addCheckpoint(List<PhaseDuration> phases, long nowNanos) {
        removeExpired(nowNanos);
        checkpoints.addLast(new TimedCheckpoint(nowNanos, phases));
    }

    Map<CheckpointPhase, Long> computeMaxMillis(long startNanos) {
        Map<CheckpointPhase, Long> maxMillis = new EnumMap<>(CheckpointPhase.class);
        checkpoints.stream()
                .filter(checkpoint -> checkpoint.nanos() - startNanos >= 0)
                .flatMap(checkpoint -> checkpoint.phases().stream())
                .forEach(duration -> maxMillis.merge(duration.phase(), duration.durationMicros() / 1000, Math::max));
        return maxMillis;
    }

    /** Returns the longest phase, with its second-longest duration and the node that has delayed it most. */
    @Nullable
    PhaseDuration findLongestPhase(long nowNanos) {
        removeExpired(nowNanos);
        return checkpoints.size() < MIN_CHECKPOINT_COUNT
                ? null
                : Arrays.stream(CheckpointPhase.values())
                        .map(this::summarizePhase)
                        .max(Comparator.comparingLong(PhaseDuration::durationMicros))
                        .orElseThrow();
    }

    private PhaseDuration summarizePhase(CheckpointPhase phase) {
        List<PhaseDuration> durations = checkpoints.stream()
                .flatMap(checkpoint -> checkpoint.phases().stream())
                .filter(duration -> duration.phase() == phase)
                .sorted(Comparator.comparingLong(PhaseDuration::durationMicros))
                .toList();
        Map<String, Long> microsByNode = new TreeMap<>();
        durations.forEach(duration -> microsByNode.merge(duration.slowestNode(), duration.durationMicros(), Long::sum));
        return new PhaseDuration(
                phase,
                durations.get(durations.size() - MIN_CHECKPOINT_COUNT).durationMicros(),
                Collections.max(microsByNode.entrySet(), Map.Entry.comparingByValue())
                        .getKey());
    }

    private void removeExpired(long nowNanos) {
        while (!checkpoints.isEmpty() && nowNanos - checkpoints.getFirst().nanos() > RETENTION_NANOS) {
            checkpoints.removeFirst();
        }
    }
}
