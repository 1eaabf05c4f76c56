package io.keylane.store;

import io.keylane.protocol.CheckpointId;

/** The last checkpoint that was applied to a shard, and the shard's watermark there. */
public record ShardPosition(CheckpointId checkpoint, long watermark) {
    public static final ShardPosition INITIAL = new ShardPosition(CheckpointId.INITIAL, Long.MIN_VALUE);
}
