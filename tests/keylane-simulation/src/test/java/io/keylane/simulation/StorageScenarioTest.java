package io.keylane.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.engine.exchange.ExchangeSettings;
import io.keylane.engine.output.PublisherSettings;
import io.keylane.engine.task.TaskLimits;
import io.keylane.engine.worker.WorkerSettings;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.message.ControlMessage;
import io.keylane.protocol.message.StorageMessage;
import io.keylane.protocol.testing.SimulatedCluster;
import io.keylane.simulation.cluster.ClusterConfiguration;
import io.keylane.simulation.cluster.Host;
import io.keylane.simulation.cluster.StateExport;
import io.keylane.simulation.cluster.StorageHost;
import io.keylane.simulation.cluster.TestCluster;
import io.keylane.stateclient.ClientSettings;
import io.keylane.storage.runtime.StorageSettings;
import io.keylane.storage.testing.SimulatedDisk;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StorageScenarioTest extends Scenario {
    private static final long MILLISECOND = 1_000_000;

    @Test
    void readsCurrentStateFromReplicaThatMissedCommitNotices() {
        startJob();
        String replicaName = cluster.getStorageNodes().get(2).getName();
        Runnable releaseNotices = holdMessages((receiverName, message) ->
                receiverName.equals(replicaName) && message instanceof ControlMessage.StorageDirective);
        runWithInput(Duration.ofSeconds(2));

        holdMessages((receiverName, message) -> !receiverName.equals(replicaName)
                && (message instanceof StorageMessage.ReadRequest || message instanceof StorageMessage.ScanRequest));
        getWorker(0).kill();
        runUntilNextAttempt();
        runWithInput(Duration.ofSeconds(2));
        cluster.waitUntilCaughtUp();
        releaseNotices.run();
        cluster.waitUntilRecovered();
    }

    @ParameterizedTest
    @ValueSource(classes = {StorageMessage.StageRequest.class, StorageMessage.StageResponse.class})
    void appliesSegmentsOnceAfterHeldMessagesAreReleased(Class<?> messageType) {
        startJob();
        long endNanos = cluster.getSimulation().getNanos() + 300 * MILLISECOND;
        Runnable releaseMessages = holdMessages((receiverName, message) ->
                messageType.isInstance(message) && cluster.getSimulation().getNanos() < endNanos);
        runWithInput(Duration.ofSeconds(2));
        releaseMessages.run();
        runWithInput(Duration.ofSeconds(1));

        cluster.waitUntilRecovered();
    }

    @Test
    void waitsInBoundedMemoryWhileTwoReplicasAreDownAndResumesWithoutRestart() {
        WorkerSettings smallBudgets = new WorkerSettings(
                new TaskLimits(1 << 20, 16 << 10, 2 << 10, 200, 1000, 2 * MILLISECOND, 15 * MILLISECOND),
                ClientSettings.DEFAULT,
                new ExchangeSettings(200, MILLISECOND),
                PublisherSettings.DEFAULT);
        cluster = new TestCluster(
                new SimulatedCluster(1),
                ClusterConfiguration.createDefault().withSettings(smallBudgets, StorageSettings.DEFAULT));
        startJob();
        int attempt = getAttempt();
        cluster.getStorageNodes().subList(0, 2).forEach(Host::losePower);
        runWithInput(Duration.ofMillis(100));
        CheckpointId completed = cluster.getChecker().getCompleted();
        runWithInput(Duration.ofMinutes(3));
        assertThat(cluster.getChecker().getCompleted()).isEqualTo(completed);

        cluster.startHosts();
        cluster.waitUntilRecovered();
        assertThat(getAttempt()).isEqualTo(attempt);
    }

    @Test
    void rejoinsLiveSegmentsThatExceedOrphanBudget() {
        StorageSettings defaults = StorageSettings.DEFAULT;
        StorageSettings settings = defaults.withStaging(
                        new StorageSettings.Staging(1 << 20, 0, 1 << 20, 1000 * MILLISECOND))
                .withRepair(new StorageSettings.Repair(
                        300 * MILLISECOND, 500 * MILLISECOND, 1000 * MILLISECOND, 1, 1 << 20));
        ClusterConfiguration configuration = cluster.getConfiguration();
        cluster =
                new TestCluster(new SimulatedCluster(1), configuration.withSettings(configuration.worker(), settings));
        startJob();
        cluster.getStorageNodes().get(0).kill();
        runWithInput(Duration.ofSeconds(2));
        cluster.startHosts();

        cluster.waitUntilRecovered();
    }

    @Test
    void copiesSnapshotFromLastCurrentReplicaAfterOtherPeersHaveFailed() {
        ClusterConfiguration configuration = cluster.getConfiguration();
        StorageSettings settings = StorageSettings.DEFAULT.withLog(new StorageSettings.Log(10_000, 10_000, 0));
        cluster =
                new TestCluster(new SimulatedCluster(1), configuration.withSettings(configuration.worker(), settings));
        startJob();
        StorageHost lagging = cluster.getStorageNodes().get(0);
        StorageHost wiped = cluster.getStorageNodes().get(1);
        StorageHost current = cluster.getStorageNodes().get(2);
        lagging.kill();
        runWithInput(Duration.ofSeconds(2));
        current.kill();
        wiped.replaceDisk(new SimulatedDisk());
        lagging.start();
        wiped.start();
        runWithInput(Duration.ofSeconds(3));

        current.start();
        cluster.waitUntilRecovered();
    }

    @Test
    void survivesReplacementOfEachStorageNodeInTurn() {
        startJob();
        for (StorageHost host : cluster.getStorageNodes()) {
            host.retire();
            cluster.addStorageNode().start();
            runWithInput(Duration.ofSeconds(1));
            cluster.waitUntilRecovered();
        }
        cluster.getHosts().forEach(Host::losePower);
        cluster.startHosts();
        runUntilNextAttempt();
        cluster.waitUntilRecovered();
    }

    @Test
    void exportsPinnedCheckpointWhileJobContinues() {
        startJob();
        cluster.getStorageNodes().forEach(host -> host.setLatency("fixed:100ms"));
        CompletableFuture<StateExport> export = cluster.startExport();
        runWithInputUntil(export::isDone);
        CheckpointId pinned = cluster.getChecker().getCompleted();
        runWithInputUntil(export.join()::isFinished);

        assertThat(cluster.getChecker().getCompleted()).isGreaterThan(pinned);
    }
}
