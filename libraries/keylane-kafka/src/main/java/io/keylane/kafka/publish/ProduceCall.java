package io.keylane.kafka.publish;

import io.keylane.kafka.client.BrokerCall;
import io.keylane.kafka.client.BrokerClient;
import io.keylane.kafka.client.ClusterView;
import io.keylane.kafka.client.RetryLoop;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.ProduceResponse;
import org.jspecify.annotations.Nullable;

/** One {@code Produce} request to one leader, with one batch per partition. It changes no {@link PartitionOutput}. */
final class ProduceCall {
    private static final short ALL_REPLICAS = -1;
    private static final short LEADER_ONLY = 1;
    private static final short MIN_VERSION = ProduceRequest.LAST_STABLE_VERSION_BEFORE_TRANSACTION_V2 + 1;

    private final Node leader;
    private final ProduceRequestData data;
    private final long maxBytes;
    private final Map<TopicPartition, SentBatch> batches = new LinkedHashMap<>();
    private final Map<Uuid, String> topicsById = new HashMap<>();
    private long byteCount;
    private @Nullable BrokerCall call;

    ProduceCall(Node leader, ProducerSettings settings, @Nullable String transactionalId) {
        this.leader = leader;
        maxBytes = settings.maxRequestBytes();
        data = new ProduceRequestData()
                .setTransactionalId(transactionalId)
                .setAcks(LEADER_ONLY)
                .setTimeoutMs(settings.requestTimeoutMillis());
    }

    Node getLeader() {
        return leader;
    }

    boolean hasCapacity(PartitionBuffer.Batch batch) {
        return byteCount == 0 || byteCount + batch.bytes().sizeInBytes() <= maxBytes;
    }

    void addBatch(SentBatch sent) {
        byteCount += sent.batch().bytes().sizeInBytes();
        TopicPartition partition = sent.output().getPartition();
        Uuid topicId = sent.output().getTopicId();
        var topicData = data.topicData().find(partition.topic(), topicId);
        if (topicData == null) {
            topicData = new ProduceRequestData.TopicProduceData()
                    .setName(partition.topic())
                    .setTopicId(topicId);
            data.topicData().add(topicData);
            topicsById.put(topicId, partition.topic());
        }
        topicData
                .partitionData()
                .add(new ProduceRequestData.PartitionProduceData()
                        .setIndex(partition.partition())
                        .setRecords(sent.batch().bytes()));
        batches.put(partition, sent);
    }

    /** Sets {@code acks=all}. */
    void requireReplication() {
        data.setAcks(ALL_REPLICAS);
    }

    boolean awaitsReplication() {
        return data.acks() == ALL_REPLICAS;
    }

    void startCall(BrokerClient client) {
        call = client.startCall(leader, new ProduceRequest.Builder(MIN_VERSION, ApiKeys.PRODUCE.latestVersion(), data));
    }

    /** Returns whether {@link #awaitResults} would not block. */
    boolean hasEnded(ClusterView view) {
        return Objects.requireNonNull(call).isDone() || hasOtherLeader(view);
    }

    /** Passes each batch to {@code consumer}, with null if it has no answer. */
    void awaitResults(RetryLoop retries, BiConsumer<SentBatch, @Nullable PartitionProduceResponse> consumer) {
        ProduceResponse response =
                retries.awaitResponse(Objects.requireNonNull(call), ProduceResponse.class, this::hasOtherLeader);
        Map<TopicPartition, PartitionProduceResponse> results = new HashMap<>();
        if (response != null) {
            for (var topicResponse : response.data().responses()) {
                // Version 12 identifies a topic by name, and later versions by id.
                String topic = topicsById.getOrDefault(topicResponse.topicId(), topicResponse.name());
                topicResponse
                        .partitionResponses()
                        .forEach(result -> results.put(new TopicPartition(topic, result.index()), result));
            }
        }
        batches.forEach((partition, sent) -> consumer.accept(sent, results.get(partition)));
    }

    private boolean hasOtherLeader(ClusterView view) {
        return batches.keySet().stream().anyMatch(partition -> !leader.equals(view.findLeader(partition)));
    }
}
