package io.keylane.kafka.client;

import io.keylane.api.connector.ConnectorException;
import java.util.Optional;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.jspecify.annotations.Nullable;

/** Where and when one partition is fetched next. It is in at most one request at a time. */
final class FetchPosition {
    private static final long PROBE_INTERVAL_MILLIS = 1000;

    private final BrokerClient client;
    private final TopicPartition partition;
    private final FetchTarget target;
    private long offset;

    /** With it, the broker reports a log that was truncated below {@code offset}, even if it has grown again. */
    private Optional<Integer> lastFetchedEpoch = Optional.empty();

    /** The replica to which the leader has referred a client with a {@code client.rack}. */
    private @Nullable Node follower;

    /** A follower that stops replicating reports no error, so a referral expires after {@code metadata.max.age.ms}. */
    private long referralMillis;

    /** A probe only learns the end offset while the target is full. It fetches one batch, which is discarded. */
    private boolean isProbe;

    private long nextProbeMillis = Long.MIN_VALUE;
    private boolean isInFlight;
    private int failureCount;
    private long retryMillis = Long.MIN_VALUE;

    FetchPosition(BrokerClient client, TopicPartition partition, long offset, FetchTarget target) {
        this.target = target;
        this.client = client;
        this.partition = partition;
        this.offset = offset;
    }

    TopicPartition getPartition() {
        return partition;
    }

    FetchTarget getTarget() {
        return target;
    }

    /** Returns the time until the back-off ends, or {@link Long#MAX_VALUE} if there is none. */
    long getBackoffMillis(long nowMillis) {
        return retryMillis > nowMillis ? retryMillis - nowMillis : Long.MAX_VALUE;
    }

    /** Returns the broker to fetch from, or null if the partition cannot be fetched now. */
    @Nullable
    Node findNode(long nowMillis) {
        if (isInFlight || retryMillis > nowMillis || (nextProbeMillis > nowMillis && target.isFull())) {
            return null;
        }
        if (nowMillis - referralMillis >= client.getMetadataMaxAgeMillis()) {
            follower = null;
        }
        Node node =
                follower != null ? follower : client.getLeader(partition).leader.orElse(null);
        if (node == null) {
            client.requestMetadata();
        }
        return node;
    }

    FetchRequest.PartitionData beginFetch(Uuid topicId, int maxBytes) {
        isInFlight = true;
        isProbe = target.isFull();
        return new FetchRequest.PartitionData(
                topicId,
                offset,
                FetchRequest.INVALID_LOG_START_OFFSET,
                isProbe ? 1 : maxBytes,
                client.getLeader(partition).epoch,
                lastFetchedEpoch);
    }

    /** Returns the new records, or null if the position has not moved. {@code data} is null without a response. */
    @Nullable
    FetchedRecords endFetch(FetchResponseData.@Nullable PartitionData data, long nowMillis) {
        isInFlight = false;
        nextProbeMillis = nowMillis + PROBE_INTERVAL_MILLIS;
        if (data == null || !checkResponse(data)) {
            follower = null;
            retryMillis = nowMillis + client.computeBackoffMillis(++failureCount);
            client.requestMetadata();
            return null;
        }
        failureCount = 0;
        if (FetchResponse.isPreferredReplica(data)) {
            follower = client.getCluster()
                    .nodeIfOnline(partition, data.preferredReadReplica())
                    .orElse(null);
            if (follower == null) {
                return endFetch(null, nowMillis);
            }
            referralMillis = nowMillis;
        }
        if (data.lastStableOffset() >= 0) {
            target.setEndOffset(partition.partition(), data.lastStableOffset());
        }
        if (isProbe) {
            return null;
        }
        FetchedRecords records = new FetchedRecords(partition, offset, data);
        if (records.getNextOffset() == offset) {
            return null;
        }
        offset = records.getNextOffset();
        lastFetchedEpoch = Optional.of(records.getLastLeaderEpoch()).filter(epoch -> epoch >= 0);
        return records;
    }

    /** Returns false if the fetch must be repeated. Only the leader can tell that an offset is lost. */
    private boolean checkResponse(FetchResponseData.PartitionData data) {
        Errors error = Errors.forCode(data.errorCode());
        if (error == Errors.OFFSET_OUT_OF_RANGE || FetchResponse.isDivergingEpoch(data)) {
            if (follower == null) {
                throw new ConnectorException(
                        "Kafka no longer has the next offsets {%s=%d}: retention or truncation removed input"
                                .formatted(partition, offset));
            }
            return false;
        }
        boolean isRetriable = error == Errors.UNKNOWN_SERVER_ERROR
                || (error != Errors.CORRUPT_MESSAGE && error.exception() instanceof RetriableException);
        if (error != Errors.NONE && !isRetriable) {
            throw error.exception(
                    "Cannot fetch offset=%d of partition %s: %s".formatted(offset, partition, error.message()));
        }
        return error == Errors.NONE;
    }
}
