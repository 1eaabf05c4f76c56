package io.keylane.engine.flow;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.keylane.protocol.message.NodeLoad;

/**
 * Limits a task's unfinished records so that the queue of a saturated storage node stays at its target delay. Records also
 * wait elsewhere, so the limit follows the reported delay and is not computed from a rate (journal/lost-replica.md).
 *
 * <p>Thread ownership: the task's loop.
 */
public final class ReadQueueLimit {
    private static final long TARGET_NANOS = MILLISECONDS.toNanos(NodeLoad.TARGET_QUEUE_DELAY_MILLIS);

    /** A change of the limit shows in the delay after this interval and the delay itself. */
    private static final long STEP_NANOS = MILLISECONDS.toNanos(50);

    /** A step changes the limit by the delay's deviation divided by this. It exceeds a record's round trip, which avoids oscillation. */
    private static final double DAMPING_NANOS = (double) MILLISECONDS.toNanos(400);

    private static final double MIN_FACTOR = 0.5;
    private static final double MIN_RECORD_COUNT = 16;

    /** A limit of this multiple of the usage has no effect, and is removed. */
    private static final int MAX_USAGE_FACTOR = 16;

    private double recordCount = Double.POSITIVE_INFINITY;
    private long peakUnfinishedCount;
    private long stepNanos;

    public ReadQueueLimit(long nowNanos) {
        stepNanos = nowNanos;
    }

    /** Returns {@link Long#MAX_VALUE} while no node is saturated. */
    public long updateRecordLimit(long queueDelayNanos, long unfinishedCount, long nowNanos) {
        peakUnfinishedCount = Math.max(peakUnfinishedCount, unfinishedCount);
        if (nowNanos - stepNanos >= STEP_NANOS + Math.max(0, queueDelayNanos - TARGET_NANOS)) {
            double usedCount = Math.max(MIN_RECORD_COUNT, (double) peakUnfinishedCount);
            if (queueDelayNanos > TARGET_NANOS) {
                recordCount = Math.min(recordCount, usedCount);
            }
            double factor = Math.max(MIN_FACTOR, 1 + (TARGET_NANOS - queueDelayNanos) / DAMPING_NANOS);
            recordCount = Math.max(MIN_RECORD_COUNT, factor * recordCount);
            if (recordCount > MAX_USAGE_FACTOR * usedCount) {
                recordCount = Double.POSITIVE_INFINITY;
            }
            peakUnfinishedCount = unfinishedCount;
            stepNanos = nowNanos;
        }
        return (long) recordCount;
    }
}
