package io.keylane.storage.replica;

import io.keylane.protocol.CheckpointId;
import io.keylane.storage.log.LogFile;
import io.keylane.storage.log.SegmentLog;
import io.keylane.storage.runtime.StorageContext;
import io.keylane.storage.runtime.StorageSettings;
import java.util.ArrayList;
import java.util.List;

/**
 * Deletes the files of one job's log, oldest first. A file is needed until the store has flushed its segments, or an import has
 * spilled them, and its output is published. Beyond that, files are kept for peers, up to {@code retainedBytes}. A file of
 * aborted segments is deleted at once, wherever it is.
 *
 * <p>The limits shrink with the disk's free space, so that a flush always fits. If the disk is full nevertheless, the log
 * also gives up the segments that all other replicas have flushed, or keep in their logs for this node.
 *
 * <p>Thread ownership: the main loop.
 */
public final class LogTrimmer {
    private static final int FLUSH_LIMIT_COUNT = 64;

    /** Below this share of a log file's size, the free space is too small for a flush. */
    private static final int FULL_DISK_DIVISOR = 8;

    /** A full disk requests no flush for this many times {@code lagNanos}, so that its peers can answer first. */
    private static final int FULL_DISK_DELAY_FACTOR = 10;

    private final StorageContext context;
    private final JobReplica job;
    private final SegmentLog log;
    private final StorageSettings.Log settings;

    /** Files up to this number hold erased entries, so they are deleted as soon as no recovery needs them. */
    private long lastPurgedFileNumber;

    /** The opening, or the last time at which the disk was not full. */
    private long lastSpaceNanos;

    /** Whether the last poll has left a shard whose entries are in neither a run nor the log. */
    private boolean hasDiscardedSegments;

    private boolean isPolling;
    private long nextPollNanos;
    private long nextPollBytes;
    private long deletedBytes;
    private long freeBytes = Long.MAX_VALUE;

    /** The part of {@code freeBytes} that the store's merges leave, which is at least a quarter. */
    private long unreservedBytes = Long.MAX_VALUE;

    private long reusableBytes;

    /** The weight of the log that would fill the unreserved space. Small segments weigh many times their size. */
    private long freeWeightBytes = Long.MAX_VALUE;

    /** The size of the log when {@code freeBytes} was measured. */
    private long measuredLogBytes;

    private boolean isMeasuringDisk;

    /** A flush that does not fit frees its space again, so the disk never appears full by its free space. */
    private boolean lacksFlushSpace;

    /** The opening, or the last time at which {@code lacksFlushSpace} was true. */
    private long lastShortageNanos;

    /** Whether the space has sufficed for a while since the store's failure, so that a new shortage awaits a flush as usual. */
    private boolean hasRegainedSpace;

    public LogTrimmer(StorageContext context, JobReplica job) {
        this.context = context;
        this.job = job;
        this.log = job.getLog();
        this.settings = context.getSettings().log();
        this.nextPollNanos = context.getNanos();
        this.lastSpaceNanos = context.getNanos();
        this.lastShortageNanos = context.getNanos();
    }

    /** Starts to delete all current files. */
    public void purgeFiles() {
        lastPurgedFileNumber = job.startLogFile();
    }

    /** Returns whether a file that {@link #purgeFiles} found still exists. */
    public boolean isPurging() {
        return !log.getFiles().isEmpty() && log.getFiles().get(0).getNumber() <= lastPurgedFileNumber;
    }

