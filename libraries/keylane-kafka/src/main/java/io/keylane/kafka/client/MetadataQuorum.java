package io.keylane.kafka.client;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.message.DescribeQuorumResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeQuorumRequest;

/** Asks the active controller, through any broker, which brokers have its whole metadata log. It needs Describe on the cluster. */
final class MetadataQuorum {
    /** Half of Kafka's default {@code controller.quorum.fetch.timeout.ms}, before which no voter elects another leader. */
    private static final long MAX_VOTER_SILENCE_MILLIS = 1000;

    private MetadataQuorum() {}

    static DescribeQuorumRequest.Builder createRequest() {
        return new DescribeQuorumRequest.Builder(
                DescribeQuorumRequest.singletonRequest(Topic.CLUSTER_METADATA_TOPIC_PARTITION));
    }

    /** Returns the last committed offset, or -1 after an error, or if the controller may have been replaced. */
    static long findCommittedOffset(DescribeQuorumResponseData response) {
        return response.topics().stream()
                .flatMap(topic -> topic.partitions().stream())
                .filter(quorum -> quorum.errorCode() == Errors.NONE.code() && hasRecentMajority(quorum.currentVoters()))
                .mapToLong(quorum -> quorum.highWatermark() - 1)
                .findAny()
                .orElse(-1);
    }

    /** The leader reports its own clock as its last fetch. */
    private static boolean hasRecentMajority(List<DescribeQuorumResponseData.ReplicaState> voters) {
        long[] fetchMillis = voters.stream()
                .mapToLong(DescribeQuorumResponseData.ReplicaState::lastFetchTimestamp)
                .sorted()
                .toArray();
        return fetchMillis.length > 0
                && fetchMillis[fetchMillis.length - 1] - fetchMillis[(fetchMillis.length - 1) / 2]
                        <= MAX_VOTER_SILENCE_MILLIS;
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
