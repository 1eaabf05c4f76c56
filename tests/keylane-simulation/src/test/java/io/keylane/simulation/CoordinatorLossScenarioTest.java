package io.keylane.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.coordinator.Coordinator;
import io.keylane.coordinator.admin.CheckpointSummary;
import io.keylane.coordinator.state.Lifecycle;
import io.keylane.engine.task.TaskLimits;
import io.keylane.engine.worker.WorkerSettings;
import io.keylane.protocol.message.BackupMessage;
import io.keylane.protocol.message.BackupMessage.BackupAck;
import io.keylane.protocol.message.ControlMessage.StorageReport;
import io.keylane.protocol.testing.SimulatedNetwork.Interceptor;
import io.keylane.simulation.CustomJobCluster.Event;
import io.keylane.storage.runtime.StorageSettings;
import io.keylane.storage.testing.SimulatedDisk;
import java.io.IOException;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The coordinators that had the last commits are lost for good. */
final class CoordinatorLossScenarioTest {
    private static final WorkerSettings WORKER = WorkerSettings.createDefault(TaskLimits.createDefault(1 << 24));

    private final CustomJobCluster cluster = new CustomJobCluster(new RunningCount(), 1, StorageSettings.DEFAULT);

    @ParameterizedTest(name = "lostEntryCount={0} restartsAllNodes={1}")
    @CsvSource({"1,false", "1,true", "30,false", "30,true", "1000,false", "1000,true"})
    void continuesFromBackupOnStorageNodes(int lostEntryCount, boolean restartsAllNodes) {
        cluster.startWorker("worker-0", WORKER);
        appendRecords();
        cluster.startWorker("worker-0", WORKER);
        appendRecords();

        cluster.loseCoordinatorEntries(lostEntryCount);
        cluster.simulation.runFor(Duration.ofSeconds(2));
        if (restartsAllNodes) {
            cluster.restartStorageAfterPowerLoss();
            cluster.startWorker("worker-0", WORKER);
        }
        cluster.startCoordinators();
        assertJobContinues();
    }

    @ParameterizedTest(name = "lostEntryCount={0} millisAfterCommit={1}")
    @CsvSource({"1,0", "1,1", "1,3", "1,20", "1,60", "2,0", "30,3"})
    void continuesAfterPowerLossOfAllNodesThatDestroysCommittedEntries(int lostEntryCount, int millisAfterCommit) {
        cluster.startWorker("worker-0", WORKER);
        appendRecords();
        IntStream.range(0, 20).forEach(index -> cluster.input.appendRecord(0, new Event("key", 0, "")));
        cluster.commitInput();
        cluster.simulation.runFor(Duration.ofMillis(millisAfterCommit));

        cluster.loseCoordinatorEntries(lostEntryCount);
        cluster.restartStorageAfterPowerLoss();
        cluster.startWorker("worker-0", WORKER);
        cluster.startCoordinators();
        assertJobContinues();
    }

    @ParameterizedTest(name = "isHolderReporting={0}")
    @ValueSource(booleans = {true, false})
    void waitsForNewestBackupWhenOlderOnesArriveFirst(boolean isHolderReporting) {
        var network = cluster.simulation.getNetwork();
        cluster.startWorker("worker-0", WORKER);
        appendRecords();
        long survivingRevision = cluster.getJobRecord().revision() - 5;
        Interceptor staleHolders = (sender, receiver, message) ->
                !(message instanceof BackupMessage) || receiver.equals("storage-2") ? message : null;
        network.addInterceptor(staleHolders);
        cluster.startWorker("worker-0", WORKER);
        appendRecords();
        cluster.loseCoordinatorEntries((int) (cluster.getJobRecord().revision() - survivingRevision));
        var survivingCheckpoint = cluster.getJobRecord().getCompleted();
        network.removeInterceptor(staleHolders);

        Interceptor slowHolder = (sender, receiver, message) ->
                !sender.equals("storage-2") || (isHolderReporting && !(message instanceof BackupMessage))
                        ? message
                        : null;
        network.addInterceptor(slowHolder);
        cluster.startCoordinators();
        cluster.simulation.runFor(Duration.ofSeconds(20));
        assertThat(cluster.getJobRecord().getCompleted()).isEqualTo(survivingCheckpoint);
        assertThat(cluster.getJobRecord().lifecycle().failure()).isNull();

        network.removeInterceptor(slowHolder);
        assertJobContinues();
    }

