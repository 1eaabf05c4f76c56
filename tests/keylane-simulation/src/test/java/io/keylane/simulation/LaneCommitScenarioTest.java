package io.keylane.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.coordinator.admin.CheckpointSummary;
import io.keylane.coordinator.admin.JobState;
import io.keylane.coordinator.admin.OutputResponse;
import io.keylane.coordinator.state.Change;
import io.keylane.coordinator.state.LaneCommitState.Phase;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.HistoryPosition;
import io.keylane.protocol.Placement;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.message.ControlMessage;
import io.keylane.protocol.message.Message;
import io.keylane.protocol.message.RepairMessage;
import io.keylane.protocol.message.SealMessage;
import io.keylane.protocol.message.SegmentBlock;
import io.keylane.protocol.message.StorageMessage;
import io.keylane.protocol.testing.SimulatedCluster;
import io.keylane.protocol.testing.SimulatedNetwork;
import io.keylane.simulation.cluster.ClusterConfiguration;
import io.keylane.simulation.cluster.Host;
import io.keylane.simulation.cluster.StorageHost;
import io.keylane.simulation.cluster.TestCluster;
import io.keylane.storage.testing.SimulatedDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Lanes that commit by their storage quorum, and the seals that end their attempts. The checker requires each such commit in the recovery. */
class LaneCommitScenarioTest extends Scenario {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    @BeforeEach
    void startElasticJob() {
        cluster = new TestCluster(
                new SimulatedCluster(1), ClusterConfiguration.createDefault().withElasticCheckpoints());
        startJob();
        runWithInput(Duration.ofMillis(500));
    }

    @Test
    void publishesWhileAllCoordinatorsArePaused() {
        int attempt = getAttempt();
        cluster.getCoordinators().forEach(host -> host.setPaused(true));
        assertOutputInEachStep(25, Duration.ofMillis(200));
        cluster.getCoordinators().forEach(host -> host.setPaused(false));

        cluster.waitUntilCaughtUp();
        assertThat(getAttempt()).isEqualTo(attempt);
    }

    @Test
    void stopsLanesAtTheirLeadOverLastRecord() {
        cluster.getCoordinators().forEach(Host::kill);
        runWithInput(Duration.ofSeconds(21));
        long publishedCount = cluster.getChecker().getPublishedCount();
        runWithInput(Duration.ofSeconds(1));

        assertThat(cluster.getChecker().getPublishedCount()).isEqualTo(publishedCount);
        cluster.startHosts();
        cluster.waitUntilCaughtUp();
    }

    @Test
    void recordsFourTimesPerSecond() {
        long revision = cluster.getJobRecord().revision();
        runWithInput(Duration.ofSeconds(5));

        assertThat(cluster.getJobRecord().revision() - revision).isBetween(15L, 21L);
    }

    @Test
    void listsAllVisibleOutputWithoutWaitingForNextRecord() {
        for (int step = 0; step < 10; step++) {
            runWithInput(Duration.ofMillis(170));
            long committedSum = sumOffsets(cluster.getChecker().listCommittedPositions());
            // The lanes must have learned of these commits.
            cluster.getSimulation().runFor(Duration.ofMillis(5));

            CompletableFuture<Boolean> record = cluster.callLeader(leader -> leader.awaitRecord(null));
            cluster.getSimulation().runUntil(record::isDone, Duration.ofMillis(60));

            assertThat(sumOffsets(cluster.getJobRecord().recoveryPoint().positions()))
                    .isGreaterThanOrEqualTo(committedSum);
        }
    }

    @Test
    void listsCommitsOfDeadLanes() {
        commitWithoutRecord();
        long committedSum = sumOffsets(cluster.getChecker().listCommittedPositions());

        CompletableFuture<Boolean> record = cluster.callLeader(leader -> leader.awaitRecord(null));
        cluster.getSimulation().runUntil(record::isDone, Duration.ofSeconds(1));

        List<CheckpointSummary> history = listCheckpoints(null);
        assertThat(history.get(history.size() - 1).sourceOffsets().stream()
                        .mapToLong(CheckpointSummary.SourceOffset::offset)
                        .sum())
                .isGreaterThanOrEqualTo(committedSum);
    }

