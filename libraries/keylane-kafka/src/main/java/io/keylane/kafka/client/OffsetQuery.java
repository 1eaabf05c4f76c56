package io.keylane.kafka.client;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.ToIntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeQuorumResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.jspecify.annotations.Nullable;

/**
 * One round of {@code ListOffsets} requests, each of which a broker answers only in the expected leader epoch.
 *
 * <p>A former leader that has lost its controller still answers in its old epoch. An offset is therefore <b>confirmed</b>
 * only if followers are in that epoch too: so many that no later leader can have had {@code min.insync.replicas} or, if that is 1, all in-sync
 * ones, from which the controller elects. A confirmed offset covers all writes that were acknowledged before the query began.
 *
 * <p>If too few replicas run for the first rule, as two of four do, the in-sync ones suffice once the active controller reports that they have
 * its whole metadata log.
 */
public final class OffsetQuery {
    /** Which offset a leader returns. A null {@code isolationLevel} includes records above the high watermark. */
    public record Target(long timestamp, @Nullable IsolationLevel isolationLevel) {
        public static final Target LOG_START =
                new Target(ListOffsetsRequest.EARLIEST_TIMESTAMP, IsolationLevel.READ_UNCOMMITTED);
        public static final Target LAST_STABLE =
                new Target(ListOffsetsRequest.LATEST_TIMESTAMP, IsolationLevel.READ_COMMITTED);
        public static final Target HIGH_WATERMARK =
                new Target(ListOffsetsRequest.LATEST_TIMESTAMP, IsolationLevel.READ_UNCOMMITTED);
        public static final Target LOG_END = new Target(ListOffsetsRequest.LATEST_TIMESTAMP, null);
    }

    private record Call(BrokerCall call, int brokerId, boolean isToLeader) {}

    private final BrokerClient client;
    private final ClusterView view;
    private final UnaryOperator<Node> selectConnection;
    private final Map<TopicPartition, ClusterView.Partition> partitions = new HashMap<>();
    private final List<Call> calls = new ArrayList<>();
    private final Map<TopicPartition, Long> offsets = new HashMap<>();
    private final Map<TopicPartition, Errors> leaderErrors = new HashMap<>();
    private final Map<TopicPartition, Map<Integer, Long>> offsetsByReplica = new HashMap<>();

    /** Null unless confirmation was requested. */
    private @Nullable ToIntFunction<String> getMinInSyncReplicas;

    private int knownMinInSyncCount = 1;
    private @Nullable Call quorumCall;
    private Set<Integer> currentBrokerIds = Set.of();

    /** Asks the responsive leaders that {@code view} names. */
    OffsetQuery(
            BrokerClient client,
            ClusterView view,
            Collection<TopicPartition> requested,
            Target target,
            UnaryOperator<Node> selectConnection) {
        this.client = client;
        this.view = view;
        this.selectConnection = selectConnection;
        for (TopicPartition partition : requested) {
            ClusterView.Partition replicas = view.findPartition(partition);
            if (replicas != null) {
                partitions.put(partition, replicas);
            }
        }
        startCalls(target, true);
    }

    /** Returns the unconfirmed offsets of those {@code partitions} whose leaders in {@code view} answer. */
    public static Map<TopicPartition, Long> sampleOffsets(
            RetryLoop retries, ClusterView view, Collection<TopicPartition> partitions, Target target) {
        return new OffsetQuery(retries.getClient(), view, partitions, target, node -> node).awaitOffsets(retries);
    }

    /** Returns an unconfirmed offset of each partition, which may be too low. */
    public static Map<TopicPartition, Long> listLowerBounds(
            RetryLoop retries, Collection<TopicPartition> partitions, Target target) {
        return retries.collectResults(
                partitions,
                remaining -> sampleOffsets(retries, retries.getClient().getView(), remaining, target));
    }