    @Test
    void completesNoCheckpointBeforeHoldersOfBackupHaveReported() {
        cluster.startWorker("worker-0", WORKER);
        appendRecords();
        cluster.simulation
                .getNetwork()
                .addInterceptor((sender, receiver, message) -> message instanceof StorageReport ? null : message);
        cluster.loseCoordinatorEntries(0);
        var completed = cluster.getJobRecord().getCompleted();

        cluster.startCoordinators();
        appendRecords();

        assertThat(cluster.getJobRecord().getCompleted()).isEqualTo(completed);
    }

    @Test
    void continuesAfterLossOfBothCopiesOfCommitWithoutBackup() {
        loseCommitsWithoutBackup(Duration.ZERO);

        assertJobContinues();
    }

    @ParameterizedTest(name = "outageSeconds={0}")
    @ValueSource(ints = {3, 30})
    void continuesAfterLossOfBothCopiesOfCommitDuringLongOutageOfBackups(int outageSeconds) {
        loseCommitsWithoutBackup(Duration.ofSeconds(outageSeconds));

        assertJobContinues();
    }

    @ParameterizedTest(name = "losesOnlyAcks={0}")
    @ValueSource(booleans = {true, false})
    void announcesNothingDuringLongOutageOfBackupsAndThenContinues(boolean losesOnlyAcks) {
        cluster.startWorker("worker-0", WORKER);
        appendRecords();
        Interceptor lostBackups = (sender, receiver, message) ->
                (losesOnlyAcks ? message instanceof BackupAck : message instanceof BackupMessage) ? null : message;
        cluster.simulation.getNetwork().addInterceptor(lostBackups);
        cluster.simulation.runFor(Duration.ofSeconds(1));
        long confirmedEpoch =
                cluster.getLeader().getStatus(null).lastCheckpoint().epoch();
        appendRecords();
        cluster.simulation.runFor(Duration.ofSeconds(30));

        assertThat(cluster.getOutputs()).hasSize(20);
        assertThat(cluster.getLeader().getStatus(null).lastCheckpoint().epoch()).isEqualTo(confirmedEpoch);
        cluster.simulation.getNetwork().removeInterceptor(lostBackups);
        assertJobContinues();
    }

    @Test
    void continuesWhenAllHoldersRestartWhileDirectivesWaitForBackup() {
        cluster.startWorker("worker-0", WORKER);
        appendRecords();
        Interceptor lostBackups = (sender, receiver, message) -> message instanceof BackupMessage ? null : message;
        cluster.simulation.getNetwork().addInterceptor(lostBackups);
        appendRecords();
        cluster.simulation.runFor(Duration.ofSeconds(3));

        cluster.restartStorageAfterPowerLoss();
        cluster.simulation.getNetwork().removeInterceptor(lostBackups);

        assertJobContinues();
    }

    @Test
    void continuesAfterLossOfBothCopiesOfCommitThatNewLeaderHasInherited() {
        cluster.simulation.schedule(Duration.ofMillis(3500).toNanos(), cluster::changeLeader);
        loseCommitsWithoutBackup(Duration.ZERO);

        assertJobContinues();
    }

    @ParameterizedTest(name = "isQuorumAnswering={0}")
    @ValueSource(booleans = {true, false})
    void delaysAdminResponsesOfNewLeaderUntilAck(boolean isQuorumAnswering) {
        cluster.startWorker("worker-0", WORKER);
        appendRecords();
        cluster.simulation
                .getNetwork()
                .addInterceptor((sender, receiver, message) -> message instanceof BackupAck
                                && !(sender.equals("storage-2") || (isQuorumAnswering && sender.equals("storage-1")))
                        ? null
                        : message);
        cluster.changeLeader();
        cluster.simulation.runFor(Duration.ofSeconds(1));

        var confirmation = cluster.getLeader().awaitBackups(null);

        assertThat(confirmation.isDone()).isEqualTo(isQuorumAnswering);
        cluster.simulation.runFor(Duration.ofSeconds(30));
        assertThat(confirmation.isDone()).isEqualTo(isQuorumAnswering);
    }

