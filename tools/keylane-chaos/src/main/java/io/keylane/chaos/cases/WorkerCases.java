package io.keylane.chaos.cases;

import io.keylane.admin.Polling;
import io.keylane.chaos.cluster.CpuFaults;
import io.keylane.chaos.cluster.SystemUnderTest;
import io.keylane.chaos.fault.Fault;
import io.keylane.chaos.fault.FaultType;
import io.keylane.coordinator.admin.Finding;
import io.keylane.launcher.process.Role;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** Workers that are slow or fail. */
final class WorkerCases {
    private static final Duration SLOWDOWN_DURATION = Duration.ofSeconds(90);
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
        CpuFaults.starveProcess(trial.getSystem().getProcess(trial.getWorkerName()), SLOWDOWN_DURATION);
        requireLatencyRecovery(trial);
    }

    static void pauseWorkerRepeatedly(Trial trial) throws Exception {
        while (trial.getElapsedMillis() < FLAPPING_DURATION.toMillis()) {
            trial.runFaults(Fault.createFault(FaultType.PAUSE, trial.getWorkerName(), PAUSE_DURATION));
            Polling.sleepFor(Duration.ofMillis(3500));
        }
        trial.requireAttempts(6);
        trial.requireFinding(List.of(trial.getWorkerName()), Finding.Cause.WORKER_EXCLUDED);
    }

    static void killWorker(Trial trial) {
        List<String> names = List.of(trial.getWorkerName());
        trial.getSystem().killNodes(names);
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

    private static void requireLatencyRecovery(Trial trial) {
        trial.requireLatency(Duration.ofSeconds(15), normalMillis -> 1000);
        trial.requireNormalLatency(Duration.ofSeconds(30));
    }
}
