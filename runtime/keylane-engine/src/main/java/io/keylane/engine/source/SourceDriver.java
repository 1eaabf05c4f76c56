package io.keylane.engine.source;

import io.keylane.api.JobGraph;
import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.connector.SourceOutput;
import io.keylane.api.connector.SourceReader;
import io.keylane.api.function.Output;
import io.keylane.api.function.RecordOutcome;
import io.keylane.api.graph.GraphNode;
import io.keylane.api.graph.Operation;
import io.keylane.engine.epoch.Epoch;
import io.keylane.engine.epoch.RecordCounter;
import io.keylane.engine.exchange.Exchange;
import io.keylane.engine.flow.InputFlows;
import io.keylane.engine.keyed.OutboxTarget;
import io.keylane.engine.keyed.RecordLocation;
import io.keylane.engine.timer.TaskClock;
import io.keylane.protocol.AlignmentPlan;
import io.keylane.protocol.SkippedRecord;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.TimeRanges;
import io.keylane.protocol.message.ControlMessage;
import io.keylane.protocol.message.ControlMessage.AssignedPartition;
import io.keylane.protocol.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Polls the source partitions of one task, and tracks their offsets and watermarks. */
public final class SourceDriver {
    /** Receives the records of one source that cannot be decoded. */
    public interface RejectionHandler {
        /** Returns false if {@code failure} must fail the job. */
        boolean handleFailure(Object input, Exception failure);
    }

    /** Stands for input that may no longer exist, and that the attempt does not read. */
    private static final class EmptyReader implements SourceReader<Object> {
        @Override
        public int pollRecords(SourceOutput<Object> output, int maxRecordCount) {
            return 0;
        }

        @Override
        public void close() {}
    }

    private final int taskIndex;
    private final ControlMessage.Assignment assignment;
    private final IdlePartitions idlePartitions;
    private final OutboxTarget outboxTarget;
    private final TaskClock clock;
    private final RecordCounter counter;
    private final BackfillSuspension backfillSuspension;
    private final List<SourceInput> inputs = new ArrayList<>();

    /** The task's partitions that begin beyond the next boundary of their source. */
    private final List<SourcePosition> unreadPositions = new ArrayList<>();

    private final List<UnreadPartitions> unreadInputs = new ArrayList<>();
    private final List<EventTimePreview> previews = new ArrayList<>();

    /** Whether any source of the attempt reads the history of a hybrid source. */
    private boolean readsHistory;

    private final WatermarkAlignment watermarkAlignment = new WatermarkAlignment();

    /** The tasks that get this one's records through the exchange log. */
    private final BitSet loggedTasks = new BitSet();

    private Epoch epoch;

    private @Nullable CheckpointHolds holds;
    private @Nullable SourceInput currentInput;
    private int nextInputIndex;
    private long recordCount;
    private long maxLeadMillis;
    private long proposedWatermark = Long.MIN_VALUE;

    /** The latest event time that advanced the watermark when the clock was last read. */
    private long maxEventTimeMillis = Long.MIN_VALUE;

    public SourceDriver(
            int taskIndex,
            ControlMessage.Assignment assignment,
            IdlePartitions idlePartitions,
            Epoch firstEpoch,
            OutboxTarget outboxTarget,
            TaskClock clock,
            RecordCounter counter,
            BackfillSuspension backfillSuspension) {
        this.backfillSuspension = backfillSuspension;
        this.taskIndex = taskIndex;
        this.assignment = assignment;
        this.idlePartitions = idlePartitions;
        this.epoch = firstEpoch;
        this.outboxTarget = outboxTarget;
        this.clock = clock;
        this.counter = counter;
        for (ControlMessage.AssignedWorker worker : assignment.workers()) {
            if (assignment.isElastic() && Arrays.stream(worker.tasks()).noneMatch(task -> task == taskIndex)) {
                Arrays.stream(worker.tasks()).forEach(loggedTasks::set);
            }
        }
    }

