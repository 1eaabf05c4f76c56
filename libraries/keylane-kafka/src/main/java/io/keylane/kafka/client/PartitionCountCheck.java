package io.keylane.kafka.client;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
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

/**
 * Asks whether the partition after the last known one exists, without blocking. Any broker tells that in its answer to {@code ListOffsets},
 * whose size, unlike that of metadata, is independent of the partition count. It needs the answers of two brokers, if there are two,
 * because one that has lost its controller knows no new partition.
 */
final class PartitionCountCheck {
    /** Brokers learn of a partition at different times, and a producer may have asked the first. */
    private static final int PREFERRED_RESPONSE_COUNT = 3;

    private static final int REQUIRED_RESPONSE_COUNT = 2;

    /** After this time, the required responses suffice. Without them, one more broker is asked. */
    private static final long HEDGE_DELAY_MILLIS = 50;

    private final BrokerClient client;
    private final TopicPartition partition;
    private final ArrayDeque<Node> unaskedNodes;
    private final List<BrokerCall> calls = new ArrayList<>();
    private long lastCallMillis;
    private int responseCount;
    private boolean isPartitionFound;

    PartitionCountCheck(BrokerClient client, TopicPartition partition) {
        this.client = client;
        this.partition = partition;
        unaskedNodes = new ArrayDeque<>(client.getView().responsiveBrokers());
    }

    /** Starts calls and reads responses. Returns whether the result is final. */
    boolean pollCompletion(long nowMillis) {
        calls.removeIf(this::tryReadResponse);
        if (isPartitionFound || (responseCount >= REQUIRED_RESPONSE_COUNT && isHedgeDue(nowMillis))) {
            return true;
        }
        while (!unaskedNodes.isEmpty()
                && (responseCount + calls.size() < PREFERRED_RESPONSE_COUNT || isHedgeDue(nowMillis))) {
            lastCallMillis = nowMillis;
            calls.add(client.startCall(BrokerClient.toSecondConnection(unaskedNodes.remove()), createRequest()));
        }
        return calls.isEmpty();
    }

    boolean isPartitionFound() {
        return isPartitionFound;
    }

    /** Returns false also if no broker has answered. */
    boolean isPartitionAbsent() {
        return responseCount > 0 && !isPartitionFound;
    }

    private boolean isHedgeDue(long nowMillis) {
        return nowMillis - lastCallMillis > HEDGE_DELAY_MILLIS;
    }

    private ListOffsetsRequest.Builder createRequest() {
        var query = new ListOffsetsPartition()
                .setPartitionIndex(partition.partition())
                .setTimestamp(ListOffsetsRequest.LATEST_TIMESTAMP);
        return ListOffsetsRequest.Builder.forConsumer(true, IsolationLevel.READ_UNCOMMITTED)
                .setTargetTimes(ListOffsetsRequest.toListOffsetsTopics(Map.of(partition, query)));
    }

    private boolean tryReadResponse(BrokerCall call) {
        ListOffsetsResponse response = call.getResponse(ListOffsetsResponse.class);
        if (response != null) {
            switch (Errors.forCode(response.topics().get(0).partitions().get(0).errorCode())) {
                case UNKNOWN_TOPIC_OR_PARTITION -> responseCount++;
                case NONE, NOT_LEADER_OR_FOLLOWER, OFFSET_NOT_AVAILABLE, KAFKA_STORAGE_ERROR -> isPartitionFound = true;
                case TOPIC_AUTHORIZATION_FAILED -> throw new TopicAuthorizationException(Set.of(partition.topic()));
                default -> {}
            }
        }
        return call.isDone();
    }
}
