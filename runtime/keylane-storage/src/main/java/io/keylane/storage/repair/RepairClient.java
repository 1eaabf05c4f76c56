package io.keylane.storage.repair;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.message.RepairMessage;
import io.keylane.protocol.message.RepairMessage.JobProgress;
import io.keylane.protocol.message.RepairMessage.OutboxCopyRequest;
import io.keylane.protocol.message.RepairMessage.OutboxCopyResponse;
import io.keylane.protocol.message.RepairMessage.OutboxRange;
import io.keylane.protocol.message.RepairMessage.SegmentBatch;
import io.keylane.protocol.message.RepairMessage.SegmentRequest;
import io.keylane.protocol.message.RepairMessage.SegmentResponse;
import io.keylane.protocol.message.RepairMessage.ShardTip;
import io.keylane.protocol.message.RepairMessage.SnapshotRequest;
import io.keylane.protocol.message.RepairMessage.SnapshotResponse;
import io.keylane.protocol.message.StorageMessage.Segment;
import io.keylane.storage.repair.Transfers.Kind;
import io.keylane.storage.repair.Transfers.Route;
import io.keylane.storage.repair.Transfers.Transfer;
import io.keylane.storage.replica.JobControl;
import io.keylane.storage.replica.JobReplica;
import io.keylane.storage.replica.SegmentStager;
import io.keylane.storage.replica.ShardReplica;
import io.keylane.storage.runtime.StorageContext;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Repairs one job's shards from their peers: with segments from a peer's log if possible, otherwise with a snapshot
 * followed by the later segments and the unpublished outboxes.
 *
 * <p>Only snapshots are throttled, since a throttled log copy might never overtake the live stream. The throttle does
 * not apply while the job completes no checkpoints.
 *
 * <p>Thread ownership: the main loop.
 */
public final class RepairClient {
    private static final int MAX_SNAPSHOT_SHARD_COUNT = 256;

    private final StorageContext context;
    private final JobReplica job;
    private final JobControl control;
    private final SegmentStager stager;
    private final RepairThrottle throttle;
    private final Transfers transfers;
    private final SnapshotImporter importer;
    private final List<ShardRepair> repairs = new ArrayList<>();
    private BitSet stalledShards = new BitSet();
    private int snapshotShardCount = MAX_SNAPSHOT_SHARD_COUNT;

    public RepairClient(
            StorageContext context, JobReplica job, JobControl control, SegmentStager stager, RepairThrottle throttle) {
        this.context = context;
        this.job = job;
        this.control = control;
        this.stager = stager;
        this.throttle = throttle;
        this.transfers = new Transfers(context);
        this.importer = new SnapshotImporter(context, job);
    }

    /** Called periodically. */
    public void repairShards() {
        while (repairs.size() < job.getShards().size()) {
            repairs.add(new ShardRepair(job.getShards().get(repairs.size())));
        }
        transfers.removeExpired().forEach(this::handleTimeout);
        repairs.forEach(repair -> repair.isBackingOff = false);
        stalledShards = stager.findStalledShards();
        startTransfers();
    }

    public void handleDisconnect(String peer) {
        transfers.expireTransfers(peer);
    }

    public void handleResponse(String peer, RepairMessage response) {
        Transfer transfer = transfers.acceptResponse(peer, response.requestId());
        if (transfer == null) {
            return;
        }
        if (response instanceof SnapshotResponse snapshots) {
            handleSnapshots(transfer, snapshots);
            return;
        }
        if (response instanceof SegmentResponse segments) {
            handleSegments(transfer, segments);
        } else if (response instanceof OutboxCopyResponse outboxes) {
            handleOutboxes(transfer, outboxes);
        }
        job.recordRepairPage();
        finishTransfer(transfer);
    }

    private void finishTransfer(Transfer transfer) {
        transfers.removeTransfer(transfer);
        stager.retryAllOrphans();
        stalledShards = stager.findStalledShards();
        startTransfers();
    }

    private void startTransfers() {
        if (!job.canAcceptRepair()) {
            return;
        }
        CheckpointId overdueCommit =
                control.findCommitOlderThan(context.getSettings().repair().delayNanos());
        Map<Route, List<ShardRepair>> repairsByRoute = new LinkedHashMap<>();
        for (ShardRepair repair : repairs) {
            Kind kind = repair.isInTransfer ? null : findNeededKind(repair, overdueCommit);
            if (kind != null && !repair.isBackingOff) {
                repairsByRoute
                        .computeIfAbsent(new Route(repair.getPeer(), kind), route -> new ArrayList<>())
                        .add(repair);
            }
        }
        boolean allowsSnapshots = control.isStalled() || throttle.allowsRequest(context.getNanos());
        repairsByRoute.forEach((route, routeRepairs) -> {
            if (transfers.isIdle(route) && (allowsSnapshots || route.kind() != Kind.SNAPSHOTS)) {
                startTransfer(route, route.kind() == Kind.SNAPSHOTS ? selectSnapshots(routeRepairs) : routeRepairs);
            }
        });
    }

