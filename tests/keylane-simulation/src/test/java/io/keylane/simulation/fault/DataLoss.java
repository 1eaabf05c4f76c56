package io.keylane.simulation.fault;

import io.keylane.coordinator.state.JobRecord;
import io.keylane.protocol.CheckpointId;
import io.keylane.simulation.check.PromiseChecker;
import io.keylane.simulation.cluster.CheckedJob;
import io.keylane.simulation.cluster.StorageHost;
import io.keylane.simulation.cluster.TestCluster;
import io.keylane.storage.testing.SimulatedDisk;
import io.keylane.store.testing.SimulatedStoreDisk;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * The faults that destroy acknowledged data. A segment may be on only two replicas, so one loss must have been repaired
 * before the next: all replicas must have acknowledged a checkpoint that was staged after it. Until then, these faults
 * do nothing.
 */
final class DataLoss {
    private static final int PAGE_BYTES = 4096;

    private final TestCluster cluster;

    private final Map<String, SimulatedDisk> oldDisks = new HashMap<>();
    private final Map<PromiseChecker, CheckpointId> highestStagedAtLoss = new LinkedHashMap<>();
    private boolean hasLatentCorruption;

    DataLoss(TestCluster cluster) {
        this.cluster = cluster;
    }

    Runnable wipeDisk(StorageHost host) {
        return replaceDisk(host, new SimulatedDisk());
    }

    /** Returns to the copy of the disk that the previous call for {@code host} made, and makes a new copy. */
    Runnable rewindDisk(StorageHost host) {
        if (!oldDisks.containsKey(host.getName())) {
            cluster.getStorageNodes()
                    .forEach(other ->
                            oldDisks.put(other.getName(), other.getDisk().copyDurableState()));
            return () -> {};
        }
        return replaceDisk(host, oldDisks.put(host.getName(), host.getDisk().copyDurableState()));
    }

    /** Corruption shows only when the data is read, so the run allows no further loss. */
    void corruptDisk(StorageHost host, RandomGenerator random) {
        if (!beginLoss()) {
            return;
        }
        hasLatentCorruption = true;
        SimulatedDisk disk = host.getDisk();
        if (disk.getStoreDisk().getDataBytes() > 0) {
            corruptProductionStore(disk, random);
            return;
        }
        long[] shards = disk.getStore().listShards();
        switch (shards.length == 0 ? 0 : random.nextInt(3)) {
            case 0 -> disk.corruptLog(random);
            case 1 -> disk.corruptWholeStore();
            default -> disk.getStore().corruptShard(shards[random.nextInt(shards.length)]);
        }
    }

    private static void corruptProductionStore(SimulatedDisk disk, RandomGenerator random) {
        SimulatedStoreDisk files = disk.getStoreDisk();
        switch (random.nextInt(6)) {
            case 0 -> disk.corruptLog(random);
            case 1 -> disk.corruptWholeStore();
            case 2 -> files.corruptManifest(random.nextInt(2));
            // The runs are so small that only the start of a page holds data.
            default ->
                random.longs(3, 0, files.getDataBytes() / PAGE_BYTES)
                        .forEach(page -> files.flipBit(page * PAGE_BYTES + random.nextInt(64), 0));
        }
    }

    /** Ends a node for good. The returned action adds a new one if fewer than four remain. */
    Runnable replaceNode(StorageHost host) {
        if (!beginLoss()) {
            return () -> {};
        }
        host.retire();
        return () -> {
            if (cluster.getStorageNodes().size() < 4) {
                cluster.addStorageNode().start();
            }
        };
    }

    private Runnable replaceDisk(StorageHost host, SimulatedDisk disk) {
        if (beginLoss()) {
            host.replaceDisk(disk);
        }
        return host::start;
    }

    private boolean beginLoss() {
        List<PromiseChecker> checkers =
                cluster.getJobs().stream().map(CheckedJob::getChecker).toList();
        if (hasLatentCorruption || !checkers.stream().allMatch(this::canLoseReplica)) {
            return false;
        }
        checkers.forEach(
                checker -> highestStagedAtLoss.put(checker, checker.getStaging().getHighestStaged()));
        return true;
    }

    /** A job that started after the last loss may have placed replicas on the lost node before its timeout. */
    private boolean canLoseReplica(PromiseChecker checker) {
        JobRecord job = checker.findJob();
        CheckpointId highestStaged = highestStagedAtLoss.getOrDefault(checker, CheckpointId.INITIAL);
        return job != null
                && (highestStagedAtLoss.isEmpty()
                        || checker.getStaging().isFullyReplicatedAfter(highestStaged, job.placement()));
    }
}
