package io.keylane.kafka.client;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;

/**
 * Asks for a topic's partition count without blocking. It needs the answers of two brokers, if there are two, because one that has lost its
 * controller knows no new partition.
 */
final class PartitionCountCheck {
    private static final int REQUIRED_RESPONSE_COUNT = 2;

    /** After this time without enough responses, one more broker is asked. */
    private static final long HEDGE_DELAY_MILLIS = 50;

    private final BrokerClient client;
    private final String topic;
    private final ArrayDeque<Node> unaskedNodes;
    private final List<BrokerCall> calls = new ArrayList<>();
    private long lastCallMillis;
    private int responseCount;
    private int partitionCount;

    PartitionCountCheck(BrokerClient client, String topic) {
        this.client = client;
        this.topic = topic;
        unaskedNodes = new ArrayDeque<>(client.getView().responsiveBrokers());
    }

    /** Starts calls and reads responses. Returns whether the result is final. */
    boolean pollCompletion(long nowMillis) {
        calls.removeIf(this::tryReadResponse);
        while (responseCount < REQUIRED_RESPONSE_COUNT
                && !unaskedNodes.isEmpty()
                && (responseCount + calls.size() < REQUIRED_RESPONSE_COUNT
                        || nowMillis - lastCallMillis > HEDGE_DELAY_MILLIS)) {
            lastCallMillis = nowMillis;
            calls.add(client.startCall(
                    BrokerClient.toSecondConnection(unaskedNodes.remove()),
                    new MetadataRequest.Builder(List.of(topic), false)));
        }
        return responseCount >= REQUIRED_RESPONSE_COUNT || calls.isEmpty();
    }

    /** Returns 0 if no broker has described the topic. */
    int getPartitionCount() {
        return partitionCount;
    }

    private boolean tryReadResponse(BrokerCall call) {
        MetadataResponse response = call.getResponse(MetadataResponse.class);
        if (response != null) {
            responseCount++;
            response.data()
                    .topics()
                    .forEach(description -> partitionCount =
                            Math.max(partitionCount, description.partitions().size()));
        }
        return call.isDone();
    }
}