    @Test
    void listsCommitsOfOtherLanesAfterDeclinedEpochs() {
        getWorker(0)
                .stallLoops(
                        "task",
                        cluster.getSimulation().getNanos()
                                + Duration.ofSeconds(7).toNanos());
        runWithInput(Duration.ofSeconds(6));
        assertThat(getStatus().jobState()).isEqualTo(JobState.STALLED);
        runWithInput(Duration.ofSeconds(3));
        assertThat(getStatus().jobState()).isEqualTo(JobState.RUNNING);

        List<CheckpointSummary> history = listCheckpoints(null);
        assertThat(history.stream().dropWhile(summary -> summary.outcome() != CheckpointSummary.Outcome.DECLINED))
                .anyMatch(summary -> summary.identifier().contains("."));
        assertThat(history)
                .extracting(CheckpointSummary::epoch)
                .doesNotHaveDuplicates()
                .isSorted();
        for (int index = 1; index < history.size(); index++) {
            assertThat(HistoryPosition.parseIdentifier(history.get(index).identifier())
                            .isAfter(HistoryPosition.parseIdentifier(
                                    history.get(index - 1).identifier())))
                    .isTrue();
        }
    }

    @Test
    void completesAlignedCheckpointAlthoughEachEpochExceedsTimeout() {
        // The epochs of an idle job are aligned. Storage now acknowledges one per second.
        cluster.getSimulation().runFor(Duration.ofSeconds(3));
        long[] lastDeliveryNanos = {0};
        Map<CheckpointId, Long> deliveryNanosByEpoch = new HashMap<>();
        cluster.getNetwork().addInterceptor((senderName, receiverName, message) -> {
            if (!(message instanceof StorageMessage.StageResponse response)) {
                return message;
            }
            long nowNanos = cluster.getSimulation().getNanos();
            long deliveryNanos = deliveryNanosByEpoch.computeIfAbsent(
                    response.checkpoint(),
                    unused -> lastDeliveryNanos[0] = Math.max(lastDeliveryNanos[0], nowNanos)
                            + Duration.ofSeconds(1).toNanos());
            cluster.getSimulation().schedule(Math.max(0, deliveryNanos - nowNanos), () -> cluster.getNetwork()
                    .deliverMessage(senderName, receiverName, message));
            return null;
        });
        cluster.getSimulation().runFor(Duration.ofSeconds(20));
        assertThat(listCheckpoints(null)).anyMatch(summary -> summary.outcome() == CheckpointSummary.Outcome.DECLINED);
        CheckpointId completed = cluster.getJobRecord().getCompleted();

        cluster.getSimulation()
                .runUntil(
                        () -> cluster.getJobRecord().getCompleted().isAfter(completed)
                                && cluster.getJobRecord().recoveryPoint().isAligned(),
                        TIMEOUT);
    }

    @Test
    void continuesFromCommitsThatNoReportHasNamed() {
        commitWithoutRecord();

        recoverJob();
    }

    @Test
    void publishesAdoptedEpochsWithoutNextAttempt() {
        int attempt = getAttempt();
        cluster.getNetwork()
                .addInterceptor((senderName, receiverName, message) -> message instanceof StorageMessage.StageResponse
                                || message instanceof ControlMessage.Assignment
                                || (message instanceof ControlMessage.WorkerDirective directive
                                        && directive.attempt() > attempt)
                        ? null
                        : message);
        runWithInput(Duration.ofMillis(300));
        assertThat(cluster.getChecker().getUnpublishedCount()).isPositive();

        assertThatThrownBy(this::describeFinalOutput).hasMessageContaining("is recovering the last commits");
        cluster.getSimulation().runFor(Duration.ofSeconds(1));

        assertThat(cluster.getChecker().getUnpublishedCount()).isZero();
    }

    @Test
    void findsCommitsThatFirstAnsweringReplicaLacks() {
        cutOffFromSegments("storage-0");
        commitWithoutRecord();
        Runnable releaseRequests = holdMessages((receiverName, message) ->
                message instanceof SealMessage.SealRequest && !receiverName.equals("storage-0"));
        runUntilPhase(Phase.SEALING);
        cluster.getSimulation().runFor(Duration.ofMillis(500));
        releaseRequests.run();

        recoverJob();
    }

