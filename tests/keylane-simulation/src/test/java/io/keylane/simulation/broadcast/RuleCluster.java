package io.keylane.simulation.broadcast;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.coordinator.CheckpointMode;
import io.keylane.coordinator.CoordinatorSettings;
import io.keylane.coordinator.state.JobRecord;
import io.keylane.coordinator.testing.SimulatedLog;
import io.keylane.engine.model.InputLog;
import io.keylane.engine.output.FakeDestination;
import io.keylane.engine.task.TaskLimits;
import io.keylane.engine.worker.PreparedJob;
import io.keylane.engine.worker.Worker;
import io.keylane.engine.worker.WorkerSettings;
import io.keylane.protocol.NodeEndpoint;
import io.keylane.protocol.testing.SimulatedCluster;
import io.keylane.protocol.testing.SimulatedNode;
import io.keylane.simulation.broadcast.RuleJob.Payment;
import io.keylane.storage.StorageNode;
import io.keylane.storage.runtime.StorageSettings;
import io.keylane.storage.testing.SimulatedDisk;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.assertj.core.api.Assertions;

/** A simulated cluster that runs {@link RuleJob}. */
final class RuleCluster {
    static final int MAX_WORKER_COUNT = 4;
    private static final int PARTITION_COUNT = 4;
    private static final List<NodeEndpoint> COORDINATORS = List.of(SimulatedNode.createEndpoint("coordinator"));

    record WorkerProcess(SimulatedNode node, RuleLog.Connection connection, MeterRegistry meters) {}

    final SimulatedCluster simulation;
    final RuleLog rules;
    final List<WorkerProcess> startedWorkers = new ArrayList<>();
    boolean isChained;
    boolean hasLocalRecovery;
    Consumer<String> onRefusal = Assertions::fail;

    private final SimulatedLog log;
    private final InputLog<Payment> input = new InputLog<>(PARTITION_COUNT);
    private final List<Payment> payments = new ArrayList<>();
    private final Map<String, Long> countsByCard = new HashMap<>();
    private final FakeDestination destination = new FakeDestination();

    RuleCluster(long seed, CheckpointMode mode, long historyMillis) {
        simulation = new SimulatedCluster(seed);
        rules = new RuleLog(simulation, historyMillis);
        log = new SimulatedLog(simulation, List.of("coordinator"));
        log.startCoordinator(
                simulation.startNode("coordinator"),
                new CoordinatorSettings(
                        8,
                        2,
                        3,
                        CoordinatorSettings.Checkpoints.DEFAULTS.withMode(mode),
                        CoordinatorSettings.Timeouts.DEFAULTS));
        for (int index = 0; index < 3; index++) {
            SimulatedNode node = simulation.startNode("storage-" + index);
            var disk = new SimulatedDisk();
            node.getMainLoop()
                    .execute(
                            new StorageNode(
                                    node,
                                    COORDINATORS,
                                    "",
                                    StorageSettings.DEFAULT,
                                    disk,
                                    disk,
                                    new SimpleMeterRegistry())::start);
        }
    }

    /** Replaces a running worker with that index. */
    WorkerProcess startWorker(int index, int taskCount) {
        killWorker(index);
        var process = new WorkerProcess(
                simulation.startNode("worker-" + index), rules.new Connection(), new SimpleMeterRegistry());
        var job = new RuleJob(input, process.connection(), destination, isChained);
        var worker = new Worker(
                process.node(),
                COORDINATORS,
                PreparedJob.prepareJob(job, List.of(), taskCount),
                hasLocalRecovery ? PreparedJob.prepareJob(job, List.of(), taskCount) : null,
                WorkerSettings.createDefault(TaskLimits.createDefault(1 << 20)),
                process.meters(),
                onRefusal);
        process.node().getMainLoop().execute(worker::start);
        startedWorkers.add(process);
        return process;
    }

    void killWorker(int index) {
        SimulatedNode node = simulation.findRunningNode("worker-" + index);
        if (node != null) {
            node.crash();
        }
    }

    void appendPayment(String card, String ruleKey, long timeMillis) {
        var payment = new Payment(card, countsByCard.merge(card, 1L, Long::sum) - 1, ruleKey, timeMillis, "");
        payments.add(payment);
        input.appendRecord(Math.floorMod(card.hashCode(), PARTITION_COUNT), payment);
    }

    List<String> getOutput() {
        return IntStream.range(0, 2 * MAX_WORKER_COUNT)
                .mapToObj(destination::getRecords)
                .flatMap(List::stream)
                .toList();
    }

    List<String> waitForOutput() {
        while (getOutput().size() < payments.size()) {
            simulation.runFor(Duration.ofMillis(50));
            assertThat(simulation.getNanos())
                    .as("the virtual time")
                    .isLessThan(Duration.ofMinutes(10).toNanos());
        }
        return getOutput();
    }

    List<String> replayPayments() {
        return payments.stream()
                .map(payment -> {
                    String decision = rules.replayRules(payment.timeMillis() - RuleJob.RULE_AGE_MILLIS)
                                    .get(payment.ruleKey())
                            + rules.replayRules(payment.timeMillis());
                    return payment.withDecision(payment.sequence(), decision.repeat(isChained ? 2 : 1))
                            .formatLine();
                })
                .toList();
    }

    double sumCounters(String name) {
        return startedWorkers.stream()
                .mapToDouble(worker ->
                        worker.meters().counter(name, "state", "rules").count())
                .sum();
    }

    JobRecord getJobRecord() {
        return log.getCommittedState().findJob(RuleJob.NAME);
    }
}
