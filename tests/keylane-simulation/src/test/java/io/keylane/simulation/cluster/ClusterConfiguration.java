package io.keylane.simulation.cluster;

import static io.keylane.engine.model.Choices.chooseOne;

import io.keylane.coordinator.CheckpointMode;
import io.keylane.coordinator.CoordinatorSettings;
import io.keylane.engine.exchange.ExchangeSettings;
import io.keylane.engine.model.Features;
import io.keylane.engine.model.Program;
import io.keylane.engine.output.PublisherSettings;
import io.keylane.engine.task.RandomLimits;
import io.keylane.engine.task.TaskLimits;
import io.keylane.engine.worker.MembershipSettings;
import io.keylane.engine.worker.WorkerSettings;
import io.keylane.stateclient.ClientSettings;
import io.keylane.storage.log.LogRecord;
import io.keylane.storage.runtime.StorageSettings;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * The job, size and settings of a simulated cluster.
 *
 * @param latency the storage nodes' latency profile
 * @param encodesMessages whether each message passes through the wire format
 */
public record ClusterConfiguration(
        Program program,
        int partitionCount,
        int storageNodeCount,
        int workerCount,
        int tasksPerWorker,
        String latency,
        Duration maxSyncDelay,
        Duration maxPublishDelay,
        boolean encodesMessages,
        WorkerSettings worker,
        StorageSettings storage,
        CoordinatorSettings coordinator) {
    private static final long MILLISECOND = 1_000_000;
    private static final int LARGE_BYTES = 1 << 24;

    /** Returns two workers with two tasks each and three storage nodes, with default settings but a shard move delay of 30 s. */
    public static ClusterConfiguration createDefault() {
        return new ClusterConfiguration(
                new Program(1, List.of("first", "second"), 10, 3, 3, 10, 500, 0.3, 10, 200, 0.2, 0, Features.NONE),
                4,
                3,
                2,
                2,
                "remote",
                Duration.ofMillis(2),
                Duration.ofMillis(15),
                true,
                WorkerSettings.createDefault(TaskLimits.createDefault(LARGE_BYTES)),
                StorageSettings.DEFAULT,
                new CoordinatorSettings(
                        8,
                        1,
                        3,
                        CoordinatorSettings.Checkpoints.DEFAULTS,
                        CoordinatorSettings.Timeouts.DEFAULTS.withFailureDetection(
                                CoordinatorSettings.Timeouts.DEFAULTS.silence(), Duration.ofSeconds(30))));
    }

    /** Returns budgets from one byte up, and timeouts that are short enough for many recoveries in a few seconds. */
    public static ClusterConfiguration createRandom(RandomGenerator random) {
        int storageNodeCount = chooseOne(random, 3, 3, 4, 5);
        int workerCount = chooseOne(random, 1, 2, 2, 3);
        int maxSyncMillis = chooseOne(random, 0, 2, 20);
        int tasksPerWorker = chooseOne(random, 1, 1, 2);
        int keyGroupCount = workerCount * tasksPerWorker + chooseOne(random, 0, 2, 4);
        return new ClusterConfiguration(
                Program.createRandom(random),
                chooseOne(random, 1, 2, 4),
                storageNodeCount,
                workerCount,
                tasksPerWorker,
                chooseOne(random, "none", "remote", "uniform:0ms-30ms"),
                Duration.ofMillis(maxSyncMillis),
                Duration.ofMillis(chooseOne(random, 0, 5, 30)),
                random.nextInt(8) == 0,
                createWorkerSettings(random),
                createStorageSettings(random, keyGroupCount),
                createCoordinatorSettings(random, keyGroupCount, workerCount, storageNodeCount));
    }

    public ClusterConfiguration withSettings(WorkerSettings newWorker, StorageSettings newStorage) {
        return new ClusterConfiguration(
                program,
                partitionCount,
                storageNodeCount,
                workerCount,
                tasksPerWorker,
                latency,
                maxSyncDelay,
                maxPublishDelay,
                encodesMessages,
                newWorker,
                newStorage,
                coordinator);
    }

    private static WorkerSettings createWorkerSettings(RandomGenerator random) {
        return new WorkerSettings(
                        RandomLimits.createLimits(random),
                        new ClientSettings(
                                chooseOne(random, 4, 1000),
                                random.nextBoolean(),
                                chooseOne(random, 1, 8) * MILLISECOND,
                                chooseOne(random, 20, 150) * MILLISECOND,
                                300 * MILLISECOND,
                                100 * MILLISECOND,
                                chooseOne(random, 1, 1000, LARGE_BYTES)),
                        new ExchangeSettings(
                                chooseOne(random, 1, 100, LARGE_BYTES), chooseOne(random, 0, 2, 60) * MILLISECOND),
                        new PublisherSettings(
                                chooseOne(random, 1, 500, LARGE_BYTES),
                                chooseOne(random, 1, 5000, LARGE_BYTES, LARGE_BYTES),
                                List.of()))
                .withResources(chooseOne(random, 1, 2, Integer.MAX_VALUE), Long.MAX_VALUE)
                .withMembership(new MembershipSettings(
                        chooseOne(random, 0, 300, 1000) * MILLISECOND,
                        chooseOne(random, 300, 3000) * MILLISECOND,
                        50 * MILLISECOND));
    }

    private static StorageSettings createStorageSettings(RandomGenerator random, int keyGroupCount) {
        int idleEpochBytes = keyGroupCount * LogRecord.SEGMENT_OVERHEAD_BYTES;
        int fileBytes = chooseOne(random, 1, 2000, 40 * idleEpochBytes, LARGE_BYTES);
        int backlogBytes = chooseOne(random, 1, 4 * idleEpochBytes, 16 * idleEpochBytes, LARGE_BYTES);
        int pageBytes = chooseOne(random, 1, 200, idleEpochBytes, LARGE_BYTES);
        return new StorageSettings(
                100 * MILLISECOND,
                chooseOne(random, 20, 300) * MILLISECOND,
                new StorageSettings.Log(
                        fileBytes, chooseOne(random, 1, 10_000, 100_000), chooseOne(random, 0, 0, 20_000, 100_000)),
                new StorageSettings.Staging(
                        chooseOne(random, 0, 2000, LARGE_BYTES),
                        chooseOne(random, 0, 2000, 2 * idleEpochBytes, LARGE_BYTES),
                        backlogBytes,
                        chooseOne(random, 100, 1000) * MILLISECOND),
                new StorageSettings.Reads(
                        2 * MILLISECOND,
                        chooseOne(random, 1, 50) * MILLISECOND,
                        chooseOne(random, 1, 4),
                        chooseOne(random, 2000, LARGE_BYTES),
                        chooseOne(random, 1, 200, LARGE_BYTES)),
                new StorageSettings.Repair(
                        chooseOne(random, 5, 100) * MILLISECOND,
                        chooseOne(random, 100, 500) * MILLISECOND,
                        chooseOne(random, 50, 300) * MILLISECOND,
                        pageBytes,
                        chooseOne(random, 100_000, LARGE_BYTES)),
                new StorageSettings.Scrub(500 * MILLISECOND, 1 << 20),
                StorageSettings.DEFAULT.lookups(),
                true);
    }

    private static CoordinatorSettings createCoordinatorSettings(
            RandomGenerator random, int keyGroupCount, int workerCount, int storageNodeCount) {
        return new CoordinatorSettings(
                keyGroupCount,
                chooseOne(random, 1, workerCount),
                chooseOne(random, 3, storageNodeCount),
                new CoordinatorSettings.Checkpoints(
                                Duration.ofMillis(chooseOne(random, 25, 60, 150)),
                                Duration.ofMillis(chooseOne(random, 100, 2000)),
                                chooseOne(random, 1, 3, 8))
                        .withMode(CheckpointMode.ALIGNED),
                new CoordinatorSettings.Timeouts(
                        Duration.ofMillis(50),
                        Duration.ofMillis(chooseOne(random, 400, 1000)),
                        Duration.ofMillis(200),
                        Duration.ofMillis(300),
                        Duration.ofMillis(500),
                        Duration.ofMillis(200),
                        Duration.ofMillis(20),
                        Duration.ofMillis(300),
                        Duration.ofMillis(chooseOne(random, 200, 1500)),
                        Duration.ofMillis(1500)),
                // Simulated actions take no time, so a task is saturated only at a threshold of 0.
                new CoordinatorSettings.Balancing(
                        Duration.ofMillis(200),
                        chooseOne(random, 0, 1, 3),
                        0,
                        chooseOne(random, 0.01, 0.15),
                        chooseOne(random, 0, 20),
                        chooseOne(random, 1, 32)));
    }

    public ClusterConfiguration withProgram(Program newProgram) {
        return new ClusterConfiguration(
                newProgram,
                partitionCount,
                storageNodeCount,
                workerCount,
                tasksPerWorker,
                latency,
                maxSyncDelay,
                maxPublishDelay,
                encodesMessages,
                worker,
                storage,
                coordinator);
    }

    public ClusterConfiguration withBalancing(CoordinatorSettings.Balancing balancing) {
        return withCoordinator(coordinator.checkpoints(), balancing);
    }

    /** Lets even two lanes pull their sections, as those of a large cluster do. */
    public ClusterConfiguration withPulledSections() {
        return withSettings(worker.withExchange(worker.exchange().withMaxPushingLaneCount(1)), storage);
    }

    public ClusterConfiguration withElasticCheckpoints() {
        return withCheckpointMode(CheckpointMode.ELASTIC);
    }

    public ClusterConfiguration withCheckpointMode(CheckpointMode mode) {
        return withCoordinator(coordinator.checkpoints().withMode(mode), coordinator.balancing());
    }

    private ClusterConfiguration withCoordinator(
            CoordinatorSettings.Checkpoints checkpoints, CoordinatorSettings.Balancing balancing) {
        var newCoordinator = new CoordinatorSettings(
                coordinator.keyGroupCount(),
                coordinator.expectedWorkerCount(),
                coordinator.expectedStorageNodeCount(),
                checkpoints,
                coordinator.timeouts(),
                balancing);
        return new ClusterConfiguration(
                program,
                partitionCount,
                storageNodeCount,
                workerCount,
                tasksPerWorker,
                latency,
                maxSyncDelay,
                maxPublishDelay,
                encodesMessages,
                worker,
                storage,
                newCoordinator);
    }
}