    @SuppressWarnings("unchecked") // The engine treats all records as objects.
    public void addSource(JobGraph graph, GraphNode source, Output<Object> output, RejectionHandler rejectionHandler) {
        List<String> sourceNames = graph.listSourceNames();
        var operation = (Operation.Read<Object>) source.operation();
        Operation.EventTime<?> eventTime = graph.findEventTime(source.index());
        Duration idleTimeout = eventTime == null ? null : eventTime.idleTimeout();
        maxLeadMillis = graph.getMaxEventTimeLeadMillis();
        var preview = new EventTimePreview(graph, source.index(), this::isFutureDated);
        previews.add(preview);
        SourceInput input = new SourceInput(
                operation,
                sourceNames.indexOf(operation.name()) % InputFlows.countSourceFlows(graph),
                eventTime != null
                        || graph.getOperations(Operation.EventTime.class).isEmpty(),
                graph.getNodes().stream()
                        .anyMatch(node -> node.operation() instanceof Operation.Process
                                && node.findSourceIndexes().contains(source.index())),
                output,
                rejectionHandler,
                preview,
                () -> countRecord(RecordOutcome.SKIPPED));
        input.backfillRate = BackfillReader.prepareSource(graph, operation, assignment.catalog());
        List<SkippedRecord> skippedRecords = BackfillReader.listSkippedRecords(operation, assignment.skippedRecords());
        AlignmentPlan plan = assignment.getAlignment(operation.name());
        Duration maxDrift = graph.getMaxWatermarkDrift();
        // A partition that waits at a boundary holds back the watermark until the others have reached theirs.
        if (maxDrift != null && input.feedsKeyedOperator && (plan.boundaries().isEmpty() || plan.readsHistory())) {
            input.pauseCondition = partition -> watermarkAlignment.pausesPartition(partition, maxDrift);
        }
        readsHistory |= plan.readsHistory();
        var unreadInput = new UnreadPartitions(operation, preview, skippedRecords);
        unreadInputs.add(unreadInput);
        for (AssignedPartition assigned : assignment.partitions()) {
            SourcePosition position = assigned.position();
            if (position.source().equals(operation.name())) {
                input.assignedPartitionCount++;
                if (assigned.task() == taskIndex && !plan.readsPartition(position.partition())) {
                    unreadPositions.add(position);
                    if (input.determinesWatermark && !position.hasEnded()) {
                        unreadInput.addPartition(position, idlePartitions, idleTimeout);
                    }
                } else if (assigned.task() == taskIndex) {
                    SourcePartition partition = new SourcePartition(
                            position,
                            RecordLocation.encodePartition(
                                    sourceNames.indexOf(operation.name()), sourceNames.size(), position.partition()),
                            skippedRecords,
                            () -> input.highestWatermark);
                    partition.activity =
                            idleTimeout == null ? null : input.trackActivity(idlePartitions, partition, idleTimeout);
                    input.addPartition(partition);
                }
            }
        }
        if (!input.partitions.isEmpty()) {
            inputs.add(input);
        }
    }

    public void openReaders(EventLoop loop, double mergedTaskCount, Runnable wakeUp) {
        watermarkAlignment.onResume = wakeUp;
        if (assignment.takeover().role() != ControlMessage.AttemptRole.WORKERS) {
            inputs.forEach(input -> input.reader = new EmptyReader());
            return;
        }
        for (SourceInput input : inputs) {
            if (input.backfillRate > 0 && suspendUnreadableBackfill(input)) {
                input.reader = new EmptyReader();
                continue;
            }
            List<PartitionOffset> offsets = input.partitions.values().stream()
                    .filter(state -> !state.start.hasEnded())
                    .map(SourcePartition::getNextOffset)
                    .toList();
            CheckpointHolds inputHolds = input.backfillRate == 0 ? holds : null;
            Runnable wakeUpTask = wakeUp;
            if (inputHolds != null) {
                input.tryHoldCheckpoint = isConfirmed -> {
                    inputHolds.addHold(epoch.getNumber(), isConfirmed);
                    return true;
                };
                wakeUpTask = () -> {
                    inputHolds.handleWakeUp();
                    wakeUp.run();
                };
            }
            SourceReader<Object> reader = input.operation.source().openReader(offsets, wakeUpTask);
            input.reader = input.backfillRate == 0
                    ? reader
                    : new BackfillReader(
                            reader,
                            input,
                            Math.max(1, Math.min(mergedTaskCount, offsets.size())),
                            backfillSuspension,
                            loop,
                            wakeUp);
            offsets.forEach(start -> Objects.requireNonNull(input.partitions.get(start.partition())).generation =
                    () -> reader.getGeneration(start.partition()));
        }
        unreadInputs.forEach(input -> input.startPreview(loop, wakeUp));
    }

    /** Lets the readers that are opened later hold checkpoints. */
    public void enableHolds(CheckpointHolds newHolds) {
        holds = newHolds;
    }

