package io.keylane.engine.task;

import io.keylane.engine.flow.PendingBytes;
import io.keylane.engine.routing.RecordRouter;
import io.keylane.engine.source.SourceDriver;
import io.keylane.protocol.runtime.EventLoop;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a task reads its sources and how much, and passes the resulting chunks, watermarks and barriers to the
 * exchange.
 *
 * <p>Thread ownership: the task's loop.
 */
final class SourcePolling {
    private static final int MAX_RECORDS_PER_POLL = 128;

    private final EventLoop loop;
    private final long batchDelayNanos;
    private final SourceDriver sources;
    private final RecordRouter router;
    private final TaskBudgets budgets;
    private final TaskListener listener;
    private final @Nullable Fragment sourceFragment;
    private long closedEpochRoutedBytes;
    private boolean mayHaveRecords = true;
    private long nextPollNanos;
    private long creditBytes;
    private long emittedWatermark = Long.MIN_VALUE;

    /** {@code sourceFragment} is null unless the task is the first fragment of a chained job. */
    SourcePolling(
            EventLoop loop,
            TaskLimits limits,
            SourceDriver sources,
            RecordRouter router,
            TaskBudgets budgets,
            TaskListener listener,
            @Nullable Fragment sourceFragment) {
        this.loop = loop;
        this.sources = sources;
        this.router = router;
        this.budgets = budgets;
        this.listener = listener;
        this.sourceFragment = sourceFragment;
        batchDelayNanos = limits.batchDelayNanos();
        creditBytes = limits.outputCreditBytes();
    }

    /** {@code onRecords} runs when a source that had run empty may have records again. */
    void openReaders(Runnable onRecords) {
        nextPollNanos = loop.getNanos();
        sources.openReaders(() -> loop.execute(() -> handleWakeUp(onRecords)));
    }

    void grantCredit(long byteCount) {
        creditBytes += byteCount;
    }

    boolean mayHaveRecords() {
        return mayHaveRecords;
    }

    /** Reads about {@code maxCount} records at most, and returns their number. */
    int pollRecords(int maxCount) {
        long oldRecordCount = sources.getRecordCount();
        while (mayHaveRecords
                && sources.getRecordCount() - oldRecordCount < maxCount
                && getFreeCreditBytes() > 0
                && budgets.canAdmitNewWork()) {
            long creditRecordCount = 1 + getFreeCreditBytes() / PendingBytes.TYPICAL_RECORD_BYTES;
            int maxRecordCount =
                    (int) Math.min(creditRecordCount, Math.min(MAX_RECORDS_PER_POLL, budgets.getFreeRecordCount()));
            if (!sources.pollRecords(maxRecordCount)) {
                mayHaveRecords = false;
                nextPollNanos = loop.getNanos() + batchDelayNanos;
            }
        }
        return (int) (sources.getRecordCount() - oldRecordCount);
    }

    void emitOutput(boolean closesEpoch) {
        if (closesEpoch && sourceFragment != null) {
            closedEpochRoutedBytes = sourceFragment.getRoutedBytes();
        }
        long watermark = sources.getWatermark();
        if (closesEpoch || router.getBufferedBytes() > 0 || watermark != emittedWatermark) {
            long epoch = sources.getEpoch().getNumber();
            emittedWatermark = watermark;
            creditBytes -= router.getBufferedBytes();
            listener.emitOutput(epoch, router.takeChunks(epoch), watermark, closesEpoch);
        }
    }

    private void handleWakeUp(Runnable onRecords) {
        long delayNanos = nextPollNanos - loop.getNanos();
        if (delayNanos > 0) {
            loop.schedule(delayNanos, () -> handleWakeUp(onRecords));
        } else {
            mayHaveRecords = true;
            onRecords.run();
        }
    }

    /** The sources of a chained job keep their records in the outbox until the barrier. */
    private long getFreeCreditBytes() {
        return creditBytes
                - (sourceFragment != null
                        ? sourceFragment.getRoutedBytes() - closedEpochRoutedBytes
                        : router.getBufferedBytes());
    }
}
