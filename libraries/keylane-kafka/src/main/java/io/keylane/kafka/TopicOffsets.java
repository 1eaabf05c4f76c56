package io.keylane.kafka;

import io.keylane.kafka.client.OffsetQuery;
import io.keylane.kafka.client.RetryLoop;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;

/** Queries one offset in each of a topic's first partitions. */
final class TopicOffsets {
    private TopicOffsets() {}

    /** Returns the high watermarks once they cover all acknowledged records: with {@code acks=1}, followers may still lack some. */
    static List<Long> awaitReplicatedOffsets(RetryLoop retries, String topic, int partitionCount) {
        List<Long> logEnds = listOffsets(retries, topic, partitionCount, OffsetQuery.Target.LOG_END);
        for (; ; retries.waitBeforeRetry()) {
            List<Long> offsets = listOffsets(retries, topic, partitionCount, OffsetQuery.Target.HIGH_WATERMARK);
            if (IntStream.range(0, partitionCount)
                    .allMatch(partition -> offsets.get(partition) >= logEnds.get(partition))) {
                return offsets;
            }
            retries.recordError(
                    Errors.NOT_ENOUGH_REPLICAS,
                    "an in-sync replica lacks the last records of topic '%s'".formatted(topic));
        }
    }

    /** Returns the offsets by partition. It blocks. */
    static List<Long> listOffsets(RetryLoop retries, String topic, int partitionCount, OffsetQuery.Target target) {
        retries.getClient().watchTopic(topic);
        List<TopicPartition> partitions = IntStream.range(0, partitionCount)
                .mapToObj(partition -> new TopicPartition(topic, partition))
                .toList();
        Map<TopicPartition, Long> offsets = OffsetQuery.listOffsets(retries, partitions, target);
        return partitions.stream()
                .map(partition -> Objects.requireNonNull(offsets.get(partition)))
                .toList();
    }
}
