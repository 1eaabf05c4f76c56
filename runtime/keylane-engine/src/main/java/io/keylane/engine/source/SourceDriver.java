package io.keylane.engine.source;

import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.connector.SourceOutput;
import io.keylane.api.connector.SourceReader;
import io.keylane.api.function.Output;
import io.keylane.api.function.Timer;
import io.keylane.api.graph.Operation;
import io.keylane.engine.epoch.Epoch;
import io.keylane.engine.exchange.Exchange;
import io.keylane.engine.keyed.FunctionServices;
import io.keylane.engine.keyed.OperatorException;
import io.keylane.engine.keyed.OutboxTarget;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.message.ControlMessage.AssignedPartition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Polls the source partitions of one task, and tracks their offsets and watermarks. */
public final class SourceDriver {
    private static final class Partition {
        final SourcePosition start;
        long offset;
        long watermark;

        /** Whether the source has partitions that this attempt does not read, and whose records must not be late. */
        boolean isWatermarkHeld;

        /** Null without an idle timeout. */
        IdlePartitions.@Nullable Activity activity;

        Partition(SourcePosition start) {
            this.start = start;
            offset = start.offset();
            watermark = start.watermark();
        }

        boolean isIdle() {
            return activity != null && activity.isIdle() && !isWatermarkHeld && watermark != Timer.END_OF_INPUT_MILLIS;
        }

        /** Only the end of the partition leads to the final watermark, or to a higher one. */
        void raiseWatermark(long newWatermark) {
            if (!isWatermarkHeld) {
                watermark = Math.max(watermark, Math.min(newWatermark, FunctionServices.FINAL_WATERMARK - 1));
            }
        }
    }

    private final class Input implements SourceOutput<Object> {
        final Operation.Read<Object> operation;
        final boolean hasEventTime;
        final Output<Object> output;
        final Map<Integer, Partition> partitions = new TreeMap<>();

        /** Over all tasks. */
        int assignedPartitionCount;

        volatile @Nullable SourceReader<Object> reader;

        Input(Operation.Read<Object> operation, boolean hasEventTime, Output<Object> output) {
            this.operation = operation;
            this.hasEventTime = hasEventTime;
            this.output = output;
        }

        @Override
        public void emitRecord(int partition, long offset, Object record) {
            Partition state = selectPartition(partition);
            state.offset = offset;
            try {
                output.emit(record);
            } catch (OperatorException exception) {
                throw exception;
            } catch (Throwable exception) {
                throw new OperatorException(operation.name(), partition, offset, exception);
            }
            state.offset = offset + 1;
        }

        @Override
        public void advanceOffset(int partition, long nextOffset) {
            Partition state = selectPartition(partition);
            state.offset = Math.max(state.offset, nextOffset);
        }

        @Override
        public void advanceWatermark(int partition, long watermarkMillis) {
            selectPartition(partition).raiseWatermark(watermarkMillis);
        }

        @Override
        public void endPartition(int partition) {
            selectPartition(partition).watermark = Timer.END_OF_INPUT_MILLIS;
        }

        @Override
        public void reportPartitionCount(int count) {
            if (count > assignedPartitionCount) {
                partitions.values().forEach(state -> state.isWatermarkHeld = true);
            }
        }

        private Partition selectPartition(int partition) {
            Partition state = currentPartition;
            if (state == null || state.start.partition() != partition) {
                state = Objects.requireNonNull(partitions.get(partition), "The source emitted an unassigned partition");
                currentPartition = state;
            }
            return state;
        }
    }

    private final int taskIndex;
    private final List<AssignedPartition> assignedPartitions;
    private final IdlePartitions idlePartitions;
    private final OutboxTarget outboxTarget;
    private final List<Input> inputs = new ArrayList<>();
    private Epoch epoch;
    private @Nullable Partition currentPartition;
    private int nextInputIndex;
    private long recordCount;
    private boolean hasAnyEventTime;
    private boolean hasIdleTimeout;

    public SourceDriver(
            int taskIndex,
            List<AssignedPartition> assignedPartitions,
            IdlePartitions idlePartitions,
            Epoch firstEpoch,
            OutboxTarget outboxTarget) {
        this.taskIndex = taskIndex;
        this.assignedPartitions = assignedPartitions;
        this.idlePartitions = idlePartitions;
        this.epoch = firstEpoch;
        this.outboxTarget = outboxTarget;
    }

