package io.keylane.kafka.publish;

import io.keylane.api.connector.ConnectorException;
import io.keylane.kafka.client.BrokerClient;
import io.keylane.kafka.client.ClusterAdmin;
import io.keylane.kafka.client.ClusterView;
import io.keylane.kafka.client.ProducerStates;
import io.keylane.kafka.client.RetryLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Sends requests with one batch per partition. A broker serves a connection's requests one after another, so at most a partition's
 * first and last batches wait for replication; the last one confirms all before it. A {@link BatchRepeater} can do that instead.
 *
 * <p>Full batches are pipelined, so that compression, transfer and the broker's work overlap. Smaller ones wait for their leader's
 * response, and grow meanwhile.
 */
final class BatchSender {
    private final BrokerClient client;
    private final ProducerSettings settings;
    private final TopicCatalog catalog;
    private final @Nullable String transactionalId;
    /** In the order of sending. */
    private final List<ProduceCall> callsInFlight = new ArrayList<>();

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

    /** Also returns once {@code mayReturn} holds. The next call continues the requests, and must include all unconfirmed outputs. */
    void sendRecords(List<PartitionOutput> outputs, BooleanSupplier mayReturn) {
        sendBatches(outputs, PartitionOutput::hasUnconfirmedRecords, false, mayReturn);
    }

    /** Likewise, but a leader's acknowledgment suffices. With {@code defersConfirmation}, the last batches need no {@code acks=all}. */
    void sendToLeaders(List<PartitionOutput> outputs, boolean defersConfirmation, BooleanSupplier mayReturn) {
        ClusterView view = client.getView();
        outputs.forEach(output -> output.observeLeader(view));
        sendBatches(
                outputs,
                PartitionOutput::hasUnacknowledgedRecords,
                defersConfirmation && permitsPipelining(),
                mayReturn);
    }

    private void sendBatches(
            List<PartitionOutput> outputs,
            Predicate<PartitionOutput> isUnfinished,
            boolean defersConfirmation,
            BooleanSupplier mayReturn) {
        var retries = new RetryLoop(client, "send output", settings.deliveryTimeoutMillis());
        while (outputs.stream().anyMatch(isUnfinished) && !mayReturn.getAsBoolean()) {
            List<PartitionOutput> unfinished =
                    outputs.stream().filter(isUnfinished).toList();
            // No further batch would confirm these.
            unfinished.stream()
                    .filter(output -> !output.hasUnacknowledgedRecords())
                    .forEach(PartitionOutput::invalidatePosition);
            long epochMillis = System.currentTimeMillis();
            if (validatePositions(unfinished, epochMillis, retries)) {
                if (startRequests(unfinished, defersConfirmation, epochMillis, retries)) {
                    client.flushCalls();
                } else if (callsInFlight.isEmpty() || !awaitAnyResponse(retries, mayReturn)) {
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
    private boolean startRequests(
            List<PartitionOutput> outputs, boolean defersConfirmation, long epochMillis, RetryLoop retries) {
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
        outputsByLeader
                .entrySet()
                .removeIf(entry -> !acceptsRequest(entry.getKey(), entry.getValue(), defersConfirmation));
        outputsByLeader.forEach((leader, leaderOutputs) -> {
            var call = new ProduceCall(leader, settings, transactionalId);
            for (PartitionOutput output : leaderOutputs) {
                PartitionBuffer.Batch batch = output.buildBatch(epochMillis);
                // A batch that does not fit waits for the next round.
                if (call.hasCapacity(batch)) {
                    if (output.beginBatch(batch, defersConfirmation, epochMillis)) {
                        call.requireReplication();
                    }
                    call.addBatch(new SentBatch(output, batch, output.getSentCount()));
                }
            }
            call.startCall(client);
            callsInFlight.add(call);
        });
        return !outputsByLeader.isEmpty();
    }

    /** Kafka 4.0 may refuse a batch for a deleted topic and append the next to its successor, whose sequence would then confirm both. */
    private boolean permitsPipelining() {
        return transactionalId != null || !catalog.mayHaveKafka40Broker();
    }

    private boolean acceptsRequest(Node leader, List<PartitionOutput> outputs, boolean defersConfirmation) {
        int requestCount = 0;
        boolean delaysSmallBatches = false;
        for (ProduceCall call : callsInFlight) {
            if (call.getLeader().equals(leader)) {
                requestCount++;
                delaysSmallBatches |= defersConfirmation || call.awaitsReplication();
            }
        }
        return requestCount < BrokerClient.MAX_REQUESTS_PER_CONNECTION
                && (!delaysSmallBatches || outputs.stream().anyMatch(PartitionOutput::hasFullBatch));
    }

    /** Returns whether no batch has to be repeated. */
    private boolean awaitAnyResponse(RetryLoop retries, BooleanSupplier mayReturn) {
        Predicate<ProduceCall> hasEnded = call -> call.hasEnded(client.getView());
        retries.waitUntil(
                () -> mayReturn.getAsBoolean() || callsInFlight.stream().anyMatch(hasEnded));
        List<SentBatch> failed = new ArrayList<>();
        for (ProduceCall call : callsInFlight.stream().filter(hasEnded).toList()) {
            callsInFlight.remove(call);
            call.awaitResults(retries, (sent, result) -> {
                if (result == null || !handleResult(sent, result, call.awaitsReplication(), retries)) {
                    sent.output().endBatch(false);
                    failed.add(sent);
                }
            });
        }
        return failed.isEmpty();
    }

    /** Returns whether the leader has appended the batch. */
    private static boolean handleResult(
            SentBatch sent,
            ProduceResponseData.PartitionProduceResponse result,
            boolean isReplicated,
            RetryLoop retries) {
        PartitionOutput output = sent.output();
        Errors error = Errors.forCode(result.errorCode());
        if (error == Errors.NONE) {
            output.endBatch(true);
            output.acknowledgeBatch(sent, isReplicated, result.baseOffset());
        } else if ((error != Errors.MESSAGE_TOO_LARGE && error != Errors.RECORD_LIST_TOO_LARGE)
                || !output.splitBatch(sent.batch())) {
            // Another writer, a truncation or a pause of this process causes these, and a lookup resolves them.
            boolean needsLookup = error == Errors.OUT_OF_ORDER_SEQUENCE_NUMBER || error == Errors.INVALID_TIMESTAMP;
            retries.recordError(
                    needsLookup ? Errors.REQUEST_TIMED_OUT : error,
                    "partition %s: %s"
                            .formatted(
                                    output.getPartition(),
                                    Objects.requireNonNullElse(result.errorMessage(), error.message())));
        }
        return error == Errors.NONE;
    }
}
