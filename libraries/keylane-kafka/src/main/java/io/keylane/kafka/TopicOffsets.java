package io.keylane.kafka;

import io.keylane.kafka.client.OffsetQuery;
import io.keylane.kafka.client.RetryLoop;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;

/** Queries one offset in each of a topic's first partitions. */
final class TopicOffsets {
    private TopicOffsets() {}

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
