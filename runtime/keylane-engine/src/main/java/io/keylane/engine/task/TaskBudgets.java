package io.keylane.engine.task;

import io.keylane.engine.cache.StateCache;
import io.keylane.engine.collection.CollectionCache;
import io.keylane.engine.epoch.EpochQueue;
import io.keylane.engine.flow.InputFlow;
import io.keylane.engine.flow.InputFlows;
import io.keylane.engine.flow.LargeRecordBudget;
import io.keylane.engine.flow.PendingBytes;
import io.keylane.engine.keyed.KeyedExecutor;
import io.keylane.engine.timer.TimerService;
import io.keylane.protocol.CheckpointId;
import io.keylane.stateclient.StateClient;
import java.util.BitSet;

/**
 * Keeps a task's memory within its {@link TaskLimits}, by evicting entries and by refusing new work.
 *
 * <p>Thread ownership: the task's loop.
 *
 * <p>A budget that only a checkpoint can relieve pauses sources and timers, but never input from the exchange, because
 * the barrier is behind that input.
 */
final class TaskBudgets {
    private static final int MAX_INCOMPLETE_EPOCH_BUDGETS = 4;

    private final TaskLimits limits;
    private final long epochBytes;
    private final InputFlows flows;
    private final LargeRecordBudget largeRecords;

    private final StateCache cache;
    private final CollectionCache collections;
    private final TimerService timers;
    private final EpochQueue epochs;
    private final KeyedExecutor executor;
    private final StateClient client;
    private CheckpointId floor;
    private boolean isPaused;
    private boolean isReplaying;
    private BitSet resumedFlows = new BitSet();
    private boolean isCacheFull;
    private long checkpointRequestEpoch;

    /** {@code epochBytes} is that of the task's limits, or less on a small heap. */
    TaskBudgets(TaskContext context, long epochBytes, InputFlows flows, TaskState state, KeyedExecutor executor) {
        this.epochBytes = epochBytes;
        this.flows = flows;
        this.executor = executor;
        limits = context.limits();
        largeRecords = context.environment().largeRecords();
        floor = new CheckpointId(
                context.assignment().attempt(), context.assignment().parent().epoch());
        client = context.client();
        cache = state.cache;
        collections = state.collections;
        timers = state.timers;
        epochs = state.epochs;
    }

    void setPaused(boolean paused) {
        isPaused = paused;
    }

    void setReplaying(boolean replaying) {
        isReplaying = replaying;
    }

    void setResumedFlows(BitSet flowIndexes) {
        resumedFlows = flowIndexes;
    }

    /** Returns the part of the cache budget that loaded timers and collections use. */
    long getReservedCacheBytes() {
        return timers.getLoadedBytes() + collections.getLoadedBytes();
    }

    /** Shrinks the cache to its budget. Later reads accept only a checkpoint that covers the evicted entries. */
    void evictEntries() {
        if (largeRecords.needsCacheMemory()) {
            cache.evictPages(limits.stateCacheBytes());
        }
        isCacheFull = !cache.evictPages(
                getReservedCacheBytes() + collections.getScanBudget().getLargeReadBytes());
        if (cache.getEvictedEpoch() > floor.epoch()) {
            floor = new CheckpointId(floor.attempt(), cache.getEvictedEpoch());
            client.setReadFloor(floor);
        }
    }

    /** Returns whether the source of {@code flow} may be read, or its timers may become due. */
    boolean canAdmitNewWork(InputFlow flow) {
        return findWaitCause(flow) == SourceWaits.Cause.NONE;
    }

    SourceWaits.Cause findWaitCause(InputFlow flow) {
        if (isReplaying && !resumedFlows.get(flow.getIndex())) {
            return SourceWaits.Cause.REPLAY;
        } else if (isPaused) {
            return SourceWaits.Cause.OUTPUT;
        } else if (needsCheckpoint()) {
            return isCacheFull ? SourceWaits.Cause.CACHE : SourceWaits.Cause.CHECKPOINT;
        } else if (flow.getFreeBytes() <= 0 || executor.getPendingBytes() >= limits.pendingRecordBytes()) {
            return SourceWaits.Cause.PENDING_RECORDS;
        }
        return flow.getLargeWrites().isFull() ? SourceWaits.Cause.LARGE_RECORDS : SourceWaits.Cause.NONE;
    }

    /** Returns whether other tasks may be told to send more records. */
    boolean canReturnCredit(InputFlow flow) {
        return !isPaused && !needsCheckpoint() && !flow.getLargeWrites().isFull();
    }

    boolean isAnyFlowPaused() {
        return isPaused || needsCheckpoint() || flows.needsCheckpoint();
    }

    /** Returns how many records fit into the budget for pending records; at least 1. */
    int getFreeRecordCount(InputFlow flow) {
        long freeBytes = Math.min(limits.pendingRecordBytes() - executor.getPendingBytes(), flow.getFreeBytes());
        return (int) Math.max(1, freeBytes / PendingBytes.TYPICAL_RECORD_BYTES);
    }

    /** Returns true once for each {@code sourceEpoch} in which only a checkpoint can free memory, or timers wait for one. */
    boolean shouldRequestCheckpoint(long sourceEpoch, boolean areTimersWaiting) {
        if (checkpointRequestEpoch >= sourceEpoch
                || !(areTimersWaiting || needsCheckpoint() || flows.needsCheckpoint())) {
            return false;
        }
        checkpointRequestEpoch = sourceEpoch;
        return true;
    }

    private boolean needsCheckpoint() {
        return isCacheFull
                || epochs.getOpenBytes() > epochBytes
                || epochs.getIncompleteBytes() / MAX_INCOMPLETE_EPOCH_BUDGETS > epochBytes;
    }
}