    /** Called periodically. */
    public void trimLog() {
        measureDisk();
        deleteAbortedFiles();
        lastSpaceNanos = isDiskFull() ? lastSpaceNanos : context.getNanos();
        long appendedBytes = deletedBytes + getWeightBytes();
        // A poll visits every shard, so it waits until time has passed or the log has grown.
        boolean isDue = context.getNanos() - nextPollNanos >= 0 || appendedBytes >= nextPollBytes;
        boolean isLarge = isPurging() || getWeightBytes() > Math.min(getRetainedBytes(), getFlushBytes(0));
        if (isPolling
                || !isDue
                || (!hasDiscardedSegments
                        && job.getSpiller().isIdle()
                        && (!isLarge || log.getFiles().size() < 2))) {
            return;
        }
        isPolling = true;
        nextPollBytes = appendedBytes + settings.fileBytes() / 2;
        StorageSettings.Repair repair = context.getSettings().repair();
        nextPollNanos = context.getNanos() + (isAwaitingFlush() ? repair.delayNanos() : repair.lagNanos());
        long generation = job.getGeneration();
        List<ShardReplica> unflushedShards = job.getShards().stream()
                .filter(shard -> shard.state == ShardReplica.State.LIVE && shard.applied.isAfter(shard.durable))
                .toList();
        context.computeResult(context.getApplyLoop(), () -> readDurablePositions(unflushedShards), positions -> {
            isPolling = false;
            // A shard that is behind the others counts all files with later epochs as unflushed, also the retained
            // ones.
            boolean retainsFiles = hasSpaceForRepair();
            for (int index = 0; index < positions.size(); index++) {
                if (unflushedShards.get(index).generation <= generation) {
                    unflushedShards.get(index).durable = positions.get(index);
                }
            }
            limitLogOfImports();
            job.releaseSupersededShards();
            deleteFiles(retainsFiles ? getRetainedBytes() : 0);
            hasDiscardedSegments = job.getShards().stream().anyMatch(LogTrimmer::hasDiscardedSegments);
            requestFlushes();
        });
    }

    private void measureDisk() {
        if (isMeasuringDisk) {
            return;
        }
        isMeasuringDisk = true;
        long logBytes = log.getDiskBytes();
        context.computeResult(context.getLogReadLoop(), context.getDisk()::getFreeBytes, byteCount -> {
            freeBytes = byteCount;
            measuredLogBytes = logBytes;
            reusableBytes = context.getStore().getReusableDiskBytes();
            unreservedBytes =
                    Math.max(byteCount / 4, byteCount - context.getStore().getReservedDiskBytes());
            freeWeightBytes = (long) ((double) unreservedBytes * (getWeightBytes() + 1.0) / (log.getDiskBytes() + 1.0));
            updateFlushSpace();
            // Only whole files can be deleted, and only if another one follows.
            List<LogFile> files = log.getFiles();
            if (log.getFailure().isEmpty()
                    && job.getShards().stream().anyMatch(ShardReplica::isOwned)
                    && !files.isEmpty()
                    && files.get(files.size() - 1).getMinCheckpoint() != null
                    && files.get(files.size() - 1).getWeightBytes() > freeWeightBytes / 4) {
                job.startLogFile();
            }
            context.schedule(context.getSettings().repair().lagNanos(), () -> isMeasuringDisk = false);
        });
    }

    private void updateFlushSpace() {
        lacksFlushSpace = context.followsStoreFailure() && !hasRegainedSpace && !hasSpaceForRepair();
        if (lacksFlushSpace) {
            lastShortageNanos = context.getNanos();
        }
        hasRegainedSpace |= context.getNanos() - lastShortageNanos
                >= FULL_DISK_DELAY_FACTOR * context.getSettings().repair().lagNanos();
    }

    /**
     * Returns false while the segments that await a flush take over two thirds of the free space. That is above the limit
     * at which their flush is requested, so the condition ends by itself.
     */
    public boolean hasSpaceForRepair() {
        long remainingBytes =
                unreservedBytes - Math.max(0, log.getDiskBytes() - measuredLogBytes) - log.getPendingBytes();
        double maxBytes = (double) remainingBytes * 2 / 3;
        if (log.getDiskBytes() <= maxBytes) {
            return true;
        }
        long unflushedWeightBytes = job.getShards().stream()
                .filter(shard -> shard.state == ShardReplica.State.LIVE && shard.committed.isAfter(shard.durable))
                .mapToLong(this::getUnflushedBytes)
                .max()
                .orElse(0);
        double unflushedBytes = (double) unflushedWeightBytes * (log.getDiskBytes() + 1.0) / (getWeightBytes() + 1.0);
        return unflushedWeightBytes == 0 || unflushedBytes <= maxBytes;
    }

    /** Returns whether live segments must leave the free space to a flush. A full disk that has discarded nothing shows its failure by a write. */
    public boolean isAwaitingFlush() {
        return hasDiscardedSegments || (!isDiskFull() && !hasSpaceForRepair());
    }

    /** Returns the epoch through which peers should flush so that a full disk can delete its closed files, or 0. */
    public long getRequestedFlushEpoch() {
        List<LogFile> files = log.getFiles();
        return isDiskFull() && files.size() > 1
                ? files.subList(0, files.size() - 1).stream()
                        .mapToLong(LogFile::getMaxEpoch)
                        .max()
                        .orElse(0)
                : 0;
    }

