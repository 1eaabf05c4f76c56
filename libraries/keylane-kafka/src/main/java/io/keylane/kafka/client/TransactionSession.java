package io.keylane.kafka.client;

import java.util.List;
import java.util.function.Function;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.EndTxnRequest;
import org.apache.kafka.common.requests.EndTxnResponse;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.apache.kafka.common.requests.FindCoordinatorResponse;
import org.apache.kafka.common.requests.InitProducerIdRequest;
import org.apache.kafka.common.requests.InitProducerIdResponse;
import org.apache.kafka.common.utils.internals.ProducerIdAndEpoch;
import org.jspecify.annotations.Nullable;

/**
 * The requests of one transactional id to its coordinator, under transaction version 2: a partition joins the
 * transaction with its first batch, and each commit returns a new producer epoch, which fences all delayed requests of
 * that transaction. Both requests are idempotent.
 */
final class TransactionSession {
    private final BrokerClient client;
    private final String transactionalId;
    private final int transactionTimeoutMillis;
    private final long maxBlockMillis;
    private ProducerIdAndEpoch producer = ProducerIdAndEpoch.NONE;
    private @Nullable Node coordinator;

    TransactionSession(BrokerClient client, ProducerConfig config) {
        this.client = client;
        transactionalId = config.getString(ProducerConfig.TRANSACTIONAL_ID_CONFIG);
        transactionTimeoutMillis = config.getInt(ProducerConfig.TRANSACTION_TIMEOUT_CONFIG);
        maxBlockMillis = config.getLong(ProducerConfig.MAX_BLOCK_MS_CONFIG);
    }

    String getTransactionalId() {
        return transactionalId;
    }

    ProducerIdAndEpoch getProducer() {
        return producer;
    }

    /** The coordinator refuses this request until the former producer's transaction has ended. */
    void fenceProducers() {
        var request = new InitProducerIdRequest.Builder(new InitProducerIdRequestData()
                .setTransactionalId(transactionalId)
                .setTransactionTimeoutMs(transactionTimeoutMillis)
                .setProducerId(RecordBatch.NO_PRODUCER_ID)
                .setProducerEpoch(RecordBatch.NO_PRODUCER_EPOCH));
        var data = callCoordinator(
                        "fence earlier producers", request, InitProducerIdResponse.class, InitProducerIdResponse::error)
                .data();
        producer = new ProducerIdAndEpoch(data.producerId(), data.producerEpoch());
    }

    /** Every batch of the transaction must have been acknowledged. */
    void commitTransaction() {
        var request = new EndTxnRequest.Builder(
                new EndTxnRequestData()
                        .setTransactionalId(transactionalId)
                        .setProducerId(producer.producerId)
                        .setProducerEpoch(producer.epoch)
                        .setCommitted(true),
                true);
        var data = callCoordinator("commit a transaction", request, EndTxnResponse.class, EndTxnResponse::error)
                .data();
        if (data.producerId() == RecordBatch.NO_PRODUCER_ID) {
            throw new UnsupportedVersionException("The transaction coordinator lacks transaction.version 2");
        }
        producer = new ProducerIdAndEpoch(data.producerId(), data.producerEpoch());
    }

    private <T extends AbstractResponse> T callCoordinator(
            String operation, AbstractRequest.Builder<?> request, Class<T> responseType, Function<T, Errors> getError) {
        for (var retries = new RetryLoop(client, operation, maxBlockMillis); ; retries.waitBeforeRetry()) {
            Node node = coordinator == null ? findCoordinator(retries) : coordinator;
            T response = node == null
                    ? null
                    : retries.awaitCall(client.startCall(node, request)).getResponse(responseType);
            coordinator = null;
            if (response != null) {
                Errors error = getError.apply(response);
                if (error != Errors.NOT_COORDINATOR && error != Errors.COORDINATOR_NOT_AVAILABLE) {
                    coordinator = node;
                }
                if (error == Errors.NONE) {
                    return response;
                }
                retries.recordError(error, null);
            }
        }
    }

    private @Nullable Node findCoordinator(RetryLoop retries) {
        Node node = client.findAnyNode();
        if (node == null) {
            client.requestMetadata();
            return null;
        }
        var request = new FindCoordinatorRequest.Builder(new FindCoordinatorRequestData()
                .setKeyType(FindCoordinatorRequest.CoordinatorType.TRANSACTION.id())
                .setCoordinatorKeys(List.of(transactionalId)));
        var response = retries.awaitCall(client.startCall(node, request)).getResponse(FindCoordinatorResponse.class);
        if (response == null) {
            return null;
        }
        var result = response.coordinators().get(0);
        if (result.errorCode() != Errors.NONE.code()) {
            retries.recordError(Errors.forCode(result.errorCode()), result.errorMessage());
            return null;
        }
        return new Node(result.nodeId(), result.host(), result.port());
    }
}