    private boolean suspendUnreadableBackfill(SourceInput input) {
        List<SkippedRecord> skippedRecords =
                BackfillReader.listSkippedRecords(input.operation, assignment.skippedRecords());
        return backfillSuspension.suspendIfReplaced(input.operation.name(), assignment.partitions())
                || input.partitions.values().stream()
                        .anyMatch(state -> backfillSuspension.suspendIfSkipIsUnlocated(state.start, skippedRecords));
    }

    /** Returns whether the job's functions are running on a record that is not being processed. */
    public boolean isPreviewRunning() {
        for (EventTimePreview preview : previews) {
            if (preview.isRunning()) {
                return true;
            }
        }
        return false;
    }

    /** Sets the bit of each flow of which the task reads a partition. */
    public void addFlows(BitSet flowIndexes) {
        inputs.forEach(input -> flowIndexes.set(input.flowIndex));
    }

    /** Reads from the next source of the flow that has records. Returns false if none has. */
    public boolean pollRecords(int flowIndex, int maxRecordCount) {
        LongSupplier producedBytes =
                () -> outboxTarget.getTotalRoutedBytes() + epoch.getOutbox().getSize();
        outboxTarget.setWriter(epoch.getOutbox());
        // The clock may have stepped back.
        maxEventTimeMillis = Long.MIN_VALUE;
        for (int pollCount = 0; pollCount < inputs.size(); pollCount++) {
            SourceInput input = inputs.get(nextInputIndex);
            nextInputIndex = (nextInputIndex + 1) % inputs.size();

            currentInput = input;
            if (input.flowIndex != flowIndex || input.isWhollyPaused()) {
                continue;
            }
            int polledCount =
                    input.getReader().pollRecords(input, input.pollBudget.startPoll(maxRecordCount, producedBytes));
            input.pollBudget.finishPoll(polledCount);
            if (polledCount > 0) {
                recordCount += polledCount;
                input.recordUntimedPoll(this::computeClockLimit);
                return true;
            }
        }
        return false;
    }

    public void observeEventTime(long eventTimeMillis, long maxOutOfOrdernessMillis) {
        SourcePartition state = getCurrentInput().getCurrentPartition();
        state.readTimes.addTime(eventTimeMillis);
        if (isFutureDated(eventTimeMillis)) {
            countRecord(RecordOutcome.FUTURE_DATED);
        } else if (eventTimeMillis > Long.MIN_VALUE + maxOutOfOrdernessMillis) {
            state.eventCount++;
            getCurrentInput().addRecordWatermark(eventTimeMillis - maxOutOfOrdernessMillis - 1);
        }
    }

    /** Records that the current record goes to a key of {@code task}. */
    public void observeEffect(int task) {
        getCurrentInput().addRecordEffect(loggedTasks.get(task));
    }

    public void observeLocalEffect() {
        observeEffect(taskIndex);
    }

    /** All receivers have committed the records that this task has logged through {@code appliedEpoch}. */
    public void releaseWatermarks(long appliedEpoch) {
        inputs.forEach(input -> input.releaseWatermarks(appliedEpoch));
    }

    /** Counts the record that a source is emitting. */
    private void countRecord(RecordOutcome outcome) {
        RecordLocation location = getCurrentLocation();
        counter.countRecord(epoch, outcome, location.source(), location.partition(), location.offset());
    }

    /** Returns the minimum over the task's partitions, in the {@link WatermarkEncoding}. */
    public long getWatermark() {
        long watermark = unreadPositions.isEmpty() ? Exchange.NO_WATERMARK_INPUT : WatermarkEncoding.WITHOUT_EVENT_TIME;
        for (SourceInput input : inputs) {
            for (SourcePartition state : input.partitions.values()) {
                if (input.determinesWatermark) {
                    watermark = WatermarkEncoding.combineWatermarks(watermark, state.encodeWatermark());
                } else if (input.feedsKeyedOperator && !state.hasEnded) {
                    watermark = WatermarkEncoding.combineWatermarks(watermark, WatermarkEncoding.WITHOUT_EVENT_TIME);
                }
            }
        }
        return watermark;
    }

    public void setJobWatermark(long watermark) {
        watermarkAlignment.setJobWatermark(watermark);
    }

    /** See {@link IdleLimit}. */
    public void proposeWatermark(long watermark) {
        proposedWatermark = Math.max(proposedWatermark, watermark);
        if (readsHistory) {
            // A live partition may hold back the job's watermark until the history ends, so no partition may wait for
            // that.
            watermarkAlignment.setJobWatermark(watermark);
        }
    }

