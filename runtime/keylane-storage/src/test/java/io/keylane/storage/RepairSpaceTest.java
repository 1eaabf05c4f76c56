package io.keylane.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.protocol.testing.SimulatedNode;
import io.keylane.storage.RunRepairTest.ProductionStores;
import io.keylane.storage.runtime.StorageSettings;
import io.keylane.storage.testing.SimulatedDisk;
import io.keylane.store.StateStore;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Repairs of node c, whose disk has no space for a second copy of its shards. */
final class RepairSpaceTest {
    private long capacityBytes = Long.MAX_VALUE;
    private StorageCluster cluster = createCluster(5);

    private StorageCluster createCluster(long seed) {
        return new StorageCluster(
                seed,
                StorageSettings.DEFAULT.withLog(new StorageSettings.Log(32 << 10, 128 << 10, 0)),
                this::createStores);
    }

    private ProductionStores createStores(SimulatedNode process, SimulatedDisk disk) {
        if (process.getEndpoint().name().equals("c")) {
            disk.getStoreDisk().setCapacityBytes(capacityBytes);
        }
        return new ProductionStores(process, disk);
    }

    @ParameterizedTest(name = "shardCount={0}, capacityRatio={1}")
    @CsvSource({"1, 1.6", "4, 2"})
    void replacesShardsOnDiskWithoutSpaceForSecondCopy(int shardCount, double capacityRatio) {
        ModelJob job = overwriteStateDuringOutage(shardCount, capacityRatio);

        cluster.restartNode("c");
        for (int epochCount = 0;
                epochCount < 500 && cluster.getCount("c", "imported.shards") < shardCount;
                epochCount++) {
            job.runEpochs(1);
        }

        assertThat(cluster.getCount("c", "imported.shards")).isEqualTo(shardCount);
        cluster.waitUntilHealthy();
        job.verifyNode("c");
    }

    /** With these seeds, the free extents were too small to count when the last shard's copy began. */
    @ParameterizedTest
    @ValueSource(longs = {4, 20, 24, 30})
    void replacesLastShardOnFragmentedDisk(long seed) {
        cluster = createCluster(seed);

        replacesShardsOnDiskWithoutSpaceForSecondCopy(4, 2);
    }

    @Test
    void keepsOutdatedShardWhileOnlyOnePeerServesIt() {
        ModelJob job = overwriteStateDuringOutage(1, 1.6);
        long storedBytes = sumStoredBytes("c");

        cluster.cutPower("b");
        cluster.restartNode("c");
        cluster.waitUntil(() -> !getDiskFailure("c").isEmpty());
        cluster.cutPower("c");

        assertThat(sumStoredBytes("c")).isGreaterThanOrEqualTo(storedBytes);
        cluster.restartNode("b");
        cluster.restartNode("c");
        cluster.waitUntilHealthy();
        job.verifyNode("c");
    }

    /** Leaves c without power, and with a capacity of {@code capacityRatio} times the size of a peer's runs. */
    private ModelJob overwriteStateDuringOutage(int shardCount, double capacityRatio) {
        ModelJob job = new ModelJob(cluster, 1, shardCount);
        job.keyCount = 30_000 / shardCount;
        overwriteState(job);
        cluster.cutPower("c");
        overwriteState(job);
        overwriteState(job);
        cluster.cutPower("a");
        long peerBytes = sumStoredBytes("a");
        cluster.restartNode("a");
        cluster.waitUntilHealthy();
        capacityBytes = (long) (capacityRatio * (double) peerBytes);
        return job;
    }

    private static void overwriteState(ModelJob job) {
        job.maxWriteCount = job.keyCount;
        for (int epoch = 0; epoch < 8; epoch++) {
            job.stageEpoch();
        }
        job.maxWriteCount = 1;
        job.runEpochs(250);
    }

    private String getDiskFailure(String nodeName) {
        return cluster.reports.containsKey(nodeName)
                ? cluster.reports.get(nodeName).diskFailure()
                : "";
    }

    private long sumStoredBytes(String nodeName) {
        SimulatedNode process = cluster.simulation.startNode("inspector");
        try (StateStore store = new ProductionStores(process, cluster.disks.get(nodeName)).openStore()) {
            return Arrays.stream(store.listShards()).map(store::sumRunBytes).sum();
        } finally {
            process.crashSilently();
        }
    }
}
