package io.keylane.engine.task;

import java.util.Locale;
import java.util.function.LongSupplier;

/** Divides the time of one task's sources by what they wait for. Thread ownership: the task's loop writes, and any thread reads. */
final class SourceWaits {
    enum Cause {
        /** The sources have records, and may read them. */
        NONE,
        INPUT,
        /** A receiving task is over its window. */
        EXCHANGE_CREDIT,
        REPLAY,
        /** The unpublished output is over its budget, or the job stops or has failed. */
        OUTPUT,
        CACHE,
        /** The uncommitted writes and output are over their budget. */
        CHECKPOINT,
        PENDING_RECORDS,
        LARGE_RECORDS;

        String getLabel() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    private final LongSupplier clockNanos;
    private final long[] nanosByCause = new long[Cause.values().length];
    private Cause cause = Cause.NONE;
    private long changeNanos;
    private boolean isStarted;

    SourceWaits(LongSupplier clockNanos) {
        this.clockNanos = clockNanos;
    }

    /** The time counts from the first call. */
    synchronized void setCause(Cause newCause) {
        if (newCause != cause || !isStarted) {
            long nowNanos = clockNanos.getAsLong();
            nanosByCause[cause.ordinal()] += isStarted ? nowNanos - changeNanos : 0;
            changeNanos = nowNanos;
            cause = newCause;
            isStarted = true;
        }
    }

    /** Includes the current wait. */
    synchronized double getTotalSeconds(Cause selected) {
        long currentNanos = isStarted && selected == cause ? clockNanos.getAsLong() - changeNanos : 0;
        return (nanosByCause[selected.ordinal()] + currentNanos) / 1e9;
    }
}
