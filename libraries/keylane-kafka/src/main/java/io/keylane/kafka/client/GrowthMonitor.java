package io.keylane.kafka.client;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Releases fetched records to their readers, each with a {@link TopicGrowth} that is new enough. Fetching continues meanwhile.
 *
 * <ul>
 *   <li>For records of partition 0, the partition count was read after they arrived. A partition beyond that count was therefore created
 *       after they were written.
 *   <li>While added partitions have no known record, they were found empty after the records arrived.
 * </ul>
 *
 * <p>Thread ownership: the consumer's thread. No method blocks.
 */
final class GrowthMonitor {
    private record HeldRecords(FetchedRecords records, FetchTarget target) {
        boolean needsPartitionCount() {
            return records.getPartition().partition() == 0;
        }
    }

    private record Check(
            List<HeldRecords> held,
            @Nullable PartitionCountCheck count,
            Set<TopicPartition> partitions,
            OffsetQuery firstRecords) {}

    private static final OffsetQuery.Target FIRST_RECORD = new OffsetQuery.Target(0, IsolationLevel.READ_UNCOMMITTED);

    private final BrokerClient client;
    private final String topic;
    private final List<HeldRecords> unchecked = new ArrayList<>();
    private @Nullable Check check;
    private long retryMillis = Long.MIN_VALUE;
    private TopicGrowth growth = new TopicGrowth(0, Map.of());

    GrowthMonitor(BrokerClient client, String topic) {
        this.client = client;
        this.topic = topic;
    }

    void observePartitionCount(int partitionCount) {
        if (partitionCount > growth.partitionCount()) {
            growth = new TopicGrowth(partitionCount, growth.firstTimestamps());
        }
    }

    void addRecords(FetchedRecords records, FetchTarget target) {
        var held = new HeldRecords(records, target);
        if (held.needsPartitionCount() || !listEmptyPartitions(target).isEmpty()) {
            unchecked.add(held);
        } else {
            target.releaseRecords(records, growth);
        }
    }

    /** Reads responses and starts calls. */
    void pollCheck(long nowMillis) {
        Check running = check;
        if (running != null && pollCompletion(running, nowMillis)) {
            check = null;
            if (!tryReleaseRecords(running)) {
                unchecked.addAll(running.held);
                retryMillis = nowMillis + client.computeBackoffMillis(1);
            }
        }
        if (check == null && !unchecked.isEmpty() && nowMillis >= retryMillis) {
            Set<TopicPartition> partitions = listEmptyPartitions(unchecked);
            check = new Check(
                    List.copyOf(unchecked),
                    unchecked.stream().anyMatch(HeldRecords::needsPartitionCount)
                            ? new PartitionCountCheck(client, topic)
                            : null,
                    partitions,
                    new OffsetQuery(
                            client, client.getView(), partitions, FIRST_RECORD, BrokerClient::toSecondConnection));
            unchecked.clear();
            pollCompletion(check, nowMillis);
        }
    }

    private static boolean pollCompletion(Check running, long nowMillis) {
        return (running.count == null || running.count.pollCompletion(nowMillis))
                && running.firstRecords.pollCompletion();
    }

    private boolean tryReleaseRecords(Check completed) {
        if (completed.count != null) {
            if (completed.count.getPartitionCount() == 0) {
                return false;
            }
            observePartitionCount(completed.count.getPartitionCount());
        }
        if (completed.firstRecords.getOffsets().size() < completed.partitions.size()) {
            return false;
        }
        if (!completed.firstRecords.getTimestamps().isEmpty()) {
            Map<Integer, Long> timestamps = new HashMap<>(growth.firstTimestamps());
            completed
                    .firstRecords
                    .getTimestamps()
                    .forEach((partition, timestamp) -> timestamps.put(partition.partition(), timestamp));
            growth = new TopicGrowth(growth.partitionCount(), timestamps);
        }
        if (!completed.partitions.containsAll(listEmptyPartitions(completed.held))) {
            return false;
        }
        completed.held.forEach(held -> held.target.releaseRecords(held.records, growth));
        completed.held.forEach(held -> held.target.flushRecords());
        return true;
    }

    private Set<TopicPartition> listEmptyPartitions(List<HeldRecords> held) {
        return held.stream()
                .flatMap(records -> listEmptyPartitions(records.target).stream())
                .collect(Collectors.toSet());
    }

    /** Returns the partitions of the additions that have no known record. */
    private List<TopicPartition> listEmptyPartitions(FetchTarget target) {
        List<TopicPartition> partitions = new ArrayList<>();
        for (List<Integer> addition : growth.listAdditions(target.getPartitionCounts())) {
            if (growth.findFirstTimestamp(addition) == null) {
                addition.forEach(partition -> partitions.add(new TopicPartition(topic, partition)));
            }
        }
        return partitions;
    }
}
