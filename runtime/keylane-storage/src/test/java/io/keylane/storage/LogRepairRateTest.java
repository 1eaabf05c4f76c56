package io.keylane.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.protocol.message.RepairMessage.SegmentRequest;
import io.keylane.storage.runtime.StorageSettings;
import io.keylane.storage.testing.SimulatedDisk;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The rate and the memory of repairs from the peers' logs. */
final class LogRepairRateTest {
    private static final long BYTES_PER_SECOND = 20_000;

    private final StorageCluster cluster = new StorageCluster(4, createSettings());
    private final ModelJob job = new ModelJob(cluster, 1, 4);

    private static StorageSettings createSettings() {
        StorageSettings.Repair repair = StorageCluster.SMALL_SETTINGS.repair();
        return StorageSettings.DEFAULT.withRepair(new StorageSettings.Repair(
                repair.delayNanos(), repair.lagNanos(), repair.timeoutNanos(), repair.pageBytes(), BYTES_PER_SECOND));
    }

    @Test
    void limitsRepairToRateAndStillOvertakesFasterJob() {
        runOutage();
        cluster.restartNode("a");
        cluster.runFor(5000);
        assertThat(cluster.getCount("a", "repaired.bytes")).isBetween(3.0 * BYTES_PER_SECOND, 7.0 * BYTES_PER_SECOND);

        // The job writes about four times the rate.
        job.runEpochs(1200);
        assertThat(cluster.isHealthy("a")).isTrue();
        job.verifyNode("a");
    }

    @Test
    void ignoresRateForShardsWithoutQuorum() {
        runOutage();
        cluster.cutPower("b");
        cluster.restartNode("a");
        cluster.runFor(5000);

        assertThat(cluster.isHealthy("a")).isTrue();
    }

    @Test
    void sharesOnePageBudgetAmongJobs() {
        long backlogBytes = 32 << 20;
        StorageSettings.Staging staging = StorageSettings.DEFAULT.staging();
        var smallCluster = new StorageCluster(
                4,
                StorageSettings.DEFAULT.withStaging(new StorageSettings.Staging(
                        staging.memoryBytes(), staging.orphanBytes(), backlogBytes, staging.pinWaitNanos())));
        for (int jobId = 1; jobId <= 3; jobId++) {
            new ModelJob(smallCluster, jobId, 4).runEpochs(2);
        }
        List<SegmentRequest> requests = new ArrayList<>();
        for (String peer : List.of("b", "c")) {
            smallCluster.simulation.findRunningNode(peer).getTransport().setHandler((senderName, message) -> {
                if (message instanceof SegmentRequest request) {
                    requests.add(request);
                }
            });
        }
        smallCluster.replaceDisk("a", new SimulatedDisk());
        smallCluster.runFor(800);

        assertThat(requests).hasSize(6);
        assertThat(requests.stream().mapToLong(SegmentRequest::maxPageBytes).sum())
                .isLessThanOrEqualTo(backlogBytes / 2);
    }

    private void runOutage() {
        job.maxWriteCount = 60;
        cluster.cutPower("a");
        job.receivers = List.of("b", "c");
        job.runEpochs(200);
        job.receivers = StorageCluster.REPLICAS;
    }
}
