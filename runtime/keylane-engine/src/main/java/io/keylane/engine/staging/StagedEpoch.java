package io.keylane.engine.staging;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.EpochKind;
import io.keylane.protocol.message.SegmentBlock;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** The segments of one epoch, which are kept until its checkpoint completes. */
record StagedEpoch(
        CheckpointId checkpoint,
        CheckpointId parent,
        CheckpointId commonCommit,
        EpochKind kind,
        @Nullable CheckpointId laneCommit,
        boolean awaitsRecords,
        long watermark,
        List<SegmentBlock> blocks,
        List<LargeSegment> largeSegments,
        long stagedNanos,
        IntConsumer onDurable) {
    long getEpoch() {
        return checkpoint.epoch();
    }
}
