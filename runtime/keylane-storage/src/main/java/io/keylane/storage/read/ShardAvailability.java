package io.keylane.storage.read;

import io.keylane.protocol.CheckpointId;
import io.keylane.storage.replica.JobReplica;
import io.keylane.storage.replica.ShardReplica;
import java.util.BitSet;

/**
 * Decides whether the shards of one job can answer at a floor. It remembers the shards that have reached the highest
 * floor, because examining a shard takes several cache misses, and all keys of a checkpoint have the same floor.
 *
 * <p>Invariant: a shard's applied checkpoint falls only when the job's generation changes.
 *
 * <p>Thread ownership: the main loop.
 */
public final class ShardAvailability {
    enum Availability {
        READY,

        /** The missing segments are committed here, and only need to be applied. */
        APPLYING,
        UNAVAILABLE
    }

    private final JobReplica job;
    private final BitSet readyShards = new BitSet();
    private CheckpointId highestFloor = CheckpointId.INITIAL;
    private CheckpointId floor = CheckpointId.INITIAL;
    private long generation;

    public ShardAvailability(JobReplica job) {
        this.job = job;
    }

    JobReplica getJob() {
        return job;
    }

    /** Precedes the calls of {@link #findAvailability} for one request. */
    void selectFloor(CheckpointId newFloor) {
        floor = newFloor;
        if (floor.isAfter(highestFloor) || generation != job.getGeneration()) {
            highestFloor = floor;
            generation = job.getGeneration();
            readyShards.clear();
        }
    }

    Availability findAvailability(int shardIndex) {
        return readyShards.get(shardIndex) ? Availability.READY : examineShard(shardIndex);
    }

    private Availability examineShard(int shardIndex) {
        ShardReplica shard = job.findShard(shardIndex);
        if (shard == null) {
            return Availability.UNAVAILABLE;
        }
        job.learnShardCommit(shardIndex, floor);
        if (shard.isReadable(floor, job.getProgress().getPublishedEpoch())) {
            readyShards.set(shardIndex, !highestFloor.isAfter(shard.getApplied()));
            return Availability.READY;
        }
        return job.isServing(shard) && !floor.isAfter(shard.getCommitted())
                ? Availability.APPLYING
                : Availability.UNAVAILABLE;
    }
}
