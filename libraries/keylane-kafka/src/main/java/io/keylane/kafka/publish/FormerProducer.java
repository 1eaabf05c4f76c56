package io.keylane.kafka.publish;

import io.keylane.kafka.client.ProducerStates;
import io.keylane.kafka.client.RetryLoop;
import java.util.List;
import java.util.Objects;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ClusterAuthorizationException;
import org.apache.kafka.common.message.DescribeProducersResponseData.ProducerState;
import org.apache.kafka.common.message.WriteTxnMarkersRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.WriteTxnMarkersRequest;
import org.apache.kafka.common.requests.WriteTxnMarkersResponse;

/**
 * A producer id that the stream's transactional id no longer has. No coordinator writes a marker for it, and it begins no transaction, so a
 * delayed abort cannot end another one.
 */
record FormerProducer(long producerId, RetryLoop retries, TopicCatalog catalog) {
    /**
     * Has the leader of {@code partition} abort the open transaction, and returns once that marker is replicated.
     *
     * @throws ClusterAuthorizationException without the permission Alter on the cluster
     */
    void abortTransaction(TopicPartition partition) {
        for (; ; retries.waitBeforeRetry()) {
            ProducerState state = Objects.requireNonNull(
                            ProducerStates.lookUpStates(retries, List.of(partition), catalog::getMinInSyncReplicas)
                                    .get(partition))
                    .findState(producerId);
            if (state == null || state.currentTxnStartOffset() < 0) {
                return;
            }
            Node leader = retries.getClient().getView().findLeader(partition);
            WriteTxnMarkersResponse response = leader == null
                    ? null
                    : retries.callBroker(leader, createRequest(partition, state), WriteTxnMarkersResponse.class);
            for (Errors error : response == null
                    ? List.<Errors>of()
                    : response.errorCounts().keySet()) {
                if (error == Errors.CLUSTER_AUTHORIZATION_FAILED) {
                    throw new ClusterAuthorizationException(
                            ("Kafka omitted a transaction marker of producerId=%d in partition %s. Grant the job Alter on the"
                                            + " cluster, or abort that transaction with kafka-transactions.sh")
                                    .formatted(producerId, partition));
                } else if (error != Errors.NONE) {
                    retries.recordError(error, "partition %s: %s".formatted(partition, error.message()));
                }
            }
        }
    }

    /** Like a coordinator's marker, it has the epoch after that of the records. */
    private WriteTxnMarkersRequest.Builder createRequest(TopicPartition partition, ProducerState state) {
        var topic = new WriteTxnMarkersRequestData.WritableTxnMarkerTopic()
                .setName(partition.topic())
                .setPartitionIndexes(List.of(partition.partition()));
        var marker = new WriteTxnMarkersRequestData.WritableTxnMarker()
                .setProducerId(producerId)
                .setProducerEpoch((short) Math.min(Short.MAX_VALUE, state.producerEpoch() + 1))
                .setCoordinatorEpoch(Math.max(0, state.coordinatorEpoch()))
                .setTransactionResult(false)
                .setTopics(List.of(topic));
        return new WriteTxnMarkersRequest.Builder(new WriteTxnMarkersRequestData().setMarkers(List.of(marker)));
    }
}