    public void addSource(
            Operation.Read<Object> operation, Operation.@Nullable EventTime<?> eventTime, Output<Object> output) {
        hasAnyEventTime |= eventTime != null;
        Duration idleTimeout = eventTime == null ? null : eventTime.idleTimeout();
        hasIdleTimeout |= idleTimeout != null;
        Input input = new Input(operation, eventTime != null, output);
        for (AssignedPartition assigned : assignedPartitions) {
            SourcePosition position = assigned.position();
            if (position.source().equals(operation.name())) {
                input.assignedPartitionCount++;
                if (assigned.task() == taskIndex) {
                    Partition partition = new Partition(position);
                    partition.activity = idleTimeout == null
                            ? null
                            : idlePartitions.addPartition(
                                    () -> partition.offset,
                                    () -> Objects.requireNonNull(input.reader).getResponseCount(position.partition()),
                                    idleTimeout);
                    input.partitions.put(position.partition(), partition);
                }
            }
        }
        if (!input.partitions.isEmpty()) {
            inputs.add(input);
        }
    }

    public void openReaders(Runnable wakeUp) {
        for (Input input : inputs) {
            List<PartitionOffset> offsets = input.partitions.values().stream()
                    .filter(state -> !state.start.hasEnded())
                    .map(state -> new PartitionOffset(state.start.partition(), state.start.identity(), state.offset))
                    .toList();
            input.reader = input.operation.source().openReader(offsets, wakeUp);
        }
    }

    /** Reads from the next source that has records. Returns false if none has. */
    public boolean pollRecords(int maxRecordCount) {
        outboxTarget.setWriter(epoch.getOutbox());
        for (int pollCount = 0; pollCount < inputs.size(); pollCount++) {
            Input input = inputs.get(nextInputIndex);
            nextInputIndex = (nextInputIndex + 1) % inputs.size();
            currentPartition = null;
            int polledCount = Objects.requireNonNull(input.reader).pollRecords(input, maxRecordCount);
            if (polledCount > 0) {
                recordCount += polledCount;
                return true;
            }
        }
        return false;
    }

    public void observeEventTime(long eventTimeMillis, long maxOutOfOrdernessMillis) {
        Partition state = Objects.requireNonNull(currentPartition);
        if (eventTimeMillis > Long.MIN_VALUE + maxOutOfOrdernessMillis) {
            state.raiseWatermark(eventTimeMillis - maxOutOfOrdernessMillis - 1);
        }
    }

    public long getWatermark() {
        long watermark = Exchange.NO_WATERMARK_INPUT;
        for (Input input : inputs) {
            // In a job without event time, all partitions count, so that the end of its input fires its timers.
            if (input.hasEventTime || !hasAnyEventTime) {
                for (Partition state : input.partitions.values()) {
                    watermark = Math.min(
                            watermark,
                            hasIdleTimeout
                                    ? IdleWatermarks.encodeWatermark(
                                            state.watermark, state.isIdle() && !state.isWatermarkHeld)
                                    : state.watermark);
                }
            }
        }
        return watermark;
    }

    /** Returns the job's watermark, given the minimum of {@link #getWatermark} over all tasks. */
    public long decodeWatermark(long minimum) {
        return hasIdleTimeout ? IdleWatermarks.decodeWatermark(minimum) : minimum;
    }

    /** Records the positions at the end of the current epoch. */
    public void switchEpoch(Epoch nextEpoch) {
        epoch.setPositions(inputs.stream()
                .flatMap(input -> input.partitions.values().stream())
                .map(state -> new SourcePosition(
                        state.start.source(),
                        state.start.partition(),
                        state.start.identity(),
                        state.offset,
                        state.watermark))
                .toList());
        epoch = nextEpoch;
    }

    public Epoch getEpoch() {
        return epoch;
    }

    public int getCurrentPartition() {
        return Objects.requireNonNull(currentPartition).start.partition();
    }

    public long getCurrentOffset() {
        return Objects.requireNonNull(currentPartition).offset;
    }

    /** Returns the unread offsets of the task's partitions, or -1 if no end is known. Any thread may call it. */
    public long computeLag() {
        long lag = -1;
        for (Input input : inputs) {
            SourceReader<Object> reader = input.reader;
            for (Partition state : input.partitions.values()) {
                long endOffset = reader == null ? -1 : reader.getEndOffset(state.start.partition());
                if (endOffset >= 0) {
                    lag = Math.max(0, lag) + Math.max(0, endOffset - state.offset);
                }
            }
        }
        return lag;
    }

    public long getRecordCount() {
        return recordCount;
    }

    public void closeReaders() {
        for (Input input : inputs) {
            if (input.reader != null) {
                input.reader.close();
            }
        }
    }
}