    /**
     * Returns the offset of each partition, confirmed by the in-sync replicas that this process can reach. If all of those have lost their
     * controller, it may be too low, which at worst makes a new job start earlier.
     */
    public static Map<TopicPartition, Long> listOffsets(
            RetryLoop retries, Collection<TopicPartition> partitions, Target target) {
        BrokerClient client = retries.getClient();
        return retries.collectResults(
                partitions, remaining -> new OffsetQuery(client, client.getView(), remaining, target, node -> node)
                        .ignoreUnreachableFollowers()
                        .requireConfirmation(topic -> 1)
                        .awaitOffsets(retries));
    }

    private OffsetQuery ignoreUnreachableFollowers() {
        Set<Integer> responsiveIds = getResponsiveIds();
        partitions.replaceAll((partition, replicas) -> new ClusterView.Partition(
                replicas.leaderId(),
                replicas.leaderEpoch(),
                replicas.replicas(),
                replicas.inSyncReplicas().stream()
                        .filter(responsiveIds::contains)
                        .toList()));
        return this;
    }

    private Set<Integer> getResponsiveIds() {
        return view.responsiveBrokers().stream().map(Node::id).collect(Collectors.toSet());
    }

    /** Also asks the followers. {@code minInSyncReplicas} may underestimate a topic's setting. */
    OffsetQuery requireConfirmation(ToIntFunction<String> minInSyncReplicas) {
        getMinInSyncReplicas = minInSyncReplicas;
        startCalls(Target.LOG_END, false);
        Set<Integer> responsiveIds = getResponsiveIds();
        for (var entry : partitions.entrySet()) {
            Set<Integer> running = new HashSet<>(entry.getValue().replicas());
            running.retainAll(responsiveIds);
            int minCount = minInSyncReplicas.applyAsInt(entry.getKey().topic());
            Node leader = view.findLeader(entry.getKey());
            if (leader != null
                    && !isEpochConfirmed(entry.getValue(), running, minCount, Set.of())
                    && isEpochConfirmed(entry.getValue(), running, minCount, running)) {
                quorumCall = new Call(
                        client.startCall(selectConnection.apply(leader), MetadataQuorum.createRequest()),
                        leader.id(),
                        true);
                calls.add(quorumCall);
                break;
            }
        }
        return this;
    }

    /** Lets the in-sync replicas confirm an offset, or as many replicas as the setting of the topic requires. */
    OffsetQuery requireConfirmation(MinInSyncLookup lookup) {
        knownMinInSyncCount = lookup.pollMinCount();
        return requireConfirmation(topic -> 1);
    }

    Map<TopicPartition, Long> awaitOffsets(RetryLoop retries) {
        retries.waitUntil(this::pollCompletion);
        retries.recordLeaderErrors(leaderErrors);
        return getOffsets();
    }

    /** Reads the responses so far, and returns whether the result is final. */
    boolean pollCompletion() {
        calls.removeIf(this::tryReadResponse);
        return calls.isEmpty()
                || (offsets.size() == partitions.size()
                        && offsets.keySet().stream().allMatch(this::isUsable));
    }

    /** Omits the partitions that lack an offset or its requested confirmation. */
    Map<TopicPartition, Long> getOffsets() {
        offsets.keySet().removeIf(partition -> !isUsable(partition));
        return offsets;
    }

    ClusterView.Partition getReplicas(TopicPartition partition) {
        return Objects.requireNonNull(partitions.get(partition));
    }

    int getLeaderEpoch(TopicPartition partition) {
        return getReplicas(partition).leaderEpoch();
    }

    /** Returns the answers by broker id. Those of followers are their log end offsets. */
    Map<Integer, Long> getReplicaOffsets(TopicPartition partition) {
        return offsetsByReplica.getOrDefault(partition, Map.of());
    }

    private boolean isUsable(TopicPartition partition) {
        if (getMinInSyncReplicas == null) {
            return true;
        }
        int minCount = getMinInSyncReplicas.applyAsInt(partition.topic());
        ClusterView.Partition replicas = getReplicas(partition);
        Set<Integer> answering = getReplicaOffsets(partition).keySet();
        return isEpochConfirmed(replicas, answering, minCount, currentBrokerIds)
                || isEpochConfirmed(
                        replicas,
                        answering,
                        Math.min(knownMinInSyncCount, replicas.replicas().size()),
                        Set.of());
    }

