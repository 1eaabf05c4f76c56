package io.keylane.kafka.client;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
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
    /** Bounds the input that a paused reader keeps unchecked. */
    private static final long MAX_DEFERRAL_MILLIS = 200;

    /** Each partition may have its own worker, and all workers ask one controller. This keeps it below 4,000 checks per second. */
    private static final int PARTITIONS_PER_INTERVAL_MILLI = 4;

    private static final long MAX_INTERVAL_MILLIS = 50;

    /** {@code release} receives the partition count. */
    private record HeldRecords(IntConsumer release, FetchTarget target, BooleanSupplier isDeferred) {}

    private record Check(List<HeldRecords> held, int partitionCount, PartitionCountCheck query) {}

    private final BrokerClient client;
    private final String topic;
    private final List<HeldRecords> unchecked = new ArrayList<>();
    private final PartitionCountCheck.History history = new PartitionCountCheck.History();
    private @Nullable Check check;
    private long nextCheckMillis = Long.MIN_VALUE;
    private long deferralEndMillis = Long.MIN_VALUE;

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
        if (unchecked.isEmpty()) {
            deferralEndMillis = BrokerClient.getMonotonicMillis() + MAX_DEFERRAL_MILLIS;
        }
        unchecked.add(new HeldRecords(
                checkedCount -> target.releaseRecords(records, checkedCount),
                target,
                records.getReleaseState()::isCheckDeferred));
    }

    /** Passes a partition count that is checked after this call to {@code listener}. */
    void requestCheck(IntConsumer listener, FetchTarget target) {
        unchecked.add(new HeldRecords(listener, target, () -> false));
    }

    /** Reads responses and starts calls. Returns the time until it must be called again without a response. */
    long pollCheck(long nowMillis) {
        Check running = check;
        if (running != null && running.query.pollCompletion(nowMillis)) {
            check = null;
            completeCheck(running);
        }
        if (check == null && !unchecked.isEmpty()) {
            boolean isDeferred = unchecked.stream().allMatch(held -> held.isDeferred.getAsBoolean());
            long startMillis = Math.max(nextCheckMillis, isDeferred ? deferralEndMillis : nowMillis);
            if (startMillis > nowMillis) {
                return startMillis - nowMillis;
            }
            nextCheckMillis = nowMillis + Math.min(MAX_INTERVAL_MILLIS, partitionCount / PARTITIONS_PER_INTERVAL_MILLI);
            var query = new PartitionCountCheck(client, new TopicPartition(topic, partitionCount), history, nowMillis);
            check = new Check(List.copyOf(unchecked), partitionCount, query);
            unchecked.clear();
            query.pollCompletion(nowMillis);
        }
        return check == null ? Long.MAX_VALUE : check.query.getDelayMillis(nowMillis);
    }

    private void completeCheck(Check completed) {
        if (completed.query.isPartitionFound()) {
            unchecked.addAll(completed.held);
            deferralEndMillis = Long.MIN_VALUE;
            observePartitionCount(completed.partitionCount + 1);
            client.requestMetadata();
        } else {
            completed.held.forEach(held -> held.release.accept(completed.partitionCount));
            completed.held.forEach(held -> held.target.flushRecords());
        }
    }
}
