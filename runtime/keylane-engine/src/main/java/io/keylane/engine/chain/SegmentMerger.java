package io.keylane.engine.chain;

import io.keylane.engine.task.TaskCheckpoint;
import io.keylane.protocol.message.SegmentBlock;
import io.keylane.protocol.message.StorageMessage.Segment;
import java.util.ArrayList;
import java.util.List;

/** Combines what the fragments of a task have drained in one epoch into one checkpoint, with one segment per shard. */
final class SegmentMerger {
    private SegmentMerger() {}

    /** {@code parts} has the checkpoint of each fragment, in the order of the fragments. */
    static TaskCheckpoint mergeCheckpoints(List<TaskCheckpoint> parts) {
        TaskCheckpoint last = parts.get(parts.size() - 1);
        List<Segment> segments = new ArrayList<>();
        for (Segment lastSegment : last.segments()) {
            List<Segment> shardSegments = new ArrayList<>(parts.size());
            for (TaskCheckpoint part : parts) {
                shardSegments.add(part.segments().get(segments.size()));
            }
            segments.add(new Segment(
                    lastSegment.shard(), SegmentBlock.concatenateEntries(shardSegments), lastSegment.outbox()));
        }
        // The last fragment has the lowest watermark, so storage reclaims nothing that any fragment can still read.

        return new TaskCheckpoint(
                last.epoch(),
                parts.get(0).positions(),
                last.watermark(),
                last.expiryWatermark(),
                segments,
                last.outbox(),
                TaskCheckpoint.combineSummaries(parts));
    }
}
