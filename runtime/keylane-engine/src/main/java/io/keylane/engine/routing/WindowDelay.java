package io.keylane.engine.routing;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * The longest time for which the {@link PrefetchWindow} waits for a read. A record that leaves without its cells needs a key queue,
 * which costs about a third more CPU time, and so do the later records of its key. So the delay follows the latency of storage, and
 * covers a read and its hedge. The epoch waits for that read anyway (journal/record-batches.md).
 *
 * <p>Thread ownership: the task's loop.
 */
public final class WindowDelay {
    // Multiples of the hedge delay.
    private static final double HEDGED_READ_FACTOR = 2.5;

    /** Covers the first transmission only. Otherwise the requests of callbacks would start later, and the epoch would drain later. */
    private static final double SINGLE_READ_FACTOR = 1.4;

    private static final long DEPENDENT_WAIT_MEMORY_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final long maxDelayNanos;
    private final LongSupplier hedgeDelayNanos;
    private final LongSupplier dependentWaitCount;
    private long lastWaitCount;
    private long lastWaitNanos;

    /** {@code dependentWaitCount} returns how often a callback has started a request. */
    public WindowDelay(long maxDelayNanos, LongSupplier hedgeDelayNanos, LongSupplier dependentWaitCount) {
        this.maxDelayNanos = maxDelayNanos;
        this.hedgeDelayNanos = hedgeDelayNanos;
        this.dependentWaitCount = dependentWaitCount;
    }

    /** Returns the deadline of the records that arrive at {@code nowNanos}. */
    long computeDeadlineNanos(long nowNanos) {
        long waitCount = dependentWaitCount.getAsLong();
        if (waitCount != lastWaitCount) {
            lastWaitCount = waitCount;
            lastWaitNanos = nowNanos;
        }
        boolean hasRecentWait = waitCount > 0 && nowNanos - lastWaitNanos < DEPENDENT_WAIT_MEMORY_NANOS;
        double factor = hasRecentWait ? SINGLE_READ_FACTOR : HEDGED_READ_FACTOR;
        return nowNanos + Math.min(maxDelayNanos, (long) (factor * hedgeDelayNanos.getAsLong()));
    }
}