    @Test
    void confirmsStopOnlyWithBackup() {
        cluster.startWorker("worker-0", WORKER);
        appendRecords();
        cluster.simulation
                .getNetwork()
                .addInterceptor((sender, receiver, message) -> message instanceof BackupAck
                                && cluster.getJobRecord().lifecycle().needsNewWorker()
                        ? null
                        : message);

        var stop = cluster.getLeader().stopJob(null);
        cluster.runUntil(() -> cluster.getJobRecord().lifecycle().needsNewWorker());
        cluster.simulation.runFor(Duration.ofSeconds(2));

        assertThat(stop).isNotDone();
    }

    @Test
    void restoresStopThatLogHasLost() {
        cluster.startWorker("worker-0", WORKER);
        appendRecords();
        cluster.runUntil(cluster.getLeader().stopJob(null)::isDone);
        assertThat(cluster.getJobRecord().storedLifecycle().stopRenewalCount()).isZero();

        cluster.loseCoordinatorEntries(1);
        assertThat(cluster.getJobRecord().lifecycle().isActive()).isTrue();
        cluster.restartStorageAfterPowerLoss();
        cluster.startCoordinators();
        appendRecords();

        assertThat(cluster.getJobRecord().lifecycle()).isInstanceOf(Lifecycle.Stopped.class);
        assertThat(cluster.getOutputs()).hasSize(20);
        cluster.startWorker("worker-0", WORKER);
        assertJobContinues();
    }

    @Test
    void restoresSecondStopThatLogHasLost() {
        cluster.startWorker("worker-0", WORKER);
        appendRecords();
        cluster.runUntil(cluster.getLeader().stopJob(null)::isDone);
        int attempt = cluster.getJobRecord().attempt().number();
        // A new leader starts no attempt before the storage nodes have reported.
        Interceptor lostReports = (sender, receiver, message) -> message instanceof StorageReport ? null : message;
        cluster.simulation.getNetwork().addInterceptor(lostReports);
        cluster.changeLeader();
        cluster.startWorker("worker-1", WORKER);
        cluster.simulation.runFor(Duration.ofSeconds(1));
        var secondStop = cluster.getLeader().stopJob(null);
        cluster.simulation.getNetwork().removeInterceptor(lostReports);
        cluster.runUntil(secondStop::isDone);
        appendRecords();
        assertThat(cluster.getJobRecord().attempt().number()).isEqualTo(attempt);
        assertThat(cluster.getOutputs()).hasSize(20);

        cluster.loseCoordinatorEntries(1);
        cluster.restartStorageAfterPowerLoss();
        cluster.startCoordinators();
        appendRecords();
        cluster.simulation.runFor(Duration.ofSeconds(5));

        assertThat(cluster.getJobRecord().lifecycle()).isInstanceOf(Lifecycle.Stopped.class);
        assertThat(cluster.getOutputs()).hasSize(20);
    }

    @Test
    void reportsOnlyCheckpointWithBackupInStatusOfNewLeader() {
        cluster.startWorker("worker-0", WORKER);
        appendRecords();
        cluster.simulation
                .getNetwork()
                .addInterceptor((sender, receiver, message) -> message instanceof BackupMessage ? null : message);
        appendRecords();
        long confirmedEpoch =
                cluster.getLeader().getStatus(null).lastCheckpoint().epoch();

        cluster.changeLeader();
        cluster.simulation.runFor(Duration.ofSeconds(1));

        assertThat(cluster.getLeader().awaitBackups(null)).isNotDone();
        long reportedEpoch =
                cluster.getLeader().getStatus(null).lastCheckpoint().epoch();
        assertThat(reportedEpoch).isEqualTo(confirmedEpoch);
    }