    /** A disk that refuses writes may be full. */
    public boolean isDiskFull() {
        long flushBytes = settings.fileBytes() / FULL_DISK_DIVISOR;
        // A flush into the store's free extents needs free space only for its commit.
        return !log.getFailure().isEmpty()
                || lacksFlushSpace
                || freeBytes < Math.max(flushBytes / FULL_DISK_DIVISOR, flushBytes - reusableBytes);
    }

    private List<CheckpointId> readDurablePositions(List<ShardReplica> shards) {
        // A store that has stopped would never flush what this poll discards.
        context.getStore().checkRunning();
        return shards.stream()
                .map(shard -> context.getStore()
                        .getDurablePosition(shard.getStoreShard())
                        .checkpoint())
                .toList();
    }

    /** An import spills where a live shard would flush. Its files may take half of the space that would be free without them. */
    private void limitLogOfImports() {
        boolean lacksSpace = isDiskFull() || job.getSpiller().countDiskBytes() > freeBytes;
        boolean isSpillDue = false;
        for (ShardReplica shard : job.getShards()) {
            if (shard.state == ShardReplica.State.IMPORTING
                    && (lacksSpace || getUnflushedBytes(shard) > freeWeightBytes)) {
                job.suspendLogging(shard);
            }
            isSpillDue |= SegmentSpiller.canSpill(shard) && exceedsFlushLimit(shard);
        }
        if (isSpillDue && !lacksSpace) {
            job.getSpiller().spillSegments();
        }
    }

    private boolean needsFile(ShardReplica shard, LogFile file) {
        if (!isDiskFull()
                && shard.incompleteSegment != null
                && shard.getPartPosition().partCount() > 0
                && shard.incompleteSegment.hasPartIn(file)) {
            return true;
        }
        if (job.isSuperseded(shard)
                || !shard.getTip().isAfter(shard.getLogFloor())
                || !mayHaveUnflushedSegment(shard, file)) {
            return false;
        }
        // If a restart precedes the flush, the shard copies the runs of these segments from a peer.
        return !isDiskFull()
                || file.getMaxCheckpoint().isAfter(shard.applied)
                || file.getMaxEpoch() > shard.peerDurableEpoch;
    }

    private static boolean mayHaveUnflushedSegment(ShardReplica shard, LogFile file) {
        return file.getMaxCheckpoint().isAfter(shard.getLogFloor()) && !file.endsBefore(shard.firstChainSequenceNumber);
    }

    /**
     * A needed file does not hold later ones, because a repair appends older epochs behind the records beyond its gap.
     * The published epoch need not be in the log: the coordinators have committed it, and repeat it after a restart.
     */
    private void deleteFiles(long retainedBytes) {
        long weightBytes = getWeightBytes();
        for (LogFile file : log.listDeletableFiles()) {
            if (file.hasUnreadableBytes() && !isDiskFull() && !areShardsServing()) {
                return;
            }
            if (mayHaveUnpublishedOutput(file) || job.getShards().stream().anyMatch(shard -> needsFile(shard, file))) {
                continue;
            }
            if (weightBytes - file.getWeightBytes() < retainedBytes && file.getNumber() > lastPurgedFileNumber) {
                return;
            }
            long discardedEpoch = Math.min(file.getMaxEpoch(), job.getProgress().getPublishedEpoch());
            job.getShards().forEach(shard -> shard.getHistory().discardThrough(discardedEpoch));
            weightBytes -= file.getWeightBytes();
            deletedBytes += file.getWeightBytes();
            job.discardIncompleteSegments(file);
            log.deleteFile(file);
        }
    }

    /**
     * A job without workers never passes the epochs of an aborted attempt, so a purge cannot wait for that. Each segment that precedes a
     * published commit is published too, or aborted.
     */
    private boolean mayHaveUnpublishedOutput(LogFile file) {
        long publishedEpoch = job.getProgress().getPublishedEpoch();
        if (file.getMaxEpoch() <= publishedEpoch) {
            return false;
        }
        return file.getNumber() > lastPurgedFileNumber
                || file.getMaxCopiedOutboxEpoch() > publishedEpoch
                || job.getShards().stream()
                        .noneMatch(shard -> shard.committed.epoch() <= publishedEpoch
                                && !file.getMaxCheckpoint().isAfter(shard.committed));
    }

