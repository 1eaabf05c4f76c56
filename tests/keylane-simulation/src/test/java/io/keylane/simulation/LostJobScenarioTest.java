package io.keylane.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.coordinator.admin.JobState;
import io.keylane.coordinator.admin.SavepointLocation;
import io.keylane.coordinator.state.Change;
import io.keylane.coordinator.state.JobRecord;
import io.keylane.engine.task.TaskLimits;
import io.keylane.engine.worker.WorkerSettings;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.message.BackupMessage.Backup;
import io.keylane.protocol.message.ControlMessage.WorkerDirective;
import io.keylane.protocol.message.ControlMessage.WorkerReport;
import io.keylane.protocol.message.EditMessage.ImportPlan;
import io.keylane.protocol.message.Message;
import io.keylane.protocol.message.RepairMessage;
import io.keylane.protocol.message.ReplicaReport;
import io.keylane.protocol.message.StorageMessage.ReadResponse;
import io.keylane.protocol.message.StorageMessage.StageResponse;
import io.keylane.protocol.message.StorageMessage.Status;
import io.keylane.simulation.CustomJobCluster.Event;
import io.keylane.storage.runtime.StorageSettings;
import io.keylane.storage.testing.SimulatedDisk;
import io.keylane.testsupport.KnownIssue;
import io.keylane.transfer.editor.StateEditor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The coordinators' log has lost the creation of a job, and with it job ids, terms and the list of savepoints. */
final class LostJobScenarioTest {
    private static final WorkerSettings WORKER = WorkerSettings.createDefault(TaskLimits.createDefault(1 << 24));
    private static final int ALL_ENTRIES = Integer.MAX_VALUE;

    private final CustomJobCluster cluster = new CustomJobCluster(new RunningCount(), 1, StorageSettings.DEFAULT);

    @ParameterizedTest(name = "keepsReplacedJob={0} hasClusterBackup={1}")
    @CsvSource({"false,true", "true,true", "false,false", "true,false"})
    void restoresJobThatHasReplacedAnother(boolean keepsReplacedJob, boolean hasClusterBackup) {
        startWorkerAndCommit();
        int survivingEntryCount = keepsReplacedJob ? cluster.getCoordinatorEntryCount() : 0;
        replaceJob(cluster.getJobRecord());
        appendRecords();

        cluster.loseCoordinatorEntries(cluster.getCoordinatorEntryCount() - survivingEntryCount);
        deleteBackups(hasClusterBackup ? "none" : "coordinator-backup-0");
        cluster.startCoordinators();
        cluster.startWorker("worker-0", WORKER);
        appendRecords();

        assertThat(cluster.getJobRecord().jobId()).isEqualTo(2);
        assertThat(cluster.getOutputs()).isEqualTo(listCounts(20));
    }

    @Test
    void dropsImportWhoseEndAndLaterReplacementLogHasLost() {
        startWorkerAndCommit();
        int[] survivingEntryCount = {0};
        cluster.simulation.schedule(0, () -> recordEntryCountDuringImport(survivingEntryCount));
        replaceJob(cluster.getJobRecord(), "first");
        appendRecords();
        replaceJob(cluster.getJobRecord(), "second");
        appendRecords();

        cluster.loseCoordinatorEntries(cluster.getCoordinatorEntryCount() - survivingEntryCount[0]);
        assertThat(cluster.getClusterState().findJob("custom (import)")).isNotNull();
        cluster.startCoordinators();
        runFor(5);

        assertThat(cluster.getClusterState().findJob("custom (import)")).isNull();
        assertThat(cluster.getJobRecord().jobId()).isEqualTo(3);
    }