    public void raiseSourceWatermarks(Map<String, Long> watermarks) {
        unreadInputs.forEach(input -> input.raiseSourceWatermark(watermarks));
    }

    /** Returns the lowest {@link IdleLimit} of the task's partitions. Unread ones have one too, so that their previews raise no watermark. */
    public long advanceIdleLimit() {
        long limit = WatermarkEncoding.NO_IDLE_LIMIT;
        for (SourceInput input : inputs) {
            for (SourcePartition state : input.partitions.values()) {
                limit = Math.min(limit, state.advanceIdleLimit(input.getReader(), proposedWatermark));
            }
        }
        for (UnreadPartitions input : unreadInputs) {
            limit = Math.min(limit, input.advanceLimit(proposedWatermark));
        }
        return limit;
    }

    /** Records the positions at the end of the current epoch. */
    public void switchEpoch(Epoch nextEpoch) {
        List<SourcePartition> partitions = inputs.stream()
                .flatMap(input -> input.partitions.values().stream())
                .toList();
        List<SourcePosition> positions = partitions.stream()
                .map(state -> new SourcePosition(
                        state.start.source(),
                        state.start.partition(),
                        state.start.identity(),
                        state.offset,
                        state.getStoredWatermark(),
                        state.generation.getAsInt(),
                        state.getFinalWatermark(),
                        false,
                        state.deferred.closeEpoch(epoch.getNumber(), state.watermark)))
                .toList();
        epoch.setPositions(
                Stream.concat(positions.stream(), unreadPositions.stream()).toList(),
                partitions.stream().mapToLong(state -> state.watermark).max().orElse(Long.MIN_VALUE));
        Map<String, TimeRanges> readTimes = new TreeMap<>();
        inputs.forEach(input -> input.addReadTimes(readTimes));
        epoch.setReadTimes(readTimes);
        if (holds != null) {
            holds.pollHolds(epoch.getNumber());
        }
        epoch = nextEpoch;
    }

    public Epoch getEpoch() {
        return epoch;
    }

    public RecordLocation getCurrentLocation() {
        return getCurrentInput().getCurrentLocation();
    }

    /** Returns the result of {@link RecordLocation#encodePartition}. */
    public int getCurrentPartition() {
        return getCurrentInput().getCurrentPartition().encodedPartition;
    }

    public long getCurrentOffset() {
        return getCurrentInput().getCurrentPartition().offset;
    }

    /** Returns the next offset of a partition, or {@link Long#MAX_VALUE} if the task will not read it. */
    public long findNextOffset(int encodedPartition) {
        for (SourceInput input : inputs) {
            for (SourcePartition state : input.partitions.values()) {
                if (state.encodedPartition == encodedPartition && !state.hasEnded) {
                    return state.offset;
                }
            }
        }
        return Long.MAX_VALUE;
    }

    /** Returns {@link #computeLag}, or -1 while a source is unreachable, because its end offsets are then outdated. Any thread may call it. */
    public long computeCurrentLag() {
        return inputs.stream()
                        .allMatch(input -> input.reader == null
                                || input.operation.source().describeOutage().isEmpty())
                ? computeLag()
                : -1;
    }

    /** Returns the unread offsets of the task's partitions, or -1 if no end is known. Any thread may call it. */
    public long computeLag() {
        long lag = -1;
        for (SourceInput input : inputs) {
            SourceReader<Object> reader = input.reader;
            for (SourcePartition state : input.partitions.values()) {
                long endOffset =
                        reader == null || state.start.hasEnded() ? -1 : reader.getEndOffset(state.start.partition());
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
        unreadInputs.forEach(UnreadPartitions::close);
        for (SourceInput input : inputs) {
            if (input.reader != null) {
                input.reader.close();
            }
        }
    }

    private SourceInput getCurrentInput() {
        return Objects.requireNonNull(currentInput);
    }

    private long computeClockLimit() {
        return Math.min(clock.getProcessingTime(), Long.MAX_VALUE - maxLeadMillis) + maxLeadMillis;
    }

    private boolean isFutureDated(long eventTimeMillis) {
        if (eventTimeMillis > maxEventTimeMillis) {
            maxEventTimeMillis = computeClockLimit();
        }
        return eventTimeMillis > maxEventTimeMillis;
    }
}
