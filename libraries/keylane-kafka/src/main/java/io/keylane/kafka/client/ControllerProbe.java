package io.keylane.kafka.client;

import io.keylane.kafka.client.PartitionProbe.Result;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.requests.ApiVersionsResponse;
import org.apache.kafka.common.requests.DescribeQuorumResponse;
import org.jspecify.annotations.Nullable;

/**
 * Proves through one broker that a partition did not exist when the probe began. The active controller reports its last committed metadata
 * offset, and a broker that has applied that offset must deny the partition. An earlier denial counts if the log has not grown since.
 *
 * <p>A broker reports its applied offset as the epoch of its finalized features. The controller knows only what it has fetched.
 */
final class ControllerProbe {
    /** A broker that has not applied the offset is asked again at this interval. */
    static final long RETRY_MILLIS = 5;

    private final BrokerClient client;
    private final Node node;
    private final TopicPartition partition;
    private final BrokerCall quorumCall;
    private long absentOffset;
    private @Nullable BrokerCall versionsCall;
    private @Nullable PartitionProbe probe;
    private long retryMillis = Long.MIN_VALUE;
    private boolean isRefused;

    /** {@code absentOffset} is a metadata offset at which the partition did not exist, or -1. */
    ControllerProbe(BrokerClient client, Node broker, TopicPartition partition, long absentOffset) {
        this.client = client;
        this.partition = partition;
        this.absentOffset = absentOffset;
        node = BrokerClient.toForwardingConnection(broker);
        quorumCall = client.startCall(node, MetadataQuorum.createRequest());
    }

    /** Reads responses and starts calls. */
    Result pollResult(long nowMillis) {
        if (!quorumCall.isDone()) {
            return Result.PENDING;
        }
        long committedOffset = readCommittedOffset();
        if (committedOffset < 0) {
            return Result.FAILED;
        }
        if (probe != null && versionsCall != null) {
            Result result = probe.getResult();
            ApiVersionsResponse versions = versionsCall.getResponse(ApiVersionsResponse.class);
            if (result != Result.ABSENT || versions == null) {
                return result == Result.ABSENT ? Result.FAILED : result;
            }
            absentOffset = Math.max(absentOffset, versions.data().finalizedFeaturesEpoch());
            probe = null;
            retryMillis = nowMillis + RETRY_MILLIS;
        }
        if (absentOffset >= committedOffset) {
            return Result.ABSENT;
        }
        if (nowMillis >= retryMillis) {
            // A broker serves a connection's requests in order, so it reads the offset before it looks for the
            // partition.
            versionsCall = client.startCall(node, new ApiVersionsRequest.Builder());
            probe = new PartitionProbe(client, node, partition);
        }
        return Result.PENDING;
    }

    boolean isWaitingForRetry() {
        return probe == null && retryMillis != Long.MIN_VALUE;
    }

    long getAbsentOffset() {
        return absentOffset;
    }

    /** The controller itself refuses a client without Describe on the cluster, so that too shows a broker that has not lost it. */
    boolean isRefused() {
        return isRefused;
    }

    /** The request to the controller blocks its connection while the broker has none. */
    boolean isBlocking() {
        return !quorumCall.isDone();
    }

    private long readCommittedOffset() {
        try {
            DescribeQuorumResponse response = quorumCall.getResponse(DescribeQuorumResponse.class);
            isRefused = response != null && response.errorCounts().containsKey(Errors.CLUSTER_AUTHORIZATION_FAILED);
            return response == null ? -1 : MetadataQuorum.findCommittedOffset(response.data());
        } catch (UnsupportedVersionException exception) {
            // A cluster with ZooKeeper has no quorum.
            isRefused = true;
            return -1;
        }
    }
}
