package io.keylane.storage.repair;

import io.keylane.protocol.message.RepairMessage;
import io.keylane.protocol.message.RepairMessage.OutboxCopyRequest;
import io.keylane.protocol.message.RepairMessage.OutboxCopyResponse;
import io.keylane.protocol.message.RepairMessage.OutboxRange;
import io.keylane.protocol.message.RepairMessage.SegmentBatch;
import io.keylane.protocol.message.RepairMessage.SegmentRequest;
import io.keylane.protocol.message.RepairMessage.SegmentResponse;
import io.keylane.protocol.message.RepairMessage.ShardTip;
import io.keylane.protocol.message.StorageMessage.Outbox;
import io.keylane.protocol.message.StorageMessage.Segment;
import io.keylane.storage.replica.JobControl;
import io.keylane.storage.replica.JobReplica;
import io.keylane.storage.replica.LogTrimmer;
import io.keylane.storage.replica.SegmentStager;
import io.keylane.storage.replica.ShardReplica;
import io.keylane.storage.runtime.StorageContext;
import io.keylane.storage.runtime.Throttle;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Predicate;

/**
 * Copies the segments and the unpublished outboxes that one job's shards lack from their peers' logs.
 *
 * <p>The repair rate applies to what a shard had missed when its repair began. It does not apply to later segments,
 * which replace the live stream: at a lower rate than the job's, the copy would never end. Nor does the first page wait
 * for it, so that a long repair delays no short one.
 *
 * <p>Thread ownership: the main loop.
 */
final class LogClient {
    /** Well below the transport's send buffer. */
    private static final int MAX_PAGE_BYTES = 8 << 20;

    private record PageRequest(List<ShardRepair> repairs, int reservedBytes, boolean isThrottled) {}

    private final StorageContext context;
    private final JobReplica job;
    private final JobControl control;
    private final SegmentStager stager;
    private final LogTrimmer trimmer;
    private final PeerReplicas peers;
    private final Throttle throttle;
    private final LogPageBudget pageBudget;
    private final List<ShardRepair> repairs;
    private final OpenRequests<PageRequest> segmentRequests;
    private final OpenRequests<PageRequest> outboxRequests;
    private BitSet shardsWithoutTail = new BitSet();

    /** {@code repairs} has the job's shards by index. */
    LogClient(
            StorageContext context,
            JobReplica job,
            JobControl control,
            SegmentStager stager,
            LogTrimmer trimmer,
            PeerReplicas peers,
            NodeThrottles throttles,
            List<ShardRepair> repairs) {
        this.context = context;
        this.job = job;
        this.control = control;
        this.stager = stager;
        this.trimmer = trimmer;
        this.peers = peers;
        this.throttle = throttles.incoming;
        this.pageBudget = throttles.logPages;
        this.repairs = repairs;
        this.segmentRequests = new OpenRequests<>(context);
        this.outboxRequests = new OpenRequests<>(context);
    }

    /** Called periodically. */
    void repairShards() {
        expireRequests();
        repairs.forEach(repair -> repair.isBackingOff = false);
        sendRequests();
    }

    /** Returns whether {@code shards} has a further shard. */
    boolean setShardsWithoutTail(BitSet shards) {
        boolean hasGrown = shards.stream().anyMatch(shard -> !shardsWithoutTail.get(shard));
        shardsWithoutTail = shards;
        return hasGrown;
    }

    boolean hasShardsWithoutTail() {
        return !shardsWithoutTail.isEmpty();
    }

    void expireRequests() {
        for (OpenRequests<PageRequest> requests : List.of(segmentRequests, outboxRequests)) {
            for (PageRequest request : requests.removeExpired().values()) {
                pageBudget.releaseBytes(request.reservedBytes);
                recordOutcomes(request.repairs, new BitSet(), true);
            }
        }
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
        stalledShards.or(shardsWithoutTail);
        if (!job.canAcceptRepair() || !trimmer.hasSpaceForRepair()) {
            return;
        }
        Predicate<ShardReplica> lagCondition =
                control.createLagCondition(context.getSettings().repair().delayNanos());
        boolean isWithinRate = throttle.allowsRequest(context.getNanos());
        Map<String, List<ShardRepair>> segmentRepairsByPeer = new TreeMap<>();
        Map<String, List<ShardRepair>> outboxRepairsByPeer = new TreeMap<>();
        for (ShardRepair repair : repairs) {
            ShardReplica shard = repair.shard;
            boolean isLive = shard.getState() == ShardReplica.State.LIVE;
            if (!shard.isOwned() || !shard.acceptsSegments()) {
                repair.backlogEnd = null;
                continue;
            }
            if (repair.isInLogTransfer || repair.isBackingOff) {
                continue;
            }
            if (shardsWithoutTail.get(shard.getIndex())) {
                // A seal often follows the loss of a zone, and the whole job would wait for the timeout of that
                // replica.
                repair.selectLogPeer(peer -> peers.isPresent(shard, peer));
            }
            if (repair.hasRemainingSegments || lagCondition.test(shard) || stalledShards.get(shard.getIndex())) {
                if ((!isLive || !repair.needsSnapshot()) && (isWithinRate || !isThrottled(repair))) {
                    addRepair(segmentRepairsByPeer, repair);
                }
            } else if (isLive
                    && shard.getHistory().getOutboxFloorEpoch()
                            > job.getProgress().getPublishedEpoch()) {
                if (isWithinRate || !isSubjectToRate(repair)) {
                    addRepair(outboxRepairsByPeer, repair);
                }
            } else {
                repair.backlogEnd = null;
                repair.recordSuccess();
            }
        }
        sendRequests(segmentRequests, segmentRepairsByPeer, this::isThrottled, this::createSegmentRequest);
        sendRequests(outboxRequests, outboxRepairsByPeer, this::isSubjectToRate, this::createOutboxRequest);
    }

