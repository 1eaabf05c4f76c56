package io.keylane.protocol.message;

import java.util.List;

/** What a storage node periodically tells a peer about the shards of one job that both hold. */
public record ReplicaReport(int jobId, List<ReplicaStatus> replicas) implements Message {
    /**
     * @param durableEpoch the sender has runs through this epoch, or is copying them
     * @param isCurrent whether the sender acknowledges the shard's segments
     * @param requestedFlushEpoch if positive, the sender's disk is full, and it can trim its log once its peers have runs
     *     through this epoch
     */
    public record ReplicaStatus(int shard, long durableEpoch, boolean isCurrent, long requestedFlushEpoch) {}
}
