package io.keylane.engine.client;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.message.StorageMessage;
import java.util.List;
import java.util.function.IntConsumer;

/**
 * The segments of one epoch, which are kept until its checkpoint completes.
 *
 * @param segments one per shard of the task, in shard order; a position in this list is a shard's local index
 */
record StagedEpoch(
        CheckpointId checkpoint,
        CheckpointId parent,
        long watermark,
        List<StorageMessage.Segment> segments,
        long stagedNanos,
        IntConsumer onDurable) {
    long getEpoch() {
        return checkpoint.epoch();
    }
}
