package io.keylane.engine.source;

import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.connector.SourceReader;
import io.keylane.api.function.Timer;
import io.keylane.engine.keyed.RecordLocation;
import io.keylane.protocol.SkippedRecord;
import io.keylane.protocol.SourcePosition;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The offset and the watermark of one partition that a task reads. Thread ownership: the task's loop. */
final class SourcePartition {
    final SourcePosition start;

    /** See {@link RecordLocation#encodePartition}. */
    final int encodedPartition;

    private final long[] skippedOffsets;
    private final LongSupplier previewLimit;
    long offset;
    IntSupplier generation;
    boolean hasEnded;

    /** The records whose event time could move the watermark. Others do not keep the partition from becoming idle. */
    long eventCount;

    final ReadTimes readTimes = new ReadTimes();

    /** The end of the partition does not change it. */
    long watermark = Long.MIN_VALUE;

    final DeferredWatermarks deferred = new DeferredWatermarks();

    /** The watermark that the next record with an event time will cause. No checkpoint stores it. */
    long previewWatermark = Long.MIN_VALUE;

    /** Whether a preview of all remaining records has found no event time. */
    boolean hasPreviewEnded;

    /** Whether the source has partitions that this attempt does not read, and whose records must not be late. */
    boolean isWatermarkHeld;

    /** Null without an idle timeout. */
    IdlePartitions.@Nullable Activity activity;

    private final IdleLimit idleLimit = new IdleLimit();

    /** {@code previewLimit} bounds what a preview permits, because a command may yet skip the previewed record. */
    SourcePartition(
            SourcePosition start, int encodedPartition, List<SkippedRecord> skippedRecords, LongSupplier previewLimit) {
        this.previewLimit = previewLimit;
        this.start = start;
        this.encodedPartition = encodedPartition;
        skippedOffsets = skippedRecords.stream()
                .filter(record -> record.isInPartition(start) && record.offset() >= start.offset())
                .mapToLong(SkippedRecord::offset)
                .sorted()
                .toArray();
        offset = start.offset();
        generation = start::generation;
        raiseWatermark(start.getLastWatermark());
        start.deferredWatermarks().stream()
                .filter(record -> !record.isSkipped(start, skippedRecords))
                .forEach(record -> deferred.addRecord(record.offset(), record.watermark()));
        hasEnded = start.hasEnded();
    }

    PartitionOffset getNextOffset() {
        return new PartitionOffset(start.partition(), start.identity(), offset, start.generation());
    }

    boolean isSkipped(long recordOffset) {
        return Arrays.binarySearch(skippedOffsets, recordOffset) >= 0;
    }

    void raiseWatermark(long newWatermark) {
        if (!isWatermarkHeld && !hasEnded) {
            watermark = Math.max(watermark, Math.min(newWatermark, WatermarkEncoding.MAX_MAGNITUDE));
        }
    }

    /** Like {@link #raiseWatermark}, for the record at {@code offset}, whose effects are all logged. */
    void deferWatermark(long newWatermark) {
        if (!isWatermarkHeld && !hasEnded) {
            deferred.addRecord(offset, Math.min(newWatermark, WatermarkEncoding.MAX_MAGNITUDE));
        }
    }

    /** The end of the input must know the highest watermark of any record, so it waits for the deferred ones. */
    private boolean isFinished() {
        return hasEnded && deferred.getHighestWatermark() <= watermark;
    }

    /** Returns the watermark that a checkpoint stores. */
    long getStoredWatermark() {
        return isFinished() ? Timer.END_OF_INPUT_MILLIS : watermark;
    }

    /** See {@link SourcePosition#finalWatermark}. */
    @Nullable
    Long getFinalWatermark() {
        return isFinished() && watermark != Long.MIN_VALUE ? watermark : null;
    }

    long encodeWatermark() {
        if (hasEnded) {
            return isFinished() ? WatermarkEncoding.encodeEnded(watermark) : watermark;
        }
        return isIdle() || lacksEventTimes() ? WatermarkEncoding.encodeIdle(watermark) : getPermittedWatermark();
    }

    /** Returns the highest watermark of the job that this partition permits, whether it is idle or not. */
    long advanceIdleLimit(SourceReader<?> reader, long proposedWatermark) {
        if (activity == null || hasEnded || lacksEventTimes()) {
            return WatermarkEncoding.NO_IDLE_LIMIT;
        }
        if (proposedWatermark > watermark && isIdle()) {
            idleLimit.advanceLimit(reader, start.partition(), offset, proposedWatermark);
        }
        return Math.max(getPermittedWatermark(), idleLimit.getLimit());
    }

    long getPermittedWatermark() {
        return isWatermarkHeld ? watermark : Math.max(watermark, Math.min(previewWatermark, previewLimit.getAsLong()));
    }

    /** A record that was future-dated in the preview may have an event time when it is processed. */
    boolean lacksEventTimes() {
        return hasPreviewEnded && eventCount == 0 && !isWatermarkHeld;
    }

    private boolean isIdle() {
        return activity != null && !isWatermarkHeld && activity.isIdle();
    }
}
