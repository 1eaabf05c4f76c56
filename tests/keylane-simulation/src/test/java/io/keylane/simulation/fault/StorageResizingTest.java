package io.keylane.simulation.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.protocol.testing.SimulatedCluster;
import io.keylane.simulation.cluster.ClusterConfiguration;
import io.keylane.simulation.cluster.StateOperations;
import io.keylane.simulation.cluster.StorageHost;
import io.keylane.simulation.cluster.TestCluster;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class StorageResizingTest {
    @Test
    void addsNodeForRestoreAfterNodeLossDuringDecommissioning() {
        TestCluster cluster = new TestCluster(new SimulatedCluster(1), ClusterConfiguration.createDefault());
        StorageResizing resizing = new StorageResizing(cluster);
        StateOperations operations = new StateOperations(cluster);
        cluster.startHosts();
        cluster.appendRecords(20);
        cluster.waitUntilCaughtUp();
        int replacedJobId = cluster.getJobRecord().jobId();
        resizing.addNode();
        cluster.getSimulation().runFor(Duration.ofSeconds(10));

        StorageHost decommissionedNode = cluster.getStorageNodes().get(1);
        resizing.decommissionNode(decommissionedNode, false);
        cluster.getSimulation()
                .runUntil(
                        () -> cluster.getLog()
                                .getCommittedState()
                                .getStorageMembership()
                                .isDecommissioned(decommissionedNode.getName()),
                        Duration.ofSeconds(1));
        cluster.getStorageNodes().get(0).retire();
        cluster.getSimulation().runFor(Duration.ofSeconds(5));
        assertThat(cluster.getStorageNodes()).hasSize(3).contains(decommissionedNode);

        operations.restoreJob();
        cluster.waitUntil(() -> !operations.isBusy(), "the restore has finished");

        assertThat(cluster.getJobRecord().jobId()).isGreaterThan(replacedJobId);
        cluster.appendRecords(20);
        cluster.waitUntilCaughtUp();
    }
}
