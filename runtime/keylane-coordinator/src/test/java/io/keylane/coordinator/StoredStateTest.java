package io.keylane.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.coordinator.admin.CheckpointSummary;
import io.keylane.coordinator.admin.JobState;
import io.keylane.coordinator.admin.StopResponse;
import io.keylane.coordinator.state.ImportNames;
import io.keylane.coordinator.state.JobRecord;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.Failure;
import io.keylane.protocol.NodeEndpoint;
import io.keylane.protocol.PinnedCheckpoint;
import io.keylane.protocol.StateCatalog;
import io.keylane.protocol.StateSchema;
import io.keylane.protocol.message.EditMessage.EditDirective;
import io.keylane.protocol.message.EditMessage.EditRequest;
import io.keylane.protocol.message.EditMessage.EditStatus;
import io.keylane.protocol.message.EditMessage.ImportPlan;
import io.keylane.protocol.message.EditMessage.StagedEdit;
import io.keylane.protocol.runtime.Transport;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What the leader does with the stored state of a job that completes no checkpoints. */
final class StoredStateTest {
    private final ScriptedCluster cluster = new ScriptedCluster(2, 3);
    private final List<ScriptedWorker> workers = cluster.startWorkers();

    @BeforeEach
    void startJob() {
        cluster.runUntilState(JobState.RUNNING, 1);
        cluster.runForMillis(1000);
    }

    private PinnedCheckpoint pinCheckpoint() {
        CompletableFuture<PinnedCheckpoint> pin = cluster.getLeader().pinCheckpoint(null);
        cluster.runUntil(pin::isDone, 2000);
        return pin.join();
    }

    @Test
    void sharesLastCheckpointOfFailedJobUntilEachClientReleasesIt() {
        workers.get(0).failure = new Failure(true, "The input is gone", "", -1, -1);
        cluster.runUntilState(JobState.FAILED, 1);
        CheckpointId last = cluster.getJob().getCompleted();
        assertThat(List.of(pinCheckpoint().checkpoint(), pinCheckpoint().checkpoint()))
                .containsOnly(last);

        cluster.getLeader().releasePin(null, last);
        cluster.runForMillis(1000);
        cluster.getLeader().renewPin(null, last);
        assertThat(cluster.storageNodes.get(0).directives.get(1).pins()).containsExactly(last);

        cluster.getLeader().releasePin(null, last);
        cluster.runUntil(() -> cluster.getJob().pins().isEmpty(), 1000);
    }

    @Test
    void forgetsVersionThatCompletedNoCheckpoint() {
        for (ScriptedWorker worker : cluster.startWorkers()) {
            worker.schemas =
                    List.of(ScriptedWorker.createSchema("added", "long"), StateSchema.confirmRemoval("operator"));
            worker.isAcknowledging = false;
        }
        cluster.runUntilState(JobState.STARTING, 2);
        assertThat(pinCheckpoint().catalog().schemas())
                .extracting(StateSchema::state)
                .containsExactly("count");

        cluster.startWorkers()
                .forEach(worker -> worker.schemas = List.of(
                        ScriptedWorker.createSchema("added", "string"), StateSchema.confirmRemoval("operator")));
        cluster.runUntilState(JobState.RUNNING, 3);
    }

    @Test
    void deletesOnlyJobWithoutWorkersAndReusesNeitherItsIdNorItsAttempts() {
        assertThatThrownBy(() -> cluster.getLeader().deleteJob("job", false)).hasMessageContaining("worker-0");
        ScriptedCluster.WORKER_NAMES.forEach(cluster::crashNode);
        cluster.runForMillis(2000);

        CompletableFuture<Boolean> deletion = cluster.getLeader().deleteJob("job", false);
        cluster.runUntil(deletion::isDone, 1000);
        assertThat(deletion.join()).isTrue();
        assertThat(cluster.getJob()).isNull();

        ScriptedWorker successor = cluster.startWorkers().get(0);
        cluster.runUntilState(JobState.RUNNING, 2);
        assertThat(successor.assignment.jobId()).isEqualTo(2);
        assertThat(successor.assignment.parent()).isEqualTo(CheckpointId.INITIAL);
    }

    @Test
    void resumesJobThatWasStoppedForImportWhenImportEnds() {
        runImport(0, null, 500);
        CompletableFuture<StopResponse> stop = cluster.getLeader().stopJobForImport(null);
        runImport(0, null, 5000);
        assertThat(stop).isCompleted();
        assertThat(cluster.getStatus().jobState()).isEqualTo(JobState.STOPPED);

        cluster.runUntilState(JobState.RUNNING, 2);
    }

