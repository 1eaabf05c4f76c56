package io.keylane.chaos.cases;

import io.keylane.admin.Polling;
import io.keylane.chaos.cluster.SmallDisk;
import io.keylane.chaos.cluster.SystemUnderTest;
import io.keylane.chaos.fault.Fault;
import io.keylane.chaos.fault.FaultType;
import io.keylane.coordinator.admin.ClusterResponse.NodeSummary;
import io.keylane.launcher.process.Role;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** When shards move, where to, and what that costs the job. */
final class ShardMoveCases {
    private static final String SOURCE_NAME = "storage-3";

    /** With six storage nodes, it is the only other one in the zone of {@link #SOURCE_NAME}. */
    private static final String TARGET_NAME = "storage-0";

    private static final Duration REBOOT_DURATION = Duration.ofSeconds(70);
    private static final Duration OBSERVATION_DURATION = Duration.ofSeconds(10);
    private static final Duration TIMEOUT = Duration.ofMinutes(4);

    private ShardMoveCases() {}

    static void rebootNode(Trial trial) throws Exception {
        trial.runFaults(Fault.createFault(FaultType.KILL, TARGET_NAME, REBOOT_DURATION));
        trial.requireNoShardMove();
        trial.requireGap(500);
        trial.requireAttempts(0);
    }

    static void moveShardsBesideFullDisk(Trial trial) throws Exception {
        SystemUnderTest system = trial.getSystem();
        SmallDisk.runOnSmallDisk(
                system, TARGET_NAME, system.getDataDirectory(TARGET_NAME).resolve("store"), disk -> {
                    trial.waitForRecovery();
                    NodeSummary source = describeNode(trial, SOURCE_NAME);
                    NodeSummary target = describeNode(trial, TARGET_NAME);
                    disk.fillDisk();
                    Polling.sleepFor(Duration.ofSeconds(2));
                    system.getClient().decommissionNode(SOURCE_NAME, true);
                    Polling.waitUntil(
                            TIMEOUT, () -> describeNode(trial, SOURCE_NAME).shardCount() == 0);
                    int movedCount = source.shardCount()
                            - describeNode(trial, SOURCE_NAME).shardCount();
                    int receivedCount = describeNode(trial, TARGET_NAME).shardCount() - target.shardCount();
                    // The store may have room for a few shards inside its file.
                    trial.requireCondition(
                            "shards that move to the full disk: %d, less than half of %d"
                                    .formatted(receivedCount, movedCount),
                            2 * receivedCount < movedCount);
                });
        system.getClient().decommissionNode(SOURCE_NAME, false);
    }

    /** The shards first leave a node while checkpoints are fast, and then start to return while they are slow. */
    static void moveShardsUnderLoad(Trial trial) {
        SystemUnderTest system = trial.getSystem();
        system.getClient().decommissionNode(SOURCE_NAME, true);
        trial.requireCondition(
                "all shards leave the node",
                Polling.waitUntil(
                        TIMEOUT, () -> describeNode(trial, SOURCE_NAME).shardCount() == 0));
        trial.requireNormalLatency(Duration.ZERO);

        List<String> nodeNames = system.getNodeNames(Role.STORAGE);
        nodeNames.forEach(name -> system.setLatency(name, "fixed:600ms"));
        Polling.sleepFor(Duration.ofSeconds(5));
        system.getClient().decommissionNode(SOURCE_NAME, false);
        AtomicInteger maxMoveCount = new AtomicInteger();
        Polling.waitUntil(
                OBSERVATION_DURATION,
                () -> maxMoveCount.accumulateAndGet(
                                describeNode(trial, SOURCE_NAME).incomingShardCount(), Math::max)
                        > 1);
        nodeNames.forEach(name -> system.setLatency(name, SystemUnderTest.NORMAL_LATENCY));
        trial.requireCondition(
                "concurrent moves to a node while checkpoints are slow: %s, expected 1".formatted(maxMoveCount),
                maxMoveCount.get() == 1);
        trial.requireAttempts(0);
    }

    private static NodeSummary describeNode(Trial trial, String nodeName) {
        return trial.getSystem()
                .getClient()
                .describeCluster()
                .findNode(nodeName)
                .orElseThrow();
    }
}
