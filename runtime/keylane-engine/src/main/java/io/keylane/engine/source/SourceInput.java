package io.keylane.engine.source;

import io.keylane.api.connector.SourceOutput;
import io.keylane.api.connector.SourceReader;
import io.keylane.api.function.Output;
import io.keylane.api.graph.Operation;
import io.keylane.engine.keyed.OperatorException;
import io.keylane.engine.keyed.RecordLocation;
import io.keylane.protocol.TimeRanges;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One source of a task: its partitions, and the output of its reader. Thread ownership: the task's loop, except for {@code reader}. */
final class SourceInput implements SourceOutput<Object> {
    final Operation.Read<Object> operation;

    final int flowIndex;

    /** In a job without event time, all sources do, so that the end of its input fires its timers. */
    final boolean determinesWatermark;

    final boolean feedsKeyedOperator;

    final Map<Integer, SourcePartition> partitions = new TreeMap<>();

    /** Over all tasks. */
    int assignedPartitionCount;

    /** The highest watermark that a processed record has caused in {@code partitions}. */
    long highestWatermark = Long.MIN_VALUE;

    /** In records per second; 0 unless the source belongs to a backfill. */
    int backfillRate;

    /** Bounds the event times of the records that were read without {@code withEventTime}. */
    private long maxUntimedMillis = Long.MIN_VALUE;

    /** Whether {@link #rejectRecord} has thrown its failure, without any effect of that record. */
    boolean hasUnhandledRejection;

    volatile @Nullable SourceReader<Object> reader;

    Predicate<SourcePartition> pauseCondition = partition -> false;

    /** Implements {@link #holdCheckpoint}. */
    Predicate<BooleanSupplier> tryHoldCheckpoint = isConfirmed -> false;

    final PollBudget pollBudget = new PollBudget();

    private final Output<Object> output;
    private final SourceDriver.RejectionHandler rejectionHandler;
    private final EventTimePreview preview;
    private final Runnable onSkippedRecord;
    private @Nullable SourcePartition currentPartition;

    // Of the record that is being emitted.
    private long recordWatermark = Long.MIN_VALUE;
    private boolean hasLoggedEffect;
    private boolean hasLocalEffect;

    SourceInput(
            Operation.Read<Object> operation,
            int flowIndex,
            boolean determinesWatermark,
            boolean feedsKeyedOperator,
            Output<Object> output,
            SourceDriver.RejectionHandler rejectionHandler,
            EventTimePreview preview,
            Runnable onSkippedRecord) {
        this.operation = operation;
        this.flowIndex = flowIndex;
        this.determinesWatermark = determinesWatermark;
        this.feedsKeyedOperator = feedsKeyedOperator;
        this.output = output;
        this.rejectionHandler = rejectionHandler;
        this.preview = preview;
        this.onSkippedRecord = onSkippedRecord;
    }

    @Override
    public void emitRecord(int partition, long offset, Object record) {
        SourcePartition state = selectPartition(partition);
        if (state.isSkipped(offset)) {
            skipRecord(partition, offset);
            return;
        }
        state.offset = offset;
        try {
            output.emit(record);
        } catch (OperatorException exception) {
            throw exception;
        } catch (Throwable exception) {
            throw new OperatorException(operation.name(), getCurrentLocation(), exception);
        }
        finishRecord(state);
        state.offset = offset + 1;
    }

    /** The watermark takes effect after the record, because it depends on where that goes. */
    void addRecordWatermark(long watermark) {
        recordWatermark = Math.max(recordWatermark, watermark);
    }

    void addRecordEffect(boolean isLogged) {
        hasLoggedEffect |= isLogged;
        hasLocalEffect |= !isLogged;
    }

    /** A skip refuses a record with a committed effect, so its watermark need not wait. */
    private void finishRecord(SourcePartition state) {
        if (recordWatermark > state.watermark) {
            if (hasLoggedEffect && !hasLocalEffect) {
                state.deferWatermark(recordWatermark);
            } else {
                raiseWatermark(state, recordWatermark);
            }
        }
        recordWatermark = Long.MIN_VALUE;
        hasLoggedEffect = false;
        hasLocalEffect = false;
    }

    void releaseWatermarks(long appliedEpoch) {
        for (SourcePartition state : partitions.values()) {
            state.watermark = Math.max(state.watermark, state.deferred.releaseEpochs(appliedEpoch));
            highestWatermark = Math.max(highestWatermark, state.watermark);
        }
    }

    @Override
    public void advanceOffset(int partition, long nextOffset) {
        SourcePartition state = selectPartition(partition);
        state.offset = Math.max(state.offset, nextOffset);
    }

    @Override
    public void skipRecord(int partition, long offset) {
        advanceOffset(partition, offset);
        onSkippedRecord.run();
        advanceOffset(partition, offset + 1);
    }

