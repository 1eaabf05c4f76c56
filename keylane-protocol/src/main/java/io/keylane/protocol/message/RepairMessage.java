package io.keylane.protocol.message;

import io.keylane.protocol.CheckpointId;

/** Messages between storage nodes. */
public sealed interface RepairMessage extends Message {
    /** Asks a peer for the committed segments of {@code shards} that follow {@code after}. */
    record SegmentRequest(int jobId, long requestId, int[] shards, CheckpointId after) implements RepairMessage {}
}
