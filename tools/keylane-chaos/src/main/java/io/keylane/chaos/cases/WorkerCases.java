package io.keylane.chaos.cases;

import io.keylane.admin.Polling;
import io.keylane.chaos.cluster.CpuFaults;
import io.keylane.chaos.cluster.Sockets;
import io.keylane.chaos.cluster.SystemUnderTest;
import io.keylane.chaos.fault.Fault;
import io.keylane.chaos.fault.FaultType;
import io.keylane.coordinator.admin.CheckpointSummary;
import io.keylane.coordinator.admin.Finding;
import io.keylane.launcher.process.Role;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;

/** Workers that are slow or fail. */
final class WorkerCases {
    private static final String CACHE_METRIC = "keylane_task_cache_bytes";
    private static final Duration SLOWDOWN_DURATION = Duration.ofSeconds(90);
    private static final Duration RECOVERY_WINDOW_END = Duration.ofSeconds(45);
    private static final Duration FLAPPING_DURATION = Duration.ofSeconds(60);

    /** Longer than {@code coordinator.failure-timeout}. */
    static final Duration PAUSE_DURATION = Duration.ofMillis(2500);

    private WorkerCases() {}

    static void throttleWorker(Trial trial) throws Exception {
        trial.runFaults(Fault.createFault(FaultType.THROTTLE, trial.getWorkerName(), SLOWDOWN_DURATION));
        requireLatencyRecovery(trial);
        trial.requireFinding(List.of(trial.getWorkerName()), Finding.Cause.WORKER_SLOW, Finding.Cause.WORKER_EXCLUDED);
    }

    /** At a low rate, the remaining CPU time suffices, so the status need not report anything. */
    static void starveWorker(Trial trial) throws IOException {
        CpuFaults.starveProcess(trial.getSystem().getProcess(trial.getWorkerName()), 2, SLOWDOWN_DURATION);
        requireLatencyRecovery(trial);
    }

    /** The remaining CPU time suffices at no rate, so the job recovers only through an exclusion. */
    static void starveWorkerSeverely(Trial trial) throws IOException {
        CpuFaults.starveProcess(trial.getSystem().getProcess(trial.getWorkerName()), 60, SLOWDOWN_DURATION);
        requireLatencyRecovery(trial);
        trial.requireFinding(List.of(trial.getWorkerName()), Finding.Cause.WORKER_EXCLUDED);
    }

    static void pauseWorkerRepeatedly(Trial trial) throws Exception {
        while (trial.getElapsedMillis() < FLAPPING_DURATION.toMillis()) {
            trial.runFaults(Fault.createFault(FaultType.PAUSE, trial.getWorkerName(), PAUSE_DURATION));
            Polling.sleepFor(Duration.ofMillis(3500));
        }
        trial.requireAttempts(6);
        trial.requireFinding(List.of(trial.getWorkerName()), Finding.Cause.WORKER_EXCLUDED);
    }

    static void killWorker(Trial trial) throws IOException {
        List<String> names = List.of(trial.getWorkerName());
        killWorkerAndObserveSurvivor(trial);
        trial.sleepUntil(Duration.ofSeconds(15));
        trial.requireGap(1000);
        trial.requireNormalLatency(Duration.ofSeconds(5));
        trial.requireFinding(names, Finding.Cause.WORKER_DOWN);
        trial.requireOneHandover();
        trial.getSystem().startNode(trial.getWorkerName());
    }

    static void throttleAllWorkers(Trial trial) throws IOException {
        SystemUnderTest system = trial.getSystem();
        CpuFaults.throttleProcesses(
                system.getNodeNames(Role.WORKER).stream()
                        .map(system::getProcess)
                        .toList(),
                10,
                SLOWDOWN_DURATION);
        trial.requireNoWorkerIncident();
    }

    static void saturateCores(Trial trial) throws IOException {
        CpuFaults.saturateCores(trial.getSoakDuration());
        trial.requireNoWorkerIncident();
    }

    /** Uncommitted cache entries are dropped, and so is a connection with an unanswered request. */
    private static void killWorkerAndObserveSurvivor(Trial trial) throws IOException {
        SystemUnderTest system = trial.getSystem();
        String survivorName = system.getNodeNames(Role.WORKER).stream()
                .filter(name -> !name.equals(trial.getWorkerName()))
                .findFirst()
                .orElseThrow();
        long pid = system.getProcess(survivorName).pid();
        Set<String> connections = Sockets.listConnections(pid, system.getKafka().getPorts());
        int connectionCount = connections.size();
        long cacheBytes = (long) system.sumMetric(survivorName, CACHE_METRIC);
        int attempt = trial.getStatus().attempt();

        system.killNodes(List.of(trial.getWorkerName()));
        Polling.waitUntil(Duration.ofSeconds(10), () -> {
            CheckpointSummary checkpoint = trial.getStatus().lastCheckpoint();
            return checkpoint != null && checkpoint.attempt() > attempt;
        });

        requireRetained(trial, "cache bytes", (long) system.sumMetric(survivorName, CACHE_METRIC), cacheBytes);
        connections.retainAll(Sockets.listConnections(pid, system.getKafka().getPorts()));
        requireRetained(trial, "Kafka connections", connections.size(), connectionCount);
    }

    private static void requireRetained(Trial trial, String name, long retainedCount, long initialCount) {
        trial.requireCondition(
                "%s that a survivor keeps: %d, more than half of %d".formatted(name, retainedCount, initialCount),
                2 * retainedCount > initialCount);
    }

    /** The short windows keep the normal end of a long slowdown from diluting the p99 of a late recovery. */
    private static void requireLatencyRecovery(Trial trial) {
        trial.requireLatency(Duration.ofSeconds(15), RECOVERY_WINDOW_END, normalMillis -> 1000);
        trial.requireLatency(Duration.ofSeconds(30), RECOVERY_WINDOW_END, Trial::computeMaxNormalMillis);
        trial.requireLatency(Duration.ofSeconds(15), normalMillis -> 1000);
        trial.requireNormalLatency(Duration.ofSeconds(30));
    }
}