    @Test
    void replacesNoJobThatHasCompletedCheckpointSinceImportCheckedIt() {
        CheckpointId checked = cluster.getJob().getCompleted();
        runImport(0, null, 500);

        runImport(1, checked, 500);

        assertThat(cluster.getJob().jobId()).isEqualTo(1);
    }

    @Test
    void remembersLastOutputAndCountsLaterEpochsAsPublishedWithoutWorkers() {
        workers.forEach(worker -> worker.hasOutput = false);
        cluster.runForMillis(1000);
        long lastOutputEpoch = cluster.getLeader().describeOutput(null).lastOutputEpoch();
        assertThat(lastOutputEpoch)
                .isPositive()
                .isLessThan(cluster.getJob().getCompleted().epoch());
        cluster.startWorkers().forEach(worker -> worker.hasOutput = false);
        cluster.runUntilState(JobState.RUNNING, 2);

        ScriptedCluster.WORKER_NAMES.forEach(cluster::crashNode);
        cluster.log.changeLeader();
        cluster.runForMillis(1000);

        assertThat(cluster.getLeader().describeOutput(null).lastOutputEpoch()).isEqualTo(lastOutputEpoch);
        assertThat(cluster.getStatus().publishedEpoch())
                .isEqualTo(cluster.getJob().getCompleted().epoch());
    }

    @Test
    void listsCommitsOfImportAndEditButNotAsLastCheckpoint() {
        ScriptedCluster.WORKER_NAMES.forEach(cluster::crashNode);
        cluster.runForMillis(5000);
        CheckpointId replaced = cluster.getJob().getCompleted();
        var plan = new ImportPlan("instance", 4, List.of(), StateCatalog.EMPTY, true, null, Map.of(), 0);
        commitEdit(plan, ImportNames.toImportName("job"));
        runImport(1, replaced, 500);
        CheckpointId imported = cluster.getJob().getCompleted();
        cluster.runForMillis(30_000);

        commitEdit(null, "job");

        assertThat(cluster.getCheckpoints())
                .extracting(CheckpointSummary::identifier)
                .containsExactly(
                        imported.toString(), cluster.getJob().getCompleted().toString());
        assertThat(cluster.getStatus().lastCheckpoint()).isNull();
    }

    /** Commits one epoch of an editor of {@code editedName}. */
    private void commitEdit(ImportPlan plan, String editedName) {
        long editorId = plan == null ? 2 : 1;
        sendEditRequests(new EditRequest("job", editorId, plan, 0, 0, null, null, null));
        JobRecord job = cluster.log.getCommittedState().findJob(editedName);
        var staged =
                new StagedEdit(job.getCompleted().epoch() + 1, job.placement().version(), "", null);
        sendEditRequests(new EditRequest(
                "job", editorId, plan, job.jobId(), job.attempt().number(), staged, null, null));
    }

    private void sendEditRequests(EditRequest request) {
        for (int requestCount = 0; requestCount < 10; requestCount++) {
            cluster.getLeader().handleMessage("tool", request);
            cluster.runForMillis(100);
        }
    }

    /** Sends the requests of an import that replaces the job. With {@code checked}, they ask for its last commit. */
    private void runImport(int attempt, CheckpointId checked, long durationMillis) {
        var plan = new ImportPlan("instance", 4, List.of(), StateCatalog.EMPTY, true, null, Map.of(), 0);
        var request = new EditRequest(
                "job", 1, plan, attempt == 0 ? 0 : 2, attempt, null, checked == null ? null : new long[4], checked);
        for (long millis = 0; millis < durationMillis; millis += 100) {
            cluster.getLeader().handleMessage("tool", request);
            cluster.runForMillis(100);
        }
    }

