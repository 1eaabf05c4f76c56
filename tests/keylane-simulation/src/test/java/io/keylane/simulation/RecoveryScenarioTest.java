package io.keylane.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.coordinator.admin.StopResponse;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.message.ControlMessage;
import io.keylane.protocol.message.StorageMessage;
import io.keylane.simulation.cluster.Host;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RecoveryScenarioTest extends Scenario {
    @Test
    void hasOutputOfEachCoveredOffsetAfterKillDirectlyAfterCheckpointWithSlowReads() {
        cluster.getStorageNodes().forEach(host -> host.setLatency("fixed:500ms"));
        startJob();
        for (int round = 0; round < 3; round++) {
            long publishedCount = cluster.getChecker().getPublishedCount();
            runWithInputUntil(() -> cluster.getChecker().getPublishedCount() > publishedCount);
            runUntilNextCheckpoint();
            getWorker(round % 2).kill();
            cluster.startHosts();
            runUntilNextAttempt();
            cluster.waitUntilCaughtUp();
        }
    }

    @Test
    void drainsLastRecordsOnStopWithSlowStorage() {
        cluster.getStorageNodes().forEach(host -> host.setLatency("fixed:1s"));
        startJob();
        getWorker(0).kill();
        runUntilNextAttempt();
        cluster.getSimulation().runFor(Duration.ofMillis(200));
        cluster.appendRecords(50);
        cluster.waitUntil(() -> cluster.getInput().countUnreadOffsets() == 0, "the sources have read all records");
        assertThat(getCommittedOffsetSum()).isLessThan(getEndOffsetSum());

        CompletableFuture<StopResponse> stop = cluster.callLeader(leader -> leader.stopJob(null));
        cluster.waitUntil(stop::isDone, "the job has stopped");

        assertThat(stop).isCompleted();
        assertThat(getCommittedOffsetSum()).isEqualTo(getEndOffsetSum());
        assertThat(cluster.getChecker().getUnpublishedCount()).isZero();
    }

    @Test
    void keepsStateAfterTwoMoreCrashesBeforeAnyCheckpoint() {
        startJob();
        CheckpointId completed = null;
        for (int crash = 0; crash < 3; crash++) {
            Runnable releaseAcknowledgments =
                    holdMessages((receiverName, message) -> message instanceof StorageMessage.StageResponse);
            runWithInput(Duration.ofMillis(500));
            completed = crash == 0 ? cluster.getChecker().getCompleted() : completed;
            cluster.getHosts().forEach(Host::losePower);
            releaseAcknowledgments.run();
            cluster.startHosts();
            runUntilNextAttempt();
            assertThat(cluster.getChecker().getCompleted()).isEqualTo(completed);
        }
        cluster.waitUntilRecovered();
    }

    @Test
    void readsCurrentStateAfterKeysMoveToAnotherWorkerAndBack() {
        getWorker(1).retire();
        startJob();
        Host second = cluster.addWorker();
        second.start();
        runUntilNextAttempt();
        runWithInput(Duration.ofSeconds(2));
        assertThat(cluster.getJobRecord().attempt().workers()).hasSize(2);
        assertThat(cluster.getChecker().getCompleted().attempt()).isEqualTo(getAttempt());

        second.retire();
        runUntilNextAttempt();
        runWithInput(Duration.ofSeconds(2));
        cluster.waitUntilCaughtUp();
    }

    @Test
    void ignoresDelayedWritesOfReplacedWorker() {
        startJob();
        int formerAttempt = getAttempt();
        getWorker(0).addLoopDelay("output", Duration.ofMillis(400));
        runWithInput(Duration.ofMillis(500));
        Runnable releaseWrites =
                holdMessages((receiverName, message) -> message instanceof StorageMessage.StageRequest request
                        && request.client().attempt() == formerAttempt);
        runWithInput(Duration.ofMillis(150));
        getWorker(0).setPaused(true);
        runUntilNextAttempt();
        runWithInput(Duration.ofSeconds(1));

        getWorker(0).setPaused(false);
        releaseWrites.run();
        runWithInput(Duration.ofSeconds(3));
        cluster.waitUntilRecovered();
    }

    @Test
    void publishesNothingWhenReplacedWorkerOpensItsStreamLate() {
        startJob();
        Host replacedWorker = getWorker(0);
        Runnable removeDelay = replacedWorker.addLoopDelay("output", Duration.ofMillis(400));
        cluster.failNextCallback();
        runUntilNextAttempt();
        runWithInput(Duration.ofMillis(20));
        replacedWorker.setPaused(true);
        cluster.getNetwork().isolateNode(replacedWorker.getName());
        runUntilNextAttempt();
        runWithInput(Duration.ofSeconds(1));

        removeDelay.run();
        replacedWorker.setPaused(false);
        runUntilNextAttempt();
        cluster.getNetwork().healPartitions();
        runWithInput(Duration.ofSeconds(2));
        cluster.waitUntilCaughtUp();
    }

    @Test
    void countsTasksOfWorkersThatHaveNotRegisteredWithNewLeader() {
        cluster.addWorker();
        cluster.addWorker();
        startJob();
        int keyGroupCount = cluster.getJobRecord().placement().getShardCount();
        assertThat(cluster.getJobRecord().attempt().getTaskCount()).isEqualTo(keyGroupCount);

        Host surplus = cluster.addWorker();
        Runnable releaseRegistrations = holdMessages(
                (receiverName, message) -> message instanceof ControlMessage.WorkerRegistration registration
                        && !registration.endpoint().name().equals(surplus.getName()));
        cluster.getLog().changeLeader();
        runWithInput(Duration.ofMillis(200));
        surplus.start();
        runWithInput(Duration.ofMillis(200));
        releaseRegistrations.run();
        runWithInput(Duration.ofSeconds(5));

        assertThat(cluster.getJobRecord().attempt().getTaskCount()).isEqualTo(keyGroupCount);
    }

    @Test
    void restartsAfterErrorInCallback() {
        startJob();
        cluster.failNextCallback();
        runUntilNextAttempt();
        cluster.waitUntilCaughtUp();
    }

    @Test
    void resolvesLatestOffsetsOnlyForNewJob() {
        cluster.appendRecords(40);
        long skippedCount = getEndOffsetSum();
        cluster.getInput().startAtEnd();
        cluster.startHosts();
        cluster.waitUntilCaughtUp();
        cluster.waitUntil(() -> cluster.getChecker().getCompleted().epoch() > 0, "a checkpoint has completed");
        assertThat(getCommittedOffsetSum()).isEqualTo(skippedCount);
        assertThat(cluster.getChecker().getPublishedCount()).isZero();

        cluster.getWorkers().forEach(Host::kill);
        cluster.appendRecords(40);
        cluster.startHosts();
        cluster.waitUntilCaughtUp();

        assertThat(cluster.getChecker().getPublishedCount()).isGreaterThanOrEqualTo(40);
    }

    private long getCommittedOffsetSum() {
        return cluster.getJobRecord().recoveryPoint().positions().stream()
                .mapToLong(SourcePosition::offset)
                .sum();
    }

    private long getEndOffsetSum() {
        return IntStream.range(0, cluster.getInput().getPartitionCount())
                .mapToLong(cluster.getInput()::getEndOffset)
                .sum();
    }
}
