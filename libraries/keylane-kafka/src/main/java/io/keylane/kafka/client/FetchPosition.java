package io.keylane.kafka.client;

import io.keylane.api.connector.ConnectorException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.RequestUtils;
import org.jspecify.annotations.Nullable;

/** Where and when one partition is fetched next. It is in at most one request at a time. */
final class FetchPosition {
    private static final long PROBE_INTERVAL_MILLIS = 1000;
    private static final long REFERRAL_TIMEOUT_MILLIS = 60_000;

    /** A follower that stops replicating reports no error. It is avoided for this time once it is found behind. */
    private static final long FOLLOWER_BACKOFF_MILLIS = 30_000;

    private static final int NO_EPOCH = RecordBatch.NO_PARTITION_LEADER_EPOCH;

    private final BrokerClient client;
    private final TopicPartition partition;
    private final FetchTarget target;
    private long offset;

    /** With it, the broker reports a log that was truncated below {@code offset}, even if it has grown again. */
    private int lastFetchedEpoch;

    /**
     * Whether the leader lacks {@code lastFetchedEpoch}, although its log is long enough. A new replica knows no epoch whose batches
     * compaction has removed. Fetches then start one offset earlier, where only a diverged log has a batch of another epoch.
     */
    private boolean isCheckingLastBatch;

    private int requestLeaderEpoch = NO_EPOCH;

    /** The epoch of the leader that has reported {@code offset} as missing. It is believed once it is confirmed. */
    private int missingOffsetEpoch = NO_EPOCH;

    private long confirmedEndOffset;
    private long lastStableOffset = Long.MAX_VALUE;

    /** The lowest confirmed end offset that the target has not reached, or {@link Long#MAX_VALUE}. */
    private long pendingEndOffset = Long.MAX_VALUE;

    private long lastRecordsMillis = Long.MIN_VALUE;

    /** The replica to which the leader has referred a client with a {@code client.rack}. */
    private @Nullable Node follower;

    private long referralMillis;
    private long nextReferralMillis = Long.MIN_VALUE;

    /** A probe only learns the end offset while the target is full. It fetches one batch, which is discarded. */
    private boolean isProbe;

    private long nextProbeMillis = Long.MIN_VALUE;
    private boolean isInFlight;
    private int failureCount;
    private long retryMillis = Long.MIN_VALUE;

