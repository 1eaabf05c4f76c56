package io.keylane.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.protocol.testing.NetworkConditions;
import io.keylane.storage.testing.SimulatedDisk;
import io.keylane.storage.testing.SimulatedDisk.SyncMode;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random faults on an unreliable network. In each round any node may crash or fail, and one node may lose data. Every
 * answer must equal the model, and after the round every replica must hold everything. {@code -DseedCount} adds seeds.
 */
final class RandomFaultTest {
    private static final int ROUND_COUNT = 3;
    private static final int STEP_COUNT = 60;
    private static final int SHARD_COUNT = 4;

    private StorageCluster cluster;
    private ModelJob job;
    private SplittableRandom random;

    static LongStream generateSeeds() {
        return LongStream.range(0, Long.getLong("seedCount", 100));
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void keepsCommittedStateUnderFaults(long seed) {
        runRounds(seed);
    }

    @Test
    void replaysSeedExactly() {
        assertThat(runRounds(7)).isEqualTo(runRounds(7));
    }

    private long runRounds(long seed) {
        cluster = new StorageCluster(seed, StorageCluster.SMALL_SETTINGS);
        job = new ModelJob(cluster, 1, SHARD_COUNT);
        random = cluster.simulation.createRandom();
        for (int round = 0; round < ROUND_COUNT; round++) {
            cluster.simulation.getNetwork().setConditions(NetworkConditions.UNRELIABLE);
            String targetName = pickReplica();
            SimulatedDisk oldDisk = cluster.disks.get(targetName).copyDurableState();
            for (int step = 0; step < STEP_COUNT; step++) {
                injectFault(targetName, oldDisk);
                job.stageEpoch();
                if (random.nextInt(4) > 0 && !job.tryCommit(Duration.ofMillis(300))) {
                    endOutages();
                }
                if (random.nextInt(4) == 0) {
                    job.verifyAnswers(pickReplica());
                }
            }
            endOutages();
            // Reveals the damage that the node has not noticed, before another node may lose data.
            cluster.restartNode(targetName);
            cluster.simulation.getNetwork().setConditions(NetworkConditions.RELIABLE);
            job.runEpochs(1);
            StorageCluster.REPLICAS.forEach(job::verifyNode);
            cluster.waitUntilHealthy();
        }
        return cluster.simulation.getTraceHash();
    }

    private void injectFault(String targetName, SimulatedDisk oldDisk) {
        String name = pickReplica();
        SimulatedDisk disk = cluster.disks.get(name);
        SimulatedDisk targetDisk = cluster.disks.get(targetName);
        cluster.simulation.runFor(Duration.ofNanos(random.nextInt(20_000_000)));
        switch (random.nextInt(70)) {
            case 0, 1 -> cluster.cutPower(name);
            case 2, 3 -> cluster.restartNode(name);
            case 4 -> StorageCluster.REPLICAS.forEach(cluster::restartNode);
            case 5, 6, 7 -> job.startNewAttempt();
            case 8, 9 -> job.isPublishing = !job.isPublishing;
            case 10 -> cluster.simulation.getNetwork().isolateNode(name);
            case 11 -> cluster.simulation.getNetwork().partitionOneWay(List.of(name), StorageCluster.REPLICAS);
            case 12 -> cluster.uninformedNodes.add(name);
            case 13 -> disk.setFull(true);
            case 14 -> disk.setSyncMode(SyncMode.FAILING);
            case 15 -> disk.getStore().setFailing(true);
            case 16 -> disk.getStore().setFlushSuspended(true);
            case 17 -> cluster.setLatency(name, "remote");
            case 18 -> killProcess(name);
            case 19 -> cluster.replaceDisk(targetName, new SimulatedDisk());
            case 20 -> cluster.replaceDisk(targetName, oldDisk.copyDurableState());
            case 21, 22 -> targetDisk.corruptLog(random);
            case 23 -> targetDisk.getStore().corruptShard((1L << 32) + random.nextInt(SHARD_COUNT));
            case 24 -> targetDisk.setSyncMode(SyncMode.LYING);
            case 25, 26, 27, 28 -> endOutages();
            default -> {}
        }
    }

    private void killProcess(String name) {
        if (cluster.isRunning(name)) {
            cluster.simulation.findRunningNode(name).crash();
            cluster.disks.get(name).simulateProcessCrash();
        }
    }

    private void endOutages() {
        cluster.simulation.getNetwork().healPartitions();
        cluster.uninformedNodes.clear();
        cluster.disks.forEach((name, disk) -> {
            disk.setFull(false);
            disk.setSyncMode(SyncMode.WORKING);
            disk.getStore().setFailing(false);
            disk.getStore().setFlushSuspended(false);
        });
        StorageCluster.REPLICAS.stream()
                .filter(name -> !cluster.isRunning(name))
                .forEach(cluster::restartNode);
    }

    private String pickReplica() {
        return StorageCluster.REPLICAS.get(random.nextInt(StorageCluster.REPLICAS.size()));
    }
}
