package io.keylane.kafka.client;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.MetadataResponse;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the committed batches of some partitions of one topic, with one request in flight per broker. Requests name
 * the topic by its id, so no record of a recreated topic is ever returned.
 *
 * <p>The consumer of partition 0 asks for the topic's partition count after each response with records of that
 * partition. A partition beyond that count was therefore created after those records were written.
 *
 * <p>Thread ownership: one thread, which an interrupt stops. Any thread may call {@link #wakeUp}.
 */
public final class BatchConsumer implements AutoCloseable {
    /** The first version with topic ids, of Kafka 3.1. */
    private static final short MIN_FETCH_VERSION = 13;

    private record Fetch(BrokerCall call, List<FetchPosition> positions) {}

    private final BrokerClient client;
    private final ConsumerConfig config;
    private final String topic;
    private final Uuid topicId;
    private final Set<FetchPosition> positions = new LinkedHashSet<>();
    private final Map<Integer, Fetch> fetchesByNodeId = new HashMap<>();
    private int checkedMetadataVersion;
    private int partitionCount;

    public BatchConsumer(ConsumerConfig config, String topic, Uuid topicId) {
        this.config = config;
        this.topic = topic;
        this.topicId = topicId;
        client = new BrokerClient(config);
        client.addTopic(topic);
        checkedMetadataVersion = client.getMetadataVersion();
    }

    /** The partition must not have another target. */
    public void addPartition(int partition, long offset, FetchTarget target) {
        positions.add(new FetchPosition(client, new TopicPartition(topic, partition), offset, target));
    }

    public void removeTarget(FetchTarget target) {
        positions.removeIf(position -> position.getTarget().equals(target));
    }

    public void wakeUp() {
        client.wakeUp();
    }

    /** Waits briefly for responses, and passes their records to the targets. */
    public void pollRecords() {
        long delayMillis = startFetches();
        boolean hasResponse = fetchesByNodeId.values().stream().anyMatch(fetch -> fetch.call.isDone());
        client.pollConnections(hasResponse ? 0 : delayMillis);
        for (Fetch fetch : List.copyOf(fetchesByNodeId.values())) {
            if (fetch.call.isDone()) {
                fetchesByNodeId.remove(fetch.call.getNode().id());
                completeFetch(fetch);
            }
        }
    }

    /** Returns whether metadata that arrived since the last call lacks the topic, or has another id for it. */
    public boolean pollTopicMismatch() {
        boolean isUpdated = checkedMetadataVersion != client.getMetadataVersion();
        checkedMetadataVersion = client.getMetadataVersion();
        return isUpdated
                && !client.getCluster().isBootstrapConfigured()
                && !topicId.equals(client.getCluster().topicId(topic));
    }

    @Override
    public void close() {
        client.close();
    }

    /** Returns the time until a partition's back-off ends. */
    private long startFetches() {
        long nowMillis = getMonotonicMillis();
        long delayMillis = BrokerClient.MAX_POLL_MILLIS;
        Map<Node, List<FetchPosition>> positionsByNode = new HashMap<>();
        for (FetchPosition position : positions) {
            delayMillis = Math.min(delayMillis, position.getBackoffMillis(nowMillis));
            Node node = position.findNode(nowMillis);
            if (node != null && !fetchesByNodeId.containsKey(node.id())) {
                positionsByNode
                        .computeIfAbsent(node, unused -> new ArrayList<>())
                        .add(position);
            }
        }
        positionsByNode.forEach((node, nodePositions) -> fetchesByNodeId.put(
                node.id(), new Fetch(client.startCall(node, createRequest(nodePositions)), nodePositions)));
        return delayMillis;
    }

    private FetchRequest.Builder createRequest(List<FetchPosition> nodePositions) {
        Map<TopicPartition, FetchRequest.PartitionData> partitions = new LinkedHashMap<>();
        int maxPartitionBytes = config.getInt(ConsumerConfig.MAX_PARTITION_FETCH_BYTES_CONFIG);
        nodePositions.forEach(
                position -> partitions.put(position.getPartition(), position.beginFetch(topicId, maxPartitionBytes)));
        return new FetchRequest.Builder(
                        MIN_FETCH_VERSION,
                        ApiKeys.FETCH.latestVersion(),
                        FetchRequest.CONSUMER_REPLICA_ID,
                        /* replicaEpoch= */ -1,
                        config.getInt(ConsumerConfig.FETCH_MAX_WAIT_MS_CONFIG),
                        config.getInt(ConsumerConfig.FETCH_MIN_BYTES_CONFIG),
                        partitions)
                .isolationLevel(IsolationLevel.READ_COMMITTED)
                .setMaxBytes(config.getInt(ConsumerConfig.FETCH_MAX_BYTES_CONFIG))
                .rackId(config.getString(ConsumerConfig.CLIENT_RACK_CONFIG));
    }

    private void completeFetch(Fetch fetch) {
        Map<Integer, FetchResponseData.PartitionData> dataByPartition = new HashMap<>();
        FetchResponse response = fetch.call.getResponse(FetchResponse.class);
        if (response != null) {
            for (var topicResponse : response.data().responses()) {
                topicResponse.partitions().forEach(data -> dataByPartition.put(data.partitionIndex(), data));
            }
        }
        FetchResponseData.PartitionData firstPartition = dataByPartition.get(0);
        if (firstPartition != null
                && FetchResponse.recordsSize(firstPartition) > 0
                && !updatePartitionCount(fetch.call.getNode())) {
            dataByPartition.remove(0);
        }
        for (FetchPosition position : fetch.positions) {
            if (positions.contains(position)) {
                deliverRecords(
                        position, dataByPartition.get(position.getPartition().partition()));
            }
        }
        fetch.positions.forEach(position -> position.getTarget().flushRecords());
    }

    private void deliverRecords(FetchPosition position, FetchResponseData.@Nullable PartitionData data) {
        try {
            FetchedRecords records = position.endFetch(data, getMonotonicMillis());
            if (records != null) {
                position.getTarget().addRecords(records, partitionCount);
                // The broker fills a response in request order, so partitions that got nothing come first next time.
                positions.remove(position);
                positions.add(position);
            }
        } catch (RuntimeException exception) {
            removeTarget(position.getTarget());
            position.getTarget().reportFailure(exception);
        }
    }

    /** Returns false if {@code node} did not answer. */
    private boolean updatePartitionCount(Node node) {
        BrokerCall call = client.startCall(node, client.createMetadataRequest());
        while (!call.isDone()) {
            client.pollConnections(BrokerClient.MAX_POLL_MILLIS);
        }
        MetadataResponse response = call.getResponse(MetadataResponse.class);
        var description = response == null ? null : response.data().topics().find(topic);
        if (description == null || !topicId.equals(description.topicId())) {
            return false;
        }
        partitionCount = Math.max(partitionCount, description.partitions().size());
        return true;
    }

    private static long getMonotonicMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }
}
