package io.keylane.kafka.client;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Answers each {@link EndOffsetRequest} from calls that begin after it. The offsets are confirmed, and include open transactions and
 * records that only a leader has acknowledged.
 *
 * <p>Thread ownership: the consumer's thread. No method blocks.
 */
final class EndOffsetRequests {
    private static final long MIN_INTERVAL_MILLIS = 50;

    private final BrokerClient client;
    private final String topic;
    private final GrowthMonitor growthMonitor;
    private final MinInSyncLookup minInSync;
    private final TruncationCheck truncationCheck;
    private final List<EndOffsetRequest> waitingRequests = new ArrayList<>();
    private final List<EndOffsetRequest> queriedRequests = new ArrayList<>();
    private @Nullable AppendBarrier barrier;
    private @Nullable OffsetQuery query;
    private long nextQueryMillis = Long.MIN_VALUE;

    EndOffsetRequests(BrokerClient client, String topic, GrowthMonitor growthMonitor, MinInSyncLookup minInSync) {
        this.minInSync = minInSync;
        this.client = client;
        this.topic = topic;
        this.growthMonitor = growthMonitor;
        truncationCheck = new TruncationCheck(
                new MinInSyncLookup(client, topic)::pollSetting, new ReplicaLagLookup(client)::pollSetting);
    }

    void addRequest(EndOffsetRequest request) {
        waitingRequests.add(request);
    }

    void removeTarget(FetchTarget target) {
        waitingRequests.removeIf(request -> request.target.equals(target));
        queriedRequests.removeIf(request -> request.target.equals(target));
    }

    /** Reads responses and starts calls, at least {@code minIntervalMillis} apart. Returns the time until it must be called again without a response. */
    long pollRequests(long nowMillis, long minIntervalMillis) {
        pollBarrier();
        OffsetQuery running = query;
        if (running != null && running.pollCompletion()) {
            query = null;
            completeRequests(running, nowMillis);
        }
        if (barrier != null || query != null || waitingRequests.isEmpty()) {
            return Long.MAX_VALUE;
        }
        if (nowMillis < nextQueryMillis) {
            return nextQueryMillis - nowMillis;
        }
        nextQueryMillis = nowMillis + Math.max(MIN_INTERVAL_MILLIS, minIntervalMillis);
        queriedRequests.addAll(waitingRequests);
        waitingRequests.clear();
        barrier = new AppendBarrier(
                client,
                topic,
                queriedRequests.stream()
                        .filter(request -> request.awaitsAppends)
                        .map(request -> request.partition)
                        .distinct()
                        .toList());
        pollBarrier();
        return Long.MAX_VALUE;
    }

    private void pollBarrier() {
        AppendBarrier running = barrier;
        if (running != null && running.pollCompletion()) {
            barrier = null;
            for (EndOffsetRequest request : List.copyOf(queriedRequests)) {
                if (request.awaitsAppends && !running.hasPassed(request.partition)) {
                    queriedRequests.remove(request);
                    waitingRequests.add(request);
                }
            }
            query = new OffsetQuery(
                            client,
                            running.getView(),
                            queriedRequests.stream().map(this::getPartition).toList(),
                            OffsetQuery.Target.LOG_END,
                            BrokerClient::toSecondConnection)
                    .requireConfirmation(minInSync);
        }
    }

    private void completeRequests(OffsetQuery finished, long nowMillis) {
        Map<TopicPartition, Long> endOffsets = finished.getOffsets();
        for (EndOffsetRequest request : queriedRequests) {
            TopicPartition partition = getPartition(request);
            Long endOffset = endOffsets.get(partition);
            if (endOffset == null
                    || (request.awaitsAppends
                            && !truncationCheck.checkPartition(
                                    request.partition,
                                    finished.getReplicas(partition),
                                    finished.getReplicaOffsets(partition),
                                    nowMillis))) {
                waitingRequests.add(request);
            } else {
                request.endOffset = endOffset;
                growthMonitor.requestCheck(
                        partitionCount -> {
                            request.target.observePartitionCount(partitionCount);
                            request.partitionCount = partitionCount;
                        },
                        request.target);
            }
        }
        queriedRequests.clear();
        growthMonitor.pollCheck(nowMillis);
    }

    private TopicPartition getPartition(EndOffsetRequest request) {
        return new TopicPartition(topic, request.partition);
    }
}
