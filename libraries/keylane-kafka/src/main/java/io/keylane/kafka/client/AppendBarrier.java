package io.keylane.kafka.client;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.message.DescribeProducersRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeProducersRequest;
import org.apache.kafka.common.requests.DescribeProducersResponse;

/**
 * Waits for the appends that the leaders of some partitions have begun. A leader assigns a batch's time and writes it under the lock of
 * its log. {@code ListOffsets} does not take that lock, but {@code DescribeProducers} does ({@code UnifiedLog.activeProducers}).
 *
 * <p>Thread ownership: the consumer's thread. No method blocks.
 */
final class AppendBarrier {
    private final BrokerClient client;
    private final ClusterView view;
    private final Map<BrokerCall, Node> leadersByCall = new HashMap<>();
    private final Set<Integer> passedPartitions = new HashSet<>();

    AppendBarrier(BrokerClient client, String topic, Collection<Integer> partitions) {
        this.client = client;
        view = client.getView();
        Map<Node, List<Integer>> partitionsByLeader = new HashMap<>();
        for (int partition : partitions) {
            Node leader = view.findLeader(new TopicPartition(topic, partition));
            if (leader != null && view.isResponsive(leader.id())) {
                partitionsByLeader
                        .computeIfAbsent(leader, unused -> new ArrayList<>())
                        .add(partition);
            }
        }
        partitionsByLeader.forEach((leader, indexes) -> {
            var request = new DescribeProducersRequest.Builder(new DescribeProducersRequestData());
            request.addTopic(topic).setPartitionIndexes(indexes);
            leadersByCall.put(client.startCall(BrokerClient.toSecondConnection(leader), request), leader);
        });
    }

    /** Returns the view whose leaders were asked. Any replica answers, so the end offsets must come from these leaders and epochs. */
    ClusterView getView() {
        return view;
    }

    /** Reads the responses so far, and returns whether the result is final. */
    boolean pollCompletion() {
        leadersByCall.entrySet().removeIf(entry -> tryReadResponse(entry.getKey(), entry.getValue()));
        return leadersByCall.isEmpty();
    }

    boolean hasPassed(int partition) {
        return passedPartitions.contains(partition);
    }

    private boolean tryReadResponse(BrokerCall call, Node leader) {
        if (!call.isDone()) {
            return !client.getView().isResponsive(leader.id());
        }
        DescribeProducersResponse response = call.getResponse(DescribeProducersResponse.class);
        if (response != null) {
            response.data().topics().forEach(topic -> topic.partitions().forEach(result -> {
                if (result.errorCode() == Errors.NONE.code()) {
                    passedPartitions.add(result.partitionIndex());
                } else if (result.errorCode() == Errors.TOPIC_AUTHORIZATION_FAILED.code()) {
                    throw new TopicAuthorizationException(Set.of(topic.name()));
                } else {
                    client.requestMetadata();
                }
            }));
        }
        return true;
    }
}
