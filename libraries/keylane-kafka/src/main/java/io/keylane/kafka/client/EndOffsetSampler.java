package io.keylane.kafka.client;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Samples the confirmed log end offsets of all partitions of a topic. They include open transactions, and records that only a leader has
 * acknowledged. A sample begins after the previous one has ended.
 *
 * <p>Thread ownership: the consumer's thread. No method blocks.
 */
public final class EndOffsetSampler {
    /** Receives the samples on the consumer's thread. */
    public interface Listener {
        /** Returns the time between the end of a sample and the start of the next. */
        long getSampleIntervalMillis();

        /** {@code endOffsets}, by partition, covers all records that were acknowledged before the monotonic {@code startMillis}. */
        void addSample(long startMillis, long[] endOffsets);
    }

    private static final long MISSING_OFFSET = -1;

    private final BrokerClient client;
    private final String topic;
    private final MinInSyncLookup minInSync;
    private final Listener listener;
    private final long[] endOffsets;
    private @Nullable OffsetQuery query;
    private long startMillis;
    private long nextQueryMillis;

    EndOffsetSampler(
            BrokerClient client, String topic, int partitionCount, MinInSyncLookup minInSync, Listener listener) {
        this.minInSync = minInSync;
        this.client = client;
        this.topic = topic;
        this.listener = listener;
        endOffsets = new long[partitionCount];
        beginSample(BrokerClient.getMonotonicMillis());
    }

    /** Reads responses and starts calls, at least {@code minIntervalMillis} apart. Returns the time until it must be called again without a response. */
    long pollSample(long nowMillis, long minIntervalMillis) {
        OffsetQuery running = query;
        if (running != null && running.pollCompletion()) {
            query = null;
            running.getOffsets().forEach((partition, offset) -> endOffsets[partition.partition()] = offset);
            if (listMissingPartitions().isEmpty()) {
                listener.addSample(startMillis, endOffsets.clone());
                beginSample(nowMillis);
            }
            nextQueryMillis = nowMillis + Math.max(minIntervalMillis, listener.getSampleIntervalMillis());
        }
        if (query == null && nowMillis >= nextQueryMillis) {
            query = new OffsetQuery(
                            client,
                            client.getView(),
                            listMissingPartitions(),
                            OffsetQuery.Target.LOG_END,
                            BrokerClient::toSecondConnection)
                    .requireConfirmation(minInSync);
        }
        return query == null ? nextQueryMillis - nowMillis : Long.MAX_VALUE;
    }

    private void beginSample(long nowMillis) {
        Arrays.fill(endOffsets, MISSING_OFFSET);
        startMillis = nowMillis;
        nextQueryMillis = nowMillis;
    }

    private List<TopicPartition> listMissingPartitions() {
        return IntStream.range(0, endOffsets.length)
                .filter(partition -> endOffsets[partition] == MISSING_OFFSET)
                .mapToObj(partition -> new TopicPartition(topic, partition))
                .toList();
    }
}
