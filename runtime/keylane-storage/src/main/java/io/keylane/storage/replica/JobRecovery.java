package io.keylane.storage.replica;

import io.keylane.protocol.message.RepairMessage.OutboxRange;
import io.keylane.protocol.message.RepairMessage.SegmentBatch;
import io.keylane.protocol.message.StorageMessage.Segment;
import io.keylane.storage.log.LogEntry;
import io.keylane.storage.log.LogRecord;
import io.keylane.storage.log.LogRecovery;
import io.keylane.storage.log.SpillFile;
import io.keylane.storage.runtime.StorageContext;
import io.keylane.store.ShardPosition;
import io.keylane.store.StateStore;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** Rebuilds the chains of all jobs from the store's positions and the logs. Runs on the log loop. */
public final class JobRecovery {
    private JobRecovery() {}

    /** Returns jobs whose appliers have not started. Segments stay in the log until they are applied. */
    public static List<JobReplica> recoverJobs(StorageContext context) throws IOException {
        SpillFile.deleteStaleFiles(context.getDisk());
        SortedMap<Integer, JobReplica> jobs = new TreeMap<>();
        StateStore store = context.getStore();
        for (long storeShard : store.listShards()) {
            JobReplica job =
                    jobs.computeIfAbsent(ShardReplica.getJobId(storeShard), jobId -> new JobReplica(context, jobId));
            ShardReplica shard = job.getOrCreateShard(ShardReplica.getIndex(storeShard));
            job.setStoredPosition(shard, store.getPosition(storeShard).checkpoint());
            shard.durable = store.getDurablePosition(storeShard).checkpoint();
        }
        // The deletion of a job frees only the imports of the shards that it knows.
        for (long storeShard : store.listImports()) {
            jobs.computeIfAbsent(ShardReplica.getJobId(storeShard), jobId -> new JobReplica(context, jobId))
                    .getOrCreateShard(ShardReplica.getIndex(storeShard));
        }
        LogRecovery logs = new LogRecovery(context);
        logs.getJobIds().forEach(loggedId -> jobs.computeIfAbsent(loggedId, jobId -> new JobReplica(context, jobId)));
        for (JobReplica job : jobs.values()) {
            Map<Integer, ReplayedChains> chains = new HashMap<>();
            logs.replayLog(job.getJobId(), job.getLog(), (entry, record) -> replayRecord(job, chains, entry, record));
            // Only now, because replay must not know more than the node knew when it wrote a record.
            job.getShards().forEach(shard -> job.addShardCommit(shard, shard.getApplied()));
            job.discardEarlierAttempts();
            job.getShards().forEach(shard -> shard.getHistory().resetUnlessContained(shard.committed));
            chains.values().forEach(shardChains -> shardChains.restoreOutboxes(job.getProgress()));
            job.getShards().stream()
                    .filter(shard -> store.isDamaged(shard.getStoreShard()))
                    .forEach(job::markDamaged);
            job.recoverDisputes();
        }
        return List.copyOf(jobs.values());
    }

    private static void replayRecord(
            JobReplica job, Map<Integer, ReplayedChains> chains, LogEntry entry, LogRecord record) {
        if (record instanceof LogRecord.Segments segments) {
            replaySegments(job, chains, entry, segments.batch());
        } else if (record instanceof LogRecord.JobState state) {
            job.getProgress().raiseAttempt(state.highestAttempt());
            job.raisePlacementVersion(state.placementVersion());
            state.progress().commits().forEach(job::addCommonCommit);
            job.getProgress().raisePublishedEpoch(state.progress().publishedEpoch());
        } else {
            for (OutboxRange range : ((LogRecord.Outboxes) record).ranges()) {
                ShardReplica shard = job.getOrCreateShard(range.shard());
                trackChains(job, chains, shard);
                replayOutboxes(shard, entry, range);
            }
        }
    }

    private static void replaySegments(
            JobReplica job, Map<Integer, ReplayedChains> chains, LogEntry entry, SegmentBatch batch) {
        batch.segments().forEach(segment -> job.getOrCreateShard(segment.shard()));
        job.learnLineage(batch);
        ShardPosition position = new ShardPosition(batch.checkpoint(), batch.watermark());
        for (Segment segment : batch.segments()) {
            ShardReplica shard = job.getOrCreateShard(segment.shard());
            ReplayedChains shardChains = trackChains(job, chains, shard);
            if (batch.checkpoint().isAfter(shard.applied)) {
                job.extendChain(segment, batch.parent(), position, entry, false);
            } else {
                // Once the chain has passed the store, such a record is a repair's, and must not rewind the history.
                ShardReplica target = shard.getTip().isAfter(shard.applied) ? shardChains.repairedShard : shard;
                List<LogEntry> earlierParts = target.addRecord(entry, batch.parent());
                if (earlierParts != null) {
                    target.getHistory()
                            .addSegment(
                                    batch.checkpoint(),
                                    batch.parent(),
                                    earlierParts,
                                    entry,
                                    segment.outbox().length > 0);
                }
            }
        }
    }

    /** From its first call for {@code shard} on, no chain of that shard is forgotten. */
    private static ReplayedChains trackChains(JobReplica job, Map<Integer, ReplayedChains> chains, ShardReplica shard) {
        return chains.computeIfAbsent(shard.getIndex(), index -> new ReplayedChains(job.getJobId(), shard));
    }

    private static void replayOutboxes(ShardReplica shard, LogEntry entry, OutboxRange range) {
        ShardHistory history = shard.getHistory();
        // The import that moved the shard to the range's position left no record.
        if (range.position().isAfter(history.getTip()) && !range.position().isAfter(shard.applied)) {
            history.resetTo(range.position());
        }
        if (!range.position().isAfter(history.getTip())) {
            history.prependOutboxes(range, entry);
        }
    }
}
