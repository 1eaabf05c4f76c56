package io.keylane.kafka.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.apache.kafka.common.message.DescribeQuorumResponseData;
import org.apache.kafka.common.message.DescribeQuorumResponseData.PartitionData;
import org.apache.kafka.common.message.DescribeQuorumResponseData.ReplicaState;
import org.apache.kafka.common.message.DescribeQuorumResponseData.TopicData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OffsetQueryTest {
    private static final Set<Integer> TWO_BROKERS = Set.of(1, 2);

    @Test
    void confirmsEpochOnlyIfOtherReplicasCannotHaveAcceptedWrites() {
        assertThat(OffsetQuery.isEpochConfirmed(3, TWO_BROKERS, TWO_BROKERS, 2)).isTrue();
        assertThat(OffsetQuery.isEpochConfirmed(5, TWO_BROKERS, TWO_BROKERS, 2)).isFalse();
        assertThat(OffsetQuery.isEpochConfirmed(5, TWO_BROKERS, Set.of(1, 2, 3, 4), 2))
                .isTrue();
    }

    @ParameterizedTest
    @CsvSource({"100, NONE, true", "99, NONE, false", "100, NOT_LEADER_OR_FOLLOWER, false"})
    void acceptsTwoOfFourReplicasOnlyWithCurrentMetadata(long logEndOffset, Errors error, boolean isConfirmed) {
        var quorum = new PartitionData()
                .setErrorCode(error.code())
                .setHighWatermark(100)
                .setCurrentVoters(List.of(new ReplicaState().setReplicaId(1).setLogEndOffset(101)))
                .setObservers(List.of(new ReplicaState().setReplicaId(2).setLogEndOffset(logEndOffset)));
        Set<Integer> currentIds = MetadataQuorum.findCurrentBrokerIds(
                new DescribeQuorumResponseData().setTopics(List.of(new TopicData().setPartitions(List.of(quorum)))));
        List<Integer> replicas = List.of(1, 2, 3, 4);

        assertThat(OffsetQuery.isEpochConfirmed(
                        new ClusterView.Partition(1, 0, replicas, List.of(1, 2)), TWO_BROKERS, 2, currentIds))
                .isEqualTo(isConfirmed);
        assertThat(OffsetQuery.isEpochConfirmed(
                        new ClusterView.Partition(1, 0, replicas, replicas), TWO_BROKERS, 2, currentIds))
                .isFalse();
    }

    @Test
    void acceptsAllInSyncReplicasIfOneSufficesForWrites() {
        assertThat(OffsetQuery.isEpochConfirmed(3, TWO_BROKERS, TWO_BROKERS, 1)).isTrue();
        assertThat(OffsetQuery.isEpochConfirmed(3, TWO_BROKERS, Set.of(1), 1)).isFalse();
    }
}
