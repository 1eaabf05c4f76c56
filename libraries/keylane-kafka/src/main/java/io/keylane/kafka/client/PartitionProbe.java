package io.keylane.kafka.client;

import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;

/** Asks one broker whether it knows a partition. Unlike metadata, the answer to {@code ListOffsets} has a constant size. */
final class PartitionProbe {
    enum Result {
        PENDING,
        FAILED,
        ABSENT,
        FOUND
    }

    private final String topic;
    private final BrokerCall call;

    PartitionProbe(BrokerClient client, Node node, TopicPartition partition) {
        topic = partition.topic();
        var query = new ListOffsetsPartition()
                .setPartitionIndex(partition.partition())
                .setTimestamp(ListOffsetsRequest.LATEST_TIMESTAMP);
        call = client.startCall(
                node,
                ListOffsetsRequest.Builder.forConsumer(true, IsolationLevel.READ_UNCOMMITTED)
                        .setTargetTimes(ListOffsetsRequest.toListOffsetsTopics(Map.of(partition, query))));
    }

    boolean isDone() {
        return call.isDone();
    }

    Result getResult() {
        ListOffsetsResponse response = call.getResponse(ListOffsetsResponse.class);
        if (response == null) {
            return call.isDone() ? Result.FAILED : Result.PENDING;
        }
        return switch (Errors.forCode(
                response.topics().get(0).partitions().get(0).errorCode())) {
            case UNKNOWN_TOPIC_OR_PARTITION -> Result.ABSENT;
            case NONE, NOT_LEADER_OR_FOLLOWER, OFFSET_NOT_AVAILABLE, KAFKA_STORAGE_ERROR -> Result.FOUND;
            case TOPIC_AUTHORIZATION_FAILED -> throw new TopicAuthorizationException(Set.of(topic));
            default -> Result.FAILED;
        };
    }
}
