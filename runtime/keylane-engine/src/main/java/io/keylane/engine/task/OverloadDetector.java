package io.keylane.engine.task;

import io.keylane.engine.call.CallScheduler;
import io.keylane.engine.flow.EffectBudget;
import io.keylane.engine.flow.InputFlow;
import io.keylane.engine.flow.InputFlows;
import io.keylane.engine.flow.LargeRecordBudget;
import io.keylane.engine.flow.OverloadException;
import io.keylane.engine.flow.ReplayMarks;
import io.keylane.engine.keyed.Invocation;
import io.keylane.engine.keyed.KeyedExecutor;
import io.keylane.engine.keyed.RecordLocation;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.message.ControlMessage;
import io.keylane.protocol.runtime.EventLoop;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Sets {@link ReplayMarks} on a task's expensive records, and ends the attempt if too many of them were admitted. A record
 * causes at most one rollback, so the job makes progress. The rest of its burst causes another only to save the heap.
 *
 * <p>Thread ownership: the task's loop.
 */
final class OverloadDetector {
    /** Records are marked once this fraction of the budget is used, so that a rollback has marks in many partitions. */
    private static final int MARKING_DIVISOR = 4;

    /** After a rollback, a task admits what a slow key finishes in this time, or {@link #SLOW_KEY_RECORD_LIMIT} records. */
    private static final long SLOW_KEY_DRAIN_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final int SLOW_KEY_RECORD_LIMIT = 8;

    /** Calls are overloaded if a flow has this multiple of their limit, which its windows alone do not allow. */
    private static final int CALL_OVERLOAD_FACTOR = 4;

    /** A chained operator's windows cover two epochs, and further ones are in earlier fragments. */
    private static final int CHAINED_CALL_OVERLOAD_FACTOR = 3 * CALL_OVERLOAD_FACTOR;

    private static final int MAX_CALL_MARKS_PER_PARTITION = 32;

    /** Bounds the time for which a flow is replayed at its lowest limit. */
    private static final int MAX_REPLAY_COUNT = 8192;

    private final EffectBudget budget;
    private final LargeRecordBudget largeRecords;
    private final ReplayMarks marks;
    private final InputFlows flows;
    private final EventLoop loop;
    private final ReplayMarks.FlowId[] flowIds;
    private final int taskIndex;
    private final int callOverloadFactor;

    /** The finished records of each flow at the barrier of the last completed checkpoint, and at each later barrier. */
    private final TreeMap<Long, long[]> finishedCountsByEpoch = new TreeMap<>();

    private long chargedBytes;

    OverloadDetector(TaskContext context, InputFlows flows) {
        this.flows = flows;
        loop = context.loop();
        budget = context.environment().effectBudget();
        largeRecords = context.environment().largeRecords();
        marks = context.environment().replayMarks();
        taskIndex = context.taskIndex();
        Fragment fragment = context.fragment();
        callOverloadFactor = fragment == null ? CALL_OVERLOAD_FACTOR : CHAINED_CALL_OVERLOAD_FACTOR;
        flowIds = new ReplayMarks.FlowId[flows.getFlowCount()];
        Arrays.setAll(
                flowIds, flowIndex -> new ReplayMarks.FlowId(fragment == null ? 0 : fragment.getIndex(), flowIndex));
        ControlMessage.Assignment assignment = context.assignment();
        recordBarrier(assignment.parent().epoch());
        marks.startAttempt(
                assignment.attempt(),
                assignment.parent().epoch(),
                assignment.workers().stream()
                        .mapToInt(worker -> worker.tasks().length)
                        .sum(),
                findLocalTasks(context),
                assignment.keyGroupOwners(),
                partition -> findStartOffset(context, partition));
        int slotIndex = Arrays.binarySearch(findLocalTasks(context), taskIndex);
        for (int index = 0; index < flows.getSourceFlowCount(); index++) {
            marks.inheritLimit(slotIndex, flowIds[index], flows.getFlow(index).getController());
        }
    }

