package io.keylane.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.coordinator.admin.ErasureStatus;
import io.keylane.coordinator.admin.JobState;
import io.keylane.coordinator.admin.SavepointLocation;
import io.keylane.coordinator.state.Change;
import io.keylane.coordinator.state.JobRecord;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.StateCatalog;
import io.keylane.protocol.message.EditMessage.EditRequest;
import io.keylane.protocol.message.EditMessage.EditStatus;
import io.keylane.protocol.message.EditMessage.ImportPlan;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class ErasureProgressTest {
    private static final ImportPlan IMPORT_PLAN =
            new ImportPlan("restored", 4, List.of(), StateCatalog.EMPTY, true, null, Map.of(), 0);

    private final ScriptedCluster cluster = new ScriptedCluster(3, 4, Duration.ofMinutes(10));
    private String jobName;

    @BeforeEach
    void startJob() {
        cluster.startWorkers();
        cluster.runUntilState(JobState.RUNNING, 1);
        jobName = cluster.getJob().name();
    }

    @Test
    void continuesPurgeUnderNewLeaderAndCoversWaitingErasuresTogether() {
        ScriptedStorageNode slowNode = cluster.storageNodes.get(2);
        slowNode.purgeWaitReason = "its store";
        addErasure("first", 1);
        addErasure("second", 2);

        cluster.log.changeLeader();
        cluster.runForMillis(5000);

        assertThat(listErasures()).hasSize(2).allSatisfy(erasure -> {
            assertThat(erasure.purgeEpochMillis()).isNull();
            assertThat(erasure.waitReason()).isEqualTo("storage-2 (its store)");
        });
        assertThat(slowNode.purgeRequests.get(slowNode.purgeRequests.size() - 1).shards())
                .containsExactly(1, 2);
        slowNode.purgeWaitReason = "";
        cluster.runForMillis(3000);
        assertThat(listErasures()).hasSize(2).allMatch(erasure -> erasure.completionEpochMillis() != null);
    }

    @Test
    void purgesAgainForErasureThatWasAddedDuringPurge() {
        ScriptedStorageNode slowNode = cluster.storageNodes.get(2);
        slowNode.purgeWaitReason = "its store";
        addErasure("first", 1);
        addErasure("second", 2);
        slowNode.purgeWaitReason = "";

        cluster.runUntil(() -> listErasures().get(1).purgeEpochMillis() != null, 5000);

        assertThat(slowNode.purgeRequests).anyMatch(request -> Arrays.equals(request.shards(), new int[] {2}));
    }

    @Test
    void completesOnlyWhenEachSavepointIsRewrittenOrRemovedAndEachNodeIsWiped() {
        var rewritten = new SavepointLocation(jobName, "host", "/rewritten", "instance", new CheckpointId(1, 1));
        var removed = new SavepointLocation(jobName, "host", "/removed", "instance", new CheckpointId(1, 1));
        registerSavepoint(rewritten, true);
        registerSavepoint(removed, true);
        cluster.crashNode("storage-3");
        cluster.runForMillis(5000);
        addErasure("erasure", 1);
        assertThat(listErasures().get(0).waitReason()).isEqualTo("storage-3 (an answer)");

        cluster.runUntil(cluster.getLeader().decommissionNode("storage-3", true)::isDone, 5000);
        cluster.runForMillis(15_000);
        assertThat(listErasures().get(0).waitReason()).contains("/rewritten", "/removed", "storage-3");
        cluster.runUntil(() -> cluster.getLeader().getErasures().tryRecordRewrite("erasure", rewritten), 5000);
        cluster.runUntil(cluster.getLeader().markNodeWiped("storage-3")::isDone, 5000);
        cluster.runForMillis(1000);
        assertThat(listErasures().get(0).waitReason()).endsWith("the savepoints /removed");
        assertThat(listErasures().get(0).completionEpochMillis()).isNull();

        registerSavepoint(removed, false);
        cluster.runUntil(() -> listErasures().get(0).completionEpochMillis() != null, 5000);
    }

    @Test
    void waitsForPredecessorsSavepointThatOtherJobMayNeed() {
        var shared = new SavepointLocation("other", "host", "/shared", "deleted", new CheckpointId(1, 1));
        var restored = new SavepointLocation(jobName, "host", "/restored", "deleted", new CheckpointId(1, 2));
        registerSavepoint(shared, true);
        registerSavepoint(restored, true);
        assertThat(cluster.runImport("other", IMPORT_PLAN, new long[4]).status())
                .isEqualTo(EditStatus.FINISHED);
        addErasure("erasure", 1);
        cluster.runUntil(() -> listErasures().get(0).purgeEpochMillis() != null, 5000);

        cluster.runUntil(() -> cluster.getLeader().getErasures().tryRecordRewrite("erasure", restored), 5000);
        cluster.runForMillis(1000);

        assertThat(listErasures().get(0).waitReason()).endsWith("the savepoints /shared");
        cluster.runUntil(() -> cluster.getLeader().getErasures().tryRecordRewrite("erasure", shared), 5000);
        cluster.runUntil(() -> listErasures().get(0).completionEpochMillis() != null, 5000);
    }

    @Test
    void purgesJobThatWasRestoredFromSavepointWithErasedBytes() {
        var restored = new SavepointLocation(jobName, "host", "/restored", "instance", new CheckpointId(1, 1));
        var later = new SavepointLocation(jobName, "host", "/later", "instance", new CheckpointId(1, 9));
        registerSavepoint(restored, true);
        addErasure("erasure", 1);
        cluster.runUntil(() -> listErasures().get(0).purgeEpochMillis() != null, 5000);
        registerSavepoint(later, true);
        ScriptedStorageNode slowNode = cluster.storageNodes.get(2);
        slowNode.purgeWaitReason = "its store";

        assertThat(cluster.runImport(IMPORT_PLAN, new long[4]).status()).isEqualTo(EditStatus.FINISHED);
        registerSavepoint(restored, false);
        cluster.runForMillis(3000);

        assertThat(listErasures().get(0).completionEpochMillis()).isNull();
        var request = slowNode.purgeRequests.get(slowNode.purgeRequests.size() - 1);
        assertThat(request.jobId()).isEqualTo(cluster.getJob().jobId());
        assertThat(request.shards()).containsExactly(0, 1, 2, 3);
        slowNode.purgeWaitReason = "";
        cluster.runUntil(() -> listErasures().get(0).completionEpochMillis() != null, 5000);
    }

    @Test
    void waitsForUnfinishedRestoreAndPurgesItsFilesAfterDiscard() {
        var restored = new SavepointLocation(jobName, "host", "/restored", "instance", new CheckpointId(1, 1));
        registerSavepoint(restored, true);
        addErasure("erasure", 1);
        cluster.runUntil(() -> listErasures().get(0).purgeEpochMillis() != null, 5000);
        cluster.simulation.startNode("tool").getTransport().setHandler((senderName, message) -> {});
        cluster.getLeader().handleMessage("tool", new EditRequest(jobName, 1, IMPORT_PLAN, 0, 0, null, null, null));
        cluster.runForMillis(1000);

        registerSavepoint(restored, false);
        cluster.runForMillis(3000);
        assertThat(listErasures().get(0).waitReason()).isEqualTo("the end of a restore");

        cluster.runUntil(cluster.getLeader().deleteJob(jobName, true)::isDone, 5000);
        cluster.runUntil(() -> listErasures().get(0).completionEpochMillis() != null, 5000);
        assertThat(cluster.storageNodes.get(2).purgeRequests)
                .anyMatch(request -> Arrays.equals(request.deletedJobIds(), new int[] {2}));
    }

    private void registerSavepoint(SavepointLocation location, boolean isRegistered) {
        cluster.runUntil(
                () -> cluster.getLeader().tryRegisterSavepoint(new Change.RegisterSavepoint(location, isRegistered)),
                5000);
    }

    private void addErasure(String erasureId, int shard) {
        BitSet shards = new BitSet();
        shards.set(shard);
        JobRecord job = cluster.getJob();
        cluster.runUntil(
                () -> cluster.getLeader()
                        .getErasures()
                        .tryAddErasure(erasureId, jobName, job.jobId(), job.getCompleted(), shards),
                5000);
        cluster.runForMillis(1000);
    }

    private List<ErasureStatus> listErasures() {
        return cluster.getLeader().getStatus(jobName).erasures();
    }
}