    @ParameterizedTest(name = "delayedJobId={0}")
    @ValueSource(ints = {0, 2})
    void keepsConfirmedImportWhoseBackupWasDelayed(int delayedJobId) {
        startWorkerAndCommit();
        cluster.simulation.findRunningNode("worker-0").crash();
        runFor(5);
        int survivingEntryCount = cluster.getCoordinatorEntryCount();
        long[] outageEndNanos = {Long.MAX_VALUE};
        cluster.simulation.getNetwork().addInterceptor((sender, receiver, message) -> {
            JobRecord job = cluster.getJobRecord();
            boolean isImportFinished = job != null && job.jobId() == 2;
            if (!(isImportFinished
                    && message instanceof Backup backup
                    && backup.position().jobId() == delayedJobId)) {
                return message;
            }
            long nowNanos = cluster.simulation.getNanos();
            outageEndNanos[0] =
                    Math.min(outageEndNanos[0], nowNanos + Duration.ofSeconds(1).toNanos());
            return nowNanos < outageEndNanos[0] ? null : message;
        });
        replaceJob(cluster.getJobRecord());

        assertThat(cluster.simulation.getNanos()).isGreaterThanOrEqualTo(outageEndNanos[0]);
        cluster.loseCoordinatorEntries(cluster.getCoordinatorEntryCount() - survivingEntryCount);
        cluster.restartStorageAfterPowerLoss();
        cluster.startCoordinators();
        runFor(5);
        cluster.startWorker("worker-0", WORKER);
        appendRecords();

        assertThat(cluster.getJobRecord().jobId()).isEqualTo(2);
        assertThat(cluster.getOutputs()).isEqualTo(listCounts(10));
    }

    private void recordEntryCountDuringImport(int[] entryCount) {
        if (cluster.getClusterState().findJob("custom (import)") == null) {
            cluster.simulation.schedule(100_000, () -> recordEntryCountDuringImport(entryCount));
        } else {
            entryCount[0] = cluster.getCoordinatorEntryCount();
        }
    }

    @Test
    void reportsUnknownShardsUntilLostJobIsRestored() {
        startWorkerAndCommit();
        cluster.loseCoordinatorEntries(ALL_ENTRIES);
        cluster.simulation.findRunningNode("storage-2").crash();
        cluster.startCoordinators();

        runFor(10);
        assertThat(cluster.getLeader().describeCluster().storageNodes()).allMatch(node -> node.shardCount() == 0);
        assertThat(cluster.getLeader().describeCluster().mayHaveUnknownShards()).isTrue();

        runFor(30);
        assertThat(cluster.getLeader().describeCluster().mayHaveUnknownShards()).isFalse();
    }

    @Test
    void replacesLostJobByImportBeforeAnyWorkerStarts() {
        startWorkerAndCommit();
        JobRecord lostJob = cluster.getJobRecord();
        cluster.simulation.findRunningNode("worker-0").crash();

        cluster.loseCoordinatorEntries(ALL_ENTRIES);
        cluster.startCoordinators();
        replaceJob(lostJob);
        cluster.startWorker("worker-0", WORKER);
        appendRecords();

        assertThat(cluster.getJobRecord().jobId()).isEqualTo(2);
        assertThat(cluster.getClusterState().isDeleted(1)).isTrue();
        assertThat(cluster.getOutputs()).isEqualTo(listCounts(10));
    }

    @ParameterizedTest(name = "losesCreation={0}")
    @ValueSource(booleans = {false, true})
    void resumesRunningWorkerAfterImportReplacesJobWithoutBackup(boolean losesCreation) {
        startWorkerAndCommit();
        JobRecord lostJob = cluster.getJobRecord();
        int survivingEntryCount = losesCreation ? 0 : cluster.getCoordinatorEntryCount();
        for (int restart = 0; restart < 4; restart++) {
            startWorkerAndCommit();
        }
        cluster.loseCoordinatorEntries(cluster.getCoordinatorEntryCount() - survivingEntryCount);
        deleteBackups("coordinator-backup-");
        cluster.startCoordinators();
        appendRecords();
        assertThat(cluster.getLeader().getStatus(null).jobState()).isEqualTo(JobState.FAILED);
        assertThat(cluster.getOutputs()).isEmpty();

        replaceJob(lostJob);
        appendRecords();

        assertThat(cluster.getOutputs()).isEqualTo(listCounts(20));
    }

    @Test
    void keepsDataOfLostJobUntilItsBackupReturns() {
        appendRecords();
        startWorkerAndCommit();
        appendRecords();
        cluster.loseCoordinatorEntries(ALL_ENTRIES);
        SimulatedDisk holderDisk = cluster.disks.get(2).copyDurableState();
        deleteBackups("coordinator-backup-1");
        cluster.startCoordinators();
        cluster.startWorker("worker-0", WORKER);
        appendRecords();
        assertThat(cluster.getLeader().getStatus(null).jobState()).isEqualTo(JobState.FAILED);

        cluster.disks.set(2, holderDisk);
        cluster.restartStorageAfterPowerLoss();
        appendRecords();

        assertThat(cluster.getOutputs()).isEqualTo(listCounts(40));
    }

