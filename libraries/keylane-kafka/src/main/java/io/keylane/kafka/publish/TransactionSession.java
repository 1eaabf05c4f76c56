package io.keylane.kafka.publish;

import io.keylane.kafka.client.BrokerClient;
import io.keylane.kafka.client.CoordinatorClient;
import io.keylane.kafka.client.ProducerStates;
import io.keylane.kafka.client.RetryLoop;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.message.DescribeTransactionsRequestData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.AddPartitionsToTxnRequest;
import org.apache.kafka.common.requests.AddPartitionsToTxnResponse;
import org.apache.kafka.common.requests.DescribeTransactionsRequest;
import org.apache.kafka.common.requests.DescribeTransactionsResponse;
import org.apache.kafka.common.requests.EndTxnRequest;
import org.apache.kafka.common.requests.EndTxnResponse;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.apache.kafka.common.requests.InitProducerIdRequest;
import org.apache.kafka.common.requests.InitProducerIdResponse;
import org.apache.kafka.common.utils.internals.ProducerIdAndEpoch;
import org.jspecify.annotations.Nullable;

/**
 * The requests of one transactional id to its coordinator, under transaction version 2: the end of each transaction returns a new producer epoch, which fences all its delayed
 * requests.
 */
final class TransactionSession {

    private final BrokerClient client;
    private final String transactionalId;
    private final ProducerSettings settings;
    private final CoordinatorClient coordinator;
    private ProducerIdAndEpoch producer = ProducerIdAndEpoch.NONE;

    TransactionSession(BrokerClient client, String transactionalId, ProducerSettings settings) {
        this.client = client;
        this.transactionalId = transactionalId;
        this.settings = settings;
        coordinator = new CoordinatorClient(FindCoordinatorRequest.CoordinatorType.TRANSACTION, transactionalId);
    }

    String getTransactionalId() {
        return transactionalId;
    }

    ProducerIdAndEpoch getProducer() {
        return producer;
    }

    /** {@code operation} completes the sentence "Cannot ...". */
    RetryLoop beginOperation(String operation) {
        return new RetryLoop(client, operation, settings.maxBlockMillis());
    }

    /** The coordinator refuses this request until the former producer's transaction has ended. */
    void fenceProducers() {
        var data = coordinator
                .callCoordinator(
                        beginOperation("fence earlier producers"),
                        createInitRequest(transactionalId),
                        InitProducerIdResponse.class)
                .data();
        producer = new ProducerIdAndEpoch(data.producerId(), data.producerEpoch());
    }

    /** Returns an unused producer id that does not belong to any transactional id. */
    long allocateProducerId() {
        for (var retries = beginOperation("allocate a producer id"); ; retries.waitBeforeRetry()) {
            var response = retries.callAnyBroker(createInitRequest(null), InitProducerIdResponse.class);
            if (response.error() == Errors.NONE) {
                return response.data().producerId();
            }
            retries.recordError(response.error(), null);
        }
    }

    /**
     * Adds all {@code partitions} to the transaction at once. Their leaders would each add their own, and all but one would then find
     * the coordinator busy and wait for 20 ms.
     */
    void addPartitions(List<TopicPartition> partitions) {
        var request = AddPartitionsToTxnRequest.Builder.forClient(
                transactionalId, producer.producerId, producer.epoch, partitions);
        coordinator.callCoordinator(beginOperation("begin a transaction"), request, AddPartitionsToTxnResponse.class);
    }

    /** Returns whether the request had to be repeated. Before a commit, every batch of the transaction must have been confirmed. */
    boolean endTransaction(boolean isCommitted) {
        var request = new EndTxnRequest.Builder(
                new EndTxnRequestData()
                        .setTransactionalId(transactionalId)
                        .setProducerId(producer.producerId)
                        .setProducerEpoch(producer.epoch)
                        .setCommitted(isCommitted),
                true);
        RetryLoop retries = beginOperation("end a transaction");
        var data = coordinator
                .callCoordinator(retries, request, EndTxnResponse.class)
                .data();
        if (data.producerId() == RecordBatch.NO_PRODUCER_ID) {
            throw new UnsupportedVersionException("The transaction coordinator lacks transaction.version 2");
        }
        producer = new ProducerIdAndEpoch(data.producerId(), data.producerEpoch());
        return retries.hasRetried();
    }

    /** Ends the transactions that lack a marker in {@code partitions}: the marker of an empty transaction decides their records. */
    void writeMarkers(List<TopicPartition> partitions, boolean isCommitted, TopicCatalog catalog) {
        for (List<TopicPartition> open = partitions; !open.isEmpty(); ) {
            RetryLoop retries = beginOperation("write missing transaction markers");
            long producerId = producer.producerId;
            addPartitions(open);
            endTransaction(isCommitted);
            while (isWritingMarkers(retries)) {
                retries.waitBeforeRetry();
            }
            open = findOpenPartitions(retries, open, producerId, catalog);
        }
    }

    boolean isWritingMarkers(RetryLoop retries) {
        var request = new DescribeTransactionsRequest.Builder(
                new DescribeTransactionsRequestData().setTransactionalIds(List.of(transactionalId)));
        TransactionState state = TransactionState.parse(coordinator
                .callCoordinator(retries, request, DescribeTransactionsResponse.class)
                .data()
                .transactionStates()
                .get(0)
                .transactionState());
        return state == TransactionState.PREPARE_COMMIT || state == TransactionState.PREPARE_ABORT;
    }

    static List<TopicPartition> findOpenPartitions(
            RetryLoop retries, List<TopicPartition> partitions, long producerId, TopicCatalog catalog) {
        return ProducerStates.lookUpStates(retries, partitions, catalog::getMinInSyncReplicas).entrySet().stream()
                .filter(entry -> entry.getValue().findOpenEpoch(producerId) >= 0)
                .map(Map.Entry::getKey)
                .toList();
    }

    private InitProducerIdRequest.Builder createInitRequest(@Nullable String id) {
        return new InitProducerIdRequest.Builder(new InitProducerIdRequestData()
                .setTransactionalId(id)
                .setTransactionTimeoutMs(
                        client.getLatency().extendTransactionTimeout(settings.transactionTimeoutMillis()))
                .setProducerId(RecordBatch.NO_PRODUCER_ID)
                .setProducerEpoch(RecordBatch.NO_PRODUCER_EPOCH));
    }
}
