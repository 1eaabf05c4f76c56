package io.keylane.engine.client;

import io.keylane.protocol.message.StorageMessage;
import io.keylane.protocol.message.TrafficClass;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Sends one task's segments to one storage node, and tracks what the node has acknowledged. Each epoch is sent once in
 * full. After a timeout without progress, the oldest unacknowledged segments are sent again, one request's worth of bytes
 * at a time, so a slow node is not flooded.
 */
final class ReplicaWriter {
    /** Approximates a segment's size on the wire beyond its arrays. */
    private static final int SEGMENT_OVERHEAD_BYTES = 8;

    /**
     * The timeout grows by this much per byte of the awaited epoch, which is 4 MB/s: all tasks of a worker share its link.
     * Otherwise large epochs are resent while they are still queued, which lengthens the queue (journal/scale.md).
     */
    private static final long TRANSFER_NANOS_PER_BYTE = 250;

    private static final int MAX_HEDGE_BACKLOG_BYTES = 16 << 10;
    private static final long NO_REQUEST = -1;

    private final ClientContext context;
    private final ClientMeters meters;
    private final String nodeName;
    private final int[] shards;

    /** By local shard index. An acknowledgment covers all earlier epochs. */
    private final long[] acknowledgedEpochs;

    private BitSet assignedIndexes = new BitSet();
    private long nextRequestId;
    private long lastResentRequestId = NO_REQUEST;
    private long waitStartNanos;
    private long timeoutNanos;

    ReplicaWriter(ClientContext context, ClientMeters meters, String nodeName, int[] shards) {
        this.context = context;
        this.meters = meters;
        this.nodeName = nodeName;
        this.shards = shards;
        this.acknowledgedEpochs = new long[shards.length];
        this.waitStartNanos = context.loop().getNanos();
        this.timeoutNanos = context.settings().retryTimeoutNanos();
    }

    boolean hasAcknowledged(int localIndex, long epoch) {
        return acknowledgedEpochs[localIndex] >= epoch;
    }

    /** Sets the shards that the node holds as a replica or learner, and sends it {@code epochs} for the new ones. */
    void assignShards(BitSet localIndexes, Iterable<StagedEpoch> epochs) {
        BitSet addedIndexes = (BitSet) localIndexes.clone();
        addedIndexes.andNot(assignedIndexes);
        assignedIndexes = localIndexes;
        addedIndexes.stream().forEach(localIndex -> acknowledgedEpochs[localIndex] = 0);
        for (StagedEpoch epoch : epochs) {
            meters.recordSegmentBytes(sendSegments(epoch, addedIndexes, Long.MAX_VALUE), false);
        }
    }

    void sendEpoch(StagedEpoch epoch) {
        meters.recordSegmentBytes(sendSegments(epoch, assignedIndexes, Long.MAX_VALUE), false);
    }

    void handleResponse(StorageMessage.StageResponse response, Iterable<StagedEpoch> epochs) {
        long epoch = response.checkpoint().epoch();
        boolean hasProgressed = false;
        for (int shard : response.durableShards()) {
            int localIndex = Arrays.binarySearch(shards, shard);
            if (localIndex >= 0 && acknowledgedEpochs[localIndex] < epoch) {
                acknowledgedEpochs[localIndex] = epoch;
                hasProgressed = true;
            }
        }
        if (!hasProgressed) {
            return;
        }
        long nowNanos = context.loop().getNanos();
        waitStartNanos = nowNanos;
        if (response.requestId() == lastResentRequestId) {
            resendSegments(epochs, nowNanos, context.settings().retryTimeoutNanos());
            return;
        }
        for (StagedEpoch stagedEpoch : epochs) {
            if (stagedEpoch.getEpoch() == epoch) {
                setTimeout(2 * (nowNanos - stagedEpoch.stagedNanos()));
            }
        }
    }

    /** Sends the unacknowledged segments of {@code epoch} once more, unless the node also lacks an earlier epoch. */
    void hedgeEpoch(StagedEpoch epoch) {
        if (getBacklogBytes() < MAX_HEDGE_BACKLOG_BYTES
                && assignedIndexes.stream().allMatch(localIndex -> hasAcknowledged(localIndex, epoch.getEpoch() - 1))) {
            meters.recordSegmentBytes(
                    sendSegments(epoch, assignedIndexes, context.settings().maxRequestBytes()), true);
        }
    }

