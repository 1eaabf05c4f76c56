package io.keylane.engine.source;

import io.keylane.protocol.DeferredWatermark;
import java.util.ArrayDeque;
import java.util.List;

/**
 * The {@link DeferredWatermark}s of one partition. A checkpoint stores the highest two, so the watermark after a skip equals that of the input
 * without the record. If both are skipped, it may be lower until the partition's next record.
 *
 * <p>Thread ownership: the task's loop.
 */
final class DeferredWatermarks {
    private record EpochMaximum(long epoch, long watermark) {}

    /** Both components increase. */
    private final ArrayDeque<EpochMaximum> closedEpochs = new ArrayDeque<>();

    // The highest two of all epochs. Most records replace one, so they are no objects.
    private long highestWatermark = Long.MIN_VALUE;
    private long highestOffset;
    private long secondWatermark = Long.MIN_VALUE;
    private long secondOffset;

    /** Adds a record of the open epoch. */
    void addRecord(long offset, long watermark) {
        if (watermark > highestWatermark) {
            secondWatermark = highestWatermark;
            secondOffset = highestOffset;
            highestWatermark = watermark;
            highestOffset = offset;
        } else if (watermark > secondWatermark) {
            secondWatermark = watermark;
            secondOffset = offset;
        }
    }

    long getHighestWatermark() {
        return highestWatermark;
    }

    /** Returns what the checkpoint stores beside the partition's {@code watermark}. */
    List<DeferredWatermark> closeEpoch(long epoch, long watermark) {
        if (highestWatermark <= watermark) {
            closedEpochs.clear();
            return List.of();
        }
        if (closedEpochs.isEmpty() || closedEpochs.getLast().watermark < highestWatermark) {
            closedEpochs.addLast(new EpochMaximum(epoch, highestWatermark));
        }
        var highest = new DeferredWatermark(highestOffset, highestWatermark);
        return secondWatermark <= watermark
                ? List.of(highest)
                : List.of(highest, new DeferredWatermark(secondOffset, secondWatermark));
    }

    /** Returns the highest watermark of the records through {@code appliedEpoch} that no earlier call has covered, or {@link Long#MIN_VALUE}. */
    long releaseEpochs(long appliedEpoch) {
        long watermark = Long.MIN_VALUE;
        while (!closedEpochs.isEmpty() && closedEpochs.getFirst().epoch <= appliedEpoch) {
            watermark = closedEpochs.removeFirst().watermark;
        }
        return watermark;
    }
}