    @Test
    void keepsAdoptedEpochAfterLossOfItsFirstReplica() {
        cutOffFromSegments("storage-0");
        Runnable reconnect = cutOffFromSegments("storage-1");
        commitWithoutRecord();
        Runnable releaseRequests = holdMessages((receiverName, message) ->
                message instanceof SealMessage.SealRequest && receiverName.equals("storage-0"));
        runUntilPhase(Phase.SEALING);
        cluster.getSimulation().schedule(Duration.ofMillis(200).toNanos(), reconnect);
        runUntilPhase(Phase.SEALED);
        getStorageNode(2).replaceDisk(new SimulatedDisk());
        releaseRequests.run();

        recoverJob();
    }

    @Test
    void adoptsNoEpochThatOneShardLacks() {
        List<Integer> firstShards = cluster.getJobRecord().attempt().listLowestShards().stream()
                .map(shards -> shards[0])
                .toList();
        int attempt = getAttempt();
        cluster.getNetwork()
                .addInterceptor(
                        (senderName, receiverName, message) -> message instanceof StorageMessage.StageRequest request
                                        && request.checkpoint().attempt() == attempt
                                ? keepShards(request, firstShards)
                                : message);
        commitWithoutRecord();

        recoverJob();
    }

    @Test
    void adoptsNoJobWideEpoch() {
        // The epochs of an idle job are aligned.
        cluster.getSimulation().runFor(Duration.ofSeconds(3));
        commitWithoutRecord();
        CheckpointId staged = cluster.getChecker().getStaging().getHighestStaged();

        runUntilPhase(Phase.SEALED);

        assertThat(cluster.getJobRecord().getCompleted()).isLessThan(staged);
        recoverJob();
    }

    @Test
    void selectsAnotherCandidateIfItsOnlyReplicaIsLost() {
        cutOffFromSegments("storage-0");
        cutOffFromSegments("storage-1");
        commitWithoutRecord();
        runUntilPhase(Phase.SEALING);
        cluster.getSimulation().runFor(Duration.ofMillis(200));
        assertThat(cluster.getJobRecord().mayHaveUnrecordedCommits()).isTrue();

        getStorageNode(2).kill();

        runUntilPhase(Phase.SEALED);
        getStorageNode(2).start();
        recoverJob();
    }

    @Test
    void waitsForThirdReplicaWhileOneIsUnverified() {
        Runnable reconnect = cutOffFromSegments("storage-0");
        commitWithoutRecord();
        getStorageNode(2).kill();
        getStorageNode(1).replaceDisk(new SimulatedDisk());
        getStorageNode(1).start();
        reconnect.run();
        cluster.getSimulation().runFor(Duration.ofSeconds(10));

        assertThat(getStatus().reason())
                .contains(
                        "waits for the storage nodes [storage-2], because [storage-1] may have lost commits",
                        "cluster decommission storage-2");
        recoverJob();
    }

    @Test
    void finishesSealOnceLostNodeIsDecommissioned() {
        commitWithoutRecord();
        getStorageNode(1).losePower();
        getStorageNode(1).start();
        getStorageNode(2).retire();
        cluster.getSimulation().runFor(Duration.ofSeconds(10));
        assertThat(cluster.getJobRecord().isInPhase(Phase.SEALING)).isTrue();

        // The cluster's operator repeats the command, which needs a third node.
        cluster.addStorageNode();

        recoverJob();
    }

    @Test
    void describesOutputAsUnknownIfSealCannotFinish() {
        commitWithoutRecord();
        cluster.getStorageNodes().forEach(Host::kill);
        assertThatThrownBy(this::describeFinalOutput).hasMessageContaining("is recovering the last commits");

        cluster.getSimulation().runFor(Duration.ofSeconds(6));

        assertThat(describeFinalOutput().isLogLost()).isTrue();
    }

    @Test
    void repeatsSealUnderNextLeader() {
        commitWithoutRecord();
        Runnable releaseResponses =
                holdMessages((receiverName, message) -> message instanceof SealMessage.TailResponse);
        runUntilPhase(Phase.SEALING);
        cluster.getSimulation().runFor(Duration.ofMillis(200));

        cluster.getLog().changeLeader();
        releaseResponses.run();

        recoverJob();
    }

