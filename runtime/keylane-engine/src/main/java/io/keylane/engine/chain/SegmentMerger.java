package io.keylane.engine.chain;

import io.keylane.engine.epoch.EpochQueue;
import io.keylane.engine.task.TaskCheckpoint;
import io.keylane.protocol.message.SegmentBlock;
import io.keylane.protocol.message.StorageMessage.Segment;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Combines what the fragments of a task have drained in one epoch into one checkpoint, with one segment per shard, or the chunks of a large one. */
final class SegmentMerger {
    private SegmentMerger() {}

    /** {@code parts} has the checkpoint of each fragment, in the order of the fragments. */
    static TaskCheckpoint mergeCheckpoints(List<TaskCheckpoint> parts) {
        TaskCheckpoint last = parts.get(parts.size() - 1);
        Map<Integer, List<Segment>> chunksByShard = new TreeMap<>();
        for (TaskCheckpoint part : parts) {
            part.segments().forEach(chunk -> chunksByShard
                    .computeIfAbsent(chunk.shard(), unused -> new ArrayList<>())
                    .add(chunk));
        }
        List<Segment> segments = new ArrayList<>();
        chunksByShard.forEach((shard, chunks) -> {
            long entryBytes = 0;
            for (Segment chunk : chunks) {
                entryBytes += chunk.entries().length;
            }
            if (entryBytes > EpochQueue.SEGMENT_CHUNK_BYTES) {
                segments.addAll(chunks);
            } else {
                segments.add(new Segment(
                        shard,
                        SegmentBlock.concatenateEntries(chunks),
                        chunks.get(0).outbox()));
            }
        });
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