    /** {@code currentBrokerIds} have the active controller's metadata, so they know of any later leader epoch. */
    static boolean isEpochConfirmed(
            ClusterView.Partition partition,
            Set<Integer> answering,
            int minInSyncCount,
            Set<Integer> currentBrokerIds) {
        List<Integer> inSyncReplicas = partition.inSyncReplicas();
        return isEpochConfirmed(partition.replicas().size(), inSyncReplicas, answering, minInSyncCount)
                || (inSyncReplicas.size() >= minInSyncCount
                        && answering.containsAll(inSyncReplicas)
                        && currentBrokerIds.containsAll(inSyncReplicas));
    }

    /** {@code inSyncReplicas} may be stale, so they count only where the alternative would need every replica. */
    static boolean isEpochConfirmed(
            int replicaCount, Collection<Integer> inSyncReplicas, Set<Integer> answering, int minInSyncCount) {
        return replicaCount - answering.size() < minInSyncCount
                || (minInSyncCount == 1 && !answering.isEmpty() && answering.containsAll(inSyncReplicas));
    }

    private void startCalls(Target target, boolean isToLeader) {
        for (Node node : view.responsiveBrokers()) {
            Map<TopicPartition, ListOffsetsRequestData.ListOffsetsPartition> queries = new HashMap<>();
            partitions.forEach((partition, replicas) -> {
                if ((replicas.leaderId() == node.id()) == isToLeader
                        && replicas.replicas().contains(node.id())) {
                    queries.put(
                            partition,
                            new ListOffsetsRequestData.ListOffsetsPartition()
                                    .setPartitionIndex(partition.partition())
                                    .setCurrentLeaderEpoch(replicas.leaderEpoch())
                                    .setTimestamp(target.timestamp));
                }
            });
            if (!queries.isEmpty()) {
                var request = target.isolationLevel == null
                        ? ListOffsetsRequest.Builder.forReplica(
                                ApiKeys.LIST_OFFSETS.latestVersion(), ListOffsetsRequest.DEBUGGING_REPLICA_ID)
                        : ListOffsetsRequest.Builder.forConsumer(true, target.isolationLevel);
                request.setTargetTimes(ListOffsetsRequest.toListOffsetsTopics(queries));
                calls.add(new Call(client.startCall(selectConnection.apply(node), request), node.id(), isToLeader));
            }
        }
    }

    private boolean tryReadResponse(Call call) {
        if (!call.call.isDone()) {
            return !client.getView().isResponsive(call.brokerId);
        }
        if (call.equals(quorumCall)) {
            DescribeQuorumResponse quorum = call.call.getResponse(DescribeQuorumResponse.class);
            currentBrokerIds = quorum == null ? Set.of() : MetadataQuorum.findCurrentBrokerIds(quorum.data());
            return true;
        }
        ListOffsetsResponse response = call.call.getResponse(ListOffsetsResponse.class);
        if (response != null) {
            response.topics().forEach(topic -> topic.partitions()
                    .forEach(result ->
                            readResult(call, new TopicPartition(topic.name(), result.partitionIndex()), result)));
        }
        return true;
    }

    private void readResult(
            Call call, TopicPartition partition, ListOffsetsResponseData.ListOffsetsPartitionResponse result) {
        Errors error = Errors.forCode(result.errorCode());
        if (error == Errors.TOPIC_AUTHORIZATION_FAILED) {
            throw new TopicAuthorizationException(Set.of(partition.topic()));
        } else if (error != Errors.NONE) {
            if (call.isToLeader) {
                leaderErrors.put(partition, error);
            }
            client.requestMetadata();
        } else {
            offsetsByReplica
                    .computeIfAbsent(partition, unused -> new HashMap<>())
                    .put(call.brokerId, result.offset());
            if (call.isToLeader) {
                offsets.put(partition, result.offset());
            }
        }
    }
}
