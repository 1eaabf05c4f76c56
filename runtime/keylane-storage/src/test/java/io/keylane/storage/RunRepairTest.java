package io.keylane.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.protocol.message.EditMessage.JobDeletion;
import io.keylane.protocol.message.RunMessage.DigestScope;
import io.keylane.protocol.message.ScrubMessage.DigestRequest;
import io.keylane.protocol.message.ScrubMessage.DigestResponse;
import io.keylane.protocol.testing.SimulatedNode;
import io.keylane.storage.runtime.StorageSettings;
import io.keylane.storage.runtime.StoreProvider;
import io.keylane.storage.testing.SimulatedDisk;
import io.keylane.storage.testing.SimulatedStoreRuntime;
import io.keylane.store.StateStore;
import io.keylane.store.StoreMemory;
import io.keylane.store.StoreSizes;
import io.keylane.store.lsm.LsmStateStore;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Repairs under load between nodes that have the production store. */
final class RunRepairTest {
    private static final int SHARD_COUNT = 2;
    private static final long REPAIR_BYTES_PER_SECOND = 256 << 10;
    private static final StorageSettings SETTINGS = StorageSettings.DEFAULT
            .withLog(new StorageSettings.Log(32 << 10, 128 << 10, 0))
            .withRepair(new StorageSettings.Repair(
                    StorageSettings.DEFAULT.repair().delayNanos(),
                    StorageSettings.DEFAULT.repair().lagNanos(),
                    StorageSettings.DEFAULT.repair().timeoutNanos(),
                    1,
                    REPAIR_BYTES_PER_SECOND));

    record ProductionStores(SimulatedNode process, SimulatedDisk disk) implements StoreProvider {
        @Override
        public StateStore openStore() {
            return LsmStateStore.open(
                    disk.getStoreDisk(),
                    new StoreMemory(512 << 20, 1 << 20),
                    1,
                    StoreSizes.DEFAULT,
                    new SimulatedStoreRuntime(process),
                    new SimpleMeterRegistry());
        }

        @Override
        public void quarantineStore() {
            throw new AssertionError("No store is damaged");
        }
    }

    private final StorageCluster cluster = new StorageCluster(5, SETTINGS, ProductionStores::new);
    private final ModelJob job = new ModelJob(cluster, 1, SHARD_COUNT);

    private void loadState(int epochCount) {
        job.keyCount = Integer.MAX_VALUE;
        job.maxWriteCount = 4000;
        for (int epoch = 0; epoch < epochCount; epoch++) {
            job.stageEpoch();
        }
        job.maxWriteCount = 20;
        job.runEpochs(70);
    }

    /** Returns the bytes that the current process of c has copied. */
    private double finishRepair() {
        job.runEpochs(50);
        for (int epochCount = 0; epochCount < 3000 && !cluster.isHealthy("c"); epochCount++) {
            job.runEpochs(1);
        }
        assertThat(cluster.isHealthy("c")).isTrue();
        assertThat(cluster.getCount("c", "imported.shards")).isPositive();
        job.verifyNode("c");
        return cluster.getCount("c", "repaired.bytes");
    }

    @ParameterizedTest(name = "epochsPerRun={0}, isCrash={1}")
    @CsvSource({"1, true", "10, false"})
    void copiesAboutWhatWasMissed(int epochsPerRun, boolean isCrash) {
        for (int runCount = 0; runCount < 9; runCount++) {
            loadState(epochsPerRun);
        }
        if (isCrash) {
            cluster.cutPower("c");
        } else {
            cluster.simulation.getNetwork().isolateNode("c");
        }
        double startBytes = cluster.getCount("a", "staged.bytes");
        for (int epoch = 0; epoch < 600; epoch++) {
            job.runEpochs(1);
            // Reads make the merges due that an unread shard has deferred, which include its oldest runs.
            for (int readCount = 0; readCount < 3 * SHARD_COUNT; readCount++) {
                for (String nodeName : List.of("a", "b")) {
                    job.probe.readKey(nodeName, job.state.completed, readCount % SHARD_COUNT, "absent");
                }
            }
        }
        double missedBytes = cluster.getCount("a", "staged.bytes") - startBytes;
        cluster.simulation.getNetwork().healPartitions();
        cluster.restartNode("c");

        assertThat(finishRepair()).isLessThan(3 * missedBytes);
        assertThat(List.of("a", "b")).allSatisfy(name -> assertThat(cluster.getCount(name, "digested.bytes"))
                .isLessThan(1.5 * missedBytes));
    }

