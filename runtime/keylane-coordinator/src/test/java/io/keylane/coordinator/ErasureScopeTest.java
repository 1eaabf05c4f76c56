package io.keylane.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.coordinator.admin.ErasureScope;
import io.keylane.coordinator.admin.ErasureScope.Holder;
import io.keylane.coordinator.admin.JobState;
import io.keylane.coordinator.state.Change;
import io.keylane.coordinator.state.ClusterRecord;
import io.keylane.coordinator.state.ClusterState;
import io.keylane.coordinator.state.Command;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class ErasureScopeTest {
    private static final String LOST_NODE = "storage-3";

    private final ScriptedCluster cluster = new ScriptedCluster(3, 4, Duration.ofMinutes(10));
    private String jobName;

    @BeforeEach
    void loseNode() {
        cluster.startWorkers();
        cluster.runUntilState(JobState.RUNNING, 1);
        jobName = cluster.getJob().name();
        cluster.crashNode(LOST_NODE);
        cluster.runForMillis(5000);
    }

    private void awaitRequest(CompletableFuture<Boolean> request) {
        cluster.runUntil(request::isDone, 5000);
        request.join();
    }

    private List<Holder> findLostNode() {
        return cluster.getLeader().describeErasureScope(jobName).holders().stream()
                .filter(holder -> holder.name().equals(LOST_NODE))
                .toList();
    }

    @Test
    void keepsNodeOfDeletedJobThatNoLeaderHasHeardFrom() {
        cluster.getJob()
                .attempt()
                .workers()
                .forEach(worker -> cluster.crashNode(worker.endpoint().name()));
        cluster.runForMillis(5000);
        awaitRequest(cluster.getLeader().deleteJob(jobName, false));
        cluster.log.changeLeader();
        cluster.runForMillis(5000);

        ErasureScope scope = cluster.getLeader().describeErasureScope(jobName);
        assertThat(scope.deletedJobIds()).containsExactly(1);
        assertThat(scope.unrecordedJobIds()).isEmpty();
        assertThat(findLostNode()).containsExactly(new Holder(LOST_NODE, null, false, false));

        awaitRequest(cluster.getLeader().decommissionNode(LOST_NODE, true));
        assertThat(findLostNode()).singleElement().matches(Holder::isRemoved);
    }

    /** As with a snapshot of release 0.2.0, the state has a deleted job, and no trace of its node that is down. */
    @Test
    void reportsUnrecordedJobUntilItsNodesAreNamed() {
        var upgraded = new ScriptedCluster(3, 4, Duration.ofMinutes(10));
        upgraded.crashNode(LOST_NODE);
        upgraded.runForMillis(5000);
        ClusterRecord empty = new ClusterState().createClusterRecord();
        var record = new ClusterRecord(
                upgraded.log.getCommittedState().getIdentity(),
                1,
                List.of(),
                Map.of(),
                empty.storageMembership(),
                empty.savepoints(),
                empty.erasures(),
                empty.holders(),
                empty.joiningHolders());
        upgraded.log.commitEntry(new Command("", 0, new Change.MergeClusterRecord(record)).toBytes());
        upgraded.runForMillis(5000);

        ErasureScope scope = upgraded.getLeader().describeErasureScope(jobName);
        assertThat(scope.holders()).map(Holder::name).doesNotContain(LOST_NODE);
        assertThat(scope.unrecordedJobIds()).containsExactly(1);

        upgraded.runUntil(() -> upgraded.getLeader().tryRecordFormerHolders(List.of(LOST_NODE)), 5000);
        upgraded.log.changeLeader();
        upgraded.runForMillis(5000);

        scope = upgraded.getLeader().describeErasureScope(jobName);
        assertThat(scope.holders()).contains(new Holder(LOST_NODE, null, false, false));
        assertThat(scope.unrecordedJobIds()).isEmpty();
    }

    @Test
    void keepsDecommissionedNodeUntilItIsWiped() {
        assertThatThrownBy(() -> awaitRequest(cluster.getLeader().markNodeWiped(LOST_NODE)))
                .hasMessageContaining("must be decommissioned and hold no shard");
        awaitRequest(cluster.getLeader().decommissionNode(LOST_NODE, true));
        cluster.runForMillis(10_000);
        assertThat(findLostNode()).singleElement().matches(Holder::isRemoved);

        awaitRequest(cluster.getLeader().markNodeWiped(LOST_NODE));
        awaitRequest(cluster.getLeader().decommissionNode(LOST_NODE, true));
        assertThat(findLostNode()).isEmpty();

        awaitRequest(cluster.getLeader().decommissionNode(LOST_NODE, false));
        assertThat(findLostNode()).hasSize(1);
    }
}