    @Test
    void deletesLostJobOnRequest() {
        startWorkerAndCommit();
        cluster.loseCoordinatorEntries(ALL_ENTRIES);
        deleteBackups("coordinator-backup-");
        cluster.startCoordinators();
        runFor(5);
        cluster.simulation.findRunningNode("worker-0").crash();
        runFor(5);

        CompletableFuture<Boolean> deletion = cluster.getLeader().deleteJob("custom", false);
        runFor(1);
        cluster.destination.clearProgress();
        cluster.startWorker("worker-0", WORKER);
        appendRecords();

        assertThat(deletion).isCompletedWithValue(true);
        assertThat(cluster.getOutputs()).isEqualTo(listCounts(10));
    }

    @Test
    void deletesJobAgainWhoseDeletionLogHasLost() {
        startWorkerAndCommit();
        cluster.simulation.findRunningNode("worker-0").crash();
        runFor(5);
        int survivingEntryCount = cluster.getCoordinatorEntryCount();
        CompletableFuture<Boolean> deletion = cluster.getLeader().deleteJob("custom", false);
        runFor(1);
        assertThat(deletion).isCompleted();

        cluster.loseCoordinatorEntries(cluster.getCoordinatorEntryCount() - survivingEntryCount);
        cluster.startCoordinators();
        runFor(3);
        cluster.destination.clearProgress();
        cluster.startWorker("worker-0", WORKER);
        appendRecords();

        assertThat(cluster.getJobRecord().jobId()).isEqualTo(2);
        assertThat(cluster.getOutputs()).isEqualTo(listCounts(10));
    }

    @Test
    void describesNoOutputWhileNewerBackupIsPending() {
        startWorkerAndCommit();
        appendRecords();
        cluster.loseCoordinatorEntries(30);
        cluster.simulation.findRunningNode("storage-2").crash();
        cluster.startCoordinators();
        runFor(5);

        assertThatThrownBy(() -> cluster.getLeader().describeOutput(null)).hasMessageContaining("restoring");

        runFor(30);
        assertThat(cluster.getLeader().describeOutput(null).positions().get(0).offset())
                .isEqualTo(10);
    }

    @Test
    void ordersDirectivesAfterThoseOfLostTerms() {
        startWorkerAndCommit();
        for (int change = 0; change < 3; change++) {
            cluster.changeLeader();
            runFor(1);
        }
        var stop = cluster.getLeader().stopJob(null);
        cluster.runUntil(stop::isDone);
        runFor(1);

        cluster.loseCoordinatorEntries(ALL_ENTRIES);
        cluster.startCoordinators();
        runFor(3);
        cluster.startWorker("worker-1", WORKER);
        runFor(5);
        cluster.simulation.findRunningNode("worker-1").crash();
        appendRecords();

        assertThat(cluster.countCommittedRecords()).isEqualTo(10);
    }

    @Test
    void restoresListOfSavepoints() {
        startWorkerAndCommit();
        var location = new SavepointLocation("custom", "host", "/savepoint", "instance", CheckpointId.INITIAL);
        cluster.getLeader().tryRegisterSavepoint(new Change.RegisterSavepoint(location, true));
        runFor(1);

        cluster.loseCoordinatorEntries(ALL_ENTRIES);
        cluster.startCoordinators();
        runFor(3);

        assertThat(cluster.getLeader().listSavepoints("custom")).containsExactly(location);
    }

    @KnownIssue("Without the cluster's record, a deleted id equals that of a job whose nodes are all down.")
    @Test
    void failsToForgetDeletedJobAfterLossWithoutClusterBackup() {
        startWorkerAndCommit();
        replaceJob(cluster.getJobRecord());
        appendRecords();
        cluster.loseCoordinatorEntries(ALL_ENTRIES);
        deleteBackups("coordinator-backup-0");

        cluster.startCoordinators();
        appendRecords();

        assertThat(cluster.getJobRecord().jobId()).isEqualTo(2);
        assertThatExceptionOfType(AssertionError.class)
                .isThrownBy(() ->
                        assertThat(cluster.getClusterState().findLostJob("new")).isNull());
    }

