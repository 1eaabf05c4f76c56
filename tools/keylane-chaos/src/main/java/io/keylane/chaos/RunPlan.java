package io.keylane.chaos;

import io.keylane.chaos.cluster.SystemUnderTest;
import io.keylane.chaos.rules.RuledFraudJob;
import io.keylane.launcher.local.ClusterSpec;
import io.keylane.launcher.process.Role;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The load and the cluster of one run.
 *
 * @param inputDuration the time for which payments are sent, unless the scenario ends earlier and {@code stopsInput}
 * @param checksState whether exports also run during the faults, where their load would distort a measurement
 */
record RunPlan(
        long seed,
        String jobName,
        boolean usesTransactions,
        Map<String, String> kafkaProperties,
        String workloadName,
        long eventsPerSecond,
        Duration inputDuration,
        boolean stopsInput,
        boolean checksState,
        int storageNodeCount,
        int workerCount,
        Map<String, String> settings,
        List<String> jvmOptions,
        long maxResidentMebibytes) {
    private static final int TASKS_PER_WORKER = 2;

    boolean checksRules() {
        return jobName.equals(RuledFraudJob.NAME);
    }

    Map<String, String> getWorkloadOverrides() {
        return Map.of(
                "seed",
                Long.toString(seed),
                "events",
                Long.toString(eventsPerSecond * inputDuration.toSeconds()),
                "event_time_rate",
                Long.toString(eventsPerSecond));
    }

    ClusterSpec createClusterSpec(List<String> jobArguments, List<String> jobClassPath, int basePort) {
        Map<Role, List<String>> optionsByRole =
                Arrays.stream(Role.values()).collect(Collectors.toMap(role -> role, role -> jvmOptions));
        return new ClusterSpec(
                jobName,
                jobArguments,
                jobClassPath,
                workerCount,
                TASKS_PER_WORKER,
                storageNodeCount,
                basePort,
                SystemUnderTest.NORMAL_LATENCY,
                settings,
                optionsByRole);
    }
}