    @Test
    void restoresSealThatLogHasLost() {
        commitWithoutRecord();
        Runnable releaseResponses =
                holdMessages((receiverName, message) -> message instanceof SealMessage.TailResponse);
        runUntilPhase(Phase.SEALING);
        cluster.getSimulation().runFor(Duration.ofMillis(200));
        cluster.getCoordinators().forEach(Host::losePower);
        releaseResponses.run();
        cluster.getLog().loseEntries(1);

        cluster.getCoordinators().forEach(Host::start);
        List<Change> changes = new ArrayList<>();
        cluster.getLog().addCommitObserver(command -> changes.add(command.change()));
        runUntilPhase(Phase.SEALED);

        assertThat(changes)
                .hasAtLeastOneElementOfType(Change.RestoreJob.class)
                .doesNotHaveAnyElementsOfTypes(Change.StartSeal.class);
        recoverJob();
    }

    @Test
    void sealsBothReplicaSetsOfJointMove() {
        cluster.addStorageNode().start();
        runWithInputUntil(
                () -> cluster.getJobRecord().placement().moves().stream().anyMatch(Placement.ShardMove::isJoint));
        Set<String> sealedNames = new HashSet<>();
        cluster.getNetwork().addInterceptor((senderName, receiverName, message) -> {
            if (message instanceof SealMessage.TailResponse) {
                sealedNames.add(senderName);
            }
            return message;
        });
        commitWithoutRecord();

        recoverJob();
        assertThat(sealedNames).contains("storage-3");
    }

    /** Lets the lanes stage for 300 ms while the leader learns of no epoch, and kills them. */
    private void commitWithoutRecord() {
        SimulatedNetwork.Interceptor dropReports =
                (senderName, receiverName, message) -> message instanceof ControlMessage.WorkerReport ? null : message;
        cluster.getNetwork().addInterceptor(dropReports);
        runWithInput(Duration.ofMillis(300));
        cluster.getWorkers().forEach(Host::kill);
        cluster.getNetwork().removeInterceptor(dropReports);
    }

    /** The node gets no segment from a worker or a peer, until the result runs or the seal has finished. */
    private Runnable cutOffFromSegments(String nodeName) {
        var isCutOff = new AtomicBoolean(true);
        cluster.getNetwork()
                .addInterceptor((senderName, receiverName, message) -> isCutOff.get()
                                && receiverName.equals(nodeName)
                                && (message instanceof StorageMessage.StageRequest || message instanceof RepairMessage)
                        ? null
                        : message);
        cluster.getLog().addCommitObserver(command -> {
            if (command.change() instanceof Change.FinishSeal) {
                isCutOff.set(false);
            }
        });
        return () -> isCutOff.set(false);
    }

    private static Message keepShards(StorageMessage.StageRequest request, List<Integer> shards) {
        SegmentBlock block = SegmentBlock.concatenateSegments(request.decodeSegments().stream()
                .filter(segment -> shards.contains(segment.shard()))
                .toList());
        return new StorageMessage.StageRequest(
                        request.client(),
                        request.requestId(),
                        request.checkpoint(),
                        request.parent(),
                        request.watermark(),
                        List.of(block))
                .withLaneState(
                        request.kind(), request.laneCommit(), request.verificationToken(), request.awaitsRecords());
    }

    private void recoverJob() {
        int attempt = getAttempt();
        cluster.startHosts();
        cluster.waitUntil(() -> getAttempt() > attempt, "the next attempt starts");
        cluster.waitUntilRecovered();
    }

    private void assertOutputInEachStep(int stepCount, Duration stepDuration) {
        for (int step = 0; step < stepCount; step++) {
            long publishedCount = cluster.getChecker().getPublishedCount();
            runWithInput(stepDuration);
            assertThat(cluster.getChecker().getPublishedCount())
                    .as("step=%d", step)
                    .isGreaterThan(publishedCount);
        }
    }

    private OutputResponse describeFinalOutput() {
        var response = cluster.callLeader(
                leader -> CompletableFuture.completedFuture(leader).thenApply(same -> same.describeOutput(null, true)));
        cluster.getSimulation().runUntil(response::isDone, TIMEOUT);
        return response.join();
    }

    private void runUntilPhase(Phase phase) {
        cluster.getSimulation().runUntil(() -> cluster.getJobRecord().isInPhase(phase), TIMEOUT);
    }

    private StorageHost getStorageNode(int index) {
        return cluster.getStorageNodes().get(index);
    }

    private static long sumOffsets(List<SourcePosition> positions) {
        return positions.stream().mapToLong(SourcePosition::offset).sum();
    }
}