    @Test
    void computesDigestAtTwiceRepairRateAlthoughStepsTakeTime() {
        loadState(60);
        cluster.runFor(1000);
        // A step reads 256 KiB, for which the rate allows 500 ms.
        cluster.simulation.findRunningNode("a").setLoopDelay(loop -> loop.equals("storage-digest") ? 250_000_000 : 0);
        SimulatedNode requester = cluster.simulation.startNode("requester");
        List<DigestResponse> responses = new ArrayList<>();
        requester.getTransport().setHandler((sender, message) -> responses.add((DigestResponse) message));
        var request = new DigestRequest(
                1, 1, 0, job.state.completed.epoch(), 1, Long.MIN_VALUE, true, 0, DigestScope.ALL_RUNS);

        int elapsedMillis = 0;
        for (;
                elapsedMillis < 20_000
                        && responses.stream()
                                .allMatch(response -> response.digest().isEmpty());
                elapsedMillis += 100) {
            requester.getTransport().sendMessage("a", request);
            cluster.runFor(100);
        }

        double bytesPerSecond = responses.get(responses.size() - 1).readBytes() * 1000.0 / elapsedMillis;
        assertThat(bytesPerSecond / REPAIR_BYTES_PER_SECOND).isBetween(1.8, 2.2);
    }

    @Test
    void repairsSourceThatHasSentDamagedPart() {
        loadState(10);
        // The next scrub pass is an hour after the first.
        cluster.runFor(40_000);
        var sourceDisk = cluster.disks.get("a").getStoreDisk();
        for (long address = 0; address < sourceDisk.getDataBytes(); address += 16 << 10) {
            sourceDisk.flipBit(address, 0);
        }
        cluster.replaceDisk("c", new SimulatedDisk());
        cluster.runFor(60_000);

        StorageCluster.REPLICAS.forEach(
                name -> assertThat(cluster.isHealthy(name)).isTrue());
        assertThat(cluster.reports.get("a").scrub().repairedShardCount()).isPositive();
        job.verifyNode("c");
    }

    @Test
    void freesPartialCopyOfJobThatWasDeletedWhileNodeWasDown() {
        loadState(60);
        cluster.replaceDisk("c", new SimulatedDisk());
        cluster.waitUntil(() -> cluster.getCount("c", "repaired.bytes") > 3 * REPAIR_BYTES_PER_SECOND);
        cluster.uninformedNodes.add("c");
        StorageCluster.REPLICAS.forEach(cluster::cutPower);
        assertThat(listImports("c")).isNotEmpty();

        cluster.restartNode("c");
        cluster.runFor(500);
        cluster.simulation.getNetwork().deliverMessage("coordinator", "c", new JobDeletion(1));
        cluster.runFor(3000);
        cluster.cutPower("c");

        assertThat(listImports("c")).isEmpty();
    }

    private long[] listImports(String nodeName) {
        SimulatedNode process = cluster.simulation.startNode("inspector");
        try (StateStore store = new ProductionStores(process, cluster.disks.get(nodeName)).openStore()) {
            return store.listImports();
        } finally {
            process.crashSilently();
        }
    }

    @Test
    void resumesCopyAfterEitherSideRestarts() {
        loadState(60);
        cluster.replaceDisk("c", new SimulatedDisk());
        double wholeBytes = finishRepair();
        assertThat(cluster.getCount("c", "imported.shards")).isEqualTo(SHARD_COUNT);

        cluster.replaceDisk("c", new SimulatedDisk());
        double copiedBytes = 0;
        for (List<String> restartedNodes : List.of(List.of("c"), List.of("a", "b", "c"))) {
            while (cluster.getCount("c", "repaired.bytes") < wholeBytes / 3) {
                job.runEpochs(1);
            }
            copiedBytes += cluster.getCount("c", "repaired.bytes");
            restartedNodes.forEach(cluster::restartNode);
        }

        // Starting again each time would take 1.67 times the bytes.
        assertThat(copiedBytes + finishRepair()).isLessThan(1.4 * wholeBytes);
    }
}
