package io.keylane.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.message.BackupMessage.Backup;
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

class CoordinatorBackupsTest {
    @Test
    void keepsSavedBackupUntilItsSuccessorIsDurable() throws IOException {
        var simulation = new SimulatedCluster(1);
        var disk = new SimulatedDisk();
        var context = new StorageContext(
                simulation.startNode("a"),
                StorageSettings.DEFAULT,
                new StorageMetrics(new SimpleMeterRegistry()),
                disk,
                failure -> {
                    throw failure;
                });
        var backups = new CoordinatorBackups(context);
        backups.saveIdleBackups();

        BackupPosition savedPosition = null;
        for (int epoch = 1; epoch <= 6; epoch++) {
            boolean isDiskFull = epoch == 3 || epoch == 4;
            var position = new BackupPosition(1, epoch, 1, new CheckpointId(1, epoch), 1);
            disk.setFull(isDiskFull);
            backups.handleMessage("leader", new Backup(1, position, List.of(new byte[10])));
            simulation.runFor(Duration.ofSeconds(2));
            savedPosition = isDiskFull ? savedPosition : position;

            assertThat(new CoordinatorBackups(context).listPositions()).containsExactly(savedPosition);
        }
    }
}