    @Override
    public void rejectRecord(int partition, long offset, Object input, RuntimeException failure) {
        advanceOffset(partition, offset);
        if (isSkipped(partition, offset)) {
            onSkippedRecord.run();
        } else {
            try {
                if (!rejectionHandler.handleFailure(input, failure)) {
                    hasUnhandledRejection = true;
                    throw failure;
                }
            } catch (Throwable exception) {
                throw new OperatorException(operation.name(), getCurrentLocation(), exception);
            }
            finishRecord(selectPartition(partition));
        }
        advanceOffset(partition, offset + 1);
    }

    @Override
    public boolean isPaused(int partition) {
        return pauseCondition.test(selectPartition(partition));
    }

    /** A reader of files must finish one before it starts the next, so it pauses only if all that hold back the watermark are ahead. */
    boolean isWhollyPaused() {
        boolean isPaused = false;
        for (SourcePartition state : partitions.values()) {
            if (!state.hasEnded && !state.lacksEventTimes()) {
                if (!pauseCondition.test(state)) {
                    return false;
                }
                isPaused = true;
            }
        }
        return isPaused;
    }

    @Override
    public boolean holdCheckpoint(BooleanSupplier isConfirmed) {
        return tryHoldCheckpoint.test(isConfirmed);
    }

    @Override
    public boolean isFull() {
        return pollBudget.isFull();
    }

    @Override
    public boolean isSkipped(int partition, long offset) {
        return selectPartition(partition).isSkipped(offset);
    }

    @Override
    public void advanceWatermark(int partition, long watermarkMillis) {
        raiseWatermark(selectPartition(partition), watermarkMillis);
    }

    private void raiseWatermark(SourcePartition state, long watermark) {
        state.raiseWatermark(watermark);
        highestWatermark = Math.max(highestWatermark, state.watermark);
    }

    @Override
    public boolean previewRecord(int partition, long offset, Object record) {
        if (!preview.hasEventTime()) {
            return false;
        }
        SourcePartition state = selectPartition(partition);
        if (state.isSkipped(offset)) {
            return true;
        }
        try {
            state.previewWatermark = preview.computeWatermark(record);
        } catch (Throwable failure) {
            // The record's processing reports this. It may succeed instead, so the partition holds back the watermark.
            return false;
        }
        return state.previewWatermark == Long.MIN_VALUE;
    }

    @Override
    public void endPreview(int partition) {
        selectPartition(partition).hasPreviewEnded = true;
    }

    @Override
    public void endPartition(int partition) {
        selectPartition(partition).hasEnded = true;
    }

    @Override
    public void reportPartitionCount(int count) {
        if (count > assignedPartitionCount) {
            partitions.values().forEach(state -> state.isWatermarkHeld = true);
        }
    }

    void addPartition(SourcePartition state) {
        partitions.put(state.start.partition(), state);
        highestWatermark = Math.max(highestWatermark, state.watermark);
    }

    IdlePartitions.Activity trackActivity(IdlePartitions idlePartitions, SourcePartition state, Duration idleTimeout) {
        int partition = state.start.partition();
        return idlePartitions.addPartition(
                () -> state.eventCount,
                () -> state.hasEnded ? -1 : getReader().getResponseCount(partition),
                () -> !state.hasEnded && getReader().hasUnreadInput(partition),
                idleTimeout);
    }

    /** Adds the event times that were read so far, unless the source belongs to a backfill. */
    void addReadTimes(Map<String, TimeRanges> timesBySource) {
        TimeRanges times = TimeRanges.coverPast(maxUntimedMillis);
        for (SourcePartition state : partitions.values()) {
            times = times.addTimes(state.readTimes.getTimes());
        }
        if (backfillRate == 0 && !times.ranges().isEmpty()) {
            timesBySource.put(operation.name(), times);
        }
    }

    /** Bounds the times of the last poll's records by {@code clockLimit}, if the source has no event time. */
    void recordUntimedPoll(LongSupplier clockLimit) {
        if (!preview.hasEventTime()) {
            maxUntimedMillis = Math.max(maxUntimedMillis, clockLimit.getAsLong());
        }
    }

    /** Returns the partition of the record that is being emitted. */
    SourcePartition getCurrentPartition() {
        return Objects.requireNonNull(currentPartition);
    }

    RecordLocation getCurrentLocation() {
        SourcePartition state = getCurrentPartition();
        return new RecordLocation(state.start.source(), state.start.partition(), state.offset);
    }

    SourceReader<Object> getReader() {
        return Objects.requireNonNull(reader);
    }

    private SourcePartition selectPartition(int partition) {
        SourcePartition state = currentPartition;
        if (state == null || state.start.partition() != partition) {
            state = Objects.requireNonNull(partitions.get(partition), "The source emitted an unassigned partition");
            currentPartition = state;
        }
        return state;
    }
}
