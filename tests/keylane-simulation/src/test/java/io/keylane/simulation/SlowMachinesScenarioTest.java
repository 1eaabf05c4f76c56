package io.keylane.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.coordinator.CheckpointMode;
import io.keylane.protocol.message.ControlMessage.Assignment;
import io.keylane.protocol.message.ControlMessage.WorkerDirective;
import io.keylane.protocol.message.Message;
import io.keylane.protocol.message.StorageMessage;
import io.keylane.protocol.testing.SimulatedNetwork;
import io.keylane.simulation.fault.MachineStalls;
import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The system properties {@code tasks} (per worker), {@code rate} (events/s) and {@code seed} select other runs of 50 workers. */
class SlowMachinesScenarioTest {
    // The shares of their requested CPU time that virtual machines on busy hosts lost, at even quantiles.
    private static final double[] WORKER_STOLEN_SHARES = {0.1, 0.22, 0.29, 0.35, 0.42, 0.5, 0.58, 0.68};
    private static final double[] STORAGE_STOLEN_SHARES = {0.15, 0.32, 0.41, 0.47, 0.52, 0.64};
    private static final Duration STALLED_DURATION = Duration.ofSeconds(5);
    private static final Duration ONE_SECOND = Duration.ofSeconds(1);

    @ParameterizedTest(name = "mode={0}")
    @CsvSource({"ALIGNED, 1500", "ELASTIC, 300"})
    void keepsUpWithFiftyWorkersThatAllStall(CheckpointMode mode, int maxMeanUncommittedMillis) {
        var cluster = new SlowMachinesCluster(
                Long.getLong("seed", 1), mode, 50, Integer.getInteger("tasks", 1), Integer.getInteger("rate", 20_000));
        cluster.runWithInput(ONE_SECOND, () -> {});
        scheduleStalls(cluster.workers, WORKER_STOLEN_SHARES);
        scheduleStalls(cluster.storageNodes, STORAGE_STOLEN_SHARES);

        var uncommittedMillis = new LongSummaryStatistics();
        cluster.runWithInput(STALLED_DURATION, () -> uncommittedMillis.accept(cluster.computeUncommittedMillis()));

        assertThat(cluster.computeUnreadMillis()).isLessThan(300);
        assertThat(uncommittedMillis.getAverage()).isLessThan(maxMeanUncommittedMillis);
        assertThat(cluster.getJobRecord().attempt().number()).isEqualTo(1);
    }

    /**
     * With aligned epochs, each thread runs its held records once the pause has ended. That may delay its own partition by their CPU
     * time, which is {@code maxCatchUpPercent} of the pause. The failure timeout of 1.5 s ends a longer pause.
     */
    @ParameterizedTest(name = "mode={0}, pauseMillis={1}")
    @CsvSource({"ALIGNED, 1000, 20", "ALIGNED, 1400, 20", "ELASTIC, 1000, 0", "ELASTIC, 1400, 0"})
    void pausesNoSenderWhileOneWorkerIsPaused(CheckpointMode mode, int pauseMillis, int maxCatchUpPercent) {
        int workerCount = 8;
        int partitionRate = 4000;
        long maxUnreadCount = partitionRate / 20;
        var cluster = new SlowMachinesCluster(1, mode, workerCount, 2, workerCount * partitionRate);
        cluster.runWithInput(Duration.ofSeconds(3), () -> {});
        Duration pause = Duration.ofMillis(pauseMillis);

        cluster.workers.get(0).scheduleStall(0, pause.toNanos());

        assertThat(measureUnreadCountOfOthers(cluster, pause))
                .as("during the pause")
                .isLessThan(maxUnreadCount);
        assertThat(measureUnreadCountOfOthers(cluster, pause.multipliedBy(3).dividedBy(10)))
                .as("while the held records run")
                .isLessThan(Math.max(maxUnreadCount, partitionRate * pause.toMillis() * maxCatchUpPercent / 100_000));
        assertThat(measureUnreadCountOfOthers(cluster, ONE_SECOND))
                .as("afterwards")
                .isLessThan(maxUnreadCount);
        assertThat(cluster.getJobRecord().attempt().number()).isEqualTo(1);
    }

