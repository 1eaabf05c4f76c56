package io.keylane.engine.task;

import io.keylane.engine.flow.EffectBudget;
import io.keylane.engine.flow.InputFlow;
import io.keylane.engine.flow.OverloadException;
import io.keylane.engine.flow.ReplayMarks;
import io.keylane.engine.keyed.Invocation;
import io.keylane.engine.keyed.RecordLocation;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.message.ControlMessage;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Sets {@link ReplayMarks} on a task's expensive records, and ends the attempt if too many of them were admitted. A record
 * causes at most one rollback, so the job makes progress.
 *
 * <p>Thread ownership: the task's loop.
 */
final class OverloadDetector {
    /** Records are marked once this fraction of the budget is used, so that a rollback has marks in many partitions. */
    private static final int MARKING_DIVISOR = 4;

    private static final int SLOW_KEY_RECORD_LIMIT = 8;

    private final EffectBudget budget;
    private final ReplayMarks marks;
    private long chargedBytes;

    OverloadDetector(TaskContext context) {
        budget = context.environment().effectBudget();
        marks = context.environment().replayMarks();
        ControlMessage.Assignment assignment = context.assignment();
        marks.startAttempt(
                assignment.attempt(),
                assignment.parent().epoch(),
                assignment.workers().stream()
                        .mapToInt(worker -> worker.tasks().length)
                        .sum(),
                partition -> findStartOffset(context, partition));
    }

    /**
     * Follows a read or write of {@code valueBytes}, after which the task uses {@code taskBytes} of the budget.
     *
     * @throws OverloadException if the budget is exhausted, and the flow's unfinished records could far exceed it
     */
    void handleLargeValue(Invocation invocation, InputFlow flow, long valueBytes, long taskBytes) {
        long workerBytes = setChargedBytes(taskBytes);
        long recordLimit = Math.max(1, 2 * budget.getTaskBytes() / valueBytes);
        if (workerBytes > budget.getMaxBytes() / MARKING_DIVISOR
                && flow.getUnfinishedCount() > Math.max(2, recordLimit)) {
            addMark(invocation, recordLimit);
            if (workerBytes > budget.getMaxBytes() && flow.hasBurst() && !isReplayed(invocation)) {
                throw new OverloadException(
                        "A burst of records that read or write %d bytes each exceeds the worker's %d bytes for incomplete checkpoints"
                                .formatted(valueBytes, budget.getMaxBytes()));
            }
        }
    }

    /** {@code firstRecords} are the next of a key whose queue needs {@code drainNanos}. */
    void handleOverloadedKey(List<Invocation> firstRecords, long drainNanos) {
        if (firstRecords.stream().noneMatch(this::isReplayed)) {
            firstRecords.forEach(record -> addMark(record, SLOW_KEY_RECORD_LIMIT));
            throw new OverloadException(
                    "The queued records of one key of operator '%s' would delay checkpoints by %d ms"
                            .formatted(
                                    firstRecords.get(0).getOperatorName(), TimeUnit.NANOSECONDS.toMillis(drainNanos)));
        }
    }

    void completeCheckpoint(long epoch, long uncommittedBytes) {
        marks.completeCheckpoint(epoch);
        if (uncommittedBytes < chargedBytes) {
            setChargedBytes(uncommittedBytes);
        }
    }

    void close() {
        setChargedBytes(0);
    }

    private static long findStartOffset(TaskContext context, int encodedPartition) {
        RecordLocation location = RecordLocation.decodeLocation(context.graph().listSourceNames(), encodedPartition, 0);
        return context.assignment().partitions().stream()
                .map(ControlMessage.AssignedPartition::position)
                .filter(position ->
                        position.source().equals(location.source()) && position.partition() == location.partition())
                .mapToLong(SourcePosition::offset)
                .findFirst()
                .orElse(-1);
    }

    private void addMark(Invocation invocation, long recordLimit) {
        marks.addMark(invocation.getFlowIndex(), invocation.getPartition(), invocation.getOffset(), recordLimit);
    }

    private boolean isReplayed(Invocation invocation) {
        return marks.isReplayed(invocation.getPartition(), invocation.getOffset());
    }

    /** Returns the bytes of the whole worker. */
    private long setChargedBytes(long byteCount) {
        long workerBytes = budget.addBytes(byteCount - chargedBytes);
        chargedBytes = byteCount;
        return workerBytes;
    }
}
