package io.keylane.coordinator.monitoring;

import io.keylane.coordinator.admin.Finding;
import io.keylane.coordinator.admin.WorkerLatency;
import io.keylane.protocol.PhaseLatency;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Ranks the workers by the latencies that they measure themselves. A slow worker also lengthens the others' alignment and commit, so
 * only the remaining phases count.
 */
final class WorkerLatencies {
    private static final int SAMPLE_COUNT = 5;
    private static final long MAX_OWN_TIME_RATIO = 2;
    private static final long MAX_EXTRA_MILLIS = 75;

    private record OwnPhase(String name, ToLongFunction<PhaseLatency> getMillis) {}

    private static final List<OwnPhase> OWN_PHASES = List.of(
            new OwnPhase("epoch close", PhaseLatency::closeMillis),
            new OwnPhase("barrier", PhaseLatency::barrierMillis),
            new OwnPhase("drain", PhaseLatency::drainMillis),
            new OwnPhase("staging", PhaseLatency::stagingMillis),
            new OwnPhase("publication", PhaseLatency::publicationMillis));

    private final Map<String, ArrayDeque<PhaseLatency>> samplesByWorker = new TreeMap<>();

    /** {@code latency} is null if the worker has published no epoch in the last second. */
    void addSample(String workerName, @Nullable PhaseLatency latency) {
        ArrayDeque<PhaseLatency> samples = samplesByWorker.computeIfAbsent(workerName, name -> new ArrayDeque<>());
        if (samples.size() == SAMPLE_COUNT || latency == null) {
            samples.pollFirst();
        }
        if (latency != null) {
            samples.addLast(latency);
        }
    }

    void retainWorkers(Set<String> workerNames) {
        samplesByWorker.keySet().retainAll(workerNames);
    }

    /** Returns those of {@code memberNames} that have a sample, the slowest first. */
    List<WorkerLatency> listLatencies(Set<String> memberNames) {
        Map<String, PhaseLatency> latencies = new TreeMap<>();
        samplesByWorker.forEach((name, samples) -> {
            if (memberNames.contains(name) && !samples.isEmpty()) {
                latencies.put(name, selectMedian(samples));
            }
        });
        PhaseLatency typical =
                latencies.size() < 2 ? new PhaseLatency(0, 0, 0, 0, 0, 0, 0) : selectMedian(latencies.values());
        return latencies.entrySet().stream()
                .map(entry -> describeWorker(entry.getKey(), entry.getValue(), typical))
                .sorted(Comparator.comparingLong(
                                (WorkerLatency worker) -> worker.phases().computeOwnMillis())
                        .reversed())
                .toList();
    }

    /** {@code latencies} is the result of {@link #listLatencies}. A few slow seconds, as after a start, make no finding. */
    @Nullable
    Finding findSlowWorker(List<WorkerLatency> latencies) {
        if (latencies.isEmpty()) {
            return null;
        }
        WorkerLatency slowest = latencies.get(0);
        long ownMillis = slowest.phases().computeOwnMillis();
        long typicalMillis = selectMedian(
                        latencies.stream().map(WorkerLatency::phases).toList())
                .computeOwnMillis();
        ArrayDeque<PhaseLatency> samples = samplesByWorker.get(slowest.worker());
        return samples == null
                        || samples.size() < SAMPLE_COUNT
                        || ownMillis <= Math.max(MAX_OWN_TIME_RATIO * typicalMillis, typicalMillis + MAX_EXTRA_MILLIS)
                ? null
                : Finding.Cause.WORKER_SLOW.createFinding(
                        List.of(slowest.worker()),
                        "worker '%s' delays its records by %,d ms and the median worker by %,d ms; its %s takes %,d ms",
                        slowest.worker(),
                        ownMillis,
                        typicalMillis,
                        slowest.longPhase(),
                        slowest.longPhaseMillis());
    }

    private static WorkerLatency describeWorker(String name, PhaseLatency latency, PhaseLatency typical) {
        OwnPhase phase = Collections.max(
                OWN_PHASES,
                Comparator.comparingLong((OwnPhase own) -> own.getMillis().applyAsLong(latency)
                                - own.getMillis().applyAsLong(typical))
                        .thenComparingLong(own -> own.getMillis().applyAsLong(latency)));
        return new WorkerLatency(
                name,
                latency.computeTotalMillis(),
                phase.name(),
                phase.getMillis().applyAsLong(latency),
                latency);
    }

    /** Returns the lower median, which of two workers is the faster one. */
    private static PhaseLatency selectMedian(Collection<PhaseLatency> latencies) {
        return latencies.stream()
                .sorted(Comparator.comparingLong(PhaseLatency::computeOwnMillis))
                .toList()
                .get((latencies.size() - 1) / 2);
    }
}
