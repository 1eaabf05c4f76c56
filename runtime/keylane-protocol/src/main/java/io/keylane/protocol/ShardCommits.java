package io.keylane.protocol;

import java.util.Arrays;

/**
 * The committed checkpoint of each shard of a job.
 *
 * @param common the highest checkpoint that all shards have committed
 * @param leads by shard, its committed epochs after {@code common}; empty if no shard has any
 */
@SuppressWarnings("ArrayRecordComponent") // Instances are compared only with isAfter.
public record ShardCommits(CheckpointId common, int[] leads) {
    public static ShardCommits createEven(CheckpointId common) {
        return new ShardCommits(common, new int[0]);
    }

    public CheckpointId getCommit(int shard) {
        return shard < leads.length && leads[shard] > 0
                ? new CheckpointId(common.attempt(), common.epoch() + leads[shard])
                : common;
    }

    /** No shard's commit ever decreases, so the sum of the leads orders two values with the same {@code common}. */
    public boolean isAfter(ShardCommits other) {
        return common.equals(other.common) ? sumLeads() > other.sumLeads() : common.isAfter(other.common);
    }

    public long sumLeads() {
        return Arrays.stream(leads).asLongStream().sum();
    }
}
