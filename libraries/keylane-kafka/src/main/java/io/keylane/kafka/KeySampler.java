package io.keylane.kafka;

import io.keylane.api.connector.ConnectorException;
import io.keylane.kafka.client.BrokerClient;
import io.keylane.kafka.client.LogScanner;
import io.keylane.kafka.client.OffsetQuery;
import io.keylane.kafka.client.RetryLoop;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;

/** Samples the keys of one topic, within one deadline. Methods block, and throw a {@link ConnectorException} if they fail. */
final class KeySampler {
    private static final int FETCH_BYTES = 64 << 10;

    /** Bounds the delay of a worker's start. */
    private static final long TIMEOUT_MILLIS = 30_000;

    final List<Long> oldestOffsets;

    private final SharedClients clients;
    private final String topic;
    private final int partitionCount;
    private final long deadlineMillis = BrokerClient.getMonotonicMillis() + TIMEOUT_MILLIS;

    KeySampler(SharedClients clients, String topic, int partitionCount) {
        this.clients = clients;
        this.topic = topic;
        this.partitionCount = partitionCount;
        oldestOffsets = listOffsets(OffsetQuery.Target.LOG_START);
    }

    /** Samples each partition that has an element in {@code endOffsets}. */
    List<KeySample> samplePartitions(
            IntToLongFunction getStartOffset, List<Long> endOffsets, IntFunction<KeySample.Limits> getLimits) {
        List<KeySample> samples = IntStream.range(0, endOffsets.size())
                .mapToObj(partition -> new KeySample(
                        partition,
                        Math.max(oldestOffsets.get(partition), getStartOffset.applyAsLong(partition)),
                        getLimits.apply(partition)))
                .toList();
        var scanner = new LogScanner(FETCH_BYTES);
        samples.forEach(sample -> scanner.addRange(
                new TopicPartition(topic, sample.partition),
                sample.startOffset,
                endOffsets.get(sample.partition),
                batch -> sample.addBatch(batch, endOffsets.get(sample.partition))));
        while (runRequests(scanner::advanceRanges)) {
            if (BrokerClient.getMonotonicMillis() > deadlineMillis) {
                throw new ConnectorException(
                        "Cannot sample the keys of topic '%s' within %d ms".formatted(topic, TIMEOUT_MILLIS));
            }
        }
        return samples;
    }

    List<Long> listEndOffsets() {
        return listOffsets(OffsetQuery.Target.HIGH_WATERMARK);
    }

    private List<Long> listOffsets(OffsetQuery.Target target) {
        return runRequests(retries -> TopicOffsets.listOffsets(retries, topic, partitionCount, target));
    }

    private <T> T runRequests(Function<RetryLoop, T> requests) {
        return clients.runRequests("sample the keys of topic '%s'".formatted(topic), requests);
    }
}
