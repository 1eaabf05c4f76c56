package io.keylane.protocol.message;

/**
 * What a storage node periodically tells a peer about the {@code shards} of one job that both hold.
 *
 * @param durableEpochs for each shard, the sender has runs through this epoch, or is copying them
 * @param laggingShards those whose segments the sender does not acknowledge, in ascending order
 * @param requestedFlushEpochs empty unless the sender's disk is full; then it can trim its log once its peers have runs
 *     through each shard's epoch
 * @param isDiscarding whether the sender may delete log records that it has not flushed, or has done so
 * @param loggedEpochs empty unless the receiver is discarding and has the lower name, and the sender's disk is full too.
 *     The sender's runs and log together have
 *     each shard through this epoch, and it keeps them while the receiver is discarding.
 */
public record ReplicaReport(
        int jobId,
        int[] shards,
        long[] durableEpochs,
        int[] laggingShards,
        long[] requestedFlushEpochs,
        boolean isDiscarding,
        long[] loggedEpochs)
        implements Message {}