    /** The segments that an importing shard logs all follow its snapshot. */
    private boolean isSubjectToRate(ShardRepair repair) {
        return repair.shard.getState() == ShardReplica.State.LIVE && !peers.isNeededForQuorum(repair.shard);
    }

    /** Returns whether the next page of segments must wait for the repair rate. */
    private boolean isThrottled(ShardRepair repair) {
        return repair.backlogEnd != null && repair.backlogEnd.isAfter(repair.shard.getTip()) && isSubjectToRate(repair);
    }

    private static void addRepair(Map<String, List<ShardRepair>> repairsByPeer, ShardRepair repair) {
        repairsByPeer
                .computeIfAbsent(repair.getLogPeer(), peer -> new ArrayList<>())
                .add(repair);
    }

    private void sendRequests(
            OpenRequests<PageRequest> requests,
            Map<String, List<ShardRepair>> repairsByPeer,
            Predicate<ShardRepair> throttleCondition,
            BiFunction<Long, PageRequest, RepairMessage> requestFactory) {
        repairsByPeer.forEach((peer, selected) -> {
            if (!requests.isOpen(peer)) {
                selected.forEach(repair -> repair.isInLogTransfer = true);
                boolean isThrottled = selected.stream().anyMatch(throttleCondition);
                long maxBytes = isThrottled
                        ? Math.min(
                                MAX_PAGE_BYTES, context.getSettings().repair().bytesPerSecond())
                        : MAX_PAGE_BYTES;
                PageRequest request = new PageRequest(selected, pageBudget.reserveBytes(maxBytes), isThrottled);
                context.sendMessage(peer, requestFactory.apply(requests.addRequest(peer, request), request));
            }
        });
    }

    private SegmentRequest createSegmentRequest(long requestId, PageRequest request) {
        List<ShardTip> tips = request.repairs.stream()
                .map(repair -> repair.shard)
                .map(shard -> new ShardTip(
                        shard.getIndex(), shard.getCommitted().epoch(), shard.getTip(), shard.getPartPosition()))
                .toList();
        return new SegmentRequest(
                job.getJobId(),
                requestId,
                job.getProgress().toMessage(),
                tips,
                request.reservedBytes,
                request.isThrottled);
    }

    private OutboxCopyRequest createOutboxRequest(long requestId, PageRequest request) {
        List<OutboxRange> ranges = request.repairs.stream()
                .map(repair -> repair.shard)
                .map(shard -> new OutboxRange(
                        shard.getIndex(),
                        shard.getCommitted(),
                        job.getProgress().getPublishedEpoch(),
                        shard.getHistory().getOutboxFloorEpoch(),
                        List.of(),
                        shard.getHistory().getFirstCopiedPartIndex()))
                .toList();
        return new OutboxCopyRequest(
                job.getJobId(),
                requestId,
                job.getProgress().toMessage(),
                ranges,
                request.reservedBytes,
                request.isThrottled);
    }

    void handleSegments(String peer, SegmentResponse response) {
        PageRequest request = segmentRequests.acceptResponse(peer, response.requestId());
        if (request == null) {
            return;
        }
        pageBudget.releaseBytes(request.reservedBytes);
        List<ShardRepair> requested = request.repairs;
        if (request.isThrottled && response.batches().isEmpty() && !response.isLast()) {
            // The peer has exceeded its rate.
            for (ShardRepair repair : requested) {
                repair.isInLogTransfer = false;
                repair.isBackingOff = true;
            }
            return;
        }
        BitSet chargedShards = new BitSet();
        for (ShardRepair repair : requested) {
            if (repair.backlogEnd == null) {
                repair.backlogEnd = job.getProgress().getCommit(repair.shard);
            }
            chargedShards.set(repair.shard.getIndex(), isThrottled(repair));
        }
        BitSet advancedShards = new BitSet();
        long byteCount = 0;
        long chargedBytes = 0;
        for (SegmentBatch batch : response.batches()) {
            for (Segment segment : job.appendSegments(batch)) {
                advancedShards.set(segment.shard());
                long segmentBytes = (long) segment.entries().length + segment.outbox().length;
                byteCount += segmentBytes;
                chargedBytes += chargedShards.get(segment.shard()) ? segmentBytes : 0;
            }
        }
        context.getMetrics().repairedBytes.increment((double) byteCount);
        throttle.recordUsage(chargedBytes, context.getNanos());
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
        PageRequest request = outboxRequests.acceptResponse(peer, response.requestId());
        if (request == null) {
            return;
        }
        pageBudget.releaseBytes(request.reservedBytes);
        BitSet advancedShards = new BitSet();
        List<OutboxRange> ranges = new ArrayList<>();
        for (OutboxRange range : response.ranges()) {
            ShardReplica shard = job.findShard(range.shard());
            if (shard != null
                    && shard.getHistory().isAdjacent(range)
                    && job.verifyContent(range.outboxes().stream().allMatch(Outbox::isIntact))) {
                ranges.add(range);
                advancedShards.set(range.shard());
                long byteCount = range.outboxes().stream()
                        .mapToLong(outbox -> outbox.bytes().length)
                        .sum();
                context.getMetrics().repairedBytes.increment((double) byteCount);
                throttle.recordUsage(request.isThrottled ? byteCount : 0, context.getNanos());
            }
        }
        if (!ranges.isEmpty()) {
            job.appendOutboxes(ranges);
        }
        recordOutcomes(request.repairs, advancedShards, false);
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
