package io.keylane.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.coordinator.CoordinatorSettings;
import io.keylane.coordinator.state.Lifecycle;
import io.keylane.protocol.message.StorageMessage;
import io.keylane.protocol.testing.SimulatedCluster;
import io.keylane.simulation.check.PromiseChecker;
import io.keylane.simulation.cluster.ClusterConfiguration;
import io.keylane.simulation.cluster.Host;
import io.keylane.simulation.cluster.StorageHost;
import io.keylane.simulation.cluster.TestCluster;
import io.keylane.simulation.cluster.WorkerHost;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RescaleScenarioTest extends Scenario {
    @Test
    void joinsAndLeavesWithoutReplayingInput() {
        startJob();
        cluster.addWorker().start();
        cluster.addWorker().start();
        runUntilNextAttempt();
        assertThat(cluster.getJobRecord().attempt().workers()).hasSize(4);
        runWithInput(Duration.ofSeconds(1));

        WorkerHost leaving = cluster.getWorkers().get(0);
        leaving.terminate(leaving::retire);
        runWithInputUntil(leaving::isRetired);
        runWithInput(Duration.ofSeconds(3));
        cluster.waitUntilCaughtUp();

        assertThat(getAttempt()).isEqualTo(3);
        assertThat(cluster.getInput().getReplayCount()).isZero();
    }

    @Test
    void publishesAllOutputWhenAllWorkersAreTerminated() {
        startJob();
        runWithInput(Duration.ofSeconds(1));
        cluster.getWorkers().forEach(worker -> worker.terminate(() -> {}));
        runWithInputUntil(() -> cluster.getWorkers().stream().noneMatch(Host::isRunning));
        assertThat(cluster.getJobRecord().lifecycle()).isInstanceOf(Lifecycle.Stopped.class);

        cluster.startHosts();
        cluster.waitUntilCaughtUp();
        assertThat(cluster.getInput().getReplayCount()).isZero();
    }

    @Test
    void warmsUpOnLiveInputAndSendsOnlyReadsToStorage() {
        useBalancing(new CoordinatorSettings.Balancing(Duration.ofSeconds(1), 0, 1, 0.15, 1, 1));
        startJob();
        runWithInput(Duration.ofSeconds(2));
        Set<Class<?>> requestTypes = new HashSet<>();
        cluster.getNetwork().addInterceptor((senderName, receiverName, message) -> {
            if (senderName.equals("worker-2") && !receiverName.startsWith("coordinator")) {
                requestTypes.add(message.getClass());
            }
            return message;
        });
        cluster.addWorker().start();

        runWithInput(Duration.ofMillis(4500));
        assertThat(getAttempt()).isOne();
        assertThat(requestTypes).containsExactly(StorageMessage.ReadRequest.class);

        runUntilNextAttempt();
        cluster.waitUntilCaughtUp();
        assertThat(cluster.getInput().getReplayCount()).isZero();
    }

    @Test
    void changesLayoutForMeasuredLoadWithoutReplayingInput() {
        useBalancing(new CoordinatorSettings.Balancing(Duration.ofSeconds(2), 1, 0, 0.01, 1000, 1));
        startJob();
        int[] evenOwners = cluster.getJobRecord().attempt().keyGroupOwners();
        runWithInputUntil(() -> !Arrays.equals(cluster.getJobRecord().attempt().keyGroupOwners(), evenOwners));
        runWithInput(Duration.ofSeconds(1));
        cluster.waitUntilCaughtUp();
        assertThat(cluster.getInput().getReplayCount()).isZero();
    }

    @Test
    void replacesAllStorageNodesUnderLoadWithoutNewAttempt() {
        startJob();
        for (StorageHost oldNode : cluster.getStorageNodes()) {
            cluster.addStorageNode().start();
            runWithInput(Duration.ofSeconds(1));
            var request = cluster.callLeader(leader -> leader.decommissionNode(oldNode.getName(), true));
            runWithInputUntil(
                    () -> request.isDone() && oldNode.getDisk().getStore().listShards().length == 0);
            oldNode.retire();
        }
        runWithInput(Duration.ofSeconds(1));
        cluster.waitUntilRecovered();

        assertThat(cluster.getJobRecord().placement().replicas()).containsOnly(3, 4, 5);
        assertThat(getAttempt()).isOne();
    }

    @Test
    void runsSecondJobWhileFirstOneFails() {
        startJob();
        cluster.startSecondJob();
        PromiseChecker second = cluster.getJobs().get(1).getChecker();
        runWithInputUntil(() -> second.getPublishedCount() > 0);
        cluster.getDestination().setAvailable(false);
        runUntilNextAttempt();
        long publishedCount = second.getPublishedCount();
        runWithInput(Duration.ofSeconds(5));

        assertThat(second.getPublishedCount()).isGreaterThan(publishedCount);
        assertThat(second.findJob().attempt().number()).isOne();
        cluster.getDestination().setAvailable(true);
        cluster.waitUntilRecovered();
    }

    private void useBalancing(CoordinatorSettings.Balancing balancing) {
        cluster = new TestCluster(
                new SimulatedCluster(1), ClusterConfiguration.createDefault().withBalancing(balancing));
    }
}
