package io.keylane.kafka.publish;

import io.keylane.api.connector.ConnectorException;
import io.keylane.kafka.client.BrokerCall;
import io.keylane.kafka.client.BrokerClient;
import io.keylane.kafka.client.ClusterAdmin;
import io.keylane.kafka.client.ClusterView;
import io.keylane.kafka.client.ProducerStates;
import io.keylane.kafka.client.RetryLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.ProduceResponse;
import org.jspecify.annotations.Nullable;

/**
 * Sends batches in rounds. A round has one request per leader, with one batch per partition. A broker serves a connection's requests
 * one after another, so only a partition's first and last batches wait for replication; the last one confirms all before it.
 */
final class BatchSender {
    private static final short ALL_REPLICAS = -1;
    private static final short LEADER_ONLY = 1;
    private static final short MIN_VERSION = ProduceRequest.LAST_STABLE_VERSION_BEFORE_TRANSACTION_V2 + 1;

    private final BrokerClient client;
    private final ProducerSettings settings;
    private final TopicCatalog catalog;
    private final @Nullable String transactionalId;

    /** {@code transactionalId} is null for partitions that are published with sequences. */
    BatchSender(
            BrokerClient client, ProducerSettings settings, TopicCatalog catalog, @Nullable String transactionalId) {
        this.client = client;
        this.settings = settings;
        this.catalog = catalog;
        this.transactionalId = transactionalId;
    }

    /** Returns once the in-sync replicas have all records of {@code outputs}. */
    void sendRecords(List<PartitionOutput> outputs) {
        var retries = new RetryLoop(client, "send output", settings.deliveryTimeoutMillis());
        List<PartitionOutput> pending = new ArrayList<>(outputs);
        while (!pending.isEmpty()) {
            long epochMillis = System.currentTimeMillis();
            if (validatePositions(pending, epochMillis, retries) && !runRound(pending, epochMillis, retries)) {
                retries.waitBeforeRetry();
            }
            pending.removeIf(output -> !output.hasUnconfirmedRecords());
        }
    }

    /** Looks up the positions that are not valid at {@code epochMillis}. Returns whether all were valid. */
    boolean validatePositions(List<PartitionOutput> outputs, long epochMillis, RetryLoop retries) {
        ClusterView view = client.getView();
        outputs.forEach(output -> output.observeLeader(view));
        List<PartitionOutput> invalid = outputs.stream()
                .filter(output -> !output.hasValidPosition(epochMillis))
                .toList();
        if (invalid.isEmpty()) {
            return true;
        }
        invalid.forEach(output -> requirePartition(output.getPartition(), output.getTopicId(), retries));
        var states = ProducerStates.lookUpStates(
                retries, invalid.stream().map(PartitionOutput::getPartition).toList(), catalog::getMinInSyncReplicas);
        invalid.forEach(output ->
                output.applyLookup(retries, Objects.requireNonNull(states.get(output.getPartition())), epochMillis));
        return false;
    }

    private static void requirePartition(TopicPartition partition, Uuid topicId, RetryLoop retries) {
        ClusterView.Topic topic = new ClusterAdmin(retries)
                .describeTopic(
                        partition.topic(),
                        current -> current.id().equals(topicId)
                                && current.partitions().size() > partition.partition());
        if (!topic.id().equals(topicId)) {
            throw new KafkaException("Kafka topic '%s' was recreated".formatted(partition.topic()));
        }
        if (topic.partitions().size() <= partition.partition()) {
            throw new ConnectorException(
                    "The job has stored output for partition %s, but the recreated topic has partitionCount=%d. Add partitions to it"
                            .formatted(partition, topic.partitions().size()));
        }
    }

