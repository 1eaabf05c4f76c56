package io.keylane.storage.repair;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.message.RepairMessage.OutboxCopyRequest;
import io.keylane.protocol.message.RepairMessage.OutboxCopyResponse;
import io.keylane.protocol.message.RepairMessage.OutboxRange;
import io.keylane.protocol.message.RepairMessage.PartPosition;
import io.keylane.protocol.message.RepairMessage.SegmentBatch;
import io.keylane.protocol.message.RepairMessage.SegmentRequest;
import io.keylane.protocol.message.RepairMessage.SegmentResponse;
import io.keylane.protocol.message.RepairMessage.ShardTip;
import io.keylane.storage.log.LogEntry;
import io.keylane.storage.log.LogFile;
import io.keylane.storage.log.LogReader;
import io.keylane.storage.log.LogRecord;
import io.keylane.storage.replica.JobReplica;
import io.keylane.storage.replica.OutboxPage;
import io.keylane.storage.replica.ShardReplica;
import io.keylane.storage.runtime.StorageContext;
import io.keylane.storage.runtime.Throttle;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Serves segments and outboxes from one job's log. It serves whatever the log holds, also for a shard that lags or is
 * damaged here, since that may be the only copy. The requester checks each segment against its own chain.
 *
 * <p>Thread ownership: the main loop, except {@link #readBatches}.
 */
final class LogServer {
    /** With fewer epochs per round trip and fsync, repair might be no faster than the live segments. */
    private static final int MIN_PAGE_EPOCH_COUNT = 8;

    private record Selection(LogEntry entry, BitSet shards) {}

    private final StorageContext context;
    private final JobReplica job;
    private final Throttle throttle;
    private final int pageBytes;

    LogServer(StorageContext context, JobReplica job, Throttle throttle) {
        this.context = context;
        this.job = job;
        this.throttle = throttle;
        this.pageBytes = context.getSettings().repair().pageBytes();
    }

    void handleSegmentRequest(String peer, SegmentRequest request) {
        @Nullable CheckpointId[] tips = new CheckpointId[job.getShards().size()];
        PartPosition[] parts = new PartPosition[tips.length];
        CheckpointId lowestTip = null;
        BitSet snapshotShards = new BitSet();
        for (ShardTip tip : request.tips()) {
            ShardReplica shard = job.findShard(tip.shard());
            if (shard == null) {
                continue;
            }
            if (shard.getHistory().getSegmentFloorEpoch() <= tip.committedEpoch()) {
                tips[tip.shard()] = tip.tip();
                parts[tip.shard()] = Objects.requireNonNullElse(tip.parts(), PartPosition.NONE);
                lowestTip = lowestTip == null || lowestTip.isAfter(tip.tip()) ? tip.tip() : lowestTip;
            } else if (shard.getState() == ShardReplica.State.LIVE
                    && shard.getApplied().epoch() > tip.committedEpoch()) {
                snapshotShards.set(tip.shard());
            }
        }
        List<Selection> selections = new ArrayList<>();
        boolean isLast = lowestTip == null
                || (isWithinRate(request.isThrottled())
                        && selectRecords(tips, parts, lowestTip, request.maxPageBytes(), selections));

        context.computeResult(context.getLogReadLoop(), () -> readBatches(selections), batches -> {
            if (request.isThrottled()) {
                throttle.recordUsage(
                        batches.stream()
                                .flatMap(batch -> batch.segments().stream())
                                .mapToLong(segment -> (long) segment.entries().length + segment.outbox().length)
                                .sum(),
                        context.getNanos());
            }
            if (batches.size() < selections.size()) {
                discardCorruptRecord(selections.get(batches.size()).entry);
            }
            context.sendMessage(
                    peer,
                    new SegmentResponse(
                            job.getJobId(),
                            request.requestId(),
                            job.getProgress().toMessage(),
                            batches,
                            isLast,
                            snapshotShards.stream().toArray()));
        });
    }

    void handleOutboxRequest(String peer, OutboxCopyRequest request) {
        List<OutboxPage> pages = new ArrayList<>();
        List<CheckpointId> positions = new ArrayList<>();
        long remainingBytes = job.getLog().getFailure().isEmpty() && isWithinRate(request.isThrottled())
                ? Math.min(pageBytes, request.maxPageBytes())
                : 0;
        for (OutboxRange range : request.ranges()) {
            ShardReplica shard = job.findShard(range.shard());
            if (remainingBytes > 0 && shard != null && shard.getCommitted().epoch() >= range.throughEpoch()) {
                long afterEpoch =
                        Math.max(range.afterEpoch(), shard.getHistory().getOutboxFloorEpoch());
                OutboxPage page = OutboxPage.selectNewest(
                        shard, afterEpoch, range.throughEpoch(), range.firstCopiedPartIndex(), remainingBytes);
                remainingBytes -= page.getRecordBytes();
                pages.add(page);
                positions.add(range.position());
            }
        }
        OutboxPage.readPages(context, job, pages, () -> {
            List<OutboxRange> ranges = new ArrayList<>();
            for (int index = 0; index < pages.size(); index++) {
                OutboxPage page = pages.get(index);
                if (request.isThrottled()) {
                    page.getOutboxes()
                            .forEach(outbox -> throttle.recordUsage(outbox.bytes().length, context.getNanos()));
                }
                if (!page.isCorrupt()) {
                    ranges.add(new OutboxRange(
                            page.getShardIndex(),
                            positions.get(index),
                            page.getAfterEpoch(),
                            page.getThroughEpoch(),
                            page.getOutboxes()));
                }
            }
            context.sendMessage(
                    peer,
                    new OutboxCopyResponse(
                            job.getJobId(),
                            request.requestId(),
                            job.getProgress().toMessage(),
                            ranges));
        });
    }

    private boolean isWithinRate(boolean isThrottled) {
        return !isThrottled || throttle.allowsRequest(context.getNanos());
    }

    /** Adds one page of the durable records after the tips, and returns whether these are all. It advances {@code parts}. */
    private boolean selectRecords(
            @Nullable CheckpointId[] tips,
            PartPosition[] parts,
            CheckpointId lowestTip,
            int maxPageBytes,
            List<Selection> selections) {
        long selectedBytes = 0;
        for (LogFile file : job.getLog().getFiles()) {
            for (LogEntry entry :
                    file.getMaxCheckpoint().isAfter(lowestTip) ? file.getEntries() : List.<LogEntry>of()) {
                if (!entry.getCheckpoint().isAfter(lowestTip) || !job.getLog().isDurable(entry)) {
                    continue;
                }
                BitSet shards = findNeededShards(entry, tips, parts);
                if (!shards.isEmpty()) {
                    // Not the lowest tip: repair may have put that shard's records much later in this log.
                    LogEntry firstEntry = selections.isEmpty() ? entry : selections.get(0).entry;
                    boolean needsMoreEpochs = entry.getCheckpoint().epoch()
                            < firstEntry.getCheckpoint().epoch() + MIN_PAGE_EPOCH_COUNT;
                    boolean isPageFull = selectedBytes >= pageBytes && !needsMoreEpochs;
                    selectedBytes += entry.getLength() + (long) shards.cardinality() * LogRecord.SEGMENT_OVERHEAD_BYTES;
                    if (isPageFull || (selectedBytes > maxPageBytes && !selections.isEmpty())) {
                        return false;
                    }
                    selections.add(new Selection(entry, shards));
                    if (entry.hasMoreParts() || entry.getPartIndex() > 0) {
                        parts[entry.getShards()[0]] = new PartPosition(entry.getCheckpoint(), entry.getPartIndex() + 1);
                    }
                }
            }
        }
        return true;
    }

    private BitSet findNeededShards(LogEntry entry, @Nullable CheckpointId[] tips, PartPosition[] parts) {
        BitSet shards = new BitSet();
        CheckpointId checkpoint = entry.getCheckpoint();
        for (int shard : entry.getShards()) {
            CheckpointId tip = tips[shard];
            if (tip != null
                    && checkpoint.isAfter(tip)
                    && parts[shard].isContinuedBy(checkpoint, entry.getPartIndex())
                    && job.getShards().get(shard).getHistory().isChainRecord(entry)) {
                shards.set(shard);
            }
        }
        return shards;
    }

    /** Runs on the log read loop. It stops at a corrupt record. */
    private List<SegmentBatch> readBatches(List<Selection> selections) {
        List<SegmentBatch> batches = new ArrayList<>();
        LogReader reader = new LogReader(context);
        for (Selection selection : selections) {
            SegmentBatch batch = reader.readBatch(selection.entry);
            if (batch == null) {
                break;
            }
            batches.add(batch.withSegments(batch.segments().stream()
                    .filter(segment -> selection.shards.get(segment.shard()))
                    .toList()));
        }
        return batches;
    }

    private void discardCorruptRecord(LogEntry entry) {
        for (int shard : entry.getShards()) {
            job.getShards().get(shard).getHistory().discardCorruptSegment(entry);
        }
    }
}
