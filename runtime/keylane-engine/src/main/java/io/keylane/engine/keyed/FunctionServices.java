package io.keylane.engine.keyed;

import io.keylane.engine.call.CallScheduler;
import io.keylane.engine.collection.CollectionCache;
import io.keylane.engine.epoch.RecordCounter;
import io.keylane.engine.flow.EffectBudget;
import io.keylane.engine.flow.LargeRecordBudget;
import io.keylane.engine.timer.OperatorWatermarks;
import io.keylane.engine.timer.TaskClock;

/**
 * What keyed functions use besides reads by key and event-time timers.
 *
 * <p>Thread ownership: the task's loop.
 */
public final class FunctionServices {
    final CollectionCache collections;
    final CallScheduler calls;
    final BroadcastWaits broadcasts;
    final TaskClock clock;
    final OperatorWatermarks watermarks;
    final RecordCounter counter;
    final EffectBudget budget;
    final LargeRecordBudget largeRecords;
    final boolean isWarmUp;
    private long otherTimerCount;

    public FunctionServices(
            CollectionCache collections,
            CallScheduler calls,
            BroadcastWaits broadcasts,
            TaskClock clock,
            OperatorWatermarks watermarks,
            RecordCounter counter,
            EffectBudget budget,
            LargeRecordBudget largeRecords,
            boolean isWarmUp) {
        this.budget = budget;
        this.largeRecords = largeRecords;
        this.collections = collections;
        this.calls = calls;
        this.broadcasts = broadcasts;
        this.clock = clock;
        this.watermarks = watermarks;
        this.counter = counter;
        this.isWarmUp = isWarmUp;
    }

    public CollectionCache getCollections() {
        return collections;
    }

    public CallScheduler getCalls() {
        return calls;
    }

    public BroadcastWaits getBroadcasts() {
        return broadcasts;
    }

    /** Returns how often a processing-time timer was set, or a timer has set an event-time timer. */
    public long getOtherTimerCount() {
        return otherTimerCount;
    }

    void countOtherTimer() {
        otherTimerCount++;
    }
}
