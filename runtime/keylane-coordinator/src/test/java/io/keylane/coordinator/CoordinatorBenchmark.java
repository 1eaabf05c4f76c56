package io.keylane.coordinator;

import io.keylane.coordinator.admin.CheckpointSummary;
import io.keylane.coordinator.admin.CheckpointsResponse;
import io.keylane.coordinator.admin.JobState;
import io.keylane.coordinator.admin.StatusResponse;
import io.keylane.coordinator.admin.StopResponse;
import io.keylane.node.NodeProcess;
import io.keylane.node.config.ConfigurationFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Measures three coordinator processes with scripted workers and storage nodes: CPU when idle and per checkpoint,
 * and the time from SIGKILL of the leader to the next completed checkpoint.
 *
 * <p>Arguments: a new directory, the checkpoint interval, the seconds per measurement, then JVM options for the nodes.
 * The system properties {@code workers}, {@code tasksPerWorker}, {@code partitions} and {@code storageNodes} set the size.
 */
public final class CoordinatorBenchmark {
    private static final int RUN_COUNT = 5;
    private static final int WORKER_COUNT = Integer.getInteger("workers", 2);
    private static final int TASKS_PER_WORKER = Integer.getInteger("tasksPerWorker", 2);
    private static final int PARTITION_COUNT = Integer.getInteger("partitions", 32);
    private static final int STORAGE_NODE_COUNT = Integer.getInteger("storageNodes", 3);

    private final LoopbackCluster cluster;
    private final List<String> arguments;
    private final Map<String, Process> processes = new TreeMap<>();

    /** The entry point of a coordinator process. Its arguments are settings. */
    public static final class Node {
        private Node() {}

        public static void main(String[] settings) {
            CoordinatorRole role = new CoordinatorRole();
            NodeProcess.run(role, ConfigurationFile.fromOverrides(List.of(settings), role.getSettings()));
        }
    }

    private CoordinatorBenchmark(LoopbackCluster cluster, List<String> arguments) {
        this.cluster = cluster;
        this.arguments = arguments;
    }

    public static void main(String[] arguments) throws Exception {
        try (LoopbackCluster cluster = new LoopbackCluster(Path.of(arguments[0]), false)) {
            CoordinatorBenchmark benchmark = new CoordinatorBenchmark(cluster, List.of(arguments));
            try {
                benchmark.runMeasurements();
            } finally {
                benchmark.processes.values().forEach(Process::destroyForcibly);
            }
        }
    }

    private void runMeasurements() throws Exception {
        for (String name : ScriptedCluster.COORDINATOR_NAMES) {
            startProcess(name);
        }
        cluster.startStorageNodes(STORAGE_NODE_COUNT);
        for (int index = 0; index < WORKER_COUNT; index++) {
            cluster.startWorker("worker-" + index, PARTITION_COUNT, TASKS_PER_WORKER);
        }
        for (int run = 0; run < RUN_COUNT; run++) {
            measureCpu(JobState.RUNNING);
        }
        cluster.postJson(waitForState(JobState.RUNNING).leader(), "/stop", Map.of(), StopResponse.class);
        measureCpu(JobState.STOPPED);

        cluster.stopNode("worker-1");
        cluster.startWorker("worker-1", PARTITION_COUNT, TASKS_PER_WORKER);
        for (int run = 0; run < RUN_COUNT; run++) {
            do {
                Thread.sleep(2000);
            } while (!ScriptedCluster.COORDINATOR_NAMES.stream().allMatch(cluster::isVerified));
            StatusResponse before = waitForState(JobState.RUNNING);
            long killMillis = System.currentTimeMillis();
            processes.get(before.leader()).destroyForcibly().waitFor();
            StatusResponse after =
                    cluster.waitForStatus(status -> status.lastCheckpoint().triggerEpochMillis() > killMillis + 50);
            Map<String, String> parameters =
                    Map.of("after", before.lastCheckpoint().identifier());
            CheckpointSummary first = cluster
                    .getJson(after.leader(), "/checkpoints", parameters, CheckpointsResponse.class)
                    .checkpoints()
                    .stream()
                    .filter(checkpoint -> checkpoint.triggerEpochMillis() > killMillis + 50)
                    .findFirst()
                    .orElseThrow();
            System.out.printf(
                    "failover: %d ms, attempt %d -> %d%n",
                    first.completionEpochMillis() - killMillis, before.attempt(), after.attempt());
            startProcess(before.leader());
        }
    }

    private String describeDurations(String leader, CheckpointSummary after) throws IOException {
        long[] millis = cluster
                .getJson(
                        leader,
                        "/checkpoints",
                        Map.of("after", after.identifier(), "limit", "4096"),
                        CheckpointsResponse.class)
                .checkpoints()
                .stream()
                .mapToLong(CheckpointSummary::durationMillis)
                .sorted()
                .toArray();
        return millis.length == 0
                ? "no commits"
                : "%d commits, trigger to proposal p50 %d ms, max %d ms"
                        .formatted(millis.length, millis[millis.length / 2], millis[millis.length - 1]);
    }

    private void measureCpu(JobState state) throws InterruptedException, IOException {
        StatusResponse before = waitForState(state);
        long startCpuMillis = getCpuMillis();
        long seconds = Long.parseLong(arguments.get(2));
        Thread.sleep(TimeUnit.SECONDS.toMillis(seconds));
        double cpuMillis = (double) (getCpuMillis() - startCpuMillis);
        StatusResponse after = waitForState(state);
        long epochCount =
                after.lastCheckpoint().epoch() - before.lastCheckpoint().epoch();
        System.out.printf(
                "%s: %.1f ms CPU/s, %d epochs, %.2f ms CPU/epoch, %s, term %d, attempt %d%n",
                state,
                cpuMillis / seconds,
                epochCount,
                cpuMillis / epochCount,
                describeDurations(after.leader(), before.lastCheckpoint()),
                after.term(),
                after.attempt());
    }

    private StatusResponse waitForState(JobState state) throws InterruptedException {
        return cluster.waitForStatus(status -> status.jobState() == state);
    }

    private long getCpuMillis() {
        return processes.values().stream()
                .mapToLong(process ->
                        process.info().totalCpuDuration().orElseThrow().toMillis())
                .sum();
    }

    private void startProcess(String name) throws IOException {
        List<String> command =
                new ArrayList<>(List.of(ProcessHandle.current().info().command().orElseThrow()));
        command.addAll(arguments.subList(3, arguments.size()));
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), Node.class.getName()));
        command.addAll(cluster.getSettings(name));
        command.addAll(List.of("checkpoint.interval=" + arguments.get(1), "cluster.expected-workers=" + WORKER_COUNT));
        processes.put(
                name,
                new ProcessBuilder(command)
                        .redirectErrorStream(true)
                        .redirectOutput(ProcessBuilder.Redirect.appendTo(
                                Path.of(arguments.get(0), name + ".log").toFile()))
                        .start());
    }
}