    /** One worker needs 25 intervals from a trigger to the notice of its commit, and may have only 16 open epochs. */
    @Test
    void delaysNoOtherPartitionWhileOneWorkerCommitsSlowly() {
        var cluster = new SlowMachinesCluster(1, CheckpointMode.ELASTIC, Duration.ofMillis(30), 4, 1, 1000);
        delayMessages(
                cluster,
                Duration.ofMillis(750),
                (receiverName, message) -> receiverName.equals("worker-00")
                        && (message instanceof WorkerDirective || message instanceof StorageMessage.StageResponse));
        var uncommittedMillis = new LongSummaryStatistics();

        cluster.runWithInput(
                Duration.ofSeconds(10), () -> uncommittedMillis.accept(cluster.computeMedianUncommittedMillis()));

        assertThat(uncommittedMillis.getMax()).isLessThan(200);
        assertThat(cluster.getJobRecord().attempt().number()).isEqualTo(1);
    }

    /** The slow worker has the CPU time for the records of the other workers, but not also for those of its own partition. */
    @Test
    void pausesNoSenderWhileOneWorkerLacksCpuTime() {
        int workerCount = 8;
        int partitionRate = 2000;
        var cluster = new SlowMachinesCluster(1, CheckpointMode.ELASTIC, workerCount, 2, workerCount * partitionRate);
        cluster.runWithInput(Duration.ofSeconds(2), () -> {});
        cluster.workers.get(0).setCostFactor(8);

        long unreadCount = measureUnreadCountOfOthers(cluster, Duration.ofSeconds(3));

        assertThat(cluster.input.countUnreadOffsets(0)).isGreaterThan(partitionRate);
        assertThat(unreadCount).as("unread records of another worker").isLessThan(partitionRate / 10);
        assertThat(cluster.getJobRecord().attempt().number()).isEqualTo(1);
    }

    /** Storage refuses the reads of the previous attempt until the assignment arrives. */
    @Test
    void delaysOtherPartitionsOnlyUntilAssignmentOfMoveArrives() {
        var cluster = new SlowMachinesCluster(1, CheckpointMode.ELASTIC, 4, 2, 8000);
        cluster.runWithInput(ONE_SECOND, () -> {});
        delayMessages(cluster, Duration.ofMillis(30), (receiverName, message) -> message instanceof Assignment);
        cluster.workers.get(0).scheduleStall(0, STALLED_DURATION.toNanos());
        var uncommittedMillis = new LongSummaryStatistics();

        cluster.runWithInput(
                Duration.ofMillis(2500), () -> uncommittedMillis.accept(cluster.computeMedianUncommittedMillis()));

        assertThat(cluster.getJobRecord().attempt().isContinuation()).isTrue();
        assertThat(uncommittedMillis.getMax()).isLessThan(220);
    }

    /** Runs for {@code duration}, and returns the highest count of unread records in any partition but the first. */
    private static long measureUnreadCountOfOthers(SlowMachinesCluster cluster, Duration duration) {
        var unreadCounts = new LongSummaryStatistics();
        cluster.runWithInput(duration, () -> {
            for (int partition = 1; partition < cluster.input.getPartitionCount(); partition++) {
                unreadCounts.accept(cluster.input.countUnreadOffsets(partition));
            }
        });
        return unreadCounts.getMax();
    }

    private static void delayMessages(
            SlowMachinesCluster cluster, Duration delay, BiPredicate<String, Message> filter) {
        SimulatedNetwork network = cluster.simulation.getNetwork();
        network.addInterceptor((senderName, receiverName, message) -> {
            if (!filter.test(receiverName, message)) {
                return message;
            }
            cluster.simulation.schedule(
                    delay.toNanos(), () -> network.deliverMessage(senderName, receiverName, message));
            return null;
        });
    }

    private static void scheduleStalls(List<MachineStalls> machines, double[] stolenShares) {
        for (int index = 0; index < machines.size(); index++) {
            machines.get(index)
                    .scheduleRandomStalls(
                            stolenShares[index % stolenShares.length], Duration.ofMillis(60), STALLED_DURATION);
        }
    }
}
