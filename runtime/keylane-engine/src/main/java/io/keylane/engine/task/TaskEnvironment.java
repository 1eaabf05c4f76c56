package io.keylane.engine.task;

import io.keylane.engine.cache.RetainedCaches;
import io.keylane.engine.call.CallSlots;
import io.keylane.engine.flow.EffectBudget;
import io.keylane.engine.flow.LargeRecordBudget;
import io.keylane.engine.flow.ReplayMarks;
import io.keylane.engine.keyed.VersionedTable;
import io.keylane.engine.source.BackfillSuspension;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * What a task's functions use outside the cluster.
 *
 * @param wallClockMillis the source of processing time
 * @param isWarmUp whether the task's effects are discarded, so that it must not call external services
 */
public record TaskEnvironment(
        LongSupplier wallClockMillis,
        boolean isWarmUp,
        EffectBudget effectBudget,
        LargeRecordBudget largeRecords,
        ReplayMarks replayMarks,

        RetainedCaches caches,
        CallSlots callSlots,
        List<VersionedTable> broadcastTables,
        BackfillSuspension backfillSuspension) {}
