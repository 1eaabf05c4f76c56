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
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.ProduceResponse;
import org.jspecify.annotations.Nullable;

/**
 * Sends requests with one batch per partition. A broker serves a connection's requests one after
 * another, so only a partition's first and last batches wait for replication; the last one confirms all before it.
 *
 * <p>Full batches are pipelined, so that compression, transfer and the broker's work overlap. Smaller ones wait while their leader
 * replicates a request, and grow meanwhile.
 */
final class BatchSender {
    private static final short ALL_REPLICAS = -1;
    private static final short LEADER_ONLY = 1;
    private static final short MIN_VERSION = ProduceRequest.LAST_STABLE_VERSION_BEFORE_TRANSACTION_V2 + 1;

    private final BrokerClient client;
    private final ProducerSettings settings;
    private final TopicCatalog catalog;
    private final @Nullable String transactionalId;
    /** In the order of sending. */
    private final Map<BrokerCall, Request> requestsInFlight = new LinkedHashMap<>();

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
        sendRecords(outputs, () -> false);
    }

    /** Also returns once {@code hasNextCall} holds. That call continues the requests, and must include all unconfirmed outputs. */
    void sendRecords(List<PartitionOutput> outputs, BooleanSupplier hasNextCall) {
        var retries = new RetryLoop(client, "send output", settings.deliveryTimeoutMillis());
        while (outputs.stream().anyMatch(PartitionOutput::hasUnconfirmedRecords) && !hasNextCall.getAsBoolean()) {
            List<PartitionOutput> unconfirmed = outputs.stream()
                    .filter(PartitionOutput::hasUnconfirmedRecords)
                    .toList();
            long epochMillis = System.currentTimeMillis();
            if (validatePositions(unconfirmed, epochMillis, retries)) {
                if (startRequests(unconfirmed, epochMillis, retries)) {
                    client.flushCalls();
                } else if (requestsInFlight.isEmpty() || !awaitAnyResponse(retries, hasNextCall)) {
                    retries.waitBeforeRetry();
                }
            }
        }
    }

    /** Looks up the positions that are not valid at {@code epochMillis}. Returns false if there was any. Outputs with batches in flight are skipped. */
    boolean validatePositions(List<PartitionOutput> outputs, long epochMillis, RetryLoop retries) {
        ClusterView view = client.getView();
        outputs.forEach(output -> output.observeLeader(view));
        List<PartitionOutput> invalid = outputs.stream()
                .filter(output -> !output.hasValidPosition(epochMillis) && !output.hasBatchInFlight())
                .toList();
        if (invalid.isEmpty()) {
            return true;
        }
        requirePartitions(invalid, retries);
        var states = ProducerStates.lookUpStates(
                retries, PartitionOutput.listPartitions(invalid), catalog::getMinInSyncReplicas);
        for (PartitionOutput output : invalid) {
            try {
                output.applyLookup(retries, Objects.requireNonNull(states.get(output.getPartition())), epochMillis);
            } catch (ConnectorException exception) {
                // A recreated topic also lacks the confirmed records, but a new attempt continues in it.
                new ClusterAdmin(retries).requireTopicId(output.getPartition().topic(), output.getTopicId());
                throw exception;
            }
        }
        return false;
    }

    static void requirePartitions(List<PartitionOutput> outputs, RetryLoop retries) {
        outputs.forEach(output -> requirePartition(output.getPartition(), output.getTopicId(), retries));
    }

    private static void requirePartition(TopicPartition partition, Uuid topicId, RetryLoop retries) {
        ClusterView.Topic topic = ClusterAdmin.forOutputTopics(retries)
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

    /** Starts at most one request per leader, and returns whether there was any. */
    private boolean startRequests(List<PartitionOutput> outputs, long epochMillis, RetryLoop retries) {
        ClusterView view = client.getView();
        Map<Node, List<PartitionOutput>> outputsByLeader = new HashMap<>();
        for (PartitionOutput output : outputs) {
            // The view may be newer than that of the validation. All batches in flight must have one leader.
            output.observeLeader(view);
            Node leader = view.findLeader(output.getPartition());
            if (leader == null) {
                retries.recordError(
                        Errors.LEADER_NOT_AVAILABLE, "partition %s has no leader".formatted(output.getPartition()));
                output.invalidatePosition();
            } else if (output.canSendBatch(epochMillis) && (permitsPipelining() || !output.hasBatchInFlight())) {
                outputsByLeader
                        .computeIfAbsent(leader, unused -> new ArrayList<>())
                        .add(output);
            }
        }
        outputsByLeader.entrySet().removeIf(entry -> !acceptsRequest(entry.getKey(), entry.getValue()));
        outputsByLeader.forEach((leader, leaderOutputs) -> {
            var request = new Request();
            leaderOutputs.forEach(output -> request.addBatch(output, epochMillis));
            requestsInFlight.put(
                    client.startCall(
                            leader,
                            new ProduceRequest.Builder(MIN_VERSION, ApiKeys.PRODUCE.latestVersion(), request.data)),
                    request);
        });
        return !outputsByLeader.isEmpty();
    }

    /** Kafka 4.0 may refuse a batch for a deleted topic and append the next to its successor, whose sequence would then confirm both. */
    private boolean permitsPipelining() {
        return transactionalId != null || !catalog.mayHaveKafka40Broker();
    }

    private boolean acceptsRequest(Node leader, List<PartitionOutput> outputs) {
        int requestCount = 0;
        boolean isReplicating = false;
        for (var entry : requestsInFlight.entrySet()) {
            if (entry.getKey().getNode().equals(leader)) {
                requestCount++;
                isReplicating |= entry.getValue().data.acks() == ALL_REPLICAS;
            }
        }
        return requestCount < BrokerClient.MAX_REQUESTS_PER_CONNECTION
                && (!isReplicating || outputs.stream().anyMatch(PartitionOutput::hasFullBatch));
    }

    /** Returns whether no batch has to be repeated. */
    private boolean awaitAnyResponse(RetryLoop retries, BooleanSupplier hasNextCall) {
        Predicate<Map.Entry<BrokerCall, Request>> hasEnded =
                entry -> entry.getKey().isDone() || entry.getValue().hasOtherLeader(entry.getKey(), client.getView());
        retries.waitUntil(() -> hasNextCall.getAsBoolean()
                || requestsInFlight.entrySet().stream().anyMatch(hasEnded));
        boolean isSuccessful = true;
        for (BrokerCall call : requestsInFlight.entrySet().stream()
                .filter(hasEnded)
                .map(Map.Entry::getKey)
                .toList()) {
            isSuccessful &=
                    Objects.requireNonNull(requestsInFlight.remove(call)).awaitResponse(call, retries);
        }
        return isSuccessful;
    }

    /** {@code endCount} is the number of the record after {@code batch}. */
    private record SentBatch(PartitionOutput output, PartitionBuffer.Batch batch, long endCount) {}

    private final class Request {
        final ProduceRequestData data = new ProduceRequestData()
                .setTransactionalId(transactionalId)
                .setAcks(LEADER_ONLY)
                .setTimeoutMs(settings.requestTimeoutMillis());
        final Map<TopicPartition, SentBatch> unanswered = new HashMap<>();
        final Map<Uuid, String> topicsById = new HashMap<>();
        long byteCount;

        /** A batch that does not fit waits for the next round. */
        void addBatch(PartitionOutput output, long epochMillis) {
            PartitionBuffer.Batch batch = output.buildBatch(epochMillis);
            if (byteCount > 0 && byteCount + batch.bytes().sizeInBytes() > settings.maxRequestBytes()) {
                return;
            }
            byteCount += batch.bytes().sizeInBytes();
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
                            .setRecords(batch.bytes()));
            if (output.beginBatch(batch)) {
                data.setAcks(ALL_REPLICAS);
            }
            unanswered.put(partition, new SentBatch(output, batch, output.getSentCount()));
        }

        boolean hasOtherLeader(BrokerCall call, ClusterView view) {
            return unanswered.keySet().stream()
                    .anyMatch(partition -> !call.getNode().equals(view.findLeader(partition)));
        }

        boolean awaitResponse(BrokerCall call, RetryLoop retries) {
            ProduceResponse response =
                    retries.awaitResponse(call, ProduceResponse.class, view -> hasOtherLeader(call, view));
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
            unanswered.values().forEach(sent -> sent.output.endBatch(false));
            return unanswered.isEmpty();
        }

        private void handleResult(
                TopicPartition partition, ProduceResponseData.PartitionProduceResponse result, RetryLoop retries) {
            SentBatch sent = Objects.requireNonNull(unanswered.get(partition));
            Errors error = Errors.forCode(result.errorCode());
            if (error == Errors.NONE) {
                unanswered.remove(partition);
                sent.output.endBatch(true);
                if (data.acks() == ALL_REPLICAS) {
                    sent.output.confirmBatch(sent.batch, sent.endCount, result.baseOffset());
                }
            } else if ((error != Errors.MESSAGE_TOO_LARGE && error != Errors.RECORD_LIST_TOO_LARGE)
                    || !sent.output.splitBatch(sent.batch)) {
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