    @Test
    void listsUnknownSavepointsAfterLossWithoutClusterBackup() {
        startWorkerAndCommit();
        cluster.loseCoordinatorEntries(ALL_ENTRIES);
        deleteBackups("coordinator-backup-0");
        cluster.startCoordinators();
        runFor(10);
        assertThat(cluster.getLeader().listSavepoints("custom")).containsExactly(SavepointLocation.UNLISTED);

        cluster.getLeader().tryRegisterSavepoint(new Change.RegisterSavepoint(SavepointLocation.UNLISTED, false));
        runFor(1);
        cluster.loseCoordinatorEntries(ALL_ENTRIES);
        cluster.startCoordinators();
        runFor(10);

        assertThat(cluster.getLeader().listSavepoints("custom")).isEmpty();
    }

    @Test
    void usesNoDataOfNodeFromEarlierClusterWithSameJobId() {
        returnNodeToEarlierCluster(1);
        appendRecords();

        assertThat(cluster.getLeader().getStatus(null).storageNodes().get(2).diskFailure())
                .contains("before the cluster was started again");
        assertThat(cluster.getOutputs()).isEqualTo(listCounts(20));
    }

    @Test
    void answersNoReadFromEarlierClusterWithSameJobId() {
        returnNodeToEarlierCluster(60);
        List<Message> usedMessages = new ArrayList<>();
        cluster.simulation.getNetwork().addInterceptor((sender, receiver, message) -> {
            boolean isAnswer = message instanceof RepairMessage
                    || message instanceof ReplicaReport
                    || (message instanceof ReadResponse response && response.status() == Status.OK)
                    || (message instanceof StageResponse stage && stage.status() == Status.OK);
            if (sender.equals("storage-2") && isAnswer) {
                usedMessages.add(message);
            }
            return message;
        });

        cluster.startWorker("worker-0", WORKER);
        appendRecords();

        assertThat(usedMessages).isEmpty();
        assertThat(cluster.getOutputs()).isEqualTo(listCounts(20));
    }

    @ParameterizedTest(name = "earlierSeconds={0}")
    @ValueSource(ints = {1, 60})
    void usesNoDataOfEarlierReleaseInClusterThatStartedEmpty(int earlierSeconds) {
        cluster.nodesFromEarlierRelease.add("storage-2");
        returnNodeToEarlierCluster(earlierSeconds);

        cluster.startWorker("worker-0", WORKER);
        appendRecords();

        assertThat(cluster.getLeader().getStatus(null).storageNodes().get(2).diskFailure())
                .contains("before the cluster was started again");
        assertThat(cluster.getOutputs()).isEqualTo(listCounts(20));
    }

    @Test
    void usesDataOfEarlierReleaseThatHistoryContinues() {
        startWorkerAndCommit();
        appendRecords();
        cluster.loseCoordinatorEntries(ALL_ENTRIES);
        cluster.nodesFromEarlierRelease.addAll(List.of("storage-0", "storage-1", "storage-2"));
        deleteBackups("coordinator-backup-0");

        cluster.startCoordinators();
        appendRecords();

        assertThat(cluster.getClusterState().getIdentity().historyId()).isPositive();
        assertThat(cluster.getOutputs()).isEqualTo(listCounts(20));
    }

    @Test
    void restoresNoJobOfEarlierClusterAfterLogLoss() {
        returnNodeToEarlierCluster(60);
        appendRecords();
        String instanceId = cluster.getJobRecord().instanceId();

        cluster.loseCoordinatorEntries(ALL_ENTRIES);
        cluster.startCoordinators();
        runFor(40);
        appendRecords();

        assertThat(cluster.getJobRecord().instanceId()).isEqualTo(instanceId);
        assertThat(cluster.getLeader().getStatus(null).storageNodes().get(2).diskFailure())
                .contains("before the cluster was started again");
        assertThat(cluster.getOutputs()).isEqualTo(listCounts(30));
    }

    @ParameterizedTest(name = "hasAttempt={0}")
    @ValueSource(booleans = {true, false})
    void resumesWorkerAfterDirectiveOfEarlierCluster(boolean hasAttempt) {
        startWorkerAndCommit();
        if (!hasAttempt) {
            cluster.startWorker("worker-0", WORKER);
        }
        deliverDirectiveOfEarlierCluster(3, CheckpointId.INITIAL);

        appendRecords();

        assertThat(cluster.getOutputs()).isEqualTo(listCounts(10));
    }

