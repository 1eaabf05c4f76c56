package io.keylane.storage.replica;

import io.keylane.protocol.CheckpointId;
import io.keylane.storage.log.LogFile;
import io.keylane.storage.log.SegmentLog;
import io.keylane.storage.runtime.StorageContext;
import io.keylane.storage.runtime.StorageSettings;
import java.util.ArrayList;
import java.util.List;

/**
 * Deletes the oldest files of one job's log. A file is needed until the store has flushed its segments and its output
 * is published. Beyond that, files are kept for peers, up to {@code retainedBytes}.
 *
 * <p>Thread ownership: the main loop.
 */
public final class LogTrimmer {
    /** An import may hold this many times the log's configured size, and at least {@code MIN_IMPORT_BYTES}. */
    private static final int IMPORT_SIZE_FACTOR = 4;

    private static final long MIN_IMPORT_BYTES = 1L << 20;

    private static final int FLUSH_LIMIT_COUNT = 64;

    private final StorageContext context;
    private final JobReplica job;
    private final SegmentLog log;
    private final StorageSettings.Log settings;

    /** Files up to this number hold erased entries, so they are deleted as soon as no recovery needs them. */
    private long lastPurgedFileNumber;

    private boolean isPolling;
    private long nextPollNanos;
    private long nextPollBytes;
    private long deletedBytes;

    public LogTrimmer(StorageContext context, JobReplica job) {
        this.context = context;
        this.job = job;
        this.log = job.getLog();
        this.settings = context.getSettings().log();
        this.nextPollNanos = context.getNanos();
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
        long appendedBytes = deletedBytes + getWeightBytes();
        // A poll visits every shard, so it waits until time has passed or the log has grown.
        boolean isDue = context.getNanos() - nextPollNanos >= 0 || appendedBytes >= nextPollBytes;
        boolean isLarge = isPurging() || getWeightBytes() > Math.min(getRetainedBytes(), getFlushBytes(0));
        if (isPolling || !isDue || !isLarge || log.getFiles().size() < 2) {
            return;
        }
        isPolling = true;
        nextPollBytes = appendedBytes + settings.fileBytes() / 2;
        nextPollNanos = context.getNanos() + context.getSettings().repair().lagNanos();
        long generation = job.getGeneration();
        List<ShardReplica> unflushedShards = job.getShards().stream()
                .filter(shard -> shard.state == ShardReplica.State.LIVE && shard.applied.isAfter(shard.durable))
                .toList();
        context.computeResult(context.getApplyLoop(), () -> readDurablePositions(unflushedShards), positions -> {
            isPolling = false;
            for (int index = 0; index < positions.size(); index++) {
                if (unflushedShards.get(index).generation <= generation) {
                    unflushedShards.get(index).durable = positions.get(index);
                }
            }
            suspendLongImports();
            deleteFiles(findFlushedCheckpoint());
            requestFlushes();
        });
    }

    private List<CheckpointId> readDurablePositions(List<ShardReplica> shards) {
        return shards.stream()
                .map(shard -> context.getStore()
                        .getDurablePosition(shard.getStoreShard())
                        .checkpoint())
                .toList();
    }

    private void suspendLongImports() {
        long maxBytes =
                Math.max(MIN_IMPORT_BYTES, IMPORT_SIZE_FACTOR * (settings.retainedBytes() + settings.flushBytes()));
        for (ShardReplica shard : job.getShards()) {
            if (shard.state == ShardReplica.State.IMPORTING
                    && (!log.getFailure().isEmpty() || getBytesAfter(shard.durable) > maxBytes)) {
                job.suspendLogging(shard);
            }
        }
    }

    /** Returns a checkpoint through which no shard needs its segments. */
    private CheckpointId findFlushedCheckpoint() {
        CheckpointId flushed = new CheckpointId(Integer.MAX_VALUE, Long.MAX_VALUE);
        for (ShardReplica shard : job.getShards()) {
            if (shard.getTip().isAfter(shard.durable) && flushed.isAfter(shard.durable)) {
                flushed = shard.durable;
            }
        }
        return flushed;
    }

    private void deleteFiles(CheckpointId flushed) {
        List<LogFile> files = log.getFiles();
        while (log.hasDeletableFile()) {
            LogFile file = files.get(0);
            long remainingBytes = getWeightBytes() - file.getWeightBytes();
            boolean isKeptForPeers = remainingBytes < getRetainedBytes();
            if (file.getMaxCheckpoint().isAfter(flushed)
                    || file.getMaxEpoch() > job.getDurablePublishedEpoch()
                    || (isKeptForPeers && !isPurging())) {
                return;
            }
            job.getShards().forEach(shard -> shard.getHistory().discardThrough(file.getMaxEpoch()));
            deletedBytes += file.getWeightBytes();
            log.deleteOldestFile();
        }
    }

    /** Asks the store to flush each shard that holds too much of the log. */
    private void requestFlushes() {
        List<Long> storeShards = new ArrayList<>();
        for (ShardReplica shard : job.getShards()) {
            if (shard.applied.isAfter(shard.durable)
                    && (isPurging() || getBytesAfter(shard.durable) >= getFlushBytes(shard.getIndex()))) {
                storeShards.add(shard.getStoreShard());
            }
        }
        if (!storeShards.isEmpty()) {
            context.runTask(context.getApplyLoop(), () -> context.getStore().requestFlush(storeShards));
        }
    }

    /** The limits are spread over the last quarter of {@code flushBytes}, so that shards do not flush together. */
    private long getFlushBytes(int shardIndex) {
        return settings.flushBytes() / 4 * 3
                + settings.flushBytes() / 4 * (shardIndex % FLUSH_LIMIT_COUNT) / FLUSH_LIMIT_COUNT;
    }

    /** Returns the size of the files from the first that has a segment after {@code checkpoint} on. */
    private long getBytesAfter(CheckpointId checkpoint) {
        long byteCount = 0;
        for (LogFile file : log.getFiles()) {
            byteCount += byteCount > 0 || file.getMaxCheckpoint().isAfter(checkpoint) ? file.getWeightBytes() : 0;
        }
        return byteCount;
    }

    /** A disk that refuses writes may be full, so it keeps no tail for peers. */
    private long getRetainedBytes() {
        return log.getFailure().isEmpty() ? settings.retainedBytes() : 0;
    }

    private long getWeightBytes() {
        return log.getFiles().stream().mapToLong(LogFile::getWeightBytes).sum();
    }
}
