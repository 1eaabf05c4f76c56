package io.keylane.kafka.client;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.clients.producer.ProducerConfig;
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

/** Sends the batches of a transaction in rounds. A round has one request per leader, with one batch per partition. */
final class BatchSender {
    private static final short ALL_REPLICAS = -1;
    private static final short MIN_VERSION = ProduceRequest.LAST_STABLE_VERSION_BEFORE_TRANSACTION_V2 + 1;

    private final BrokerClient client;
    private final TransactionSession session;
    private final int requestTimeoutMillis;
    private final int deliveryTimeoutMillis;
    private final int maxRequestBytes;

    BatchSender(BrokerClient client, TransactionSession session, ProducerConfig config) {
        this.client = client;
        this.session = session;
        requestTimeoutMillis = config.getInt(ProducerConfig.REQUEST_TIMEOUT_MS_CONFIG);
        deliveryTimeoutMillis = config.getInt(ProducerConfig.DELIVERY_TIMEOUT_MS_CONFIG);
        maxRequestBytes = config.getInt(ProducerConfig.MAX_REQUEST_SIZE_CONFIG);
    }

    /** Returns once the in-sync replicas have all records of {@code buffers}. It empties that list. */
    void sendRecords(List<PartitionBuffer> buffers) {
        var retries = new RetryLoop(client, "send a transaction's records", deliveryTimeoutMillis);
        buffers.removeIf(buffer -> !buffer.hasUnacknowledgedRecords());
        while (!buffers.isEmpty()) {
            if (!runRound(buffers, retries)) {
                retries.waitBeforeRetry();
            }
            buffers.removeIf(buffer -> !buffer.hasUnacknowledgedRecords());
        }
    }

    /** Returns whether no batch has to be repeated. */
    private boolean runRound(List<PartitionBuffer> buffers, RetryLoop retries) {
        boolean isSuccessful = true;
        Map<Node, Request> requests = new HashMap<>();
        for (PartitionBuffer buffer : buffers) {
            Node leader = client.getLeader(buffer.getPartition()).leader.orElse(null);
            if (leader == null) {
                retries.recordError(Errors.LEADER_NOT_AVAILABLE, null);
                isSuccessful = false;
            } else {
                requests.computeIfAbsent(leader, unused -> new Request()).addBatch(buffer);
            }
        }
        List<BrokerCall> calls = new ArrayList<>();
        requests.forEach((leader, request) -> calls.add(client.startCall(
                leader, new ProduceRequest.Builder(MIN_VERSION, ApiKeys.PRODUCE.latestVersion(), request.data))));
        for (BrokerCall call : calls) {
            ProduceResponse response = retries.awaitCall(call).getResponse(ProduceResponse.class);
            isSuccessful &= response != null
                    && Objects.requireNonNull(requests.get(call.getNode())).handleResponse(response.data(), retries);
        }
        return isSuccessful;
    }

    private final class Request {
        final ProduceRequestData data = new ProduceRequestData()
                .setTransactionalId(session.getTransactionalId())
                .setAcks(ALL_REPLICAS)
                .setTimeoutMs(requestTimeoutMillis);
        final Map<TopicPartition, PartitionBuffer> buffers = new HashMap<>();
        final Map<Uuid, String> topicsById = new HashMap<>();
        long byteCount;

        /** A batch that does not fit waits for the next round. */
        void addBatch(PartitionBuffer buffer) {
            MemoryRecords batch = buffer.getBatch(session.getProducer());
            if (byteCount > 0 && byteCount + batch.sizeInBytes() > maxRequestBytes) {
                return;
            }
            byteCount += batch.sizeInBytes();
            TopicPartition partition = buffer.getPartition();
            Uuid topicId = client.getCluster().topicId(partition.topic());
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
                            .setRecords(batch));
            buffers.put(partition, buffer);
        }

        boolean handleResponse(ProduceResponseData response, RetryLoop retries) {
            for (var topicResponse : response.responses()) {
                // Version 12 identifies a topic by name, and later versions by id.
                String topic = topicsById.getOrDefault(topicResponse.topicId(), topicResponse.name());
                for (var result : topicResponse.partitionResponses()) {
                    var partition = new TopicPartition(topic, result.index());
                    PartitionBuffer buffer = Objects.requireNonNull(buffers.get(partition));
                    Errors error = Errors.forCode(result.errorCode());
                    if (error == Errors.NONE) {
                        buffers.remove(partition);
                        buffer.acknowledgeBatch();
                    } else if (isSizeError(error) && buffer.splitBatch()) {
                        buffers.remove(partition);
                    } else {
                        String message = Objects.requireNonNullElse(result.errorMessage(), error.message());
                        retries.recordError(error, "partition %s: %s".formatted(partition, message));
                    }
                }
            }
            return buffers.isEmpty();
        }
    }

    private static boolean isSizeError(Errors error) {
        return error == Errors.MESSAGE_TOO_LARGE || error == Errors.RECORD_LIST_TOO_LARGE;
    }
}
