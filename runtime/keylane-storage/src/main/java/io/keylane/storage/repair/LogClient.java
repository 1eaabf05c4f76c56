package io.keylane.storage.repair;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.message.RepairMessage;
import io.keylane.protocol.message.RepairMessage.OutboxCopyRequest;
import io.keylane.protocol.message.RepairMessage.OutboxCopyResponse;
import io.keylane.protocol.message.RepairMessage.OutboxRange;
import io.keylane.protocol.message.RepairMessage.SegmentBatch;
import io.keylane.protocol.message.RepairMessage.SegmentRequest;
import io.keylane.protocol.message.RepairMessage.SegmentResponse;
import io.keylane.protocol.message.RepairMessage.ShardTip;
import io.keylane.protocol.message.StorageMessage.Segment;
import io.keylane.storage.replica.JobControl;
import io.keylane.storage.replica.JobReplica;
import io.keylane.storage.replica.SegmentStager;
import io.keylane.storage.replica.ShardReplica;
import io.keylane.storage.runtime.StorageContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiFunction;

/**
 * Copies the segments and the unpublished outboxes that one job's shards lack from their peers' logs. It is not
 * throttled, since a throttled log copy might never overtake the live stream.
 *
 * <p>Thread ownership: the main loop.
 */
final class LogClient {
    private final StorageContext context;
    private final JobReplica job;
    private final JobControl control;
    private final SegmentStager stager;
    private final List<ShardRepair> repairs;
    private final OpenRequests<List<ShardRepair>> segmentRequests;
    private final OpenRequests<List<ShardRepair>> outboxRequests;

    /** {@code repairs} has the job's shards by index. */
    LogClient(
            StorageContext context,
            JobReplica job,
            JobControl control,
            SegmentStager stager,
            List<ShardRepair> repairs) {
        this.context = context;
        this.job = job;
        this.control = control;
        this.stager = stager;
        this.repairs = repairs;
        this.segmentRequests = new OpenRequests<>(context);
        this.outboxRequests = new OpenRequests<>(context);
    }

    /** Called periodically. */
    void repairShards() {
        for (OpenRequests<List<ShardRepair>> requests : List.of(segmentRequests, outboxRequests)) {
            requests.removeExpired().values().forEach(requested -> recordOutcomes(requested, new BitSet(), true));
        }
        repairs.forEach(repair -> repair.isBackingOff = false);
        sendRequests();
    }

    void handleDisconnect(String peer) {
        segmentRequests.expireRequest(peer);
        outboxRequests.expireRequest(peer);
    }

    /** Follows a change of the chains by a repair. */
    void continueChains() {
        stager.retryAllOrphans();
        sendRequests();
    }

    private void sendRequests() {
        BitSet stalledShards = stager.findStalledShards();
        if (!job.canAcceptRepair()) {
            return;
        }
        CheckpointId overdueCommit =
                control.findCommitOlderThan(context.getSettings().repair().delayNanos());
        Map<String, List<ShardRepair>> segmentRepairsByPeer = new TreeMap<>();
        Map<String, List<ShardRepair>> outboxRepairsByPeer = new TreeMap<>();
        for (ShardRepair repair : repairs) {
            ShardReplica shard = repair.shard;
            boolean isLive = shard.getState() == ShardReplica.State.LIVE;
            if (repair.isInLogTransfer || repair.isBackingOff || !shard.isOwned() || !shard.acceptsSegments()) {
                continue;
            }
            if (repair.hasRemainingSegments || shard.isBehind(overdueCommit) || stalledShards.get(shard.getIndex())) {
                if (!isLive || !repair.needsSnapshot()) {
                    addRepair(segmentRepairsByPeer, repair);
                }
            } else if (isLive
                    && shard.getHistory().getOutboxFloorEpoch()
                            > job.getProgress().getPublishedEpoch()) {
                addRepair(outboxRepairsByPeer, repair);
            } else {
                repair.recordSuccess();
            }
        }
        sendRequests(segmentRequests, segmentRepairsByPeer, this::createSegmentRequest);
        sendRequests(outboxRequests, outboxRepairsByPeer, this::createOutboxRequest);
    }

