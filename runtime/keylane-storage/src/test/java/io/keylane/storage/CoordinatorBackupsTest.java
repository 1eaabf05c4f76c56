package io.keylane.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.message.BackupMessage.Backup;
import io.keylane.protocol.message.BackupMessage.BackupEntry;
import io.keylane.protocol.message.BackupMessage.BackupPosition;
import io.keylane.protocol.testing.SimulatedCluster;
import io.keylane.storage.runtime.StorageContext;
import io.keylane.storage.runtime.StorageMetrics;
import io.keylane.storage.runtime.StorageSettings;
import io.keylane.storage.testing.SimulatedDisk;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CoordinatorBackupsTest {
    private final SimulatedCluster simulation = new SimulatedCluster(1);
    private final SimulatedDisk disk = new SimulatedDisk();
    private final StorageContext context = new StorageContext(
            simulation.startNode("a"),
            StorageSettings.DEFAULT,
            new StorageMetrics(new SimpleMeterRegistry()),
            disk,
            failure -> {
                throw failure;
            });

    @ParameterizedTest(name = "sendsEntries={0}")
    @ValueSource(booleans = {false, true})
    void keepsSavedBackupUntilItsSuccessorIsDurable(boolean sendsEntries) throws IOException {
        var backups = new CoordinatorBackups(context);
        BackupPosition savedPosition = null;
        for (int epoch = 1; epoch <= 6; epoch++) {
            boolean isDiskFull = epoch == 3 || epoch == 4;
            disk.setFull(isDiskFull);
            BackupPosition position = sendCommit(backups, epoch, sendsEntries && epoch > 1);
            savedPosition = isDiskFull ? savedPosition : position;
            disk.simulatePowerLoss(simulation.createRandom());

            assertThat(new CoordinatorBackups(context).listPositions()).containsExactly(savedPosition);
        }
    }

    @Test
    void savesEntriesAfterRestartWithPartialRecord() throws IOException {
        var backups = new CoordinatorBackups(context);
        sendCommit(backups, 1, false);
        disk.setFull(true);
        sendCommit(backups, 2, true);
        disk.setFull(false);

        BackupPosition position = sendCommit(new CoordinatorBackups(context), 2, true);

        assertThat(new CoordinatorBackups(context).listPositions()).containsExactly(position);
    }

    @ParameterizedTest(name = "replacementEpoch={0}")
    @ValueSource(ints = {0, 2, 50})
    void savesCommitsThatWaitForDiskWithOneSync(int replacementEpoch) throws IOException {
        var backups = new CoordinatorBackups(context);
        sendCommit(backups, 1, false);
        int syncCount = disk.getSyncCount();
        for (int epoch = 2; epoch < 100; epoch++) {
            queueCommit(backups, epoch, epoch != replacementEpoch);
        }

        BackupPosition position = sendCommit(backups, 100, true);
        disk.simulatePowerLoss(simulation.createRandom());

        assertThat(disk.getSyncCount()).isEqualTo(syncCount + 1);
        assertThat(new CoordinatorBackups(context).listPositions()).containsExactly(position);
        assertThat(new BackupFiles(disk).loadBackups().get(1).entries()).hasSize(101 - Math.max(1, replacementEpoch));
    }

    @Test
    void reportsFailedWriteAndRepeatsItWithoutFurtherCommit() throws IOException {
        var backups = new CoordinatorBackups(context);
        sendCommit(backups, 1, false);
        disk.setSyncMode(SimulatedDisk.SyncMode.FAILING);
        BackupPosition position = sendCommit(backups, 2, true);
        simulation.runFor(Duration.ofSeconds(2));
        assertThat(backups.getFailure()).contains("jobId=1", "Input/output error");

        disk.setSyncMode(SimulatedDisk.SyncMode.WORKING);
        simulation.runFor(Duration.ofSeconds(1));
        disk.simulatePowerLoss(simulation.createRandom());

        assertThat(backups.getFailure()).isEmpty();
        assertThat(new CoordinatorBackups(context).listPositions()).containsExactly(position);
    }

    @Test
    void savesBackupThatFollowsQueuedSaveAndDeletion() throws IOException {
        var backups = new CoordinatorBackups(context);
        queueCommit(backups, 1, false);
        backups.deleteBackup(1);

        BackupPosition position = sendCommit(backups, 2, false);

        assertThat(new CoordinatorBackups(context).listPositions()).containsExactly(position);
    }

    @Test
    void replacesDivergedBackupButNoNewerOne() throws IOException {
        var backups = new CoordinatorBackups(context);
        var unannouncedPosition = new BackupPosition(1, 3, 2, new CheckpointId(1, 2), 1);
        backups.handleMessage("leader", new Backup(1, unannouncedPosition, List.of(new byte[10])));

        sendCommit(backups, 2, false);
        assertThat(backups.listPositions()).containsExactly(unannouncedPosition);

        BackupPosition position = sendCommit(backups, 3, false);
        assertThat(backups.listPositions()).containsExactly(position);
    }

    private BackupPosition sendCommit(CoordinatorBackups backups, int epoch, boolean isEntry) {
        BackupPosition position = queueCommit(backups, epoch, isEntry);
        simulation.runFor(Duration.ofMillis(5));
        return position;
    }

    private static BackupPosition queueCommit(CoordinatorBackups backups, int epoch, boolean isEntry) {
        var position = new BackupPosition(1, epoch, 1, new CheckpointId(1, epoch), 1);
        byte[] command = new byte[10];
        backups.handleMessage(
                "leader", isEntry ? new BackupEntry(1, position, command) : new Backup(1, position, List.of(command)));
        return position;
    }
}