    /** Returns whether no batch has to be repeated. */
    private boolean runRound(List<PartitionOutput> outputs, long epochMillis, RetryLoop retries) {
        boolean isSuccessful = true;
        ClusterView view = client.getView();
        Map<Node, Request> requests = new HashMap<>();
        for (PartitionOutput output : outputs) {
            Node leader = view.findLeader(output.getPartition());
            if (leader == null) {
                retries.recordError(
                        Errors.LEADER_NOT_AVAILABLE, "partition %s has no leader".formatted(output.getPartition()));
                output.invalidatePosition();
                isSuccessful = false;
            } else if (output.isRateLimited(epochMillis)) {
                isSuccessful = false;
            } else {
                requests.computeIfAbsent(leader, unused -> new Request()).addBatch(output, epochMillis);
            }
        }
        Map<BrokerCall, Request> calls = new LinkedHashMap<>();
        requests.forEach((leader, request) -> calls.put(
                client.startCall(
                        leader, new ProduceRequest.Builder(MIN_VERSION, ApiKeys.PRODUCE.latestVersion(), request.data)),
                request));
        for (Map.Entry<BrokerCall, Request> entry : calls.entrySet()) {
            isSuccessful &= entry.getValue().awaitResponse(entry.getKey(), retries);
        }
        return isSuccessful;
    }

    private final class Request {
        final ProduceRequestData data = new ProduceRequestData()
                .setTransactionalId(transactionalId)
                .setAcks(LEADER_ONLY)
                .setTimeoutMs(settings.requestTimeoutMillis());
        final Map<TopicPartition, PartitionOutput> unanswered = new HashMap<>();
        final Map<Uuid, String> topicsById = new HashMap<>();
        long byteCount;

        /** A batch that does not fit waits for the next round. */
        void addBatch(PartitionOutput output, long epochMillis) {
            MemoryRecords batch = output.buildBatch(epochMillis);
            if (byteCount > 0 && byteCount + batch.sizeInBytes() > settings.maxRequestBytes()) {
                return;
            }
            byteCount += batch.sizeInBytes();
            TopicPartition partition = output.getPartition();
            var topicData = data.topicData().find(partition.topic(), output.getTopicId());
            if (topicData == null) {
                topicData = new ProduceRequestData.TopicProduceData()
                        .setName(partition.topic())
                        .setTopicId(output.getTopicId());
                data.topicData().add(topicData);
                topicsById.put(output.getTopicId(), partition.topic());
            }
            topicData
                    .partitionData()
                    .add(new ProduceRequestData.PartitionProduceData()
                            .setIndex(partition.partition())
                            .setRecords(batch));
            unanswered.put(partition, output);
            if (output.needsAllReplicas()) {
                data.setAcks(ALL_REPLICAS);
            }
        }

        boolean awaitResponse(BrokerCall call, RetryLoop retries) {
            ProduceResponse response =
                    retries.awaitResponse(call, ProduceResponse.class, view -> unanswered.keySet().stream()
                            .anyMatch(partition -> !call.getNode().equals(view.findLeader(partition))));
            if (response != null) {
                for (var topicResponse : response.data().responses()) {
                    // Version 12 identifies a topic by name, and later versions by id.
                    String topic = topicsById.getOrDefault(topicResponse.topicId(), topicResponse.name());
                    topicResponse
                            .partitionResponses()
                            .forEach(
                                    result -> handleResult(new TopicPartition(topic, result.index()), result, retries));
                }
            }
            unanswered.values().forEach(PartitionOutput::invalidatePosition);
            return unanswered.isEmpty();
        }

        private void handleResult(
                TopicPartition partition, ProduceResponseData.PartitionProduceResponse result, RetryLoop retries) {
            PartitionOutput output = Objects.requireNonNull(unanswered.get(partition));
            Errors error = Errors.forCode(result.errorCode());
            if (error == Errors.NONE) {
                unanswered.remove(partition);
                output.acknowledgeBatch(result.baseOffset(), data.acks() == ALL_REPLICAS);
            } else if ((error == Errors.MESSAGE_TOO_LARGE || error == Errors.RECORD_LIST_TOO_LARGE)
                    && output.splitBatch()) {
                unanswered.remove(partition);
            } else {
                // Another writer, a truncation or a pause of this process causes these, and a lookup resolves them.
                boolean needsLookup = error == Errors.OUT_OF_ORDER_SEQUENCE_NUMBER || error == Errors.INVALID_TIMESTAMP;
                retries.recordError(
                        needsLookup ? Errors.REQUEST_TIMED_OUT : error,
                        "partition %s: %s"
                                .formatted(
                                        partition, Objects.requireNonNullElse(result.errorMessage(), error.message())));
            }
        }
    }
}