    /** Drops all backups for {@code idleTime} and the 2 s of further input. */
    private void loseCommitsWithoutBackup(Duration idleTime) {
        cluster.startWorker("worker-0", WORKER);
        appendRecords();
        Interceptor lostBackups = (sender, receiver, message) -> message instanceof BackupMessage ? null : message;
        cluster.simulation.getNetwork().addInterceptor(lostBackups);
        cluster.simulation.runFor(idleTime);
        appendRecords();
        cluster.loseCoordinatorEntries(10);
        cluster.simulation.getNetwork().removeInterceptor(lostBackups);

        cluster.startCoordinators();
        cluster.simulation.runFor(Duration.ofSeconds(5));
    }

    @Test
    void confirmsCommitsWithoutDelayOnceTwoHoldersHaveSyncedThem() {
        cluster.startWorker("worker-0", WORKER);
        appendRecords();
        cluster.simulation
                .getNetwork()
                .addInterceptor((sender, receiver, message) ->
                        message instanceof BackupMessage && (sender.equals("storage-2") || receiver.equals("storage-2"))
                                ? null
                                : message);

        appendRecords();

        assertThat(cluster.getOutputs()).hasSizeGreaterThan(35);
    }

    @Test
    void createsSnapshotWithCommitThatAwaitsItsBackup() {
        cluster.startWorker("worker-0", WORKER);
        appendRecords();
        cluster.simulation
                .getNetwork()
                .addInterceptor((sender, receiver, message) -> message instanceof BackupMessage ? null : message);
        appendRecords();
        Coordinator leader = cluster.getLeadingCoordinator();

        assertThat(leader.getState().findJob("custom").revision())
                .isLessThan(cluster.getJobRecord().revision());
        assertThat(leader.createSnapshot()).isEqualTo(cluster.getClusterState().toBytes());
    }

    @Test
    void continuesWhenTwoBackupsHaveMalformedRecord() throws IOException {
        cluster.startWorker("worker-0", WORKER);
        appendRecords();
        appendRecords();

        cluster.loseCoordinatorEntries(1000);
        for (SimulatedDisk disk : cluster.disks.subList(0, 2)) {
            String name = disk.listFiles().stream()
                    .filter(file -> file.startsWith("coordinator-backup-1"))
                    .findFirst()
                    .orElseThrow();
            disk.corruptByte(name, (int) disk.getFileSize(name) / 2);
        }
        cluster.restartStorageAfterPowerLoss();
        cluster.startCoordinators();

        assertJobContinues();
    }

    /** A backup is replaced every 256 commits, or 26 s. */
    @ParameterizedTest(name = "idleSeconds={0} lostEntryCount={1}")
    @CsvSource({"0,1000", "0,10", "60,1000", "60,400"})
    void listsEarlierCheckpointsAfterLossOfLog(int idleSeconds, int lostEntryCount) {
        cluster.startWorker("worker-0", WORKER);
        appendRecords();
        cluster.simulation.runFor(Duration.ofSeconds(idleSeconds));
        appendRecords();
        var expectedCheckpoints = cluster.getLeader()
                .listCheckpoints(null, null, Integer.MAX_VALUE)
                .checkpoints();

        cluster.loseCoordinatorEntries(lostEntryCount);
        cluster.startCoordinators();
        assertJobContinues();

        assertThat(cluster.getLeader()
                        .listCheckpoints(null, null, Integer.MAX_VALUE)
                        .checkpoints())
                .startsWith(expectedCheckpoints.toArray(CheckpointSummary[]::new));
    }

    /** Requires 40 earlier input records. */
    private void assertJobContinues() {
        appendRecords();
        cluster.simulation.runFor(Duration.ofSeconds(5));

        assertThat(cluster.getOutputs())
                .isEqualTo(
                        IntStream.rangeClosed(1, 60).mapToObj(Integer::toString).toList());
    }

    private void appendRecords() {
        for (int index = 0; index < 20; index++) {
            cluster.input.appendRecord(0, new Event("key", 0, ""));
            cluster.simulation.runFor(Duration.ofMillis(100));
        }
    }
}
