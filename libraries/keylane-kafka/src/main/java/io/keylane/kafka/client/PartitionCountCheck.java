package io.keylane.kafka.client;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeQuorumResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;

/**
 * Asks whether the partition after the last known one exists, without blocking. Any broker tells that in its answer to {@code ListOffsets},
 * whose size, unlike that of metadata, is independent of the partition count.
 *
 * <p>A broker that has lost its controller knows no new partition. So the check needs the answers of all brokers that are not fenced, or a
 * later one of a broker that the active controller reports to have its whole metadata log.
 */
final class PartitionCountCheck {
    /** After this time, a missing answer makes the check ask the controller. Failed calls are repeated at this interval. */
    private static final long HEDGE_DELAY_MILLIS = 50;

    /** This many answers suffice if the controller refuses its report. */
    private static final int FALLBACK_RESPONSE_COUNT = 2;

    private final BrokerClient client;
    private final TopicPartition partition;
    private final Map<Integer, BrokerCall> callsByBrokerId = new HashMap<>();
    private final Map<Integer, BrokerCall> quorumCallsByBrokerId = new HashMap<>();

    /** Shared with earlier checks, whose calls would otherwise accumulate at a slow broker. */
    private final Map<Integer, BrokerCall> lastCallsByBrokerId;

    /** The brokers that lack the partition, in the order of their answers. */
    private final Set<Integer> answeredIds = new LinkedHashSet<>();

    /** Those of {@code answeredIds} that are asked again after the controller's report. */
    private final Set<Integer> currentIds = new HashSet<>();

    private long nextCallMillis = Long.MIN_VALUE;
    private long nextQuorumMillis;
    private boolean isQuorumRefused;
    private boolean hasCurrentAnswer;
    private boolean isPartitionFound;

    PartitionCountCheck(
            BrokerClient client,
            TopicPartition partition,
            Map<Integer, BrokerCall> lastCallsByBrokerId,
            long nowMillis) {
        this.lastCallsByBrokerId = lastCallsByBrokerId;
        this.client = client;
        this.partition = partition;
        ClusterView view = client.getView();
        boolean hasSilentBroker =
                view.responsiveBrokers().size() < view.brokers().size();
        nextQuorumMillis = nowMillis + (hasSilentBroker ? 0 : HEDGE_DELAY_MILLIS);
    }

    /** Starts calls and reads responses. Returns whether the result is final. */
    boolean pollCompletion(long nowMillis) {
        callsByBrokerId.entrySet().removeIf(entry -> tryReadResponse(entry.getKey(), entry.getValue()));
        quorumCallsByBrokerId.values().removeIf(this::tryReadQuorum);
        ClusterView view = client.getView();
        if (isPartitionFound || hasCurrentAnswer || hasEnoughAnswers(view)) {
            quorumCallsByBrokerId.values().forEach(call -> client.abandonCalls(call.getNode()));
            return true;
        }
        if (nowMillis >= nextCallMillis) {
            nextCallMillis = nowMillis + HEDGE_DELAY_MILLIS;
            for (Node node : view.responsiveBrokers()) {
                if (!answeredIds.contains(node.id()) || currentIds.contains(node.id())) {
                    startCall(node);
                }
            }
        }
        if (nowMillis >= nextQuorumMillis && !isQuorumRefused) {
            startQuorumCall(view, nowMillis);
        }
        return false;
    }

    boolean isPartitionFound() {
        return isPartitionFound;
    }

    private void startCall(Node node) {
        BrokerCall lastCall = lastCallsByBrokerId.get(node.id());
        if (lastCall == null || lastCall.isDone()) {
            BrokerCall call = client.startCall(BrokerClient.toSecondConnection(node), createRequest());
            callsByBrokerId.put(node.id(), call);
            lastCallsByBrokerId.put(node.id(), call);
        }
    }

    private boolean hasEnoughAnswers(ClusterView view) {
        int fallbackCount =
                Math.min(FALLBACK_RESPONSE_COUNT, view.responsiveBrokers().size());
        return !answeredIds.isEmpty()
                && (answeredIds.containsAll(view.brokers().keySet())
                        || (isQuorumRefused && answeredIds.size() >= fallbackCount));
    }

    private void startQuorumCall(ClusterView view, long nowMillis) {
        for (int brokerId : answeredIds) {
            Node node = view.brokers().get(brokerId);
            if (node != null && !quorumCallsByBrokerId.containsKey(brokerId)) {
                nextQuorumMillis = nowMillis + HEDGE_DELAY_MILLIS;
                quorumCallsByBrokerId.put(
                        brokerId,
                        client.startCall(BrokerClient.toForwardingConnection(node), MetadataQuorum.createRequest()));
                return;
            }
        }
    }

    /** The controller itself refuses a client without Describe on the cluster, so that too shows a broker that has not lost it. */
    private boolean tryReadQuorum(BrokerCall call) {
        try {
            DescribeQuorumResponse response = call.getResponse(DescribeQuorumResponse.class);
            if (response != null) {
                isQuorumRefused |= response.errorCounts().containsKey(Errors.CLUSTER_AUTHORIZATION_FAILED);
                Set<Integer> reportedIds = MetadataQuorum.findCurrentBrokerIds(response.data());
                if (currentIds.addAll(
                        answeredIds.stream().filter(reportedIds::contains).toList())) {
                    nextCallMillis = Long.MIN_VALUE;
                }
            }
        } catch (UnsupportedVersionException exception) {
            // A cluster with ZooKeeper has no quorum.
            isQuorumRefused = true;
        }
        return call.isDone();
    }

    private ListOffsetsRequest.Builder createRequest() {
        var query = new ListOffsetsPartition()
                .setPartitionIndex(partition.partition())
                .setTimestamp(ListOffsetsRequest.LATEST_TIMESTAMP);
        return ListOffsetsRequest.Builder.forConsumer(true, IsolationLevel.READ_UNCOMMITTED)
                .setTargetTimes(ListOffsetsRequest.toListOffsetsTopics(Map.of(partition, query)));
    }

    private boolean tryReadResponse(int brokerId, BrokerCall call) {
        ListOffsetsResponse response = call.getResponse(ListOffsetsResponse.class);
        if (response != null) {
            switch (Errors.forCode(response.topics().get(0).partitions().get(0).errorCode())) {
                case UNKNOWN_TOPIC_OR_PARTITION -> {
                    answeredIds.add(brokerId);
                    hasCurrentAnswer |= currentIds.contains(brokerId);
                }
                case NONE, NOT_LEADER_OR_FOLLOWER, OFFSET_NOT_AVAILABLE, KAFKA_STORAGE_ERROR -> isPartitionFound = true;
                case TOPIC_AUTHORIZATION_FAILED -> throw new TopicAuthorizationException(Set.of(partition.topic()));
                default -> {}
            }
        }
        return call.isDone();
    }
}
