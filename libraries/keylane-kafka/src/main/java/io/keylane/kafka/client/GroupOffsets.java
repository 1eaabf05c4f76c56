package io.keylane.kafka.client;

import io.keylane.api.connector.PartitionOffset;
import java.util.List;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.apache.kafka.common.requests.OffsetCommitRequest;
import org.apache.kafka.common.requests.OffsetCommitResponse;

/** Stores offsets in a consumer group that has no members, where Kafka's lag tools find them. Not thread-safe. */
public final class GroupOffsets {
    /** After a throttled commit, those of this multiple of the throttle time are omitted, so that fetches get the quota. */
    private static final int THROTTLE_FACTOR = 30;

    private final String groupId;
    private final CoordinatorClient coordinator;
    private long nextCommitMillis = Long.MIN_VALUE;

    public GroupOffsets(String groupId) {
        this.groupId = groupId;
        coordinator = new CoordinatorClient(FindCoordinatorRequest.CoordinatorType.GROUP, groupId);
    }

    public void commitOffsets(RetryLoop retries, String topic, List<PartitionOffset> offsets) {
        if (BrokerClient.getMonotonicMillis() < nextCommitMillis) {
            return;
        }
        var partitions = offsets.stream()
                .map(offset -> new OffsetCommitRequestData.OffsetCommitRequestPartition()
                        .setPartitionIndex(offset.partition())
                        .setCommittedOffset(offset.offset())
                        .setCommittedLeaderEpoch(offset.generation() - 1))
                .toList();
        var request = new OffsetCommitRequestData()
                .setGroupId(groupId)
                .setTopics(List.of(new OffsetCommitRequestData.OffsetCommitRequestTopic()
                        .setName(topic)
                        .setPartitions(partitions)));
        OffsetCommitResponse response = coordinator.callCoordinator(
                retries, OffsetCommitRequest.Builder.forTopicNames(request), OffsetCommitResponse.class);
        nextCommitMillis = BrokerClient.getMonotonicMillis() + (long) THROTTLE_FACTOR * response.throttleTimeMs();
    }
}
