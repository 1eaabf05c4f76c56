package io.keylane.engine.task;

import io.keylane.api.graph.Operation;
import io.keylane.engine.cache.StateCache;
import io.keylane.engine.collection.CollectionCache;
import io.keylane.engine.collection.ScanBudget;
import io.keylane.engine.epoch.Epoch;
import io.keylane.engine.epoch.EpochQueue;
import io.keylane.engine.epoch.RecordCounter;
import io.keylane.engine.flow.EffectBudget;
import io.keylane.engine.timer.OperatorWatermarks;
import io.keylane.engine.timer.TimerCursor;
import io.keylane.engine.timer.TimerService;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.EpochSummary;
import io.keylane.protocol.StateCatalog;
import io.keylane.protocol.message.ControlMessage;
import io.keylane.protocol.message.StorageMessage.Segment;
import io.keylane.protocol.runtime.EventLoop;
import java.util.List;
import java.util.function.Consumer;

/**
 * What a task holds above its last checkpoint: cached entries and collections, loaded timers, watermarks and open epochs. It
 * turns each drained epoch into a {@link TaskCheckpoint}.
 *
 * <p>Thread ownership: the task's loop.
 */
final class TaskState {
    final StateCache cache;
    final TimerService timers;
    final OperatorWatermarks watermarks;
    final RecordCounter counter;
    final EpochQueue epochs;
    final CollectionCache collections;

    private final int attempt;
    private final EventLoop loop;
    private final StateCatalog catalog;
    private final List<Operation.Process<?, ?, ?>> operators;
    private final boolean isLastFragment;
    private final Consumer<TaskCheckpoint> onDrainedEpoch;

    TaskState(TaskContext context, Runnable onProgress, Consumer<TaskCheckpoint> onDrainedEpoch) {
        this.onDrainedEpoch = onDrainedEpoch;
        int taskIndex = context.taskIndex();
        ControlMessage.Assignment assignment = context.assignment();
        TaskLimits limits = context.limits();
        Fragment fragment = context.fragment();
        int[] shards = context.listShards();
        attempt = assignment.attempt();
        loop = context.loop();
        catalog = assignment.catalog();
        isLastFragment = context.isLastFragment();
        operators = context.graph().getKeyedOperators(context.getKeyedDepth()).stream()
                .<Operation.Process<?, ?, ?>>map(node -> (Operation.Process<?, ?, ?>) node.operation())
                .toList();
        watermarks = fragment == null
                ? new OperatorWatermarks(
                        taskIndex, assignment.keyGroupOwners(), assignment.keyGroupWatermarks(), assignment.eventTime())
                : fragment.getWatermarks();
        counter = new RecordCounter(context.environment().wallClockMillis());
        cache = context.environment()
                .caches()
                .takeCache(assignment, taskIndex, fragment == null ? 0 : fragment.getIndex(), limits.stateCacheBytes());
        timers = new TimerService(
                context.client(),
                shards,
                assignment.keyGroupWatermarks(),
                assignment.parent(),
                limits.stateCacheBytes() / 4,
                onProgress);
        epochs = new EpochQueue(
                assignment.parent().epoch(),
                shards,
                cache,
                timers,
                this::advanceReclaimLimit,
                this::handleDrainedEpoch);
        if (fragment != null) {
            epochs.setOutboxFilter(fragment::splitOutbox);
        }
        collections = new CollectionCache(
                cache,
                context.client(),
                assignment.parent(),
                limits.stateCacheBytes() / 4,
                createScanBudget(context, onProgress));
    }

    void completeCheckpoint(long epoch) {
        cache.completeCheckpoint(epoch);
        timers.completeCheckpoint(new CheckpointId(attempt, epoch));
        collections.completeCheckpoint(new CheckpointId(attempt, epoch));
        epochs.completeCheckpoint(epoch);
    }

    private void handleDrainedEpoch(Epoch epoch, long expiryWatermark, List<Segment> segments, byte[] outbox) {
        TimerCursor cursor = epoch.getEndCursor();
        var summary = new EpochSummary(
                watermarks.describeWatermarks(operators, cursor, isLastFragment),
                epoch.getHighestSourceWatermark(),
                counter.finishEpoch(epoch),
                watermarks.getReclaimProgress(),
                epoch.getReadTimes());
        onDrainedEpoch.accept(new TaskCheckpoint(
                epoch.getNumber(),
                epoch.getPositions(),
                cursor.watermark(),
                catalog.computeCellWatermark(expiryWatermark),
                segments,
                outbox,
                summary));
    }

    /** The confirmed limit follows the sources' watermark, which the operators of a later fragment trail. */
    private long advanceReclaimLimit() {
        long reclaimLimit = watermarks.advanceReclaimLimit(loop.getNanos());
        return operators.isEmpty()
                ? reclaimLimit
                : catalog.computeInputWatermark(operators.get(0).name(), reclaimLimit);
    }

    private static ScanBudget createScanBudget(TaskContext context, Runnable onProgress) {
        EffectBudget budget = context.environment().effectBudget();
        var scanBudget = new ScanBudget(
                Math.min(context.limits().pendingRecordBytes(), budget.getTaskBytes()), budget.getMaxPageBytes());
        scanBudget.setPermitAccess(new ScanBudget.PermitAccess(
                budget.getLargeReadPermit(),
                context.assignment().attempt(),
                budget.getTaskBytes(),
                () -> context.loop().execute(onProgress),
                context.loop().createOwnershipCheck()));
        return scanBudget;
    }
}