    @Test
    void publishesNothingForCheckpointOfEarlierCluster() {
        startWorkerAndCommit();
        cluster.simulation
                .getNetwork()
                .addInterceptor((sender, receiver, message) -> message instanceof WorkerReport ? null : message);
        cluster.input.appendRecord(0, new Event("key", 0, ""));
        cluster.simulation.runFor(Duration.ofMillis(500));

        deliverDirectiveOfEarlierCluster(1, new CheckpointId(1, 1000));
        cluster.simulation.runFor(Duration.ofMillis(500));

        assertThat(cluster.getOutputs()).isEmpty();
    }

    private void deliverDirectiveOfEarlierCluster(int attempt, CheckpointId completed) {
        var directive = new WorkerDirective(
                99,
                1,
                attempt,
                0,
                completed,
                false,
                7,
                "earlier",
                0,
                new int[0],
                false,
                false,
                false,
                Map.of(),
                false,
                new int[0],
                false,
                null,
                0,
                0);
        cluster.simulation.getNetwork().deliverMessage("coordinator-0", "worker-0", directive);
    }

    /** Both clusters process the same ten records. The earlier one then runs for {@code earlierSeconds}. */
    private void returnNodeToEarlierCluster(int earlierSeconds) {
        cluster.hasSink = false;
        appendRecords();
        startWorkerAndCommit();
        runFor(earlierSeconds);
        cluster.simulation.findRunningNode("worker-0").crash();
        cluster.loseCoordinatorEntries(ALL_ENTRIES);
        SimulatedDisk earlierDisk = cluster.disks.get(2).copyDurableState();
        if (!cluster.nodesFromEarlierRelease.isEmpty()) {
            deleteFiles(earlierDisk, "coordinator-backup-0");
        }
        cluster.hasSink = true;
        cluster.disks.replaceAll(disk -> new SimulatedDisk());
        cluster.restartStorageAfterPowerLoss();
        cluster.startCoordinators();
        startWorkerAndCommit();
        runFor(5);

        cluster.disks.set(2, earlierDisk);
        cluster.restartStorageAfterPowerLoss();
    }

    private void startWorkerAndCommit() {
        int attempt = cluster.getJobRecord() == null
                ? 0
                : cluster.getJobRecord().attempt().number();
        cluster.startWorker("worker-0", WORKER);
        cluster.runUntil(() -> cluster.getJobRecord() != null
                && cluster.getJobRecord().getCompleted().attempt() > attempt);
        cluster.commitInput();
    }

    /** Imports empty state with the catalog and the source positions of {@code job}. */
    private void replaceJob(JobRecord job) {
        replaceJob(job, "imported");
    }

    private void replaceJob(JobRecord job, String instanceId) {
        var plan =
                new ImportPlan(instanceId, 4, job.recoveryPoint().positions(), job.catalog(), true, null, Map.of(), 0);
        var editor = new StateEditor(
                cluster.simulation.startNode("tool-" + instanceId),
                CustomJobCluster.COORDINATORS,
                "custom",
                plan,
                WORKER.client());
        cluster.destination.clearProgress();
        long[] watermarks = new long[4];
        Arrays.fill(watermarks, Long.MIN_VALUE);
        CompletableFuture<CheckpointId> result = editor.startEdit().thenCompose(grant -> editor.finishEdit(watermarks));
        cluster.simulation.runUntil(result::isDone, Duration.ofSeconds(20));
        assertThat(result).isCompleted();
    }

    private void deleteBackups(String namePrefix) {
        cluster.disks.forEach(disk -> deleteFiles(disk, namePrefix));
        cluster.restartStorageAfterPowerLoss();
    }

    private static void deleteFiles(SimulatedDisk disk, String namePrefix) {
        disk.listFiles().stream().filter(name -> name.startsWith(namePrefix)).forEach(disk::deleteFile);
        disk.syncDirectory();
    }

    private void appendRecords() {
        IntStream.range(0, 10).forEach(index -> cluster.input.appendRecord(0, new Event("key", 0, "")));
        runFor(10);
    }

    private void runFor(int seconds) {
        cluster.simulation.runFor(Duration.ofSeconds(seconds));
    }

    private static List<String> listCounts(int count) {
        return IntStream.rangeClosed(1, count).mapToObj(Integer::toString).toList();
    }
}
