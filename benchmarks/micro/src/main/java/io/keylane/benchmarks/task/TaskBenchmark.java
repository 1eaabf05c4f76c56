package io.keylane.benchmarks.task;

import fraudchecker.workload.Workload;
import fraudchecker.workload.WorkloadOptions;
import io.keylane.protocol.testing.SimulatedCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.LongConsumer;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * Measures one task thread in virtual time, so that equal seeds do equal work however busy the machine is. It covers parsing,
 * routing, the tracker, the storage client, timers and segment building, but not Kafka, the network or JSON output.
 */
@Command(name = "TaskBenchmark", mixinStandardHelpOptions = true)
public final class TaskBenchmark implements Callable<Integer> {
    private static final Duration FETCH_INTERVAL = Duration.ofMillis(10);
    private static final Duration DRAIN_TIME = Duration.ofSeconds(1);

    @Mixin
    WorkloadOptions workloadOptions = new WorkloadOptions();

    @Option(names = "--warm-up-events", description = "Events before the measured ones. Default: ${DEFAULT-VALUE}.")
    long warmUpEventCount = 1_500_000;

    @Option(names = "--cache-mib", description = "The state cache of each task. Default: ${DEFAULT-VALUE}.")
    long cacheMebibytes = 96;

    @Option(names = "--tasks", description = "The tasks of the thread. Default: ${DEFAULT-VALUE}.")
    int taskCount = 2;

    @Option(names = "--key-groups", description = "The key groups of these tasks. Default: ${DEFAULT-VALUE}.")
    int keyGroupCount = 256;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new TaskBenchmark()).execute(arguments));
    }

    @Override
    public Integer call() throws IOException {
        Workload workload = workloadOptions.loadWorkload();
        var simulation = new SimulatedCluster(0);
        simulation.setMaxActionDelay(Duration.ZERO);
        var cost = new ThreadCost();
        var source = new PaymentSource(workload, taskCount);
        List<String> jobArguments = List.of(
                "--bootstrap-servers=127.0.0.1:1",
                "--hold-timeout-ms=" + workload.job().holdTimeoutMs(),
                "--window-ms=" + workload.job().windowMs(),
                "--retention-ms=" + workload.job().retentionMs());
        var worker = new SimulatedWorker(
                simulation.startNode("worker").getMainLoop(),
                cost,
                source,
                jobArguments,
                keyGroupCount,
                cacheMebibytes << 20);
        long eventsPerFetch = Math.max(1, workload.eventTimeRate() * FETCH_INTERVAL.toMillis() / 1000);
        LongConsumer runEvents = count -> {
            for (long remainingCount = count; remainingCount > 0; remainingCount -= eventsPerFetch) {
                long fetchCount = Math.min(remainingCount, eventsPerFetch);
                cost.runExcluded(() -> source.appendEvents(fetchCount));
                simulation.runFor(FETCH_INTERVAL);
            }
            simulation.runFor(DRAIN_TIME);
        };
        runEvents.accept(warmUpEventCount);
        long startNanos = cost.getCpuNanos();
        long startBytes = cost.getAllocatedBytes();
        long startScoreCount = worker.getScoreCount();
        long startReadCount = worker.getStorage().getReadCount();
        long startWriteCount = worker.getStorage().getWriteCount();
        runEvents.accept(workload.eventCount());
        long scoreCount = worker.getScoreCount() - startScoreCount;
        System.out.printf(
                "%d ns/event, %d allocated bytes/event, %.2f reads/event, %.2f writes/event, %d scores, checksum %x%n",
                (cost.getCpuNanos() - startNanos) / scoreCount,
                (cost.getAllocatedBytes() - startBytes) / scoreCount,
                (double) (worker.getStorage().getReadCount() - startReadCount) / scoreCount,
                (double) (worker.getStorage().getWriteCount() - startWriteCount) / scoreCount,
                scoreCount,
                worker.getOutputChecksum());
        return 0;
    }
}