    private @Nullable Kind findNeededKind(ShardRepair repair, CheckpointId overdueCommit) {
        ShardReplica shard = repair.shard;
        if (shard.getState() != ShardReplica.State.IMPORTING) {
            repair.importCursor = null;
        }
        if (shard.isOwned()) {
            if (shard.getState() != ShardReplica.State.LIVE) {
                return Kind.SNAPSHOTS;
            }
            if (repair.hasRemainingSegments || shard.isBehind(overdueCommit) || stalledShards.get(shard.getIndex())) {
                return repair.needsSnapshot() ? Kind.SNAPSHOTS : Kind.SEGMENTS;
            }
            if (shard.getHistory().getOutboxFloorEpoch() > job.getProgress().getPublishedEpoch()) {
                return Kind.OUTBOXES;
            }
        }
        repair.recordSuccess();
        return null;
    }

    /** A peer keeps one unfinished snapshot per requester, so an import that has started continues alone. */
    private List<ShardRepair> selectSnapshots(List<ShardRepair> candidates) {
        return candidates.stream()
                .filter(repair -> repair.importCursor != null)
                .findFirst()
                .map(List::of)
                .orElseGet(() -> candidates.subList(0, Math.min(candidates.size(), snapshotShardCount)));
    }

    private void startTransfer(Route route, List<ShardRepair> selected) {
        long requestId = transfers.addTransfer(route, selected);
        int jobId = job.getJobId();
        JobProgress progress = job.getProgress().toMessage();
        RepairMessage request =
                switch (route.kind()) {
                    case SEGMENTS ->
                        new SegmentRequest(
                                jobId,
                                requestId,
                                progress,
                                selected.stream().map(RepairClient::getTip).toList());
                    case SNAPSHOTS ->
                        new SnapshotRequest(
                                jobId,
                                requestId,
                                progress,
                                selected.stream()
                                        .map(SnapshotImporter::getCursor)
                                        .toList());
                    case OUTBOXES ->
                        new OutboxCopyRequest(
                                jobId,
                                requestId,
                                progress,
                                selected.stream().map(this::getMissingOutboxes).toList());
                };
        context.sendMessage(route.peer(), request);
    }

    private static ShardTip getTip(ShardRepair repair) {
        ShardReplica shard = repair.shard;
        return new ShardTip(shard.getIndex(), shard.getCommitted().epoch(), shard.getTip());
    }

    private OutboxRange getMissingOutboxes(ShardRepair repair) {
        ShardReplica shard = repair.shard;
        return new OutboxRange(
                shard.getIndex(),
                shard.getCommitted(),
                job.getProgress().getPublishedEpoch(),
                shard.getHistory().getOutboxFloorEpoch(),
                List.of());
    }

    private void handleSegments(Transfer transfer, SegmentResponse response) {
        BitSet advancedShards = new BitSet();
        long byteCount = 0;
        for (SegmentBatch batch : response.batches()) {
            for (Segment segment : job.appendSegments(batch)) {
                advancedShards.set(segment.shard());
                byteCount += (long) segment.entries().length + segment.outbox().length;
            }
        }
        context.getMetrics().repairedBytes.increment((double) byteCount);
        for (int shard : response.snapshotShards()) {
            ShardRepair repair = transfer.repairs().get(shard);
            if (repair != null) {
                repair.recordSnapshotOffer(transfer.route().peer());
            }
        }
        transfer.repairs().values().forEach(repair -> repair.hasRemainingSegments = !response.isLast());
        recordOutcomes(transfer, advancedShards, response.isLast());
    }

    private void handleOutboxes(Transfer transfer, OutboxCopyResponse response) {
        BitSet advancedShards = new BitSet();
        List<OutboxRange> ranges = new ArrayList<>();
        for (OutboxRange range : response.ranges()) {
            ShardRepair repair = transfer.repairs().get(range.shard());
            if (repair != null && repair.shard.getHistory().isAdjacent(range)) {
                ranges.add(range);
                advancedShards.set(range.shard());
                range.outboxes()
                        .forEach(outbox -> context.getMetrics().repairedBytes.increment(outbox.bytes().length));
            }
        }
        if (!ranges.isEmpty()) {
            job.appendOutboxes(ranges);
        }
        recordOutcomes(transfer, advancedShards, false);
    }

    /** A shard that got nothing from a partial page has not failed, unless the page helped no shard at all. */
    private static void recordOutcomes(Transfer transfer, BitSet advancedShards, boolean isLast) {
        transfer.repairs().forEach((shard, repair) -> {
            if (advancedShards.get(shard)) {
                repair.recordSuccess();
            } else if (isLast || advancedShards.isEmpty()) {
                repair.recordFailure();
            }
        });
    }

    private void handleSnapshots(Transfer transfer, SnapshotResponse response) {
        long byteCount = response.pages().stream()
                .mapToLong(page -> page.entries().length)
                .sum();
        context.getMetrics().repairedBytes.increment((double) byteCount);
        if (!control.isStalled()) {
            // The peer's learners share the rate, or their copies together would starve its live traffic.
            throttle.recordBytes(
                    byteCount * control.countLearners(transfer.route().peer()), context.getNanos());
        }
        // The peer opens a snapshot for each requested shard, so ask for about as many as fit in a response.
        int answeredCount = response.pages().size() + response.refusedShards().length;
        snapshotShardCount = Math.min(MAX_SNAPSHOT_SHARD_COUNT, 4 * Math.max(1, answeredCount));
        importer.handleResponse(response, transfer.repairs(), () -> finishTransfer(transfer));
    }

    private void handleTimeout(Transfer transfer) {
        for (ShardRepair repair : transfer.repairs().values()) {
            if (repair.importCursor == null || !repair.recordImportTimeout()) {
                importer.abortImport(repair);
            }
        }
    }
}
