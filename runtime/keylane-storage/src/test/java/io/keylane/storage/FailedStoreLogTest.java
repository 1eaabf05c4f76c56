package io.keylane.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.storage.runtime.StorageSettings;
import io.keylane.storage.testing.SimulatedDisk;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A full disk discards log records only for a store that can still flush them. */
final class FailedStoreLogTest {
    private static final StorageSettings SETTINGS = StorageSettings.DEFAULT
            .withLog(new StorageSettings.Log(8 << 10, 1 << 30, 1 << 30))
            .withRepair(StorageCluster.SMALL_SETTINGS.repair());

    /** {@code delayMillis} shifts the failure against the check of the store that runs every second. */
    @ParameterizedTest(name = "isStoreFailing={0} delayMillis={1}")
    @CsvSource({"false,0", "true,0", "true,500"})
    void discardsUnflushedRecordsUnlessStoreHasFailed(boolean isStoreFailing, int delayMillis) {
        StorageCluster cluster = new StorageCluster(4, SETTINGS);
        SimulatedDisk disk = cluster.disks.get("a");
        disk.getStore().setFlushSuspended(true);
        new ModelJob(cluster, 1, 4).runEpochs(90);
        cluster.runFor(1000 + delayMillis);
        List<String> logFiles =
                disk.listFiles().stream().filter(name -> name.endsWith(".log")).toList();
        disk.setCapacityBytes(0);
        cluster.runFor(800);

        disk.setStoreFailing(isStoreFailing);
        cluster.runFor(500);

        assertThat(disk.listFiles().containsAll(logFiles)).isEqualTo(isStoreFailing);
    }
}
