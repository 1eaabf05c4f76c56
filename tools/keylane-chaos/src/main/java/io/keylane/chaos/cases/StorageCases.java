package io.keylane.chaos.cases;

import io.keylane.admin.Polling;
import io.keylane.chaos.cluster.DataDirectories;
import io.keylane.chaos.cluster.SmallDisk;
import io.keylane.chaos.cluster.SystemUnderTest;
import io.keylane.chaos.fault.Fault;
import io.keylane.chaos.fault.FaultType;
import io.keylane.coordinator.admin.Finding;
import io.keylane.coordinator.admin.StatusResponse;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;

/** A storage node whose disk is slow, full, empty or damaged. */
final class StorageCases {
    private static final String NODE_NAME = "storage-0";
    private static final Duration TIMEOUT = Duration.ofMinutes(4);

    private static final int FLIPPED_BIT_COUNT = 50;

    private StorageCases() {}

    static void delayNode(Trial trial) {
        trial.getSystem().setLatency(NODE_NAME, "uniform:20ms-100ms");
        Polling.sleepFor(Duration.ofSeconds(30));
        trial.requireLatency(Duration.ZERO, normalMillis -> normalMillis * 6 / 5);
        trial.requireAttempts(0);
        trial.requireFinding(List.of(NODE_NAME), Finding.Cause.STORAGE_SLOW);
        trial.getSystem().setLatency(NODE_NAME, SystemUnderTest.NORMAL_LATENCY);
    }

    /** Only the node itself frees space, by trimming its log. */
    static void fillDisk(Trial trial) throws Exception {
        SystemUnderTest system = trial.getSystem();
        SmallDisk.runOnSmallDisk(system, NODE_NAME, system.getDataDirectory(NODE_NAME), disk -> {
            Polling.sleepFor(Duration.ofSeconds(30));

            disk.fillDisk();
            Polling.sleepFor(Duration.ofSeconds(5));
            trial.requireCondition("the node recovers on its full disk", trial.waitForRecovery());
            trial.requireAttempts(0);
        });
    }

    static void wipeNode(Trial trial) throws Exception {
        trial.runFaults(Fault.createFault(FaultType.WIPE, NODE_NAME, Duration.ofSeconds(5)));
        trial.requireCondition(
                "the node copies its shards",
                trial.waitForRecovery() && getNodeStatus(trial).repairedBytes() > 0);
        trial.requireGap(500);
        trial.requireAttempts(0);
        trial.requireFinding(List.of(NODE_NAME), Finding.Cause.STORAGE_DOWN);
    }

    /** The node keeps running, so its caches hide the damage from most reads. */
    static void flipBits(Trial trial) throws IOException {
        Path storeFile = trial.getSystem().getDataDirectory(NODE_NAME).resolve("store/data");
        long repairedCount = getNodeStatus(trial).scrub().repairedShardCount();
        Polling.waitUntil(TIMEOUT, () -> storeFile.toFile().length() > 1 << 20);
        trial.getSystem().pauseNode(NODE_NAME);
        DataDirectories.flipBits(
                storeFile, FLIPPED_BIT_COUNT, new Random(storeFile.toFile().length()));
        trial.getSystem().resumeNode(NODE_NAME);
        // The current pass may already have passed the damaged shards.
        waitForScrubPass(trial);
        trial.requireCondition("a whole scrub pass ends", waitForScrubPass(trial));
        long newCount = getNodeStatus(trial).scrub().repairedShardCount() - repairedCount;
        trial.requireCondition("shards that the scrub repairs: %d, at least 1".formatted(newCount), newCount > 0);
        trial.requireAttempts(0);
    }

    /** The planted entries have valid checksums, so only a comparison with the other replicas finds them. */
    static void plantDivergence(Trial trial) {
        SystemUnderTest system = trial.getSystem();
        Path storeDirectory = system.getDataDirectory(NODE_NAME).resolve("store");
        Polling.waitUntil(TIMEOUT, () -> storeDirectory.resolve("data").toFile().length() > 1 << 20);
        system.killNodes(List.of(NODE_NAME));
        long plantedCount = PlantedEntries.addEntries(storeDirectory);
        system.startNode(NODE_NAME);

        trial.requireCondition("the node recovers", trial.waitForRecovery());
        waitForScrubPass(trial);
        trial.requireCondition("a whole scrub pass ends", waitForScrubPass(trial));
        // Runs that the node copies from its peers may replace a planted entry before the scrub arrives.
        long repairedCount = getNodeStatus(trial).scrub().repairedShardCount();
        trial.requireCondition(
                "repairs in the status: %d of %d shards, at least 1".formatted(repairedCount, plantedCount),
                repairedCount > 0 && repairedCount <= plantedCount);
        system.killNodes(List.of(NODE_NAME));
        trial.requireCondition("no planted entry remains", PlantedEntries.countEntries(storeDirectory) == 0);
        system.startNode(NODE_NAME);
        trial.requireAttempts(0);
    }

    /** Each node initiates the comparisons of a third of its shards. */
    private static boolean waitForScrubPass(Trial trial) {
        long startEpochMillis = System.currentTimeMillis();
        return Polling.waitUntil(TIMEOUT, () -> trial.getStatus().storageNodes().stream()
                .allMatch(node -> node.scrub().lastPassEndMillis() > startEpochMillis || !node.isAlive()));
    }

    private static StatusResponse.StorageNodeStatus getNodeStatus(Trial trial) {
        return trial.getStatus().storageNodes().stream()
                .filter(node -> node.name().equals(NODE_NAME))
                .findFirst()
                .orElseThrow();
    }
}
