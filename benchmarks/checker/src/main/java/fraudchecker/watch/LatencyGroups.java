package fraudchecker.watch;

import fraudchecker.util.Utf8;
import fraudchecker.workload.Identifiers;
import fraudchecker.workload.Partitioner;
import fraudchecker.workload.Workload;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/**
 * The latencies of all cards but the hot ones, grouped by where they are processed. The groups that share a location
 * with a hot key follow that key as it moves, and also exist in a workload that sends it no events.
 */
final class LatencyGroups {
    /** Where the events of one key are read, processed and published. */
    record Location(int inputPartition, int task, int outputPartition) {}

    private record HotKeys(int key, Location card, int merchantTask) {}

    private final Workload workload;
    private final int taskCount;
    private final Histogram[] outputPartitions;
    private final Histogram[] tasks;
    private final Histogram hotCardPartition = new Histogram(3);
    private final Histogram hotCardTask = new Histogram(3);
    private final Histogram hotMerchantTask = new Histogram(3);
    private HotKeys hotKeys;

    LatencyGroups(Workload workload, int outputPartitionCount, int taskCount) {
        this.workload = workload;
        this.taskCount = taskCount;
        this.outputPartitions = createHistograms(outputPartitionCount);
        this.tasks = createHistograms(taskCount);
        this.hotKeys = locateHotKeys(Identifiers.HOT_KEY);
    }

    /** Assumes that each task owns the keys of an equal range of murmur2 partitions. Thread-safe, unlike the rest. */
    Location locateKey(byte[] key, int outputPartition) {
        int partitionCount = workload.partitionCount();
        return new Location(
                workload.partitioner().computePartition(key, partitionCount),
                Partitioner.MURMUR2.computePartition(key, partitionCount) * taskCount / partitionCount,
                outputPartition);
    }

    void addLatency(long eventIndex, Location location, long latencyMicros) {
        int hotKey = workload.getHotKey(eventIndex);
        if (hotKey != hotKeys.key()) {
            hotKeys = locateHotKeys(hotKey);
        }
        outputPartitions[location.outputPartition()].recordValue(latencyMicros);
        tasks[location.task()].recordValue(latencyMicros);
        if (location.inputPartition() == hotKeys.card().inputPartition()) {
            hotCardPartition.recordValue(latencyMicros);
        }
        if (location.task() == hotKeys.card().task()) {
            hotCardTask.recordValue(latencyMicros);
        }
        if (location.task() == hotKeys.merchantTask()) {
            hotMerchantTask.recordValue(latencyMicros);
        }
    }

    Map<String, WatchReport.Percentiles> summarizeGroups() {
        Map<String, Histogram> groups = new LinkedHashMap<>();
        groups.put("hot_card_partition", hotCardPartition);
        groups.put("hot_card_task", hotCardTask);
        groups.put("hot_merchant_task", hotMerchantTask);
        for (int task = 0; task < tasks.length; task++) {
            groups.put("task_" + task, tasks[task]);
        }
        for (int partition = 0; partition < outputPartitions.length; partition++) {
            groups.put("output_partition_" + partition, outputPartitions[partition]);
        }
        return LatencyHistograms.summarizeHistograms(groups);
    }

    private HotKeys locateHotKeys(int key) {
        Location card = locateKey(Utf8.encodeText(Identifiers.formatCardId(key)), 0);
        Location merchant = locateKey(Utf8.encodeText(Identifiers.formatMerchantId(key)), 0);
        return new HotKeys(key, card, merchant.task());
    }

    private static Histogram[] createHistograms(int count) {
        return Stream.generate(() -> new Histogram(3)).limit(count).toArray(Histogram[]::new);
    }
}
