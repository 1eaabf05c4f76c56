package io.keylane.protocol.message;

/**
 * What a storage node periodically tells a peer about the {@code shards} of one job that both hold.
 *
 * @param durableEpochs for each shard, the sender has runs through this epoch, or is copying them
 * @param laggingShards those whose segments the sender does not acknowledge, in ascending order
 * @param requestedFlushEpochs empty unless the sender's disk is full; then it can trim its log once its peers have runs
 *     through each shard's epoch
 */
public record ReplicaReport(
        int jobId, int[] shards, long[] durableEpochs, int[] laggingShards, long[] requestedFlushEpochs)
        implements Message {}
