package io.keylane.kafka.client;

import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.message.DescribeQuorumResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeQuorumRequest;

/** Asks the active controller, through any broker, which brokers have its whole metadata log. It needs Describe on the cluster. */
final class MetadataQuorum {
    private MetadataQuorum() {}

    static DescribeQuorumRequest.Builder createRequest() {
        return new DescribeQuorumRequest.Builder(
                DescribeQuorumRequest.singletonRequest(Topic.CLUSTER_METADATA_TOPIC_PARTITION));
    }

    /** Returns no id if the response has an error. */
    static Set<Integer> findCurrentBrokerIds(DescribeQuorumResponseData response) {
        return response.topics().stream()
                .flatMap(topic -> topic.partitions().stream())
                .filter(quorum -> quorum.errorCode() == Errors.NONE.code() && quorum.highWatermark() >= 0)
                .flatMap(quorum -> Stream.concat(quorum.currentVoters().stream(), quorum.observers().stream())
                        .filter(replica -> replica.logEndOffset() >= quorum.highWatermark()))
                .map(DescribeQuorumResponseData.ReplicaState::replicaId)
                .collect(Collectors.toSet());
    }
}
