package io.keylane.kafka.client;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the committed batches of some partitions of one topic, with one request in flight per broker. Requests name
 * the topic by its id, so no record of a recreated topic is ever returned.
 *
 * <p>An empty response proves nothing, because a former leader sends those too. The leaders are
 * confirmed periodically.
 *
 * <p>A broker answers a client that exceeds a quota without any partition. Only fewer requests get it below the quota, so it then
 * waits longer with each such answer, and rarely asks for offsets.
 *
 * <p>Thread ownership: one thread. Any thread may call {@link #wakeUp}.
 */
public final class BatchConsumer {
    static final long CONFIRMATION_INTERVAL_MILLIS = 200;

    /** Each consecutive refusal adds up to this time to the broker's throttle time. */
    private static final long QUOTA_BACKOFF_MILLIS = 1000;

    private static final int MAX_QUOTA_BACKOFF_COUNT = 4;
    private static final long QUOTA_QUERY_INTERVAL_MILLIS = 5000;

    private record Fetch(BrokerCall call, List<FetchPosition> positions) {}

    private final BrokerClient client;
    private final ConsumerConfig config;
    private final String topic;
    private final Uuid topicId;
    private final Set<FetchPosition> positions = new LinkedHashSet<>();
    private final Map<Integer, Fetch> fetchesByNodeId = new HashMap<>();
    private final Map<Integer, FetchSession> sessionsByNodeId = new HashMap<>();
    private final GrowthMonitor growthMonitor;
    private final MinInSyncLookup minInSync;
    private final EndOffsetRequests endOffsetRequests;
    private final Map<FetchTarget, EndOffsetSampler> samplersByTarget = new HashMap<>();
    private final Map<Integer, Integer> refusalCountsByNodeId = new HashMap<>();
    private long quotaEndMillis = Long.MIN_VALUE;
    private @Nullable OffsetQuery confirmation;
    private List<FetchPosition> unconfirmedPositions = List.of();
    private long confirmationMillis = BrokerClient.getMonotonicMillis();

    public BatchConsumer(BrokerClient client, ConsumerConfig config, String topic, Uuid topicId) {
        this.client = client;
        this.config = config;
        this.topic = topic;
        this.topicId = topicId;
        growthMonitor = new GrowthMonitor(client, topic);
        minInSync = new MinInSyncLookup(client, topic);
        endOffsetRequests = new EndOffsetRequests(client, topic, growthMonitor, minInSync);
        client.watchTopic(topic);
    }

    /**
     * The partition must not have another target.
     *
     * @param leaderEpoch that of the batch before {@code offset}, or -1 if unknown
     */
    public void addPartition(int partition, long offset, int leaderEpoch, FetchTarget target) {
        positions.add(new FetchPosition(client, new TopicPartition(topic, partition), offset, leaderEpoch, target));
    }

    /** Moves a partition of {@code target} back. The parameters are those of {@link #addPartition}. */
    public void rewindPartition(int partition, long offset, int leaderEpoch, FetchTarget target) {
        for (FetchPosition position : positions) {
            if (position.getPartition().partition() == partition
                    && position.getTarget().equals(target)) {
                position.rewindOffset(offset, leaderEpoch);
            }
        }
    }

    /** Samples the first {@code partitionCount} partitions until {@code target} is removed. */
    public void startSampling(FetchTarget target, int partitionCount, EndOffsetSampler.Listener listener) {
        samplersByTarget.put(target, new EndOffsetSampler(client, topic, partitionCount, minInSync, listener));
    }

    /** The request stays unanswered if its target is removed. */
    public void requestEndOffset(EndOffsetRequest request) {
        endOffsetRequests.addRequest(request);
    }

    public void removeTarget(FetchTarget target) {
        endOffsetRequests.removeTarget(target);
        samplersByTarget.remove(target);
        positions.removeIf(position -> position.getTarget().equals(target));
    }

    public boolean hasPartitions() {
        return !positions.isEmpty();
    }

    public void wakeUp() {
        client.wakeUp();
    }

    /** Waits briefly for responses, and passes their records to the targets. */
    public void pollRecords() {
        long delayMillis = startFetches();
        long nowMillis = BrokerClient.getMonotonicMillis();
        for (EndOffsetSampler sampler : samplersByTarget.values()) {
            delayMillis = Math.min(delayMillis, sampler.pollSample(nowMillis, getMinQueryIntervalMillis(nowMillis)));
        }
        delayMillis =
                Math.min(delayMillis, endOffsetRequests.pollRequests(nowMillis, getMinQueryIntervalMillis(nowMillis)));
        client.pollConnections(Math.min(delayMillis, growthMonitor.pollCheck(nowMillis)));
        for (Fetch fetch : List.copyOf(fetchesByNodeId.values())) {
            if (fetch.call.isDone()) {
                fetchesByNodeId.remove(fetch.call.getNode().id());
                completeFetch(fetch);
            }
        }
        growthMonitor.pollCheck(BrokerClient.getMonotonicMillis());
        confirmLeaders();
    }

    /** Returns whether the metadata lacks the topic, or has another id for it. */
    public boolean hasTopicMismatch() {
        ClusterView view = client.getView();
        ClusterView.Topic description = view.topics().get(topic);
        return description == null
                ? view.topicErrors().containsKey(topic)
                : !description.id().equals(topicId);
    }

    /** Returns the time until a partition's back-off ends. */
    private long startFetches() {
        ClusterView view = client.getView();
        ClusterView.Topic description = view.topics().get(topic);
        growthMonitor.observePartitionCount(
                description == null ? 0 : description.partitions().size());
        long nowMillis = BrokerClient.getMonotonicMillis();
        long delayMillis = BrokerClient.MAX_POLL_MILLIS;
        Map<Node, List<FetchPosition>> positionsByNode = new HashMap<>();
        for (FetchPosition position : positions) {
            position.getTarget().observePartitionCount(growthMonitor.getPartitionCount());
            Node node = position.findNode(view, nowMillis);
            delayMillis = Math.min(delayMillis, position.getBackoffMillis(nowMillis));
            if (node != null && !fetchesByNodeId.containsKey(node.id())) {
                positionsByNode
                        .computeIfAbsent(node, unused -> new ArrayList<>())
                        .add(position);
            }
        }

        positionsByNode.forEach((node, nodePositions) -> fetchesByNodeId.put(
                node.id(),
                new Fetch(client.startCall(node, createRequest(node, view, nodePositions, nowMillis)), nodePositions)));
        return delayMillis;
    }

    private FetchRequest.Builder createRequest(
            Node node, ClusterView view, List<FetchPosition> nodePositions, long nowMillis) {
        Map<TopicPartition, FetchRequest.PartitionData> partitions = new LinkedHashMap<>();
        int maxPartitionBytes = config.getInt(ConsumerConfig.MAX_PARTITION_FETCH_BYTES_CONFIG);
        boolean acceptsReferral = true;
        int minBytes = config.getInt(ConsumerConfig.FETCH_MIN_BYTES_CONFIG);
        Map<TopicPartition, FetchRequest.PartitionData> probes = new LinkedHashMap<>();
        for (FetchPosition position : nodePositions) {
            FetchRequest.PartitionData data = position.beginFetch(view, topicId, maxPartitionBytes);
            (position.isProbe() ? probes : partitions).put(position.getPartition(), data);
            acceptsReferral &= position.acceptsReferral(nowMillis);
            if (!position.isProbe() && position.hasBacklog() && data.maxBytes < minBytes) {
                // The broker would delay a backlog that cannot reach fetch.min.bytes.
                minBytes = 1;
            }
        }
        // Only the first partition with records gets a batch that exceeds its limit.
        partitions.putAll(probes);
        int requestMinBytes = minBytes;
        return getSession(node)
                .beginFetch(
                        partitions,
                        changed -> new FetchRequest.Builder(
                                FetchSession.MIN_VERSION,
                                ApiKeys.FETCH.latestVersion(),
                                FetchRequest.CONSUMER_REPLICA_ID,
                                /* replicaEpoch= */ -1,
                                config.getInt(ConsumerConfig.FETCH_MAX_WAIT_MS_CONFIG),
                                requestMinBytes,
                                changed))
                .isolationLevel(IsolationLevel.READ_COMMITTED)
                .setMaxBytes(config.getInt(ConsumerConfig.FETCH_MAX_BYTES_CONFIG))
                .rackId(acceptsReferral ? config.getString(ConsumerConfig.CLIENT_RACK_CONFIG) : "");
    }

    private FetchSession getSession(Node node) {
        return sessionsByNodeId.computeIfAbsent(node.id(), FetchSession::new);
    }

    private void completeFetch(Fetch fetch) {
        FetchResponse response = fetch.call.getResponse(FetchResponse.class);
        var dataByPartition = getSession(fetch.call.getNode()).readResponse(response);
        if (response != null
                && response.throttleTimeMs() > 0
                && response.data().responses().isEmpty()) {
            postponeFetch(fetch, response.throttleTimeMs());
            return;
        }
        refusalCountsByNodeId.remove(fetch.call.getNode().id());
        for (FetchPosition position : fetch.positions) {
            deliverRecords(position, dataByPartition.get(position.getPartition().partition()));
        }
        fetch.positions.forEach(position -> position.getTarget().flushRecords());
    }

    private void postponeFetch(Fetch fetch, long throttleMillis) {
        int formerCount = refusalCountsByNodeId.merge(fetch.call.getNode().id(), 1, Integer::sum) - 1;
        long retryMillis = BrokerClient.getMonotonicMillis()
                + throttleMillis
                + Math.min(throttleMillis, QUOTA_BACKOFF_MILLIS) * Math.min(formerCount, MAX_QUOTA_BACKOFF_COUNT);
        fetch.positions.forEach(position -> position.postponeFetch(retryMillis));
        quotaEndMillis = Math.max(quotaEndMillis, retryMillis + CONFIRMATION_INTERVAL_MILLIS);
    }

    private long getMinQueryIntervalMillis(long nowMillis) {
        return nowMillis < quotaEndMillis ? QUOTA_QUERY_INTERVAL_MILLIS : 0;
    }

    private void deliverRecords(FetchPosition position, FetchResponseData.@Nullable PartitionData data) {
        updatePosition(position, () -> {
            FetchedRecords records = position.endFetch(data, BrokerClient.getMonotonicMillis());
            if (records != null) {
                position.getTarget().addRecords(records);
                growthMonitor.addRecords(records, position.getTarget());
                // The broker fills a response in request order, so partitions that got nothing come first next time.
                positions.remove(position);
                positions.add(position);
            }
        });
    }

    private void confirmLeaders() {
        long nowMillis = BrokerClient.getMonotonicMillis();
        OffsetQuery query = confirmation;
        if (query != null && query.pollCompletion()) {
            confirmation = null;
            Map<TopicPartition, Long> highWatermarks = query.getOffsets();
            for (FetchPosition position : unconfirmedPositions) {
                Long highWatermark = highWatermarks.get(position.getPartition());
                if (highWatermark != null) {
                    updatePosition(
                            position,
                            () -> position.confirmLeader(
                                    query.getLeaderEpoch(position.getPartition()), highWatermark, confirmationMillis));
                }
            }
        } else if (query == null
                && nowMillis - confirmationMillis
                        >= Math.max(CONFIRMATION_INTERVAL_MILLIS, getMinQueryIntervalMillis(nowMillis))) {
            unconfirmedPositions = List.copyOf(positions);
            confirmationMillis = nowMillis;
            List<TopicPartition> partitions = unconfirmedPositions.stream()
                    .map(FetchPosition::getPartition)
                    .toList();
            confirmation = new OffsetQuery(
                            client,
                            client.getView(),
                            partitions,
                            OffsetQuery.Target.HIGH_WATERMARK,
                            BrokerClient::toSecondConnection)
                    .requireConfirmation(minInSync);
        }
    }

    /** Runs {@code update} unless the position was removed. Its failure ends only the position's target. */
    private void updatePosition(FetchPosition position, Runnable update) {
        try {
            if (positions.contains(position)) {
                update.run();
            }
        } catch (RuntimeException exception) {
            removeTarget(position.getTarget());
            position.getTarget().reportFailure(exception);
        }
    }
}
