package io.keylane.coordinator.state;

import io.keylane.api.connector.MergeProgress;
import io.keylane.protocol.AlignmentPlan;
import io.keylane.protocol.EpochVector;
import io.keylane.protocol.LaneTable;
import io.keylane.protocol.WorkerEpoch;
import io.keylane.protocol.message.ControlMessage.AssignedPartition;
import io.keylane.protocol.message.ControlMessage.AssignedWorker;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One assignment of key groups and source partitions to tasks.
 *
 * @param partitions the partitions at the attempt's parent checkpoint
 * @param streamCount the highest worker count of this or any earlier attempt
 * @param sinkPartitionCounts the highest partition count that any worker has found for each target of the sinks
 * @param formerPartitionCounts as in the assignment
 * @param addedSources those that no checkpoint of workers had when the attempt started
 * @param alignments as in the assignment
 * @param exchangeFingerprint that of the workers; empty unless each may commit its epochs without the others
 * @param lanes as in the assignment
 * @param broadcasts null without broadcast states, after an import, and before release 0.5.0
 * @param exchangeSources see {@link EpochVector#sourceNames}
 */
public record Attempt(
        int number,
        String graphFingerprint,
        boolean hasSink,
        List<AssignedWorker> workers,
        int[] keyGroupOwners,
        List<AssignedPartition> partitions,
        int streamCount,
        Map<String, Integer> sinkPartitionCounts,
        Map<String, List<Integer>> formerPartitionCounts,
        List<String> addedSources,
        Map<String, AlignmentPlan> alignments,
        String exchangeFingerprint,
        @Nullable LaneTable lanes,
        @Nullable BroadcastSources broadcasts,
        List<String> exchangeSources) {
    /** Precedes the first attempt. */
    static final Attempt NONE = new Attempt(
            0,
            "",
            false,
            List.of(),
            new int[0],
            List.of(),
            0,
            Map.of(),
            Map.of(),
            List.of(),
            Map.of(),
            "",
            null,
            null,
            List.of());

    /** Returns an attempt without workers: that of an editor, or what precedes the first one of a job. */
    Attempt withoutWorkers(int newNumber, List<String> newAddedSources, @Nullable BroadcastSources newBroadcasts) {
        return withoutWorkers(newNumber, formerPartitionCounts, newAddedSources, newBroadcasts);
    }

    Attempt withoutWorkers(
            int newNumber,
            Map<String, List<Integer>> newFormerPartitionCounts,
            List<String> newAddedSources,
            @Nullable BroadcastSources newBroadcasts) {
        return new Attempt(
                newNumber,
                "",
                false,
                List.of(),
                new int[0],
                List.of(),
                streamCount,
                sinkPartitionCounts,
                newFormerPartitionCounts,
                newAddedSources,
                alignments,
                "",
                null,
                newBroadcasts,
                List.of());
    }

    Attempt withMergeProgress(String source, MergeProgress progress) {
        Map<String, AlignmentPlan> newAlignments = new TreeMap<>(alignments);
        newAlignments.computeIfPresent(source, (unused, alignment) -> alignment.withMergeProgress(progress));
        return new Attempt(
                number,
                graphFingerprint,
                hasSink,
                workers,
                keyGroupOwners,
                partitions,
                streamCount,
                sinkPartitionCounts,
                formerPartitionCounts,
                addedSources,
                newAlignments,
                exchangeFingerprint,
                lanes,
                broadcasts,
                exchangeSources);
    }

    public AlignmentPlan getAlignment(String source) {
        return alignments.getOrDefault(source, AlignmentPlan.NONE);
    }

    public List<String> listMergedSources() {
        return alignments.keySet().stream()
                .filter(source -> getAlignment(source).isMerged())
                .toList();
    }

    public boolean isElastic() {
        return !exchangeFingerprint.isEmpty();
    }

    public Attempt withElasticEpochs(
            String newExchangeFingerprint, List<String> sourceNames, boolean hasLocalRecovery) {
        return new Attempt(
                number,
                graphFingerprint,
                hasSink,
                workers,
                keyGroupOwners,
                partitions,
                streamCount,
                sinkPartitionCounts,
                formerPartitionCounts,
                addedSources,
                alignments,
                newExchangeFingerprint,
                hasLocalRecovery ? LaneTable.createInitial(number, workers.size()) : null,
                broadcasts,
                sourceNames);
    }

    public Attempt createContinuation(
            List<AssignedWorker> newWorkers, List<AssignedPartition> newPartitions, LaneTable newLanes) {
        return new Attempt(
                number + 1,
                graphFingerprint,
                hasSink,
                newWorkers,
                keyGroupOwners,
                newPartitions,
                streamCount,
                sinkPartitionCounts,
                formerPartitionCounts,
                List.of(),
                alignments,
                exchangeFingerprint,
                newLanes,
                broadcasts == null ? null : new BroadcastSources(broadcasts.current(), broadcasts.current()),
                exchangeSources);
    }

    public boolean isContinuation() {
        return lanes != null && lanes.movedAcknowledgment() != null;
    }

    /** Returns the last attempt that has started all lanes, or 0 unless this is a continuation. */
    public int getContinuedAttempt() {
        return lanes != null && isContinuation() ? lanes.firstAttempt() : 0;
    }

    public boolean isGuest(int workerIndex) {
        return lanes != null && lanes.getLane(workerIndex).isGuest();
    }

    /** Returns one element per process. */
    public List<AssignedWorker> listWorkersWithoutGuests() {
        return IntStream.range(0, workers.size())
                .filter(index -> !isGuest(index))
                .mapToObj(workers::get)
                .toList();
    }

    public boolean hasWorkerName(String workerName) {
        return workers.stream().anyMatch(worker -> worker.endpoint().name().equals(workerName));
    }

    public int getTaskCount() {
        return workers.stream().mapToInt(worker -> worker.tasks().length).sum();
    }

    /** Returns the index of the worker process in {@code workers}, or -1. */
    public int findWorker(String name, long incarnation) {
        return findLane(name, incarnation, false);
    }

    public int findLane(String name, long incarnation, boolean isGuest) {
        for (int index = 0; index < workers.size(); index++) {
            AssignedWorker worker = workers.get(index);
            if (worker.incarnation() == incarnation
                    && worker.endpoint().name().equals(name)
                    && isGuest(index) == isGuest) {
                return index;
            }
        }
        return -1;
    }

    /** Without a sink, there are no output streams. */
    List<int[]> getOutboxShards() {
        return hasSink ? listLowestShards() : List.of();
    }

    EpochVector createVector(List<WorkerEpoch> workerEpochs) {
        return new EpochVector(
                workerEpochs, computeKeyGroupWorkers(), listLowestShards(), exchangeFingerprint, exchangeSources);
    }

    public int[] computeKeyGroupWorkers() {
        int[] taskWorkers = new int[getTaskCount()];
        for (int workerIndex = 0; workerIndex < workers.size(); workerIndex++) {
            for (int task : workers.get(workerIndex).tasks()) {
                taskWorkers[task] = workerIndex;
            }
        }
        return Arrays.stream(keyGroupOwners).map(task -> taskWorkers[task]).toArray();
    }

    /** Returns, for each worker, the lowest shard of each of its tasks. */
    public List<int[]> listLowestShards() {
        int[] lowestShards = new int[getTaskCount()];
        for (int shard = keyGroupOwners.length - 1; shard >= 0; shard--) {
            lowestShards[keyGroupOwners[shard]] = shard;
        }
        return workers.stream()
                .map(worker -> Arrays.stream(worker.tasks())
                        .map(task -> lowestShards[task])
                        .toArray())
                .toList();
    }
}
