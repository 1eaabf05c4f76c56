package io.keylane.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.coordinator.CoordinatorSettings;
import io.keylane.coordinator.admin.CheckpointSummary;
import io.keylane.coordinator.state.Lifecycle;
import io.keylane.coordinator.state.RecoveryPoint;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.HistoryPosition;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.message.ControlMessage;
import io.keylane.protocol.message.StorageMessage;
import io.keylane.protocol.testing.SimulatedCluster;
import io.keylane.simulation.check.RestartChecker;
import io.keylane.simulation.cluster.ClusterConfiguration;
import io.keylane.simulation.cluster.Host;
import io.keylane.simulation.cluster.LookupReader;
import io.keylane.simulation.cluster.StateExport;
import io.keylane.simulation.cluster.StateOperations;
import io.keylane.simulation.cluster.StorageHost;
import io.keylane.simulation.cluster.TestCluster;
import io.keylane.storage.runtime.StorageSettings;
import io.keylane.storage.testing.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ElasticScenarioTest extends Scenario {
    @BeforeEach
    void startElasticJob() {
        ClusterConfiguration configuration =
                ClusterConfiguration.createDefault().withElasticCheckpoints();
        // Storage deletes each log record as soon as it may.
        StorageSettings storage = configuration.storage().withLog(new StorageSettings.Log(1, 1, 0));
        cluster = new TestCluster(new SimulatedCluster(1), configuration.withSettings(configuration.worker(), storage));
        startJob();
    }

    @Test
    void publishesOutputWhileOtherWorkerIsPaused() {
        int attempt = getAttempt();
        getWorker(0).setPaused(true);
        for (int step = 0; step < 4; step++) {
            long publishedCount = cluster.getChecker().getPublishedCount();
            runWithInput(Duration.ofMillis(200));
            assertThat(cluster.getChecker().getPublishedCount())
                    .as("step=%d", step)
                    .isGreaterThan(publishedCount);
        }
        assertThat(getAttempt()).isEqualTo(attempt);
        getWorker(0).setPaused(false);
        cluster.waitUntilCaughtUp();
    }

    @Test
    void listsEachPartialCheckpointOnceAndInOrder() {
        stallFirstWorker();
        // The first record of a stall still advances the stalled lane.
        stallFirstWorker();
        runUntilNextCheckpoint();
        // Each request advances the simulation, and the history must not grow between them.
        cluster.getWorkers().forEach(worker -> worker.setPaused(true));
        cluster.getSimulation().runFor(Duration.ofMillis(100));
        List<CheckpointSummary> history = listCheckpoints(null);
        assertThat(history)
                .extracting(CheckpointSummary::identifier)
                .doesNotHaveDuplicates()
                .anyMatch(identifier -> identifier.contains("."));
        assertThat(history)
                .extracting(summary -> new CheckpointId(summary.attempt(), summary.epoch()))
                .doesNotHaveDuplicates()
                .isSorted();
        for (int index = 0; index < history.size(); index++) {
            assertThat(listCheckpoints(
                            HistoryPosition.parseIdentifier(history.get(index).identifier())))
                    .isEqualTo(history.subList(index + 1, history.size()));
        }
    }

    /** Each request advances the simulation, so the history grows between the pages. */
    @Test
    void omitsAndRepeatsNoCheckpointWhileHistoryGrowsBetweenPages() {
        stallFirstWorker();
        runUntilNextCheckpoint();
        List<CheckpointSummary> history = listCheckpoints(null);
        List<CheckpointSummary> laterHistory = history;

        for (int index = 0; index < history.size(); index++) {
            runWithInput(Duration.ofMillis(20));
            int earlierSize = laterHistory.size();
            List<CheckpointSummary> page = listCheckpoints(
                    HistoryPosition.parseIdentifier(history.get(index).identifier()));
            laterHistory = listCheckpoints(null);

            assertThat(index + 1 + page.size()).isBetween(earlierSize, laterHistory.size());
            assertThat(page).isEqualTo(laterHistory.subList(index + 1, index + 1 + page.size()));
        }

        assertThat(laterHistory).hasSizeGreaterThan(history.size()).containsSequence(history);
    }

    @Test
    void namesListedCheckpointInEachLookupWhileWorkerIsPaused() {
        var reader = new LookupReader(cluster);
        runWithInput(Duration.ofMillis(300));
        getWorker(0).setPaused(true);
        Set<String> identifiers = new TreeSet<>();
        for (int step = 0; step < 10; step++) {
            runWithInput(Duration.ofMillis(50));
            reader.runLookup()
                    .join()
                    .forEach(state -> identifiers.add(state.getPosition().toString()));
        }
        runUntilNextAttempt();

        assertThat(identifiers).hasSizeGreaterThan(5);
        assertThat(listCheckpoints(HistoryPosition.INITIAL))
                .filteredOn(summary -> summary.outcome() == CheckpointSummary.Outcome.COMPLETED)
                .extracting(CheckpointSummary::identifier)
                .containsAll(identifiers);
    }

    /** The reader compares each result with the input up to the offsets of its checkpoint. */
    @Test
    void alignsCheckpointsOnlyWhileLookupsNeedAllInput() {
        var reader = new LookupReader(cluster);
        reader.rejectAppliedOffsets();
        runWithInput(Duration.ofMillis(300));
        assertThat(cluster.getJobRecord().recoveryPoint().isAligned()).isFalse();

        for (int step = 0; step < 20; step++) {
            if (step == 10) {
                cluster.getLog().changeLeader();
                runWithInput(Duration.ofSeconds(1));
            }
            var lookup = reader.startLookup();
            runWithInputUntil(lookup::isDone);
            assertThat(lookup).as("step=%d", step).isCompleted();
            runWithInput(Duration.ofMillis(50));
        }
        assertThat(cluster.getJobRecord().recoveryPoint().isAligned()).isTrue();

        cluster.getSimulation().runFor(Duration.ofMinutes(1));
        runWithInput(Duration.ofSeconds(2));
        assertThat(cluster.getJobRecord().recoveryPoint().isAligned()).isFalse();
    }

    @Test
    void exportsAfterCrashOnlyOnceLogIsReplayed() {
        crashAtUnequalEpochs();
        CompletableFuture<StateExport> refused = cluster.startExport();
        cluster.waitUntil(refused::isDone, "the pin is refused");
        assertThatThrownBy(refused::join).hasMessageContaining("Start a worker of the same job version");

        getWorker(1).start();
        runUntilNextAttempt();
        CompletableFuture<StateExport> export = cluster.startExport();
        runWithInputUntil(() -> export.isDone() && export.join().isFinished());
        assertThat(cluster.getChecker().getUnalignedRecoveryCount()).isOne();
    }

    @Test
    void replaysLogWithOtherVersionOfSameOperators() {
        crashAtUnequalEpochs();
        new StateOperations(cluster).upgradeJob();

        getWorker(0).start();

        runWithInputUntil(() -> cluster.getJobRecord().recoveryPoint().isAligned());
        assertThat(cluster.getWorkers().get(0).isRefused()).isFalse();
        assertThat(cluster.getChecker().getUnalignedRecoveryCount()).isOne();
    }

    @Test
    void exportsOffsetsOfLastCheckpointAfterCrashWithoutWorker() {
        crashAtUnequalEpochs();
        List<Long> offsets = listOffsets();
        cluster.appendRecords(100);

        Host tool = cluster.startReplayTool();
        cluster.waitUntil(() -> cluster.getJobRecord().lifecycle() instanceof Lifecycle.Stopped, "the replay ends");
        tool.retire();

        CompletableFuture<StateExport> export = cluster.startExport();
        cluster.waitUntil(() -> export.isDone() && export.join().isFinished(), "the export is checked");
        assertThat(listOffsets()).isEqualTo(offsets);
        cluster.startHosts();
        cluster.waitUntilCaughtUp();
    }

    @Test
    void exportsStateAfterInputWasReplaced() {
        crashAtUnequalEpochs();
        cluster.getChecker().getRestarts().expectFatalFailure("The input of source=");
        cluster.getInput().setReplaced(true);
        getWorker(0).start();
        waitUntilFailed();
        getWorker(0).kill();

        replayAndExport();

        cluster.getInput().setReplaced(false);
        cluster.startHosts();
        cluster.waitUntilCaughtUp();
    }

    /** The destination first refuses the command, and then a worker that has published a part of the deferred output. */
    @ParameterizedTest(name = "commandTransactionCount={0} workerTransactionCount={1}")
    @CsvSource({"0,0", "0,1", "0,2", "0,3", "0,4", "0,5", "1,0", "1,2", "2,1", "3,0", "4,0", "5,0"})
    void exportsStateAndKeepsOutputThatDestinationRefuses(int commandTransactionCount, int workerTransactionCount) {
        crashWithUnpublishedOutput();
        cluster.getChecker().getRestarts().expectFatalFailure(RestartChecker.OUTPUT_REFUSAL);
        cluster.getDestination().refuseOutputAfter(commandTransactionCount);

        replayAndExport();

        RecoveryPoint point = cluster.getJobRecord().recoveryPoint();
        if (cluster.getChecker().getUnpublishedCount() > 0) {
            assertThat(point.listPendingOutputEpochs(point.publishedEpoch())).isNotEmpty();
        }
        cluster.getDestination().refuseOutputAfter(workerTransactionCount);
        cluster.startHosts();
        runUntilNextAttempt();
        runWithInputUntil(() -> cluster.getJobRecord().lifecycle() instanceof Lifecycle.Failed);
        cluster.getWorkers().forEach(Host::kill);

        cluster.getDestination().refuseOutputAfter(Long.MAX_VALUE);
        cluster.startHosts();
        runWithInputUntil(() -> cluster.getJobRecord().attempt().workers().size() > 1
                && cluster.getJobRecord().hasAttemptCompletedCheckpoint()
                && cluster.getJobRecord().lifecycle().isActive());
        cluster.waitUntilCaughtUp();
    }

    @Test
    void keepsOutputOfEachCommandThatContinuesRefusedReplay() {
        crashWithUnpublishedOutput();
        cluster.getChecker().getRestarts().expectFatalFailure(RestartChecker.OUTPUT_REFUSAL);
        cluster.getDestination().refuseOutputAfter(0);
        Host tool = cluster.startReplayTool();
        cluster.getSimulation()
                .runUntil(() -> cluster.getJobRecord().recoveryPoint().replay() != null, Duration.ofMinutes(1));
        tool.retire();

        replayAndExport();

        assertThat(cluster.getJobRecord().recoveryPoint().deferredOutputs()).hasSize(2);
        cluster.getDestination().refuseOutputAfter(Long.MAX_VALUE);
        cluster.startHosts();
        cluster.waitUntilCaughtUp();
    }

    @Test
    void refusesReplayByCommandOfOtherVersion() {
        crashAtUnequalEpochs();
        new StateOperations(cluster).upgradeJob();
        int attempt = getAttempt();

        cluster.waitUntil(cluster.startReplayTool()::isRefused, "the command is refused");

        assertThat(getAttempt()).isEqualTo(attempt);
    }

    @Test
    void continuesReplayFromItsLastCommit() {
        getWorker(0).setPaused(true);
        for (int step = 0; step < 30; step++) {
            cluster.appendRecords(20);
            cluster.getSimulation().runFor(Duration.ofMillis(30));
        }
        cluster.getWorkers().forEach(Host::kill);
        Runnable endDelay = getWorker(1).addLoopDelay("task", Duration.ofMillis(20));
        getWorker(1).start();
        cluster.waitUntil(() -> cluster.getJobRecord().recoveryPoint().replay() != null, "a step is committed");
        assertThat(cluster.getJobRecord().isReplaying()).isTrue();

        getWorker(1).kill();
        endDelay.run();
        cluster.startHosts();

        cluster.waitUntilCaughtUp();
    }

    @Test
    void limitsOpenEpochsOfLaggingWorker() {
        int maxOpenCount = 2 * CoordinatorSettings.Checkpoints.DEFAULTS.maxInProgressCount();
        var openCounts = new LongSummaryStatistics();
        cluster.getNetwork().addInterceptor((senderName, receiverName, message) -> {
            if (message instanceof ControlMessage.WorkerReport report && senderName.equals("worker-0")) {
                openCounts.accept(report.triggeredEpoch() - report.committedEpoch());
            }
            return message;
        });
        getWorker(0)
                .stallLoops(
                        "task",
                        cluster.getSimulation().getNanos()
                                + Duration.ofSeconds(3).toNanos());

        runWithInput(Duration.ofMillis(1500));

        assertThat(openCounts.getMax()).isEqualTo(maxOpenCount);
        assertThat(getStatus().workers().get(0).cursorLag()).isGreaterThan(maxOpenCount);
        getWorker(0).retire();
        runUntilNextAttempt();
        runUntilNextCheckpoint();
        assertThat(listCheckpoints(null))
                .filteredOn(summary -> summary.outcome() == CheckpointSummary.Outcome.DECLINED)
                .hasSize(maxOpenCount);
    }

    @Test
    void recoversFromReplicasThatWereAllReplacedAtUnequalEpochs() {
        crashAtUnequalEpochs();
        for (StorageHost host : cluster.getStorageNodes()) {
            host.replaceDisk(new SimulatedDisk());
            host.start();
            cluster.getSimulation().runFor(Duration.ofSeconds(10));
        }
        cluster.startHosts();
        cluster.waitUntilRecovered();
        assertThat(cluster.getChecker().getUnalignedRecoveryCount()).isPositive();
    }

    @Test
    void appliesSlowReplayBeforeNewInput() {
        crashAtUnequalEpochs();
        cluster.appendRecords(100);
        int attempt = getAttempt();
        // Without a trigger, only the workers themselves can keep new input out of the first epoch.
        Runnable releaseLog = holdMessages((receiverName, message) -> message instanceof StorageMessage.OutboxResponse
                || (message instanceof ControlMessage.WorkerDirective directive && directive.attempt() > attempt));
        getWorker(0).retire();
        cluster.addWorker();
        cluster.addWorker();
        cluster.startHosts();
        runWithInputUntil(() -> cluster.getJobRecord().attempt().workers().size() == 3);
        runWithInput(Duration.ofMillis(300));
        assertThat(cluster.getJobRecord().hasAttemptCompletedCheckpoint()).isFalse();
        releaseLog.run();
        cluster.waitUntilCaughtUp();
    }

    @Test
    void excludesOneOfTwoWorkersWithBrokenLink() {
        cluster.getNetwork().partition(List.of("worker-0"), List.of("worker-1"));
        runUntilNextAttempt();
        assertThat(cluster.getJobRecord().attempt().workers()).hasSize(1);
        cluster.waitUntilCaughtUp();
    }

    private void stallFirstWorker() {
        getWorker(0)
                .stallLoops(
                        "task",
                        cluster.getSimulation().getNanos()
                                + Duration.ofMillis(400).toNanos());
        runWithInput(Duration.ofMillis(300));
        assertThat(cluster.getJobRecord().recoveryPoint().getHighestCommit())
                .isGreaterThan(cluster.getJobRecord().getCompleted());
    }

    private void crashAtUnequalEpochs() {
        stallFirstWorker();
        cluster.getWorkers().forEach(Host::kill);
        cluster.getSimulation().runFor(Duration.ofSeconds(5));
    }

    private void crashWithUnpublishedOutput() {
        cluster.getWorkers()
                .forEach(worker -> worker.stallLoops(
                        "output",
                        cluster.getSimulation().getNanos()
                                + Duration.ofSeconds(2).toNanos()));
        runWithInput(Duration.ofMillis(300));
        crashAtUnequalEpochs();
        assertThat(cluster.getChecker().getUnpublishedCount()).isPositive();
    }

    private void waitUntilFailed() {
        cluster.waitUntil(() -> cluster.getJobRecord().lifecycle() instanceof Lifecycle.Failed, "the job fails");
    }

    private void replayAndExport() {
        List<Long> offsets = listOffsets();
        Host tool = cluster.startReplayTool();
        cluster.waitUntil(
                () -> cluster.getJobRecord().recoveryPoint().isAligned()
                        && cluster.getJobRecord().lifecycle().needsNewWorker(),
                "the replay ends");
        tool.retire();
        CompletableFuture<StateExport> export = cluster.startExport();
        cluster.waitUntil(() -> export.isDone() && export.join().isFinished(), "the export is checked");
        assertThat(listOffsets()).isEqualTo(offsets);
    }

    private List<Long> listOffsets() {
        return cluster.getJobRecord().recoveryPoint().positions().stream()
                .map(SourcePosition::offset)
                .toList();
    }
}