    @Test
    void startsNoJobOnEmptyStateWhileItsImportIsUnfinished() {
        Transport tool = cluster.simulation.startNode("tool").getTransport();
        tool.setHandler((senderName, message) -> {});
        var plan = new ImportPlan("instance", 4, List.of(), StateCatalog.EMPTY, false, null, Map.of(), 0);
        tool.sendMessage(cluster.log.getLeaderName(), new EditRequest("imported", 1, plan, 0, 0, null, null, null));
        cluster.runForMillis(100);
        ScriptedWorker worker = cluster.startWorker("worker-2");
        worker.jobName = "imported";

        cluster.runForMillis(30_000);
        assertThat(worker.assignment).isNull();
        assertThat(cluster.getLeader().getStatus("imported").diagnosis()).contains("discard-import");

        assertThat(cluster.getLeader().deleteJob("imported", true)).isNotCompletedExceptionally();
        cluster.runUntil(() -> worker.assignment != null, 30_000);
        assertThat(worker.assignment.takeover().discardedInstanceIds()).containsExactly("instance");
    }

    @Test
    void keepsWorkersWaitingWhenImportReplacesUnfinishedOne() {
        String importName = ImportNames.toImportName("imported");
        sendImportRequests(1, 0);
        int firstJobId = cluster.log.getCommittedState().findJob(importName).jobId();
        ScriptedWorker worker = cluster.startWorker("worker-2");
        worker.jobName = "imported";
        cluster.runForMillis(30_000);

        sendImportRequests(2, firstJobId);
        cluster.runForMillis(30_000);

        assertThat(cluster.log.getCommittedState().isDeleted(firstJobId)).isTrue();
        assertThat(cluster.log.getCommittedState().findJob(importName).instanceId())
                .isEqualTo("instance-2");
        assertThat(worker.assignment).isNull();
    }

    @Test
    void endsRunningImportWhenItIsDiscarded() {
        List<EditDirective> directives = new ArrayList<>();
        Transport tool = cluster.simulation.startNode("tool").getTransport();
        tool.setHandler((senderName, message) -> directives.add((EditDirective) message));
        var plan = new ImportPlan("instance-1", 4, List.of(), StateCatalog.EMPTY, false, null, Map.of(), 0);
        sendImportRequests(1, 0);
        var request = new EditRequest("imported", 1, plan, 2, 1, null, null, null);
        tool.sendMessage(cluster.log.getLeaderName(), request);
        cluster.runForMillis(100);

        CompletableFuture<Boolean> deletion = cluster.getLeader().deleteJob("imported", true);
        cluster.runUntil(deletion::isDone, 1000);
        cluster.runForMillis(200);
        tool.sendMessage(cluster.log.getLeaderName(), request);
        cluster.runForMillis(200);

        assertThat(cluster.log.getCommittedState().findJob(ImportNames.toImportName("imported")))
                .isNull();
        assertThat(directives).last().extracting(EditDirective::status).isEqualTo(EditStatus.REFUSED);
    }

    private void sendImportRequests(long editorId, int discardedJobId) {
        var plan = new ImportPlan(
                "instance-" + editorId, 4, List.of(), StateCatalog.EMPTY, false, null, Map.of(), discardedJobId);
        sendEditRequests(new EditRequest("imported", editorId, plan, 0, 0, null, null, null));
    }

    @Test
    void placesNoImportOnNodeThatFailedJustBefore() {
        var unused =
                new ScriptedStorageNode(cluster.simulation.startNode("storage-3"), ScriptedCluster.COORDINATOR_NAMES);
        cluster.runForMillis(1000);
        cluster.simulation.findRunningNode("storage-0").crashSilently();
        cluster.runForMillis(10);
        Transport tool = cluster.simulation.startNode("tool").getTransport();
        tool.setHandler((senderName, message) -> {});
        var plan = new ImportPlan("instance", 4, List.of(), StateCatalog.EMPTY, false, null, Map.of(), 0);

        for (int requestCount = 0; requestCount < 30; requestCount++) {
            tool.sendMessage(cluster.log.getLeaderName(), new EditRequest("imported", 1, plan, 0, 0, null, null, null));
            cluster.runForMillis(100);
        }

        assertThat(cluster.log
                        .getCommittedState()
                        .findJob(ImportNames.toImportName("imported"))
                        .placement()
                        .nodes())
                .extracting(NodeEndpoint::name)
                .containsExactly("storage-1", "storage-2", "storage-3");
    }

    @Test
    void diagnosesOutputThatStaysUnpublished() {
        assertThat(cluster.getStatus().diagnosis()).startsWith("Healthy");
        workers.get(1).isPublishing = false;
        cluster.runForMillis(5000);
        assertThat(cluster.getStatus().diagnosis()).contains("has not accepted their output");
        workers.get(1).isPublishing = true;
        cluster.runUntil(() -> cluster.getStatus().diagnosis().startsWith("Healthy"), 1000);
    }
}