    private static void addRepair(Map<String, List<ShardRepair>> repairsByPeer, ShardRepair repair) {
        repairsByPeer
                .computeIfAbsent(repair.getLogPeer(), peer -> new ArrayList<>())
                .add(repair);
    }

    private void sendRequests(
            OpenRequests<List<ShardRepair>> requests,
            Map<String, List<ShardRepair>> repairsByPeer,
            BiFunction<Long, List<ShardRepair>, RepairMessage> requestFactory) {
        repairsByPeer.forEach((peer, selected) -> {
            if (!requests.isOpen(peer)) {
                selected.forEach(repair -> repair.isInLogTransfer = true);
                context.sendMessage(peer, requestFactory.apply(requests.addRequest(peer, selected), selected));
            }
        });
    }

    private SegmentRequest createSegmentRequest(long requestId, List<ShardRepair> selected) {
        List<ShardTip> tips = selected.stream()
                .map(repair -> repair.shard)
                .map(shard ->
                        new ShardTip(shard.getIndex(), shard.getCommitted().epoch(), shard.getTip()))
                .toList();
        return new SegmentRequest(job.getJobId(), requestId, job.getProgress().toMessage(), tips);
    }

    private OutboxCopyRequest createOutboxRequest(long requestId, List<ShardRepair> selected) {
        List<OutboxRange> ranges = selected.stream()
                .map(repair -> repair.shard)
                .map(shard -> new OutboxRange(
                        shard.getIndex(),
                        shard.getCommitted(),
                        job.getProgress().getPublishedEpoch(),
                        shard.getHistory().getOutboxFloorEpoch(),
                        List.of()))
                .toList();
        return new OutboxCopyRequest(
                job.getJobId(), requestId, job.getProgress().toMessage(), ranges);
    }

    void handleSegments(String peer, SegmentResponse response) {
        List<ShardRepair> requested = segmentRequests.acceptResponse(peer, response.requestId());
        if (requested == null) {
            return;
        }
        BitSet advancedShards = new BitSet();
        long byteCount = 0;
        for (SegmentBatch batch : response.batches()) {
            for (Segment segment : job.appendSegments(batch)) {
                advancedShards.set(segment.shard());
                byteCount += (long) segment.entries().length + segment.outbox().length;
            }
        }
        context.getMetrics().repairedBytes.increment((double) byteCount);
        for (ShardRepair repair : requested) {
            repair.hasRemainingSegments = !response.isLast();
            if (Arrays.binarySearch(response.snapshotShards(), repair.shard.getIndex()) >= 0) {
                repair.recordSnapshotOffer(peer);
            }
        }
        recordOutcomes(requested, advancedShards, response.isLast());
        job.recordRepairPage();
        continueChains();
    }

    void handleOutboxes(String peer, OutboxCopyResponse response) {
        List<ShardRepair> requested = outboxRequests.acceptResponse(peer, response.requestId());
        if (requested == null) {
            return;
        }
        BitSet advancedShards = new BitSet();
        List<OutboxRange> ranges = new ArrayList<>();
        for (OutboxRange range : response.ranges()) {
            ShardReplica shard = job.findShard(range.shard());
            if (shard != null && shard.getHistory().isAdjacent(range)) {
                ranges.add(range);
                advancedShards.set(range.shard());
                range.outboxes()
                        .forEach(outbox -> context.getMetrics().repairedBytes.increment(outbox.bytes().length));
            }
        }
        if (!ranges.isEmpty()) {
            job.appendOutboxes(ranges);
        }
        recordOutcomes(requested, advancedShards, false);
        job.recordRepairPage();
        continueChains();
    }

    /** A shard that got nothing from a partial page has not failed, unless the page helped no shard at all. */
    private static void recordOutcomes(List<ShardRepair> requested, BitSet advancedShards, boolean isLast) {
        for (ShardRepair repair : requested) {
            repair.isInLogTransfer = false;
            if (advancedShards.get(repair.shard.getIndex())) {
                repair.recordSuccess();
            } else if (isLast || advancedShards.isEmpty()) {
                repair.recordLogFailure();
            }
        }
    }
}