    /** Returns how many records of one flow the task may have pending after a rollback. */
    long computeRecordLimit(int flowIndex) {
        return marks.computeRecordLimit(flowIds[flowIndex]);
    }

    void observeRecord(Invocation invocation) {
        marks.observeRecord(getFlowId(invocation), taskIndex, invocation.getPartition(), invocation.getOffset());
    }

    void observeSlowRecord(Invocation invocation) {
        marks.observeExpensiveRecord(getFlowId(invocation), SLOW_KEY_RECORD_LIMIT);
    }

    /**
     * Follows a read or write of {@code valueBytes}.
     *
     * @param uncommittedBytes the writes and output of the task's incomplete checkpoints
     * @param fetchedBytes the values that the task's unfinished records hold
     * @throws OverloadException if the budget is exhausted, and the flow's unfinished records could far exceed it
     */
    void handleLargeValue(Invocation invocation, long valueBytes, long uncommittedBytes, long fetchedBytes) {
        InputFlow flow = flows.getFlow(invocation.getFlowIndex());
        // Values that are no longer held only delay the checkpoint, which does not justify a second rollback.
        long readBytes = marks.hasLimit(getFlowId(invocation))
                ? fetchedBytes
                : Math.max(fetchedBytes, flow.getBurstFetchedBytes());
        long workerBytes = setChargedBytes(uncommittedBytes + readBytes);
        long recordLimit = Math.max(1, 2 * budget.getTaskBytes() / valueBytes);
        marks.observeExpensiveRecord(getFlowId(invocation), recordLimit / 2);
        boolean exceedsInitialLimit = valueBytes > EffectBudget.MAX_ASSUMED_RECORD_BYTES
                && flow.getUnfinishedCount() > 1
                && !marks.hasLimit(getFlowId(invocation));
        if (workerBytes > budget.getMaxBytes() / MARKING_DIVISOR
                && (exceedsInitialLimit || flow.getUnfinishedCount() > Math.max(2, recordLimit))) {
            addMark(invocation, recordLimit);
            if (workerBytes > budget.getMaxBytes()
                    && (exceedsInitialLimit || flow.hasBurst())
                    && !isReplayed(invocation)
                    && !largeRecords.isSeparatingRecords()) {
                addLimit(invocation, recordLimit);
                largeRecords.recordRollback();
                throw new OverloadException(
                        "A burst of records that read or write %d bytes each exceeds the worker's %d bytes for incomplete checkpoints"
                                .formatted(valueBytes, budget.getMaxBytes()));
            }
        }
    }

    /** {@code firstRecords} are the next of a key whose {@code queueLength} records and timers need {@code drainNanos}. */
    void handleOverloadedKey(List<Invocation> firstRecords, int queueLength, long drainNanos) {
        if (firstRecords.stream().noneMatch(record -> isReplayed(record) || marks.hasLimit(getFlowId(record)))) {
            long recordLimit = Math.max(SLOW_KEY_RECORD_LIMIT, queueLength * SLOW_KEY_DRAIN_NANOS / drainNanos);
            for (Invocation record : firstRecords) {
                addMark(record, recordLimit);
                addLimit(record, recordLimit);
            }
            throw new OverloadException(
                    "The queued records of one key of operator '%s' would delay checkpoints by %d ms"
                            .formatted(
                                    firstRecords.get(0).getOperatorName(), TimeUnit.NANOSECONDS.toMillis(drainNanos)));
        }
    }

    /** @throws OverloadException if a flow has admitted far more records than their calls now allow */
    void handleOverloadedCalls(CallScheduler.Overload overload) {
        long recordLimit = Math.max(SLOW_KEY_RECORD_LIMIT, overload.recordLimit());
        List<Invocation> callers = KeyedExecutor.listCallers(overload).stream()
                .filter(caller -> hasCallBurst(caller, recordLimit))
                .toList();
        // A rollback does not divide the calls of one record.
        if (callers.size() > SLOW_KEY_RECORD_LIMIT && callers.stream().noneMatch(this::isReplayed)) {
            Map<Integer, Integer> countsByPartition = new HashMap<>();
            for (Invocation caller : callers) {
                if (countsByPartition.merge(caller.getPartition(), 1, Integer::sum) <= MAX_CALL_MARKS_PER_PARTITION) {
                    addMark(caller, recordLimit);
                }
                addLimit(caller, recordLimit);
            }
            throw new OverloadException("The waiting calls of '%s' would delay checkpoints by %d ms"
                    .formatted(overload.callName(), TimeUnit.NANOSECONDS.toMillis(overload.drainNanos())));
        }
    }