    void checkTimeout(Iterable<StagedEpoch> epochs, long nowNanos) {
        if (getBacklogBytes() > 0) {
            waitStartNanos = nowNanos;
            return;
        }
        long waitNanos = timeoutNanos + TRANSFER_NANOS_PER_BYTE * countAwaitedBytes(epochs);
        if (nowNanos - waitStartNanos >= waitNanos && resendSegments(epochs, nowNanos, waitNanos)) {
            waitStartNanos = nowNanos;
            setTimeout(2 * timeoutNanos);
        }
    }

    /** Returns the bytes behind which a copy of a request would wait. */
    private long getBacklogBytes() {
        return context.transport().getBacklogBytes(nodeName, TrafficClass.BULK);
    }

    /** Returns the size of the unacknowledged segments of the oldest epoch that has any. */
    private long countAwaitedBytes(Iterable<StagedEpoch> epochs) {
        for (StagedEpoch epoch : epochs) {
            long byteCount = assignedIndexes.stream()
                    .filter(localIndex -> !hasAcknowledged(localIndex, epoch.getEpoch()))
                    .mapToLong(localIndex -> countBytes(epoch.segments().get(localIndex)))
                    .sum();
            if (byteCount > 0) {
                return byteCount;
            }
        }
        return 0;
    }

    private static long countBytes(StorageMessage.Segment segment) {
        return (long) SEGMENT_OVERHEAD_BYTES + segment.entries().length + segment.outbox().length;
    }

    private void setTimeout(long proposedNanos) {
        ClientSettings settings = context.settings();
        timeoutNanos = Math.max(settings.retryTimeoutNanos(), Math.min(proposedNanos, settings.maxRetryDelayNanos()));
    }

    /** Returns whether an epoch of at least {@code minAgeNanos} had unacknowledged segments. */
    private boolean resendSegments(Iterable<StagedEpoch> epochs, long nowNanos, long minAgeNanos) {
        long maxBytes = context.settings().maxRequestBytes();
        long sentBytes = 0;
        for (StagedEpoch epoch : epochs) {
            if (sentBytes >= maxBytes || nowNanos - epoch.stagedNanos() < minAgeNanos) {
                break;
            }
            sentBytes += sendSegments(epoch, assignedIndexes, maxBytes - sentBytes);
        }
        meters.recordSegmentBytes(sentBytes, true);
        lastResentRequestId = sentBytes > 0 ? nextRequestId - 1 : NO_REQUEST;
        return sentBytes > 0;
    }

    /** Sends the unacknowledged segments among {@code localIndexes} until {@code maxBytes}, and returns their size. */
    private long sendSegments(StagedEpoch epoch, BitSet localIndexes, long maxBytes) {
        List<StorageMessage.Segment> batch = new ArrayList<>();
        long sentBytes = 0;
        long batchStartBytes = 0;
        for (int localIndex = localIndexes.nextSetBit(0);
                localIndex >= 0 && sentBytes < maxBytes;
                localIndex = localIndexes.nextSetBit(localIndex + 1)) {
            if (!hasAcknowledged(localIndex, epoch.getEpoch())) {
                StorageMessage.Segment segment = epoch.segments().get(localIndex);
                batch.add(segment);
                sentBytes += countBytes(segment);
                if (sentBytes - batchStartBytes >= context.settings().maxRequestBytes()) {
                    sendRequest(epoch, batch);
                    batch = new ArrayList<>();
                    batchStartBytes = sentBytes;
                }
            }
        }
        if (!batch.isEmpty()) {
            sendRequest(epoch, batch);
        }
        return sentBytes;
    }

    private void sendRequest(StagedEpoch epoch, List<StorageMessage.Segment> segments) {
        var request = new StorageMessage.StageRequest(
                context.client(), nextRequestId++, epoch.checkpoint(), epoch.parent(), epoch.watermark(), segments);
        context.transport().sendMessage(nodeName, request);
    }
}
