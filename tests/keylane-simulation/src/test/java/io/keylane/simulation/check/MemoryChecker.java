package io.keylane.simulation.check;

import static io.keylane.engine.model.PromiseViolation.Promise.P5;

import io.keylane.engine.flow.PendingBytes;
import io.keylane.engine.model.InputLog;
import io.keylane.engine.model.PromiseViolation;
import io.keylane.engine.task.TaskLimits;
import io.keylane.engine.worker.WorkerSettings;
import io.keylane.protocol.SourcePosition;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;

/**
 * Bounds the records that sources have read beyond the last completed checkpoint. Each of them occupies the memory of
 * a worker, so the bound follows from the byte budgets and the smallest size of a record in each buffer.
 */
public final class MemoryChecker {
    private static final int MIN_OUTPUT_BYTES = 20;

    private static final int MAX_RECORDS_PER_POLL = 128;
    private static final int EPOCH_BUDGET_COUNT = 5;

    /** The pages, timers and collections that admitted work pins, and those of which each shard keeps a minimum. */
    private static final int MAX_CACHE_OVERDRAFT_BYTES = 64 << 10;

    private MemoryChecker() {}

    /** Bounds the cache and the pending records and timers of each task in {@code meters}. */
    public static void checkTasks(MeterRegistry meters, TaskLimits limits) {
        checkGauges(
                meters,
                "keylane.task.cache.bytes",
                limits.stateCacheBytes()
                        + MAX_CACHE_OVERDRAFT_BYTES
                        + Math.min(limits.pendingRecordBytes(), limits.epochBytes()));
        checkGauges(
                meters,
                "keylane.task.records.pending",
                limits.pendingRecordBytes() / PendingBytes.RECORD_OVERHEAD_BYTES + MAX_RECORDS_PER_POLL);
    }

    private static void checkGauges(MeterRegistry meters, String name, long maxValue) {
        for (Gauge gauge : meters.find(name).gauges()) {
            if (gauge.value() > maxValue) {
                throw new PromiseViolation(
                        P5, "%s is %.0f; the budgets allow %d", gauge.getId(), gauge.value(), maxValue);
            }
        }
    }

    public static void checkReadAhead(
            InputLog<?> input,
            List<SourcePosition> positions,
            WorkerSettings settings,
            int workerCount,
            int taskCount) {
        TaskLimits limits = settings.taskLimits();
        long pendingCount = 1 + limits.pendingRecordBytes() / PendingBytes.RECORD_OVERHEAD_BYTES;
        long exchangeBytes = limits.outputCreditBytes() + 2 * limits.pendingRecordBytes();
        long maxRecordCount = taskCount
                * (pendingCount
                        + taskCount * Math.min(pendingCount, MAX_RECORDS_PER_POLL)
                        + workerCount
                        + exchangeBytes / PendingBytes.RECORD_OVERHEAD_BYTES
                        + EPOCH_BUDGET_COUNT * (1 + limits.epochBytes() / MIN_OUTPUT_BYTES));
        long recordCount = positions.stream()
                .mapToLong(position -> input.countReadRecords(position.partition(), position.offset()))
                .sum();
        if (recordCount > maxRecordCount) {
            throw new PromiseViolation(
                    P5, "recordCount=%d is not committed; the budgets allow %d", recordCount, maxRecordCount);
        }
    }
}
