package io.keylane.kafka.client;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Releases fetched records to their readers, each with a partition count that was checked after they had arrived. A partition beyond
 * that count was therefore created after they were written. Fetching continues meanwhile.
 *
 * <p>Thread ownership: the consumer's thread. No method blocks.
 */
final class GrowthMonitor {
    /** {@code release} receives the partition count. */
    private record HeldRecords(IntConsumer release, FetchTarget target) {}

    private record Check(List<HeldRecords> held, int partitionCount, PartitionCountCheck query) {}

    private final BrokerClient client;
    private final String topic;
    private final List<HeldRecords> unchecked = new ArrayList<>();
    private final Map<Integer, BrokerCall> lastCallsByBrokerId = new HashMap<>();
    private @Nullable Check check;

    /** A lower bound. */
    private int partitionCount;

    GrowthMonitor(BrokerClient client, String topic) {
        this.client = client;
        this.topic = topic;
    }

    int getPartitionCount() {
        return partitionCount;
    }

    void observePartitionCount(int observedCount) {
        partitionCount = Math.max(partitionCount, observedCount);
    }

    void addRecords(FetchedRecords records, FetchTarget target) {
        requestCheck(checkedCount -> target.releaseRecords(records, checkedCount), target);
    }

    /** Passes a partition count that is checked after this call to {@code listener}. */
    void requestCheck(IntConsumer listener, FetchTarget target) {
        unchecked.add(new HeldRecords(listener, target));
    }

    /** Reads responses and starts calls. */
    void pollCheck(long nowMillis) {
        Check running = check;
        if (running != null && running.query.pollCompletion(nowMillis)) {
            check = null;
            completeCheck(running);
        }
        if (check == null && !unchecked.isEmpty()) {
            var query = new PartitionCountCheck(
                    client, new TopicPartition(topic, partitionCount), lastCallsByBrokerId, nowMillis);
            check = new Check(List.copyOf(unchecked), partitionCount, query);
            unchecked.clear();
            query.pollCompletion(nowMillis);
        }
    }

    private void completeCheck(Check completed) {
        if (completed.query.isPartitionFound()) {
            unchecked.addAll(completed.held);
            observePartitionCount(completed.partitionCount + 1);
            client.requestMetadata();
        } else {
            completed.held.forEach(held -> held.release.accept(completed.partitionCount));
            completed.held.forEach(held -> held.target.flushRecords());
        }
    }
}
