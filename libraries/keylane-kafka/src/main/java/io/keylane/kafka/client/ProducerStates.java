package io.keylane.kafka.client;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import org.apache.kafka.common.Cluster;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.DescribeProducersRequestData;
import org.apache.kafka.common.message.DescribeProducersResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeProducersRequest;
import org.apache.kafka.common.requests.DescribeProducersResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.jspecify.annotations.Nullable;

/**
 * What one partition's leader knows about its producers. It covers all writes that were acknowledged before the lookup began,
 * and only replicated ones.
 *
 * @param endOffset follows all batches that the states reflect, and is at most the high watermark
 */
public record ProducerStates(long endOffset, List<DescribeProducersResponseData.ProducerState> states) {
    /** Returns null if the producer has written nothing, or its state has expired. */
    public DescribeProducersResponseData.@Nullable ProducerState findState(long producerId) {
        return states.stream()
                .filter(state -> state.producerId() == producerId)
                .findAny()
                .orElse(null);
    }

    /** Returns the producer epoch of the producer's transaction that has no marker, or -1. */
    public int findOpenEpoch(long producerId) {
        var state = findState(producerId);
        return state != null && state.currentTxnStartOffset() >= 0 ? state.producerEpoch() : -1;
    }

    /** Blocks until each partition has a confirmed leader. The number of requests depends only on the number of brokers. */
    public static Map<TopicPartition, ProducerStates> lookUpStates(
            RetryLoop retries, Collection<TopicPartition> partitions, ToIntFunction<String> getMinInSyncReplicas) {
        return retries.collectResults(
                partitions, remaining -> tryLookUpStates(retries, remaining, getMinInSyncReplicas));
    }

    /** Returns whether a readable topic other than {@code excludedTopic} has state of the producer. It asks each leader once, and ignores errors. */
    public static boolean isKnownInOtherTopic(RetryLoop retries, long producerId, String excludedTopic) {
        Cluster cluster = retries.callAnyBroker(MetadataRequest.Builder.allTopics(), MetadataResponse.class)
                .buildCluster();
        for (Node node : retries.getClient().getView().responsiveBrokers()) {
            var request = new DescribeProducersRequest.Builder(new DescribeProducersRequestData());
            cluster.partitionsForNode(node.id()).stream()
                    .filter(partition -> !partition.topic().equals(excludedTopic))
                    .collect(Collectors.groupingBy(
                            PartitionInfo::topic, Collectors.mapping(PartitionInfo::partition, Collectors.toList())))
                    .forEach((topic, indexes) -> request.addTopic(topic).setPartitionIndexes(indexes));
            var response = retries.callBroker(node, request, DescribeProducersResponse.class);
            if (response != null
                    && response.data().topics().stream()
                            .flatMap(topic -> topic.partitions().stream())
                            .flatMap(partition -> partition.activeProducers().stream())
                            .anyMatch(state -> state.producerId() == producerId)) {
                return true;
            }
        }
        return false;
    }

    /** Any replica answers {@code DescribeProducers}, so requests that check the leader epoch precede and follow it. */
    private static Map<TopicPartition, ProducerStates> tryLookUpStates(
            RetryLoop retries, Set<TopicPartition> partitions, ToIntFunction<String> getMinInSyncReplicas) {
        BrokerClient client = retries.getClient();
        ClusterView view = client.getView();
        Map<TopicPartition, Long> highWatermarks = new OffsetQuery(
                        client, view, partitions, OffsetQuery.Target.HIGH_WATERMARK, node -> node)
                .requireConfirmation(getMinInSyncReplicas)
                .awaitOffsets(retries);
        var states = describeProducers(retries, view, highWatermarks.keySet());
        Map<TopicPartition, Long> endOffsets =
                OffsetQuery.sampleOffsets(retries, view, states.keySet(), OffsetQuery.Target.LOG_END);
        Map<TopicPartition, ProducerStates> results = new HashMap<>();
        while (true) {
            List<TopicPartition> unreplicated = new ArrayList<>();
            highWatermarks.forEach((partition, highWatermark) -> {
                Long endOffset = endOffsets.get(partition);
                if (endOffset != null && highWatermark >= endOffset) {
                    results.put(
                            partition, new ProducerStates(endOffset, Objects.requireNonNull(states.get(partition))));
                } else if (endOffset != null
                        && Objects.equals(
                                view.findLeader(partition), client.getView().findLeader(partition))) {
                    unreplicated.add(partition);
                }
            });
            if (unreplicated.isEmpty()) {
                return results;
            }
            retries.waitBeforeRetry();
            highWatermarks = OffsetQuery.sampleOffsets(retries, view, unreplicated, OffsetQuery.Target.HIGH_WATERMARK);
        }
    }

    private static Map<TopicPartition, List<DescribeProducersResponseData.ProducerState>> describeProducers(
            RetryLoop retries, ClusterView view, Set<TopicPartition> partitions) {
        Map<Node, DescribeProducersRequest.Builder> requests = new HashMap<>();
        for (TopicPartition partition : partitions) {
            var request = requests.computeIfAbsent(
                    view.findLeader(partition),
                    unused -> new DescribeProducersRequest.Builder(new DescribeProducersRequestData()));
            var topic = request.data.topics().find(partition.topic());
            (topic == null ? request.addTopic(partition.topic()) : topic)
                    .partitionIndexes()
                    .add(partition.partition());
        }
        List<BrokerCall> calls = new ArrayList<>();
        requests.forEach((leader, request) -> calls.add(retries.getClient().startCall(leader, request)));
        Map<TopicPartition, List<DescribeProducersResponseData.ProducerState>> states = new HashMap<>();
        for (BrokerCall call : calls) {
            var response = retries.awaitResponse(call, DescribeProducersResponse.class, newView -> false);
            if (response != null) {
                response.data().topics().forEach(topic -> topic.partitions().forEach(result -> {
                    var partition = new TopicPartition(topic.name(), result.partitionIndex());
                    Errors error = Errors.forCode(result.errorCode());
                    if (error == Errors.NONE) {
                        states.put(partition, result.activeProducers());
                    } else {
                        retries.recordError(error, "partition %s: %s".formatted(partition, error.message()));
                    }
                }));
            }
        }
        return states;
    }
}
