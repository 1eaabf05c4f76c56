package io.keylane.simulation.broadcast;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.broadcast.BroadcastSource;
import io.keylane.coordinator.CheckpointMode;
import io.keylane.engine.model.Seeds;
import io.keylane.simulation.broadcast.RuleCluster.WorkerProcess;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/** Changes rules and payments under random faults. Each decision must equal that of a replay of both logs. */
class BroadcastSimulationTest {
    private static final int STEP_COUNT = 300;
    private static final Duration STEP = Duration.ofMillis(40);
    private static final int KEY_COUNT = 5;

    /** Exceeds the longest recovery. */
    private static final Duration HISTORY = Duration.ofSeconds(60);

    @Test
    void decidesAsReplayUnderFaults() {
        Seeds.runSeeds(24, BroadcastSimulationTest::runSeed);
    }

    private static void runSeed(long seed) {
        boolean isCompacted = seed % 4 >= 2;
        var cluster = new RuleCluster(
                seed,
                seed % 2 == 0 ? CheckpointMode.ALIGNED : CheckpointMode.ELASTIC,
                isCompacted ? HISTORY.toMillis() : BroadcastSource.UNLIMITED_HISTORY);
        RandomGenerator random = cluster.simulation.createRandom();
        cluster.isChained = random.nextInt(4) == 0;
        cluster.hasLocalRecovery = random.nextBoolean();
        cluster.rules.skewMillis =
                random.nextLong(-RuleLog.ACTIVATION_DELAY_MILLIS / 3, RuleLog.ACTIVATION_DELAY_MILLIS / 3);
        // These records leave the history during the faults.
        for (int step = 0; step < 40; step++) {
            appendRule(cluster, random, false);
            cluster.simulation.runFor(Duration.ofMillis(300));
        }
        cluster.simulation.runFor(HISTORY.minusSeconds(10));
        cluster.startWorker(0, 2);
        cluster.startWorker(1, 2);

        for (int step = 0; step < STEP_COUNT; step++) {
            for (int count = random.nextInt(4); count > 0; count--) {
                long leadMillis = random.nextInt(20) == 0 ? random.nextLong(-3000, 1500) : -random.nextLong(100);
                cluster.appendPayment(
                        "card-" + random.nextInt(20), selectKey(random), cluster.rules.getClockMillis() + leadMillis);
            }
            if (random.nextInt(4) == 0) {
                appendRule(cluster, random, true);
            }
            if (random.nextInt(25) == 0) {
                injectFault(cluster, random);
            }
            cluster.rules.compactPartitions();
            cluster.simulation.runFor(STEP);
        }

        assertThat(cluster.waitForOutput().stream().sorted())
                .containsExactlyElementsOf(
                        cluster.replayPayments().stream().sorted().toList());
        assertThat(cluster.sumCounters("keylane.broadcast.late.updates")).isZero();
    }

    private static String selectKey(RandomGenerator random) {
        return "rule-" + random.nextInt(KEY_COUNT);
    }

    private static void appendRule(RuleCluster cluster, RandomGenerator random, boolean mayBeInvalid) {
        int kind = random.nextInt(8);
        cluster.rules.appendRule(
                selectKey(random),
                kind == 0 ? null : kind == 1 && mayBeInvalid ? RuleLog.INVALID_VALUE : "v" + random.nextInt(1000));
    }

    private static void injectFault(RuleCluster cluster, RandomGenerator random) {
        List<WorkerProcess> running = cluster.startedWorkers.stream()
                .filter(worker -> !worker.node().isCrashed())
                .toList();
        WorkerProcess worker = running.get(random.nextInt(running.size()));
        switch (random.nextInt(8)) {
            case 0, 1 -> cluster.startWorker(random.nextInt(RuleCluster.MAX_WORKER_COUNT), 1 + random.nextInt(2));
            case 2 -> cluster.killWorker(1 + random.nextInt(RuleCluster.MAX_WORKER_COUNT - 1));
            case 3 -> {
                worker.node().setPaused(true);
                cluster.simulation.schedule(
                        random.nextLong(3_000_000_000L), () -> worker.node().setPaused(false));
            }
            case 4, 5 -> worker.connection().stallEndMillis = cluster.rules.getClockMillis() + random.nextLong(7000);
            case 6 -> worker.connection().failsNextPoll = true;
            default -> cluster.rules.addPartition();
        }
    }
}
