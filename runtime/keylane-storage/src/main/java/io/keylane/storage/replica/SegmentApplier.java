package io.keylane.storage.replica;

import io.keylane.protocol.EpochKind;
import io.keylane.protocol.format.PrefixDeletes;
import io.keylane.protocol.message.StorageMessage.Segment;
import io.keylane.storage.log.LogEntry;
import io.keylane.storage.log.LogReader;
import io.keylane.storage.log.LogRecord;
import io.keylane.storage.log.SegmentLog;
import io.keylane.storage.runtime.StorageContext;
import io.keylane.store.StoreException;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies one job's committed segments to the store, in log order and one batch at a time.
 *
 * <p>A read floor can reveal a commit before the directive that pins it. So a shard moves past a job-wide checkpoint only after
 * a directive has covered that checkpoint, or after {@code pinWaitNanos} without one. It never waits behind the epochs that its lane
 * commits: only a cut can be pinned, and that gets a provisional snapshot.
 *
 * <p>Thread ownership: the main loop, except {@link #applyBatch}. Nothing is applied before {@link #start}.
 */
public final class SegmentApplier {
    private static final Logger LOGGER = LoggerFactory.getLogger(SegmentApplier.class);
    private static final long MAX_BATCH_BYTES = 8 << 20;
    private static final int PREFETCH_SHARD_COUNT = 32;

    private record QueuedSegment(StagedSegment segment, long generation, long sequenceNumber)
            implements Comparable<QueuedSegment> {
        @Override
        public int compareTo(QueuedSegment other) {
            return Long.compare(sequenceNumber, other.sequenceNumber);
        }

        boolean isCurrent() {
            return segment.shard().generation == generation;
        }
    }

    private record BatchResult(BitSet damagedShards, List<PinnedSnapshots.Opened> snapshots) {}

    private final StorageContext context;
    private final SegmentLog log;
    private final PinnedSnapshots pins;
    private final EpochSnapshots epochSnapshots;
    private final Consumer<ShardReplica> damageHandler;
    private final AtomicLong nodeMemoryBytes;
    private final PriorityQueue<QueuedSegment> queue = new PriorityQueue<>();
    private final RecoveredSegments recoveredSegments;
    private long queuedBytes;
    private boolean isStarted;
    private boolean isIdle;
    private long directiveEpoch = -1;
    private boolean isWaitingForDirective;
    private long directiveDeadlineNanos;

    SegmentApplier(
            StorageContext context,
            SegmentLog log,
            PinnedSnapshots pins,
            List<ShardReplica> shards,
            Consumer<ShardReplica> damageHandler) {
        this.context = context;
        this.log = log;
        this.pins = pins;
        this.recoveredSegments = new RecoveredSegments(shards);
        this.epochSnapshots = new EpochSnapshots(context);
        this.damageHandler = damageHandler;
        this.nodeMemoryBytes = context.getMetrics().stagedMemoryBytes;
    }

    public EpochSnapshots getEpochSnapshots() {
        return epochSnapshots;
    }

    public void start() {
        isStarted = true;
        isIdle = true;
        applySegments();
    }

    /** Starts the next batch if possible. Must also be called periodically, to end the wait for a directive. */
    public void applySegments() {
        if (!isIdle) {
            return;
        }
        List<QueuedSegment> batch = new ArrayList<>();
        long batchBytes = 0;
        while (batchBytes < MAX_BATCH_BYTES && hasNextSegment() && isReady(queue.element())) {
            QueuedSegment queued = queue.remove();
            if (queued.isCurrent()) {
                batch.add(queued);
                queued.segment.shard().lastAppliedKind = queued.segment.getKind();
                batchBytes += getWeightBytes(queued.segment);
            } else {
                releaseSegment(queued.segment);
            }
        }
        if (!batch.isEmpty()) {
            isIdle = false;
            Predicate<StagedSegment> pinCondition = pins.createSnapshotCondition();
            context.computeResult(
                    context.getApplyLoop(),
                    () -> applyBatch(batch, pinCondition),
                    result -> completeBatch(batch, result));
        }
    }

    /** The pins of all checkpoints through {@code epoch} are known. */
    void raiseDirectiveEpoch(long epoch) {
        if (epoch > directiveEpoch) {
            directiveEpoch = epoch;
            isWaitingForDirective = false;
        }
    }

    /** Likewise for one shard. A pin covers all shards, so it never appears for an epoch that one of them has committed. */
    void raiseDirectiveEpoch(ShardReplica shard, long epoch) {
        if (epoch > shard.directiveEpoch) {
            shard.directiveEpoch = epoch;
            isWaitingForDirective = false;
        }
    }

    void enqueueSegment(StagedSegment segment) {
        if (isStarted) {
            addToQueue(segment, segment.shard().generation);
        } else {
            recoveredSegments.addSegment(segment);
        }
        queuedBytes += getWeightBytes(segment);
    }

    private void addToQueue(StagedSegment segment, long generation) {
        queue.add(new QueuedSegment(segment, generation, segment.logEntry().getSequenceNumber()));
    }

    /** Makes the oldest segment the head of {@code queue}. All shards have generation 0 during the replay. */
    private boolean hasNextSegment() {
        recoveredSegments.removeOldestRecord(
                queue.isEmpty() ? Long.MAX_VALUE : queue.element().sequenceNumber, segment -> addToQueue(segment, 0));
        return !queue.isEmpty();
    }

    long getQueuedBytes() {
        return queuedBytes;
    }

    /** Returns whether a log record through {@code sequenceNumber} waits for its fsync or for the next batch. */
    boolean hasBacklogThrough(long sequenceNumber) {
        return log.getDurableSequenceNumber() < sequenceNumber
                || (hasNextSegment() && queue.element().sequenceNumber <= sequenceNumber);
    }

    boolean tryReserveMemory(int byteCount) {
        boolean isAvailable = nodeMemoryBytes.get() + byteCount
                <= context.getSettings().staging().memoryBytes();
        if (isAvailable) {
            nodeMemoryBytes.addAndGet(byteCount);
        }
        return isAvailable;
    }

    void releaseMemory(StagedSegment segment) {
        nodeMemoryBytes.addAndGet(-segment.getMemoryBytes());
    }

    private boolean isReady(QueuedSegment queued) {
        if (!log.isDurable(queued.segment.logEntry())) {
            return false;
        }
        ShardReplica shard = queued.segment.shard();
        // A stored position has no kind. It may have a pin, which the first directive names. A later wait would delay
        // all lanes.
        EpochKind parentKind = Objects.requireNonNullElse(
                shard.lastAppliedKind, directiveEpoch < 0 ? EpochKind.JOB_WIDE : queued.segment.getKind());
        if (parentKind != EpochKind.JOB_WIDE
                || queued.segment.parent().epoch() <= Math.max(directiveEpoch, shard.directiveEpoch)) {
            return true;
        }
        if (!isWaitingForDirective) {
            isWaitingForDirective = true;
            directiveDeadlineNanos =
                    context.getNanos() + context.getSettings().staging().pinWaitNanos();
        }
        return context.getNanos() - directiveDeadlineNanos >= 0;
    }

    /** Runs on the apply loop. */
    private BatchResult applyBatch(List<QueuedSegment> batch, Predicate<StagedSegment> pinCondition) {
        BatchResult result = new BatchResult(new BitSet(), new ArrayList<>());
        LogReader reader = new LogReader(context);
        for (int index = 0; index < batch.size(); index++) {
            if (index % PREFETCH_SHARD_COUNT == 0) {
                int end = Math.min(batch.size(), index + PREFETCH_SHARD_COUNT);
                prefetchChangedShards(batch.subList(index, end));
            }
            StagedSegment segment = batch.get(index).segment;
            ShardReplica shard = segment.shard();
            if (result.damagedShards.get(shard.getIndex()) || !tryApplySegment(segment, reader)) {
                result.damagedShards.set(shard.getIndex());
            } else if (pinCondition.test(segment)) {
                result.snapshots.add(pins.openSnapshot(shard, segment.getKind() == EpochKind.CUT));
            }
        }
        return result;
    }

    private void prefetchChangedShards(List<QueuedSegment> segments) {
        long[] storeShards = new long[segments.size()];
        int shardCount = 0;
        for (QueuedSegment queued : segments) {
            if (queued.segment.entryBytes() > 0) {
                storeShards[shardCount++] = queued.segment.shard().getStoreShard();
            }
        }
        context.getStore().prefetchShards(Arrays.copyOf(storeShards, shardCount));
    }

    private boolean tryApplySegment(StagedSegment segment, LogReader reader) {
        long storeShard = segment.shard().getStoreShard();
        byte[] entries = segment.entries();
        if (!segment.isIntact()) {
            context.getMetrics().corruptions.increment();
            LOGGER.warn(
                    "The entries of shard={} for checkpoint={} have changed in memory; reading them from {}",
                    segment.shard().getIndex(),
                    segment.position().checkpoint(),
                    segment.logEntry().getFileName());
            entries = null;
        }
        if (entries == null && segment.earlierParts().isEmpty()) {
            Segment logged =
                    reader.readSegment(segment.logEntry(), segment.shard().getIndex());
            if (logged == null) {
                return false;
            }
            entries = logged.entries();
        }
        segment.shard().isApplying = true;
        VarHandle.storeStoreFence();
        try {
            if (entries == null) {
                applyParts(segment, segment.earlierParts().size() + 1, partIndex -> readPart(segment, partIndex));
            } else if (!PrefixDeletes.listPrefixes(entries).isEmpty()) {
                applyParts(segment, 1, List.of(entries)::get);
            } else {
                context.getStore().applySegment(storeShard, segment.position(), entries);
            }
            segment.shard().isApplying = false;
            epochSnapshots.openDueSnapshots(storeShard);
            return true;
        } catch (StoreException exception) {
            context.recordCorruption(exception);
            return false;
        }
    }

    private void applyParts(StagedSegment segment, int partCount, IntFunction<byte[]> partReader) {
        long storeShard = segment.shard().getStoreShard();
        context.getStore().applySegmentParts(storeShard, segment.position(), partConsumer -> {
            var expander = new PrefixDeleteExpander(context.getStore(), storeShard, partConsumer);
            for (int partIndex = 0; partIndex < partCount; partIndex++) {
                expander.addPart(partReader.apply(partIndex));
            }
        });
    }

    private byte[] readPart(StagedSegment segment, int partIndex) {
        List<LogEntry> earlierParts = segment.earlierParts();
        LogEntry entry = partIndex < earlierParts.size() ? earlierParts.get(partIndex) : segment.logEntry();
        Segment part = new LogReader(context).readSegment(entry, segment.shard().getIndex());
        if (part == null) {
            throw new StoreException(
                    "Cannot read partIndex=%d of a segment from %s".formatted(partIndex, entry.getFileName()),
                    true,
                    null);
        }
        return part.entries();
    }

    private void completeBatch(List<QueuedSegment> batch, BatchResult result) {
        for (QueuedSegment queued : batch) {
            ShardReplica shard = queued.segment.shard();
            releaseSegment(queued.segment);
            if (queued.isCurrent() && result.damagedShards.get(shard.getIndex())) {
                damageHandler.accept(shard);
            } else if (queued.isCurrent()) {
                shard.applied = queued.segment.position().checkpoint();
            }
        }
        pins.addSnapshots(result.snapshots);
        start();
    }

    private void releaseSegment(StagedSegment segment) {
        queuedBytes -= getWeightBytes(segment);
        releaseMemory(segment);
    }

    private static long getWeightBytes(StagedSegment segment) {
        return (long) LogRecord.SEGMENT_OVERHEAD_BYTES + segment.entryBytes();
    }
}