    /**
     * Deletes each attempt from its end, so that what remains of it, also after a crash, is a prefix. At a gap, the
     * replay would restart the history, and so forget the unpublished outboxes.
     */
    private void deleteAbortedFiles() {
        List<LogFile> files = log.getFiles();
        int minLaterAttempt = Integer.MAX_VALUE;
        boolean hasLaterState = false;
        for (int index = files.size() - 1; index >= 0; index--) {
            LogFile file = files.get(index);
            CheckpointId minCheckpoint = file.getMinCheckpoint();
            if (hasLaterState && file.getMaxCheckpoint().attempt() < minLaterAttempt && isAborted(file)) {
                job.discardAbortedSegments();
                job.discardIncompleteSegments(file);
                deletedBytes += file.getWeightBytes();
                log.deleteFile(file);
            } else if (file.hasUnreadableBytes()) {
                return;
            } else {
                minLaterAttempt =
                        Math.min(minLaterAttempt, minCheckpoint == null ? Integer.MAX_VALUE : minCheckpoint.attempt());
                hasLaterState |= log.hasDurableRecord(file);
            }
        }
    }

    private boolean isAborted(LogFile file) {
        return file.getMinCheckpoint() != null
                && !file.hasCopiedOutboxes()
                && !file.hasUnreadableBytes()
                && file.getEntries().stream().allMatch(job::isAborted);
    }

    /** Until then, records that a later start can read may be the only copy. */
    private boolean areShardsServing() {
        return job.getShards().stream().anyMatch(ShardReplica::isOwned)
                && job.getShards().stream().filter(ShardReplica::isOwned).allMatch(job::isServing);
    }

    /** Asks the store to flush each shard that holds too much of the log. */
    private void requestFlushes() {
        // A failed flush closes the store, and with it the log.
        if (isDiskFull()
                && context.getNanos() - lastSpaceNanos
                        < FULL_DISK_DELAY_FACTOR
                                * context.getSettings().repair().lagNanos()) {
            return;
        }
        List<Long> storeShards = new ArrayList<>();
        for (ShardReplica shard : job.getShards()) {
            // Before the placement, a flush would start at once, and fail the store before a peer could report.
            if (shard.applied.isAfter(shard.durable)
                    && (shard.isOwned() || !isDiskFull())
                    && (isPurging()
                            || hasDiscardedSegments(shard)
                            || (shard.hasUnflushedSpill() && !shard.spilled.isAfter(shard.applied))
                            || exceedsFlushLimit(shard))) {
                storeShards.add(shard.getStoreShard());
            }
        }
        if (!storeShards.isEmpty() && isAwaitingFlush()) {
            // No epoch arrives meanwhile, so the one at which the replicas would flush together is never reached.
            context.runTask(context.getApplyLoop(), () -> context.getStore().requestUrgentFlush(storeShards));
        } else if (!storeShards.isEmpty()) {
            context.runTask(context.getApplyLoop(), () -> context.getStore().requestFlush(storeShards));
        }
    }

    private static boolean hasDiscardedSegments(ShardReplica shard) {
        return shard.state == ShardReplica.State.LIVE
                && shard.applied.isAfter(shard.getLogFloor())
                && shard.getHistory().getSegmentFloorEpoch()
                        > shard.getLogFloor().epoch();
    }

    private boolean exceedsFlushLimit(ShardReplica shard) {
        return getUnflushedBytes(shard) >= getFlushBytes(shard.getIndex());
    }

    /** The limits are spread over the last quarter of {@code flushBytes}, so that shards do not flush together. */
    private long getFlushBytes(int shardIndex) {
        long maxBytes = Math.min(settings.flushBytes(), freeWeightBytes / 2);
        return maxBytes / 4 * 3 + maxBytes / 4 * (shardIndex % FLUSH_LIMIT_COUNT) / FLUSH_LIMIT_COUNT;
    }

    /** Returns the weight of the files from the first that {@code shard} must flush on. */
    private long getUnflushedBytes(ShardReplica shard) {
        long byteCount = 0;
        for (LogFile file : log.getFiles()) {
            byteCount += byteCount > 0 || mayHaveUnflushedSegment(shard, file) ? file.getWeightBytes() : 0;
        }
        return byteCount;
    }

    private long getRetainedBytes() {
        return isDiskFull() ? 0 : Math.min(settings.retainedBytes(), freeWeightBytes / 2);
    }

    private long getWeightBytes() {
        return log.getFiles().stream().mapToLong(LogFile::getWeightBytes).sum();
    }
}