    /** Makes the next attempt admit the records around {@code invocation} one at a time, so that checkpoints separate them. */
    void handleOversizedSegment(Invocation invocation) {
        addMark(invocation, 1);
        addLimit(invocation, 1);
        largeRecords.recordRollback();
    }

    void recordBarrier(long epoch) {
        long[] finishedCounts = new long[flows.getFlowCount()];
        Arrays.setAll(finishedCounts, flowIndex -> flows.getFlow(flowIndex).getFinishedCount());
        finishedCountsByEpoch.put(epoch, finishedCounts);
    }

    void completeCheckpoint(long epoch, long sourceEpoch, long uncommittedBytes) {
        largeRecords.completeCheckpoint(epoch, sourceEpoch);
        marks.completeCheckpoint(epoch, loop.getNanos());
        while (finishedCountsByEpoch.size() > 1 && finishedCountsByEpoch.firstKey() < epoch) {
            finishedCountsByEpoch.pollFirstEntry();
        }
        if (uncommittedBytes < chargedBytes) {
            setChargedBytes(uncommittedBytes);
        }
    }

    void close() {
        setChargedBytes(0);
    }

    private static int[] findLocalTasks(TaskContext context) {
        return context.assignment().workers().stream()
                .map(ControlMessage.AssignedWorker::tasks)
                .filter(tasks -> Arrays.stream(tasks).anyMatch(task -> task == context.taskIndex()))
                .findFirst()
                .orElseThrow();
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

    /** A service can turn slow again during a replay. That ends only an attempt that has committed records of the flow. */
    private boolean hasCallBurst(Invocation caller, long recordLimit) {
        InputFlow flow = flows.getFlow(caller.getFlowIndex());
        return flow.hasBurst()
                && flow.getUnfinishedCount() / callOverloadFactor > recordLimit
                && (!marks.hasLimit(getFlowId(caller)) || getCommittedCount(caller.getFlowIndex()) > 0);
    }

    private long getCommittedCount(int flowIndex) {
        return finishedCountsByEpoch.firstEntry().getValue()[flowIndex];
    }

    private void addMark(Invocation invocation, long recordLimit) {
        if (invocation.getPartition() >= 0) {
            marks.addMark(
                    invocation.getFlowIndex(),
                    invocation.getPartition(),
                    invocation.getOffset(),
                    invocation.getKeyGroup(),
                    recordLimit);
        }
    }

    /** A timer and its output have no offset. Their position is the number of records that the rollback repeats. */
    private void addLimit(Invocation invocation, long recordLimit) {
        int flowIndex = invocation.getFlowIndex();
        long uncommittedCount = flows.getFlow(flowIndex).getFinishedCount() - getCommittedCount(flowIndex);
        long replayCount = invocation.getPartition() < 0 ? Math.min(MAX_REPLAY_COUNT, uncommittedCount + 1) : 0;
        marks.addLimit(getFlowId(invocation), recordLimit, taskIndex, replayCount);
    }

    private ReplayMarks.FlowId getFlowId(Invocation invocation) {
        return flowIds[invocation.getFlowIndex()];
    }

    private boolean isReplayed(Invocation invocation) {
        return marks.isReplayed(getFlowId(invocation), invocation.getPartition(), invocation.getOffset());
    }

    /** Returns the bytes of the whole worker. */
    private long setChargedBytes(long byteCount) {
        long workerBytes = budget.addBytes(byteCount - chargedBytes);
        chargedBytes = byteCount;
        return workerBytes;
    }
}
