package io.keylane.engine.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.engine.task.TaskLimits;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.EpochKind;
import io.keylane.protocol.LaneSchedule;
import io.keylane.protocol.format.CommitRecord;
import io.keylane.protocol.message.ControlMessage.EpochAcknowledgment;
import io.keylane.protocol.message.ControlMessage.WorkerReport;
import io.keylane.protocol.message.StorageMessage.StageRequest;
import io.keylane.protocol.message.StorageMessage.StageResponse;
import io.keylane.protocol.message.StorageMessage.Status;
import io.keylane.protocol.testing.SimulatedCluster;
import io.keylane.protocol.testing.SimulatedNode;
import io.keylane.stateclient.FakeStorageNode;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two lanes after their first checkpoint. The scripted coordinator records no further commit unless a test says so. */
class LaneCommitTest {
    private static final Duration SETTLE_TIME = Duration.ofSeconds(2);
    private static final int MAX_OPEN_EPOCH_COUNT = 8;

    private final NumberJob job = new NumberJob();
    private final SimulatedCluster cluster = new SimulatedCluster(1);
    private final List<FakeStorageNode> storageNodes = FakeStorageNode.startNodes(cluster, 3);
    private final ScriptedCoordinator coordinator = new ScriptedCoordinator(cluster.startNode("coordinator"));

    private long lookupIntervalNanos;

    @BeforeEach
    void completeFirstCheckpoint() {
        for (String name : List.of("worker-0", "worker-1")) {
            new Worker(
                            cluster.startNode(name),
                            List.of(SimulatedNode.createEndpoint("coordinator")),
                            PreparedJob.prepareJob(job, List.of(), 2),
                            WorkerSettings.createDefault(TaskLimits.createDefault(1 << 20)),
                            new SimpleMeterRegistry(),
                            reason -> {})
                    .start();
        }
        cluster.runUntil(() -> coordinator.reports.size() == 2, SETTLE_TIME);
        coordinator.isElastic = true;
        coordinator.startAttempt(2);
        coordinator.triggeredEpoch = 1;
        cluster.runUntil(coordinator::isTriggeredEpochAcknowledged, SETTLE_TIME);
        coordinator.completeTriggeredEpoch();
        coordinator.permitsLaneCommits = true;
    }

    @Test
    void publishesLocalAndRemoteRecordsWithoutCoordinator() {
        startSchedule(1000);
        cluster.runFor(SETTLE_TIME);
        cluster.getNetwork().isolateNode("coordinator");

        job.appendRecords(20);
        cluster.runFor(SETTLE_TIME);

        assertThat(job.destination.getRecords(1)).isNotEmpty();
        assertThat(countPublishedRecords()).isEqualTo(20);
    }

    @Test
    void commitsNothingWithoutPermission() {
        coordinator.permitsLaneCommits = false;
        startSchedule(1000);
        job.appendRecords(20);
        cluster.runFor(SETTLE_TIME);

        assertThat(countPublishedRecords()).isZero();
        assertThat(getReport(0).triggeredEpoch()).isEqualTo(1 + MAX_OPEN_EPOCH_COUNT);
    }

    @Test
    void commitsNothingWithoutQuorum() {
        storageNodes.subList(0, 2).forEach(node -> node.status = Status.FENCED);
        startSchedule(1000);
        cluster.runFor(SETTLE_TIME);

        assertThat(getReport(0).committedEpoch()).isEqualTo(1);
    }

    @Test
    void waitsForRaftBehindJobWideEpoch() {
        coordinator.alignedEpoch = 2;
        startSchedule(1000);
        cluster.runFor(SETTLE_TIME);

        assertThat(getReport(0).committedEpoch()).isEqualTo(1);
        assertThat(findRequest(2).kind()).isEqualTo(EpochKind.JOB_WIDE);
        assertThat(findRequest(5).kind()).isEqualTo(EpochKind.LANE);
        assertThat(readCommitRecord(5).findAdoptableEpoch(1)).isEqualTo(1);

        coordinator.completed = new CheckpointId(1, 2);
        cluster.runFor(SETTLE_TIME);

        assertThat(getReport(0).committedEpoch()).isGreaterThan(20);
        assertThat(readCommitRecord(20).findAdoptableEpoch(1)).isEqualTo(20);
        assertThat(findRequest(20).laneCommit()).isEqualTo(new CheckpointId(1, 19));
    }

    @Test
    void catchesUpWithOtherLanesUpToEpochLimit() {
        startSchedule(200);
        coordinator.triggeredEpoch = 300;
        cluster.runFor(SETTLE_TIME);

        assertThat(getReport(0).triggeredEpoch()).isEqualTo(200);
        assertThat(coordinator.acknowledgments.get("worker-0")).hasSize(200);
    }