    FetchPosition(
            BrokerClient client, TopicPartition partition, long offset, int lastFetchedEpoch, FetchTarget target) {
        this.target = target;
        this.client = client;
        this.partition = partition;
        this.offset = offset;
        this.lastFetchedEpoch = lastFetchedEpoch;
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

    private boolean hasRecordsSince(long millis) {
        return lastRecordsMillis >= millis;
    }

    boolean isProbe() {
        return isProbe;
    }

    /** Returns whether the last response has shown committed records from {@code offset} on, or there was none. */
    boolean hasBacklog() {
        return lastStableOffset > offset;
    }

    /** A fetch in flight becomes a probe, so that its records are discarded. */
    void rewindOffset(long newOffset, int leaderEpoch) {
        offset = newOffset;
        lastFetchedEpoch = leaderEpoch;
        isCheckingLastBatch = false;
        isProbe = true;
    }

    boolean acceptsReferral(long nowMillis) {
        return nowMillis >= nextReferralMillis;
    }

    /** Returns the broker to fetch from, or null if the partition cannot be fetched now. */
    @Nullable
    Node findNode(ClusterView view, long nowMillis) {
        if (isInFlight || retryMillis > nowMillis || (nextProbeMillis > nowMillis && getFreeBytes() == 0)) {
            return null;
        }
        if (nowMillis - referralMillis >= REFERRAL_TIMEOUT_MILLIS || !acceptsReferral(nowMillis)) {
            follower = null;
        }
        Node node = follower != null ? follower : view.findLeader(partition);
        if (node == null) {
            scheduleRetry(nowMillis);
        }
        return node;
    }

    FetchRequest.PartitionData beginFetch(ClusterView view, Uuid topicId, int maxBytes) {
        isInFlight = true;
        int freeBytes = getFreeBytes();
        isProbe = freeBytes == 0;
        ClusterView.Partition replicas = view.findPartition(partition);
        requestLeaderEpoch = replicas == null ? NO_EPOCH : replicas.leaderEpoch();
        return new FetchRequest.PartitionData(
                topicId,
                isCheckingLastBatch ? offset - 1 : offset,
                FetchRequest.INVALID_LOG_START_OFFSET,
                isProbe ? 1 : Math.min(maxBytes, freeBytes),
                RequestUtils.getLeaderEpoch(requestLeaderEpoch),
                RequestUtils.getLeaderEpoch(isCheckingLastBatch ? NO_EPOCH : lastFetchedEpoch));
    }

    /** Returns the new records, or null if the position has not moved. {@code data} is null without a response. */
    @Nullable
    FetchedRecords endFetch(FetchResponseData.@Nullable PartitionData data, long nowMillis) {
        isInFlight = false;
        nextProbeMillis = nowMillis + PROBE_INTERVAL_MILLIS;
        RecordSpool spool = target.findSpool();
        if (data != null
                && data.errorCode() == Errors.OFFSET_OUT_OF_RANGE.code()
                && spool != null
                && spool.containsOffset(partition, offset)) {
            return readSpool(spool, nowMillis);
        }
        if (data == null || !checkResponse(data)) {
            scheduleRetry(nowMillis);
            return null;
        }
        failureCount = 0;
        missingOffsetEpoch = NO_EPOCH;
        if (FetchResponse.isPreferredReplica(data)) {
            follower = client.getView().brokers().get(data.preferredReadReplica());
            if (follower == null) {
                return endFetch(null, nowMillis);
            }
            referralMillis = nowMillis;
        }
        if (data.highWatermark() >= 0) {
            target.setEndOffset(partition.partition(), data.highWatermark());
            lastStableOffset = data.lastStableOffset();
        }
        if (isProbe) {
            return null;
        }
        var records = new FetchedRecords(partition, offset, data);
        records.setReplica(requestLeaderEpoch, follower == null ? -1 : follower.id());
        return advanceOffset(records, nowMillis);
    }

    private @Nullable FetchedRecords readSpool(RecordSpool spool, long nowMillis) {
        failureCount = 0;
        missingOffsetEpoch = NO_EPOCH;
        // No response size bounds these records, so the target's capacity is checked again.
        int freeBytes = isProbe ? 0 : getFreeBytes();
        return freeBytes == 0 ? null : advanceOffset(spool.readRecords(partition, offset, freeBytes), nowMillis);
    }

    /** Returns {@code records}, or null if they do not move the position. */
    private @Nullable FetchedRecords advanceOffset(@Nullable FetchedRecords records, long nowMillis) {
        if (records == null || records.getNextOffset() == offset) {
            return null;
        }
        offset = records.getNextOffset();
        lastFetchedEpoch = records.getLastLeaderEpoch();
        isCheckingLastBatch = false;
        lastRecordsMillis = nowMillis;
        deliverConfirmation();
        return records;
    }

    /** Ends a fetch that a quota has refused. */
    void postponeFetch(long nextFetchMillis) {
        isInFlight = false;
        retryMillis = nextFetchMillis;
    }

    /** Handles the high watermark of a leader whose followers have confirmed {@code leaderEpoch}. See {@link FetchTarget#confirmCaughtUp}. */
    void confirmLeader(int leaderEpoch, long highWatermark, long requestMillis) {
        if (leaderEpoch == missingOffsetEpoch && offset < target.getRequiredEndOffset(partition.partition())) {
            throw new ConnectorException(
                    "Kafka no longer has the next offsets {%s=%d}: retention or truncation removed input"
                            .formatted(partition, offset));
        }
        if (follower != null
                && !hasRecordsSince(requestMillis - BatchConsumer.CONFIRMATION_INTERVAL_MILLIS)
                && offset < confirmedEndOffset
                && getFreeBytes() > 0) {
            nextReferralMillis = requestMillis + FOLLOWER_BACKOFF_MILLIS;
        }
        if (highWatermark > offset) {
            // The lag is also known while fetches are refused.
            target.setEndOffset(partition.partition(), highWatermark);
        }
        confirmedEndOffset = highWatermark;
        pendingEndOffset = Math.min(pendingEndOffset, highWatermark);
        deliverConfirmation();
    }

    private void deliverConfirmation() {
        if (offset >= pendingEndOffset) {
            target.confirmCaughtUp(partition.partition());
            pendingEndOffset = Long.MAX_VALUE;
        }
    }

    private int getFreeBytes() {
        return target.getFreeBytes(partition.partition());
    }

    private void scheduleRetry(long nowMillis) {
        follower = null;
        retryMillis = nowMillis + client.computeBackoffMillis(++failureCount);
        client.requestMetadata();
    }

    /** Returns false if the fetch must be repeated. Only the leader can tell that an offset is lost. */
    private boolean checkResponse(FetchResponseData.PartitionData data) {
        Errors error = Errors.forCode(data.errorCode());
        if (follower == null && isCheckingLastBatch && error == Errors.OFFSET_OUT_OF_RANGE) {
            // The log may start at offset. The next fetch tells that from a loss.
            isCheckingLastBatch = false;
            lastFetchedEpoch = NO_EPOCH;
            return false;
        }
        if (follower == null
                && FetchResponse.isDivergingEpoch(data)
                && data.divergingEpoch().endOffset() >= offset) {
            isCheckingLastBatch = true;
            return false;
        }
        if (error == Errors.OFFSET_OUT_OF_RANGE
                || FetchResponse.isDivergingEpoch(data)
                || (isCheckingLastBatch && !checkLastBatch(data))) {
            if (follower == null) {
                missingOffsetEpoch = requestLeaderEpoch;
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

    /** Returns false if {@code data} has another batch before {@code offset} than the one that was fetched. */
    private boolean checkLastBatch(FetchResponseData.PartitionData data) {
        var batches = FetchResponse.recordsOrFail(data).batches().iterator();
        RecordBatch first = batches.hasNext() ? batches.next() : null;
        if (first == null || first.baseOffset() >= offset) {
            return true;
        }
        isCheckingLastBatch = first.partitionLeaderEpoch() != lastFetchedEpoch;
        return !isCheckingLastBatch;
    }
}
