package io.keylane.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.coordinator.CoordinatorSettings;
import io.keylane.coordinator.admin.CheckpointSummary;
import io.keylane.coordinator.state.Attempt;
import io.keylane.protocol.HistoryPosition;
import io.keylane.protocol.message.ControlMessage;
import io.keylane.protocol.message.ControlMessage.WorkerDirective;
import io.keylane.protocol.message.ExchangeMessage;
import io.keylane.protocol.message.SealMessage;
import io.keylane.protocol.message.StorageMessage;
import io.keylane.protocol.testing.SimulatedCluster;
import io.keylane.simulation.cluster.ClusterConfiguration;
import io.keylane.simulation.cluster.Host;
import io.keylane.simulation.cluster.TestCluster;
import java.time.Duration;
import java.util.Arrays;
import java.util.LongSummaryStatistics;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LocalRecoveryScenarioTest extends Scenario {
    private int firstAttempt;

    @BeforeEach
    void startElasticJob() {
        cluster = new TestCluster(
                new SimulatedCluster(1), ClusterConfiguration.createDefault().withElasticCheckpoints());
        cluster.enableLocalRecovery();
        cluster.addWorker();
        cluster.addWorker();
        cluster.startHosts();
        runWithInput(Duration.ofSeconds(3));
        assertThat(cluster.getJobRecord().attempt().workers()).hasSize(4);
        firstAttempt = getAttempt();
    }

    @Test
    void publishesThroughoutLossAndReturnOfWorker() {
        getWorker(0).setPaused(true);
        assertOutputContinuesUntil(() -> cluster.getChecker().getMoveCount() == 1);
        assertThat(cluster.getJobRecord().attempt().isGuest(0)).isTrue();
        runWithInput(Duration.ofSeconds(1));

        getWorker(0).setPaused(false);
        assertOutputContinuesUntil(() -> cluster.getChecker().getMoveCount() == 2);

        assertThat(cluster.getJobRecord().attempt().listWorkersWithoutGuests()).hasSize(4);
        assertRecoveryWithoutRestart(2);
    }

    @Test
    void movesLanesOfTwoWorkersInTurn() {
        for (int moveCount = 1; moveCount <= 2; moveCount++) {
            getWorker(4 - moveCount).retire();
            runWithInput(Duration.ofSeconds(2));
        }

        assertRecoveryWithoutRestart(2);
    }

    @Test
    void readsCommittedRecordsThatHaveNotArrivedFromLog() {
        holdMessages((receiverName, message) -> message instanceof ExchangeMessage frame
                && frame.sender().workerIndex() == 3
                && frame.sender().attempt() == firstAttempt);
        cluster.appendRecords(200);
        runWithInput(Duration.ofMillis(300));
        Runnable releaseLog = holdMessages((receiverName, message) -> message instanceof StorageMessage.OutboxResponse);

        getWorker(3).retire();
        runUntilNextAttempt();
        runWithInput(Duration.ofMillis(300));
        releaseLog.run();

        assertRecoveryWithoutRestart(1);
    }

    @Test
    void discardsUncommittedRecordsAndSegmentsOfLostWorker() {
        // Its lane commits nothing more, and one replica has the segments of an epoch that the seal does not find.
        cluster.getNetwork()
                .addInterceptor((senderName, receiverName, message) -> (senderName.equals("worker-3")
                                        && message instanceof StorageMessage.StageRequest
                                        && !receiverName.equals("storage-0"))
                                || (receiverName.equals("storage-0") && message instanceof SealMessage.SealRequest)
                        ? null
                        : message);
        withholdReportsOfLastWorker();

        assertRecoveryWithoutRestart(1);
    }

    @Test
    void holdsWatermarkOfLostWorkerDuringMove() {
        Attempt attempt = cluster.getJobRecord().attempt();
        attempt.partitions().stream()
                .filter(partition ->
                        Arrays.stream(attempt.workers().get(3).tasks()).anyMatch(task -> task == partition.task()))
                .forEach(partition -> cluster.getInput()
                        .withholdPartition(partition.position().partition()));
        runWithInput(Duration.ofSeconds(1));

        getWorker(3).retire();
        runWithInput(Duration.ofSeconds(2));

        assertThat(cluster.getChecker().getMoveCount()).isOne();
    }

    @Test
    void restartsAllWorkersIfAlignedEpochHasUncommittedRecords() {
        // The workers align their epochs, as the admission token does, without the leader's knowledge.
        cluster.getChecker().getRestarts().recordAlignedEpoch(firstAttempt, Long.MAX_VALUE);
        cluster.getNetwork()
                .addInterceptor((senderName, receiverName, message) ->
                        message instanceof WorkerDirective directive && directive.attempt() == firstAttempt
                                ? alignEpochs(directive)
                                : message);
        withholdReportsOfLastWorker();

        runWithInput(Duration.ofSeconds(6));

        cluster.waitUntilCaughtUp();
        assertThat(cluster.getJobRecord().lifecycle().failure().message()).contains("uncommitted records");
        assertThat(cluster.getChecker().getMoveCount()).isZero();
    }

    @Test
    void publishesOutputOfLostWorkerAfterCrashDuringTakeover() {
        getWorker(3).stallLoops("output", Long.MAX_VALUE / 2);
        runWithInput(Duration.ofMillis(500));
        Runnable releaseOutboxes =
                holdMessages((receiverName, message) -> message instanceof StorageMessage.OutboxResponse);
        getWorker(3).retire();
        runWithInput(Duration.ofSeconds(2));
        assertThat(cluster.getChecker().getMoveCount()).isOne();

        cluster.getWorkers().forEach(Host::kill);
        releaseOutboxes.run();
        cluster.startHosts();

        cluster.waitUntilCaughtUp();
    }

    @Test
    void recoversFromCrashAtFirstCommitAfterMove() {
        getWorker(3).losePower();
        runWithInputUntil(() -> cluster.getChecker().getMoveCount() == 1);

        cluster.getWorkers().forEach(Host::kill);
        cluster.startHosts();

        cluster.waitUntilCaughtUp();
    }

    /** Without a durable epoch of the successor, each commit after the move has the acknowledgment of its padding. */
    @Test
    void recoversFromCrashAtCommitOfPadding() {
        getWorker(3).losePower();
        Runnable releaseFrames =
                holdMessages((receiverName, message) -> message instanceof StorageMessage.OutboxResponse
                        || (message instanceof ExchangeMessage && getAttempt() > firstAttempt));
        cluster.appendRecords(200);
        runWithInputUntil(() -> cluster.getChecker().getMoveCount() == 1);

        cluster.getWorkers().forEach(Host::kill);
        releaseFrames.run();
        cluster.startHosts();

        cluster.waitUntilCaughtUp();
    }

    @Test
    void restartsAllWorkersWhenHostOfGuestIsLost() {
        getWorker(3).retire();
        runWithInput(Duration.ofSeconds(2));
        String hostName =
                cluster.getJobRecord().attempt().workers().get(3).endpoint().name();

        cluster.getWorkers().stream()
                .filter(worker -> worker.getName().equals(hostName))
                .forEach(Host::retire);
        runWithInput(Duration.ofSeconds(2));

        cluster.waitUntilCaughtUp();
        assertThat(cluster.getJobRecord().attempt().workers()).hasSize(2);
    }

    @Test
    void limitsOpenEpochsOfLaggingGuest() {
        getWorker(3).retire();
        runWithInput(Duration.ofSeconds(2));
        String hostName =
                cluster.getJobRecord().attempt().workers().get(3).endpoint().name();
        var openCounts = new LongSummaryStatistics();
        cluster.getNetwork().addInterceptor((senderName, receiverName, message) -> {
            if (message instanceof ControlMessage.GuestReport guest) {
                openCounts.accept(
                        guest.report().triggeredEpoch() - guest.report().committedEpoch());
            }
            return message;
        });
        cluster.getWorkers().stream()
                .filter(worker -> worker.getName().equals(hostName))
                .forEach(host -> host.stallLoops("task-guest", Long.MAX_VALUE / 2));
        runWithInput(Duration.ofMillis(1800));

        assertThat(openCounts.getMax()).isEqualTo(2L * CoordinatorSettings.Checkpoints.DEFAULTS.maxInProgressCount());
    }

    /** The worker keeps reading, sending and staging. */
    private void withholdReportsOfLastWorker() {
        cluster.getNetwork()
                .addInterceptor((senderName, receiverName, message) ->
                        senderName.equals("worker-3") && message instanceof ControlMessage ? null : message);
        cluster.appendRecords(100);
    }

    private void assertRecoveryWithoutRestart(int moveCount) {
        runWithInputUntil(() -> getAttempt() >= firstAttempt + moveCount);
        runWithInput(Duration.ofSeconds(1));
        cluster.waitUntilCaughtUp();
        assertThat(cluster.getChecker().getMoveCount()).isEqualTo(moveCount);
        assertThat(getAttempt()).isEqualTo(firstAttempt + moveCount);

        var history = listCheckpoints(HistoryPosition.parseIdentifier(firstAttempt + "-0"));
        assertThat(history).extracting(CheckpointSummary::attempt).containsOnly(firstAttempt);
        assertThat(history).extracting(CheckpointSummary::epoch).isSorted().doesNotHaveDuplicates();
        assertThat(history.get(history.size() - 1).identifier()).startsWith(getAttempt() + "-");
    }

    private void assertOutputContinuesUntil(BooleanSupplier condition) {
        for (int step = 0; !condition.getAsBoolean(); step++) {
            assertThat(step).isLessThan(100);
            long publishedCount = cluster.getChecker().getPublishedCount();
            runWithInput(Duration.ofMillis(200));
            assertThat(cluster.getChecker().getPublishedCount())
                    .as("step=%d", step)
                    .isGreaterThan(publishedCount);
        }
    }

    private static WorkerDirective alignEpochs(WorkerDirective directive) {
        return new WorkerDirective(
                directive.term(),
                directive.sequenceNumber(),
                directive.attempt(),
                directive.triggeredEpoch(),
                directive.completed(),
                directive.isStopping(),
                directive.historyId(),
                directive.jobInstanceId(),
                Long.MAX_VALUE,
                directive.workerLeads(),
                directive.isReplaying(),
                directive.keepsTasks(),
                directive.holdsReplay(),
                directive.sourceWatermarks(),
                directive.permitsSecondPass(),
                new int[0],
                directive.permitsLaneCommits(),
                directive.schedule(),
                directive.reportNumber(),
                directive.appliedEpoch());
    }
}