    @Test
    void closesNoEpochAfterScheduleIsWithdrawn() {
        startSchedule(1000);
        cluster.runFor(SETTLE_TIME);
        coordinator.schedule = null;
        cluster.runFor(SETTLE_TIME);
        long lastEpoch = getReport(0).triggeredEpoch();

        cluster.runFor(SETTLE_TIME);

        assertThat(lastEpoch).isBetween(35L, 45L);
        assertThat(getReport(0).triggeredEpoch()).isEqualTo(lastEpoch);
    }

    @Test
    void copiesVerificationTokenOnlyIntoLaterEpochs() {
        cluster.getNetwork()
                .addInterceptor((sender, receiver, message) -> message instanceof StageResponse response
                                && response.checkpoint().epoch() == 5
                        ? new StageResponse(
                                response.client(),
                                response.requestId(),
                                response.checkpoint(),
                                response.status(),
                                response.durableShards(),
                                77)
                        : message);
        startSchedule(1000);
        cluster.runFor(SETTLE_TIME);

        assertThat(findRequest(5).verificationToken()).isZero();
        assertThat(findRequest(10).verificationToken()).isEqualTo(77);
    }

    @Test
    void publishesUnrecordedEpochsThatReplicasMustNotApplyDuringLookups() {
        lookupIntervalNanos = 1;
        startSchedule(1000);
        job.appendRecords(20);
        cluster.runFor(SETTLE_TIME);

        assertThat(countPublishedRecords()).isEqualTo(20);
        assertThat(findRequest(20).laneCommit()).isEqualTo(new CheckpointId(1, 19));
        assertThat(findRequest(20).awaitsRecords()).isTrue();
    }

    @Test
    void appliesAllEarlierRecordsByCut() {
        scheduleCut(20, 20);
        while (getReport(0).triggeredEpoch() < 20) {
            job.appendRecords(1);
            cluster.runFor(Duration.ofMillis(1));
        }
        cluster.runFor(SETTLE_TIME);

        assertThat(findAcknowledgment(0, 20).kind()).isEqualTo(EpochKind.CUT);
        assertThat(findAcknowledgment(1, 20).kind()).isEqualTo(EpochKind.CUT);
        long offset = findAcknowledgment(0, 20).positions().get(0).offset();
        assertThat(findAcknowledgment(0, 19).positions().get(0).offset()).isEqualTo(offset);
        assertThat((long) countPublishedRecords()).isEqualTo(offset).isLessThan(job.readRecordCount);
    }

    @Test
    void closesLaneEpochIfAnotherLaneIsLateForCut() {
        scheduleCut(20, 1000);
        cluster.runUntil(() -> getReport(1).triggeredEpoch() > 10, SETTLE_TIME);
        cluster.getNetwork().isolateNode("worker-1");
        cluster.runFor(SETTLE_TIME);

        assertThat(findAcknowledgment(0, 20).kind()).isEqualTo(EpochKind.LANE);
        assertThat(getReport(0).committedEpoch()).isGreaterThan(30);
    }

    @Test
    void makesNoCutOfWhichItLearnsTooLate() {
        startSchedule(19);
        cluster.runFor(SETTLE_TIME);
        scheduleCut(20, 1000);
        cluster.runFor(SETTLE_TIME);

        assertThat(findAcknowledgment(0, 20).kind()).isEqualTo(EpochKind.LANE);
    }

    private void scheduleCut(long cutEpoch, long epochLimit) {
        coordinator.schedule = new LaneSchedule(
                Duration.ofMillis(50).toNanos(),
                MAX_OPEN_EPOCH_COUNT,
                epochLimit,
                cutEpoch,
                Duration.ofMillis(200).toNanos(),
                0);
    }

    private EpochAcknowledgment findAcknowledgment(int workerIndex, long epoch) {
        return coordinator.acknowledgments.get("worker-" + workerIndex).get(epoch);
    }

    private void startSchedule(long epochLimit) {
        coordinator.schedule = new LaneSchedule(
                Duration.ofMillis(50).toNanos(), MAX_OPEN_EPOCH_COUNT, epochLimit, 0, 0, lookupIntervalNanos);
    }

    private WorkerReport getReport(int workerIndex) {
        return coordinator.reports.get("worker-" + workerIndex);
    }

    private int countPublishedRecords() {
        return job.destination.getRecords(0).size()
                + job.destination.getRecords(1).size();
    }

    /** Returns the request with shard 0, which is the first shard of lane 0. */
    private StageRequest findRequest(long epoch) {
        return storageNodes.get(0).requests.stream()
                .filter(StageRequest.class::isInstance)
                .map(StageRequest.class::cast)
                .filter(request -> request.checkpoint().epoch() == epoch
                        && request.decodeSegments().get(0).shard() == 0)
                .findFirst()
                .orElseThrow();
    }

    private CommitRecord readCommitRecord(long epoch) {
        return CommitRecord.fromBytes(CommitRecord.extractBytes(
                findRequest(epoch).decodeSegments().get(0).outbox()));
    }
}
